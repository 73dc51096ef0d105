package io.flotilla.node.persistence;

import io.flotilla.common.codec.Codec;
import io.flotilla.raft.Entry;
import io.flotilla.raft.HardState;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;

/** A record in the node's WAL. A log entry at an existing index replaces the log from there on. */
public sealed interface WalRecord {
  Codec<WalRecord> CODEC = Codec.create(WalRecord.class);

  long replicaId();

  @Tag(0x0028c70a)
  record Vote(long replicaId, HardState hardState) implements WalRecord {}

  @Tag(0x7a7043ae)
  record LogEntry(long replicaId, Entry entry) implements WalRecord {}

  /** The log of the earlier records is committed up to {@code index}. */
  @Tag(1)
  @Since(2)
  record Commit(long replicaId, long index) implements WalRecord {}
}
