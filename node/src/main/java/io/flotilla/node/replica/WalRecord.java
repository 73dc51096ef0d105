package io.flotilla.node.replica;

import io.flotilla.common.codec.Codec;
import io.flotilla.raft.Entry;
import io.flotilla.raft.HardState;

/** A record in the node's WAL. A log entry at an existing index replaces the log from there on. */
sealed interface WalRecord {
  Codec<WalRecord> CODEC = Codec.create(WalRecord.class);

  long replicaId();

  record Vote(long replicaId, HardState hardState) implements WalRecord {}

  record LogEntry(long replicaId, Entry entry) implements WalRecord {}
}
