package io.flotilla.node.catchup;

import io.flotilla.node.replica.Replica;
import io.flotilla.raft.MemberStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the applied entries that the replicas of a node keep in memory. Each gets an equal share
 * of {@code logTailBytes}.
 *
 * <p>A snapshot is useless without the entries that follow it, so a leader keeps more until the
 * snapshot's receiver has caught up. A receiver that copies faster than the group appends misses
 * fewer bytes than it copies: the snapshot, and the segment bytes of its final round.
 */
public final class LogTailBudget {
  /** The addition to a log tail for one receiver, which ends once that has {@code targetIndex}. */
  private record Extension(Replica source, long snapshotBytes, long targetIndex) {}

  private final long logTailBytes;
  private final Map<SnapshotOffers.Receiver, Extension> extensions = new HashMap<>();

  public LogTailBudget(long logTailBytes) {
    this.logTailBytes = logTailBytes;
  }

  /** Replaces an earlier extension for {@code receiver}. */
  void extendLogTail(Replica source, SnapshotOffers.Receiver receiver, long snapshotBytes) {
    extensions.put(receiver, new Extension(source, snapshotBytes, source.getAppliedIndex()));
  }

  public void trimLogs(List<Replica> replicas) {
    extensions.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue()));
    extensions.replaceAll(
        (_, old) -> new Extension(old.source, old.snapshotBytes, old.source.getAppliedIndex()));

    Map<Integer, Long> snapshotBytesByGroup = new HashMap<>();
    extensions.forEach(
        (receiver, extension) ->
            snapshotBytesByGroup.merge(receiver.groupId(), extension.snapshotBytes, Math::max));

    for (Replica replica : replicas) {
      Long snapshotBytes = snapshotBytesByGroup.get(replica.getGroupId());
      long extensionBytes =
          snapshotBytes == null
              ? 0
              : snapshotBytes + logTailBytes / 2 / snapshotBytesByGroup.size();
      if (!replica.isFrozen()) {
        replica.getRaft().trimLog(logTailBytes / replicas.size() + extensionBytes);
      }
    }
  }

  private static boolean hasEnded(SnapshotOffers.Receiver receiver, Extension extension) {
    return !extension.source.isLeading()
        || extension.source.getStatus().members().stream()
            .filter(status -> status.member().nodeId() == receiver.nodeId())
            .mapToLong(MemberStatus::matchIndex)
            .allMatch(matchIndex -> matchIndex >= extension.targetIndex);
  }
}
