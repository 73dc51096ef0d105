package io.flotilla.partition;

import io.flotilla.common.codec.Codec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A command in a data group's log, other than {@link AppendCommand}. Each is checked when it is
 * applied, and has no effect if it is repeated or outdated.
 */
public sealed interface GroupCommand {
  Codec<GroupCommand> CODEC = Codec.create(GroupCommand.class);

  /** Returns the log entry payload: a zero byte, then the command. */
  default byte[] encode() {
    return CODEC.encode(this, 1);
  }

  static GroupCommand decode(byte[] payload) {
    return CODEC.decode(ByteBuffer.wrap(payload).position(1));
  }

  record CreatePartitions(int[] partitionIds) implements GroupCommand {}

  /** In the owner, while no move of the partitions is open: drops them and all their history. */
  record DeletePartitions(int[] partitionIds) implements GroupCommand {}

  /** Reserves a block of producer IDs. The time only makes later IDs tend to be higher. */
  record AllocateProducerIds(long wallClockMillis) implements GroupCommand {}

  /**
   * In the destination: stores producer state ahead of the seal. The first base of a move stays.
   */
  record Prepare(List<ProducerBase> bases) implements GroupCommand {}

  /** In the destination: drops the bases of cancelled moves. */
  record DiscardPrepared(List<PartitionEpoch> moves) implements GroupCommand {}

  /** In the source: ends the ownership for good, unless the move was cancelled earlier. */
  record Seal(int destinationGroupId, List<PreparedMove> moves) implements GroupCommand {}

  /** In the source: consumes the epochs of the moves, unless they were sealed earlier. */
  record CancelMoves(List<PartitionEpoch> moves) implements GroupCommand {}

  /** In the destination: begins the ownership. */
  record Activate(List<Handoff> handoffs) implements GroupCommand {}

  /** In the source: the destination has committed Activate. */
  record ConfirmActivation(List<PartitionEpoch> moves) implements GroupCommand {}

  /** In the owner: every voter of that configuration has fsynced the partitions' remote history. */
  record AdoptRange(long configurationIndex, List<PartitionEpoch> ownerships)
      implements GroupCommand {}

  /** In a holder: drops the named copies. */
  record ReleaseRange(List<PartitionEpoch> copies) implements GroupCommand {}

  /** In the adopting group: the holders have committed ReleaseRange. */
  record ConfirmRelease(List<Release> releases) implements GroupCommand {}

  /** In the owner: advances start offsets as retention allows. */
  record ExpireSegments(List<Expiry> expiries) implements GroupCommand {}

  /**
   * The first command of a recovered group: it serves nothing until {@link RecoveryStep.Finish}.
   */
  record Suspend() implements GroupCommand {}

  /**
   * A step of the recovery that {@code fenceEpoch} names. No move up to that epoch is sealed
   * afterwards.
   */
  record Reconcile(int fenceEpoch, RecoveryStep step) implements GroupCommand {}

  /** Makes read-only partitions writable, and gives up the history that they have lost. */
  record ResumePartitions(List<Integer> partitionIds) implements GroupCommand {}

  /** Drops the segments that end at or below {@code startOffset}, and can close the open one. */
  record Expiry(PartitionEpoch ownership, long startOffset, boolean closeActiveSegment) {}

  /** A move whose destination has committed a base taken at {@code baseOffset}. */
  record PreparedMove(PartitionEpoch move, long baseOffset) {}
}
