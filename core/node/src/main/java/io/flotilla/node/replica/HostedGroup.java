package io.flotilla.node.replica;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.StateMachine;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.partition.StateCapture;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Member;
import io.flotilla.raft.Payload;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link StateMachine} that can also refer to segments. The defaults are those of the catalog.
 */
public interface HostedGroup extends StateMachine {
  /** Figures for the leader's report. */
  record Usage(
      int partitionCount,
      long storedBytes,
      long remoteBytes,
      double appendsPerSecond,
      double bytesPerSecond,
      long maxEndOffset) {}

  /** Fixes the current state in a time that does not depend on its segments. */
  default StateCapture beginCapture(boolean withSnapshot) {
    return withSnapshot ? captureSnapshot()::get : () -> new byte[0];
  }

  /**
   * Runs on any thread. The result does the rest of {@link #restoreSnapshot} on the node thread.
   */
  default Runnable prepareRestoration(byte[] snapshot) {
    return () -> restoreSnapshot(snapshot);
  }

  /** Returns whether {@link #streamSegments} has {@code id}. */
  default boolean refersToSegment(SegmentId id) {
    return false;
  }

  /** Returns the segments that every voter must have. */
  default List<SegmentExtent> listStoredSegments() {
    return List.of();
  }

  /** Returns false only if no stored segment is known to be too short. Visits no segment. */
  default boolean mayLackStoredSegments() {
    return false;
  }

  /** Returns the segments of remote history, which are being copied here. */
  default List<SegmentExtent> listIncomingSegments() {
    return List.of();
  }

  /**
   * Returns whether the group owns the partition of {@code id}, and its retention has dropped it.
   */
  default boolean hasExpiredSegment(SegmentId id) {
    return false;
  }

  /** Returns the offsets that recoveries have given up, if the group owns the partition. */
  default List<OffsetRange> listGaps(int partitionId) {
    return List.of();
  }

  /** Returns the bounds of the partitions that the group owns or has sealed. */
  default List<Recovery.LogBounds> listLogBounds() {
    return List.of();
  }

  default Stream<SegmentExtent> streamSegments() {
    return Stream.concat(listStoredSegments().stream(), listIncomingSegments().stream());
  }

  /**
   * Returns the partitions that the group owns now or can come to own by applying {@code commands}.
   */
  default IntSet findOwnedPartitions(List<byte[]> commands) {
    return IntSet.of();
  }

  /**
   * Returns the segments that the state or a handoff in {@code entries} refers to, the open ones as
   * prefixes.
   */
  default List<SegmentInfo> listSurvivorSegments(List<Entry> entries) {
    return List.of();
  }

  /**
   * On the survivor of the recovery with {@code fenceEpoch}: applies the rest of its log. {@code
   * intactPrefixes} are those of its incomplete or damaged segments, and {@code releasedCopies} are
   * held again.
   */
  default void replaySurvivingEntries(
      List<Entry> entries,
      long commitIndex,
      int fenceEpoch,
      List<SegmentInfo> intactPrefixes,
      List<Recovery.Copy> releasedCopies) {
    applyEntries(entries);
  }

  /** Returns the held copies, and the local segments of each owned partition as another. */
  default List<Recovery.Copy> listCopies() {
    return List.of();
  }

  /** Returns whether the group has given up {@code copy}, and has not adopted its records again. */
  default boolean hasReleased(Recovery.Copy copy) {
    return false;
  }

  /** Returns the owned partitions, or none while the group is suspended by its recovery. */
  default List<Integer> listServedPartitionIds() {
    return List.of();
  }

  /** Applies the commands in {@code entries} to the state of a closed replica. */
  default void applyEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.payload() instanceof Payload.Command command) {
        applyCommand(entry.index(), entry.term(), command.data());
      }
    }
  }

  /** The leader has asked another voter to take over. */
  default void handleLeadershipTransfer() {}

  /** Proposes what has accumulated. Called once per burst, before Raft emits its output. */
  default void flushProposals() {}

  /** The replica has applied an entry of {@code term}, in which another node leads. */
  default void handleRemoteLeader(long term, int leaderNodeId) {}

  /** Called about every 100 ms, for timeouts and retries. */
  default void runMaintenance() {}

  /**
   * On the leader: returns the index that a learner must have applied before it can verify all
   * stored segments. It is above the applied index while an AdoptRange is unapplied.
   */
  default long getLastAdoptionIndex() {
    return 0;
  }

  /** On the leader: {@code learner} has {@code missingBytes} left to copy or verify. */
  default void handleLearnerReport(Member learner, long missingBytes) {}

  default Usage getUsage() {
    return new Usage(0, 0, 0, 0, 0, 0);
  }

  /**
   * Returns the append rate of the last few seconds. That of {@link #getUsage} is smoothed more.
   */
  default long getRecentBytesPerSecond() {
    return 0;
  }
}
