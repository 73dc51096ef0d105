package io.flotilla.node.replica;

import io.flotilla.node.context.NodeTuning;
import io.flotilla.raft.Entry;
import io.flotilla.raft.RaftStateBuilder;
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
final class ManifestReplay implements Wal.RecordConsumer {
  private record Replay(Manifest manifest, RaftStateBuilder builder) {
    Manifest buildManifest(Map<Long, Long> commitIndexes) {
      return new Manifest(
          manifest.groupId(),
          manifest.member(),
          builder.buildState(),
          manifest.walSequence(),
          manifest.openSegmentBytes(),
          manifest.snapshot(),
          commitIndexes.getOrDefault(manifest.member().replicaId(), manifest.commitIndex()),
          manifest.termEnds());
    }
  }

  private final Map<Long, Replay> replaysByReplicaId = new LinkedHashMap<>();
  private final Map<Long, Long> commitIndexesByReplicaId = new HashMap<>();
  private long remainingHeapBytes;

  ManifestReplay(List<Manifest> manifests, NodeTuning tuning) {
    remainingHeapBytes = tuning.maxCheckpointWalBytes();
    for (Manifest manifest : manifests) {
      manifest.raftState().entries().forEach(entry -> remainingHeapBytes -= entry.getSizeBytes());
      replaysByReplicaId.put(
          manifest.member().replicaId(),
          new Replay(manifest, new RaftStateBuilder(manifest.raftState())));
    }
  }

  @Override
  public void acceptRecord(long sequence, byte[] bytes) {
    WalRecord record = WalRecord.CODEC.decode(bytes);
    Replay replay = replaysByReplicaId.get(record.replicaId());
    if (replay != null && sequence >= replay.manifest.walSequence()) {
      switch (record) {
        case WalRecord.Vote vote -> replay.builder.setHardState(vote.hardState());
        case WalRecord.LogEntry entry -> addEntry(replay.builder, entry.entry());
        case WalRecord.Commit commit ->
            commitIndexesByReplicaId.put(commit.replicaId(), commit.index());
      }
    }
  }

  List<Manifest> buildManifests() {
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
