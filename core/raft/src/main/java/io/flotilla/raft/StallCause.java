package io.flotilla.raft;

import io.flotilla.schema.Tag;

/** What keeps a running replica from serving. */
public enum StallCause {
  /** Its node cannot store more entries. */
  @Tag(1)
  WRITES,
  /** A read of its node's disk does not return. */
  @Tag(2)
  READS,
  /** As the leader, it gets no entry to voters that answer its heartbeats. */
  @Tag(3)
  REPLICATION
}
