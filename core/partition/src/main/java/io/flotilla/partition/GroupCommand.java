package io.flotilla.partition;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A command in a data group's log, other than {@link AppendCommand}. Each is checked when it is
 * applied, and has no effect if it is repeated or outdated.
 */
public sealed interface GroupCommand {
  Codec<GroupCommand> CODEC = Codec.create(GroupCommand.class);

  /** The first byte of a command with batches. That of the other commands is 0. */
  byte IMPORT_TYPE = 2;

  /** Returns the log entry payload: a type byte, then the command. */
  default byte[] encode() {
    byte[] payload = CODEC.encode(this, 1);
    payload[0] =
        this instanceof ImportBatches
                || (this instanceof CleanSegments clean
                    && clean.step() instanceof CleaningStep.Write)
            ? IMPORT_TYPE
            : 0;
    return payload;
  }

  /** Returns whether {@code payload} is an append, an import or output of the cleaner. */
  static boolean hasRecords(byte[] payload) {
    return payload[0] != 0;
  }

  static GroupCommand decode(byte[] payload) {
    return CODEC.decode(ByteBuffer.wrap(payload).position(1));
  }

  /**
   * With a {@code firstLeaderEpoch} above the epochs of a deleted topic of the same name, that
   * topic's consumers find their position truncated to offset 0.
   *
   * @param timestampsValidated no node can run the release of format version 1 any more
   * @param importingIds those of the partitions that take imports instead of appends
   * @param firstOffsetsById of the partitions that begin with a gap up to that offset
   */
  @Tag(0x3cfd0105)
  record CreatePartitions(
      int[] partitionIds,
      @Since(2) int firstLeaderEpoch,
      @Since(2) boolean timestampsValidated,
      @Since(4) List<Integer> importingIds,
      @Since(5) Map<Integer, Long> firstOffsetsById)
      implements GroupCommand {
    public CreatePartitions(int[] partitionIds) {
      this(partitionIds, 0, false, List.of(), Map.of());
    }
  }

  /** In the owner, while no move of the partitions is open: drops them and all their history. */
  @Tag(0x758716f4)
  record DeletePartitions(
      int[] partitionIds, @Since(2) boolean recordsLeaderEpoch, @Since(5) boolean recordsEndOffset)
      implements GroupCommand {}

  /**
   * In the owner: stores batches at their own offsets. Segments roll at {@code segmentBytes}.
   *
   * @param recordsBounds whether the partitions update their {@link ImportedBounds}
   */
  @Tag(4400)
  @Since(4)
  record ImportBatches(int segmentBytes, List<BatchImport> imports, @Since(5) boolean recordsBounds)
      implements GroupCommand {}

  /**
   * In the owner: makes importing partitions writable. They never take an import again.
   *
   * @param gapLength the number of offsets that they skip, because their source can have assigned
   *     them
   * @param minOffsetsById the end offsets of deleted topics of their names, which they skip too
   */
  @Tag(4401)
  @Since(4)
  record EndImports(
      List<Integer> partitionIds,
      @Since(5) long gapLength,
      @Since(5) Map<Integer, Long> minOffsetsById)
      implements GroupCommand {}

  /** Reserves a block of producer IDs. The time only makes later IDs tend to be higher. */
  @Tag(0x76cab629)
  record AllocateProducerIds(long wallClockMillis) implements GroupCommand {}

  /**
   * Expires the partitions' producers that are idle for over {@code idleMillis}, and advances the
   * clock as appends do.
   *
   * @param maxExpiredCount the number of {@link ExpiredProducers} that each partition can keep
   */
  @Tag(20)
  @Since(2)
  record ExpireProducers(
      long wallClockMillis,
      long idleMillis,
      int[] partitionIds,
      @Since(4) @Nullable Integer maxExpiredCount)
      implements GroupCommand {}

  /**
   * Gives a producer whose state was dropped the {@code window} that the leader found in the log.
   */
  @Tag(4600)
  @Since(4)
  record RestoreProducer(PartitionEpoch ownership, long producerId, ProducerWindow window)
      implements GroupCommand {}

  /** Makes {@code nextSequence} the next one of a producer of which no batch is known. */
  @Tag(5420)
  @Since(5)
  record ResumeProducer(
      PartitionEpoch ownership, long producerId, int producerEpoch, int nextSequence)
      implements GroupCommand {}

  /**
   * In the destination: stores producer state ahead of the seal. The first base of a move stays.
   */
  @Tag(0x503ea4e7)
  record Prepare(List<ProducerBase> bases) implements GroupCommand {}

  /** In the destination: drops the bases of cancelled moves. */
  @Tag(0x767c3adb)
  record DiscardPrepared(List<PartitionEpoch> moves) implements GroupCommand {}

  /**
   * In the source: ends the ownership permanently, unless the move was cancelled earlier.
   *
   * @param recordsBounds whether the source keeps a {@link SealedLog}
   */
  @Tag(0x0027421d)
  record Seal(int destinationGroupId, List<PreparedMove> moves, @Since(2) boolean recordsBounds)
      implements GroupCommand {}

  /** In the source: consumes the epochs of the moves, unless they were sealed earlier. */
  @Tag(0x04bcc448)
  record CancelMoves(List<PartitionEpoch> moves) implements GroupCommand {}

  /** In the destination: begins the ownership. */
  @Tag(0xa1263913)
  record Activate(List<Handoff> handoffs) implements GroupCommand {}

  /** In the source: the destination has committed Activate. */
  @Tag(0x1c1013d6)
  record ConfirmActivation(List<PartitionEpoch> moves) implements GroupCommand {}

  /**
   * In the owner: every voter of that configuration has fsynced the partitions' remote history, as
   * of {@code historyVersion}.
   */
  @Tag(0xeb60e78d)
  record AdoptRange(
      long configurationIndex, List<PartitionEpoch> ownerships, @Since(2) int historyVersion)
      implements GroupCommand {}

  /**
   * In a holder: drops the named copies.
   *
   * @param senderEpoch unless 0, the highest ownership or fence epoch that the sender knows
   * @param fenceEpoch the sender's. A leader that knows only lower epochs was elected by lost
   *     members.
   */
  @Tag(0x93e66196)
  record ReleaseRange(
      List<PartitionEpoch> copies, @Since(2) int senderEpoch, @Since(2) int fenceEpoch)
      implements GroupCommand {}

  /** In the adopting group: the holders have committed ReleaseRange. */
  @Tag(0x41028d47)
  record ConfirmRelease(List<Release> releases) implements GroupCommand {}

  /** In the owner: advances start offsets as retention allows. */
  @Tag(0xa835e5ff)
  record ExpireSegments(List<Expiry> expiries) implements GroupCommand {}

  /** In the owner: a step of the cleaner's pass {@code passId}, which is random. */
  @Tag(5800)
  @Since(4)
  record CleanSegments(PartitionEpoch ownership, long passId, CleaningStep step)
      implements GroupCommand {}

  /**
   * A step of the {@link AppendAges} of all partitions. It is not idempotent, so only the leader
   * proposes it, and only when it has applied the previous one.
   */
  @Tag(30)
  @Since(2)
  record AdvanceAges(long elapsedMillis) implements GroupCommand {}

  /**
   * The first command of a recovered group: it serves nothing until {@link RecoveryStep.Finish}.
   */
  @Tag(0xf4d5381c)
  record Suspend() implements GroupCommand {}

  /**
   * A step of the recovery that {@code fenceEpoch} names. No move up to that epoch is sealed
   * afterwards.
   */
  @Tag(0xb271cb2e)
  record Reconcile(int fenceEpoch, RecoveryStep step) implements GroupCommand {}

  /**
   * Makes read-only partitions writable.
   *
   * @param beginsBranch whether their further segments get a new branch ID
   */
  @Tag(0xaae69ef6)
  record ResumePartitions(List<Integer> partitionIds, @Since(2) boolean beginsBranch)
      implements GroupCommand {}

  /** Completes the producer state of a read-only partition with rows from its batch headers. */
  @Tag(4500)
  @Since(4)
  record RestoreProducers(PartitionEpoch ownership, ProducerRows producers)
      implements GroupCommand {}

  /** Drops the segments that end at or below {@code startOffset}, and can close the open one. */
  record Expiry(PartitionEpoch ownership, long startOffset, boolean closeActiveSegment) {}

  /** A move whose destination has committed a base taken at {@code baseOffset}. */
  record PreparedMove(PartitionEpoch move, long baseOffset) {}
}
