package io.flotilla.node.replica;

import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.EntryId;
import java.util.List;

/**
 * Records which entries a replica knows to be committed, so that it can detect their contradiction
 * after a restart too, and so that its peers can detect it in a snapshot.
 */
final class CommitRecorder {
  private final NodeContext context;
  private final SharedLog log;
  private final long replicaId;
  private List<EntryId> termEnds;
  private long recordedIndex;
  private boolean recordedSinceMaintenance;

  CommitRecorder(NodeContext context, SharedLog log, Manifest manifest) {
    this.context = context;
    this.log = log;
    replicaId = manifest.member().replicaId();
    termEnds = manifest.termEnds();
    recordedIndex = Math.max(manifest.commitIndex(), manifest.raftState().snapshotIndex());
  }

  /** Returns the {@link TermHistory#termEnds} of the applied log. */
  List<EntryId> listTermEnds() {
    return termEnds;
  }

  void setTermEnds(List<EntryId> snapshotTermEnds) {
    termEnds = snapshotTermEnds;
  }

  void addTermEnd(EntryId termEnd) {
    termEnds = TermHistory.appendTermEnd(termEnds, termEnd);
  }

  /** Returns the commit index that a manifest must carry to replace the present WAL records. */
  long getRecordedIndex() {
    return recordedIndex;
  }

  /** Adds {@code commitIndex} to the next write of the WAL. */
  void recordCommit(long commitIndex) {
    if (commitIndex > recordedIndex) {
      recordedIndex = commitIndex;
      recordedSinceMaintenance = true;
      log.appendRecord(new WalRecord.Commit(replicaId, commitIndex));
    }
  }

  /** Costs an fsync only when the replica has become idle, so that no write carries the record. */
  void runMaintenance(long commitIndex) {
    if (!recordedSinceMaintenance && !context.isReserveExhausted()) {
      recordCommit(commitIndex);
    }
    recordedSinceMaintenance = false;
  }
}
