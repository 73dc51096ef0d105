package io.flotilla.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.partition.GroupCommand.Activate;
import io.flotilla.partition.GroupCommand.AdoptRange;
import io.flotilla.partition.GroupCommand.AllocateProducerIds;
import io.flotilla.partition.GroupCommand.CancelMoves;
import io.flotilla.partition.GroupCommand.ConfirmActivation;
import io.flotilla.partition.GroupCommand.CreatePartitions;
import io.flotilla.partition.GroupCommand.Prepare;
import io.flotilla.partition.GroupCommand.PreparedMove;
import io.flotilla.partition.GroupCommand.ReleaseRange;
import io.flotilla.partition.GroupCommand.Seal;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.segment.SegmentStoreOptions;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves one partition between two state machines, with delayed and repeated steps. */
class GroupStateTest {
  private static final int PARTITION_ID = 5;

  private final SegmentStore store = openStore();
  private final Group first = new Group(1, 9);
  private final Group second = new Group(2, 2);

  private record Outcome(LogError error, long offset) {}

  private final class Group implements GroupListener {
    final int groupId;
    final long term;
    GroupState state;
    Outcome outcome;

    Group(int groupId, long term) {
      this.groupId = groupId;
      this.term = term;
      state = new GroupState(groupId, store, new byte[0]);
    }

    /** Every command is followed by a snapshot round trip, which must change nothing. */
    void apply(byte[] payload) {
      state.applyCommand(payload, term, 1, this);
      state = new GroupState(groupId, store, state.captureSnapshot().get());
    }

    void apply(GroupCommand command) {
      apply(command.encode());
    }

    Outcome append(int sequence) {
      apply(encodeAppend(sequence));
      return outcome;
    }

    byte[] encodeAppend(int sequence) {
      ByteBuffer batch = ByteBuffer.allocate(RecordBatches.HEADER_BYTES);
      batch
          .putInt(8, RecordBatches.HEADER_BYTES - 12)
          .putLong(43, 77)
          .putInt(53, sequence)
          .putInt(57, 1);
      AppendCommand command = new AppendCommand();
      command.addBatch(PARTITION_ID, batch.array());
      return command.encode(0, 1 << 20);
    }

    OwnedPartition getPartition() {
      return state.findPartition(PARTITION_ID);
    }

    @Override
    public void handleAppend(
        int batchIndex, LogError error, long baseOffset, OwnedPartition partition) {
      outcome = new Outcome(error, baseOffset);
    }

    @Override
    public void handleOwnershipChange(int partitionId) {}
  }

  static SegmentStore openStore() {
    SimulatedProcess process = new Simulation(1).createMachine("node:1").startProcess();
    return process.runBlocking(
        () ->
            SegmentStore.open(
                process, SegmentStoreOptions.createSmall(process.getRandom()), () -> 1));
  }

  private static PartitionEpoch getEpoch(int epoch) {
    return new PartitionEpoch(PARTITION_ID, epoch);
  }

  private static Seal prepareMove(Group source, Group destination, int epoch) {
    destination.apply(
        new Prepare(List.of(source.getPartition().createProducerBase(getEpoch(epoch)))));
    long baseOffset = destination.state.getMoveTable().findBase(PARTITION_ID).baseOffset();
    return new Seal(
        destination.groupId,
        List.of(new PreparedMove(getEpoch(epoch), baseOffset)),
        /* recordsBounds= */ true);
  }

  private static Activate sealMove(Group source, Seal seal) {
    source.apply(seal);
    return new Activate(
        List.of(
            source
                .state
                .getMoveTable()
                .getUndeliveredHandoffs()
                .get(seal.moves().getFirst().move())));
  }

  private static void movePartition(Group source, Group destination, int epoch) {
    destination.apply(sealMove(source, prepareMove(source, destination, epoch)));
    source.apply(new ConfirmActivation(List.of(getEpoch(epoch))));
  }

  @BeforeEach
  void createPartition() {
    first.apply(new CreatePartitions(new int[] {PARTITION_ID}));
    assertThat(first.append(0)).isEqualTo(new Outcome(LogError.NONE, 0));
  }

  /** The end offset of an ownership that a recovery has dropped can exceed that of the next one. */
  @Test
  void countsNoRecordsBeyondTheEndOffset() {
    assertThat(first.getPartition().countRecordsFrom(0)).isOne();
    assertThat(first.getPartition().countRecordsFrom(1)).isZero();
    assertThat(first.getPartition().countRecordsFrom(1_000_000_000_000L)).isZero();
  }

  @Test
  void incompleteCaptureIgnoresLaterEntries() {
    Seal seal = prepareMove(first, second, 2);
    for (byte[] payload : List.of(first.encodeAppend(1), seal.encode())) {
      byte[] expectedSnapshot = first.state.captureSnapshot().get();
      List<SegmentExtent> expectedSegments =
          List.of(first.getPartition().getActiveSegment().capture());
      StateCapture capture = first.state.beginCapture(/* withSnapshot= */ true);

      first.state.applyCommand(payload, first.term, 1, first);
      capture.completeCapture();

      assertThat(first.state.captureSnapshot().get()).isNotEqualTo(expectedSnapshot);
      assertThat(capture.encodeSnapshot()).isEqualTo(expectedSnapshot);
      assertThat(capture.listStoredSegments()).isEqualTo(expectedSegments);
    }
  }

  @Test
  void continuesOffsetsSequencesAndEpochsAtTheDestination() {
    Seal seal = prepareMove(first, second, 2);
    first.append(1);
    prepareMove(first, second, 2);
    int leaderEpoch = first.getPartition().getLeaderEpoch(first.term);
    Activate activate = sealMove(first, seal);
    assertThat(first.append(2)).isEqualTo(new Outcome(LogError.NOT_LEADER, -1));
    assertThat(second.append(2)).isEqualTo(new Outcome(LogError.NOT_LEADER, -1));
    second.apply(activate);
    assertThat(second.append(1)).isEqualTo(new Outcome(LogError.NONE, 1));
    assertThat(second.append(3)).isEqualTo(new Outcome(LogError.SEQUENCE_GAP, -1));
    assertThat(second.append(2)).isEqualTo(new Outcome(LogError.NONE, 2));
    assertThat(second.getPartition().getLeaderEpoch(second.term)).isEqualTo(leaderEpoch + 1);
  }

  @Test
  void letsTheFirstOfCancellationAndSealWin() {
    Seal cancelledSeal = prepareMove(first, second, 2);
    first.apply(new CancelMoves(List.of(getEpoch(2))));
    first.apply(cancelledSeal);
    assertThat(first.append(1)).isEqualTo(new Outcome(LogError.NONE, 1));

    first.apply(prepareMove(first, second, 3));
    first.apply(new CancelMoves(List.of(getEpoch(3))));
    assertThat(first.state.getMoveTable().isSealed(getEpoch(3))).isTrue();
    assertThat(first.getPartition()).isNull();
  }

  @Test
  void ignoresTheStepsOfAnEarlierVisit() {
    Seal seal = prepareMove(first, second, 2);
    Activate activate = sealMove(first, seal);
    second.apply(activate);
    second.append(1);
    movePartition(second, first, 3);
    first.apply(seal);
    second.apply(activate);
    second.apply(new CreatePartitions(new int[] {PARTITION_ID}));
    assertThat(second.getPartition()).isNull();
    assertThat(first.append(2)).isEqualTo(new Outcome(LogError.NONE, 2));
  }

  @Test
  void keepsALaterCopyWhenAnEarlierReleaseIsRepeated() {
    movePartition(first, second, 2);
    second.apply(new AdoptRange(1, List.of(getEpoch(2)), /* historyVersion= */ 0));
    movePartition(second, first, 3);
    first.apply(new AdoptRange(1, List.of(getEpoch(3)), /* historyVersion= */ 0));
    movePartition(first, second, 4);
    first.apply(new ReleaseRange(List.of(getEpoch(1)), /* senderEpoch= */ 2, /* fenceEpoch= */ 0));
    assertThat(first.state.getMoveTable().getHeldCopies()).containsOnlyKeys(getEpoch(3));
    assertThat(first.state.isDrained()).isFalse();
  }

  @Test
  void adoptsOnlyUnderTheReportedConfigurationAndEpoch() {
    movePartition(first, second, 2);
    second.apply(new AdoptRange(7, List.of(getEpoch(2)), /* historyVersion= */ 0));
    second.apply(new AdoptRange(1, List.of(getEpoch(1)), /* historyVersion= */ 0));
    assertThat(second.state.getMoveTable().getUndeliveredReleases()).isEmpty();
    second.apply(new AdoptRange(1, List.of(getEpoch(2)), /* historyVersion= */ 0));
    assertThat(second.state.getMoveTable().getUndeliveredReleases())
        .containsExactly(new Release(1, getEpoch(1)));
    first.apply(new ReleaseRange(List.of(getEpoch(1)), /* senderEpoch= */ 2, /* fenceEpoch= */ 0));
    assertThat(first.state.isDrained()).isTrue();
  }

  @Test
  void survivorSkipsLostProducerIdsThatAreAheadOfTheClock() {
    first.apply(new AllocateProducerIds(Long.MAX_VALUE));
    Group survivor = new Group(first.groupId, first.term);
    survivor.state = new GroupState(first.groupId, store, first.state.captureSnapshot().get());
    first.apply(new AllocateProducerIds(5_000));

    SurvivorReplay.begin(survivor.state, store, first.groupId, 10_000, List.of()).finishReplay();
    survivor.apply(new AllocateProducerIds(5_000));

    assertThat(survivor.state.getLatestProducerIdBlock())
        .isGreaterThan(first.state.getLatestProducerIdBlock());
  }

  @Test
  void neverReissuesProducerIdsWhenTheClockGoesBack() {
    first.apply(new AllocateProducerIds(5_000));
    long block = first.state.getLatestProducerIdBlock();
    first.apply(new AllocateProducerIds(-1));
    second.apply(new AllocateProducerIds(5_000));
    assertThat(first.state.getLatestProducerIdBlock())
        .isEqualTo(block + GroupState.PRODUCER_ID_BLOCK_SIZE * GroupState.PRODUCER_ID_STRIDE);
    assertThat(second.state.getLatestProducerIdBlock()).isEqualTo(block + 1);
  }
}
