package io.flotilla.node.persistence;

import io.flotilla.node.context.NodeTuning;
import io.flotilla.raft.Entry;
import io.flotilla.raft.RaftStateBuilder;
import io.flotilla.storage.wal.LostWritesException;
import io.flotilla.storage.wal.Wal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies to each manifest the WAL records that follow it.
 *
 * <p>A running node holds only the tail of its WAL in memory, and a command of 1 MiB can occupy
 * twice its size in the heap. So commands beyond a budget go to direct memory.
 */
public final class ManifestReplay implements Wal.RecordConsumer {
  private static final int MAX_FOOTPRINT_FACTOR = 2;

  private record Replay(Manifest manifest, RaftStateBuilder builder) {
    long getCommitIndex(Map<Long, Long> commitIndexes) {
      return commitIndexes.getOrDefault(manifest.member().replicaId(), manifest.commitIndex());
    }

    /** In the backup of a running node, the WAL can follow a snapshot that the manifest lacks. */
    void checkLogReaches(long index) throws LostWritesException {
      if (index > builder.getLastIndex()) {
        throw new LostWritesException(
            "A manifest is older than the WAL: groupId=%d lastIndex=%d walIndex=%d"
                .formatted(manifest.groupId(), builder.getLastIndex(), index));
      }
    }

    /** A backup can mix a manifest with the WAL of another history, from across a restore. */
    void checkFollowsSnapshot(long index) throws LostWritesException {
      long snapshotIndex = manifest.raftState().snapshotIndex();
      if (index <= snapshotIndex) {
        throw new LostWritesException(
            "The WAL replaces an entry of a manifest's snapshot: groupId=%d snapshotIndex=%d walIndex=%d"
                .formatted(manifest.groupId(), snapshotIndex, index));
      }
    }

    Manifest buildManifest(Map<Long, Long> commitIndexes) {
      long commitIndex = getCommitIndex(commitIndexes);
      return new Manifest(
          manifest.groupId(),
          manifest.member(),
          builder.buildState(),
          manifest.walSequence(),
          manifest.openSegmentBytes(),
          manifest.snapshot(),
          commitIndex <= builder.getLastIndex() ? commitIndex : manifest.commitIndex(),
          manifest.termEnds(),
          manifest.supersededPartitionIds());
    }
  }

  private final Map<Long, Replay> replaysByReplicaId = new LinkedHashMap<>();
  private final Map<Long, Long> commitIndexesByReplicaId = new HashMap<>();
  private long remainingHeapBytes;

  public ManifestReplay(List<Manifest> manifests, NodeTuning tuning) {
    remainingHeapBytes = tuning.maxCheckpointWalBytes() / MAX_FOOTPRINT_FACTOR;
    for (Manifest manifest : manifests) {
      manifest.raftState().entries().forEach(entry -> remainingHeapBytes -= entry.getSizeBytes());
      replaysByReplicaId.put(
          manifest.member().replicaId(),
          new Replay(manifest, new RaftStateBuilder(manifest.raftState())));
    }
  }

  @Override
  public void acceptRecord(long sequence, byte[] bytes) throws LostWritesException {
    WalRecord record = WalRecord.CODEC.decode(bytes);
    Replay replay = replaysByReplicaId.get(record.replicaId());
    if (replay != null && sequence >= replay.manifest.walSequence()) {
      switch (record) {
        case WalRecord.Vote vote -> replay.builder.setHardState(vote.hardState());
        case WalRecord.LogEntry entry -> {
          replay.checkLogReaches(entry.entry().index() - 1);
          replay.checkFollowsSnapshot(entry.entry().index());
          addEntry(replay.builder, entry.entry());
        }
        case WalRecord.Commit commit ->
            commitIndexesByReplicaId.put(commit.replicaId(), commit.index());
      }
    }
  }

  @Override
  public void finishReplay() throws LostWritesException {
    for (Replay replay : replaysByReplicaId.values()) {
      replay.checkLogReaches(replay.getCommitIndex(commitIndexesByReplicaId));
    }
  }

  public List<Manifest> buildManifests() {
    return replaysByReplicaId.values().stream()
        .map(replay -> replay.buildManifest(commitIndexesByReplicaId))
        .toList();
  }

  private void addEntry(RaftStateBuilder builder, Entry entry) {
    remainingHeapBytes -= entry.getSizeBytes();
    if (remainingHeapBytes >= 0) {
      builder.addEntry(entry);
    } else {
      builder.addOffHeapEntry(entry);
    }
  }
}
