package io.flotilla.node.persistence;

import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.raft.EntryId;
import java.util.List;

/**
 * Records which entries a replica knows to be committed, so that it can detect their contradiction
 * after a restart too, and so that its peers can detect it in a snapshot.
 */
public final class CommitRecorder {
  private final DiskSpaceMonitor diskMonitor;
  private final SharedLog log;
  private final long replicaId;
  private List<EntryId> termEnds;
  private long recordedIndex;
  private boolean recordedSinceMaintenance;

  public CommitRecorder(DiskSpaceMonitor diskMonitor, SharedLog log, Manifest manifest) {
    this.diskMonitor = diskMonitor;
    this.log = log;
    replicaId = manifest.member().replicaId();
    termEnds = manifest.termEnds();
    recordedIndex = Math.max(manifest.commitIndex(), manifest.raftState().snapshotIndex());
  }

  /** Returns the {@link TermHistory#termEnds} of the applied log. */
  public List<EntryId> listTermEnds() {
    return termEnds;
  }

  public void setTermEnds(List<EntryId> snapshotTermEnds) {
    termEnds = snapshotTermEnds;
  }

  public void addTermEnd(EntryId termEnd) {
    termEnds = TermHistory.appendTermEnd(termEnds, termEnd);
  }

  /** Returns the commit index that a manifest must carry to replace the present WAL records. */
  public long getRecordedIndex() {
    return recordedIndex;
  }

  /** Adds {@code commitIndex} to the next write of the WAL. */
  public void recordCommit(long commitIndex) {
    if (commitIndex > recordedIndex) {
      recordedIndex = commitIndex;
      recordedSinceMaintenance = true;
      log.appendRecord(new WalRecord.Commit(replicaId, commitIndex));
    }
  }

  /** Costs an fsync only when the replica has become idle, so that no write carries the record. */
  public void runMaintenance(long commitIndex) {
    if (!recordedSinceMaintenance && !diskMonitor.isReserveExhausted()) {
      recordCommit(commitIndex);
    }
    recordedSinceMaintenance = false;
  }
}
