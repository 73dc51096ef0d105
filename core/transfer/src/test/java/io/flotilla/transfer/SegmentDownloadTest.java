package io.flotilla.transfer;

import static io.flotilla.simulated.SyntheticBatches.createBatches;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.Lane;
import io.flotilla.simulated.NetworkConditions;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.ReadResult.Status;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStoreOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class SegmentDownloadTest {
  /** In the leader epoch of the first batch, which its CRC does not cover. */
  private static final int EPOCH_POSITION = 13;

  private final Simulation simulation = new Simulation(1);
  private final TestNode source = new TestNode(simulation, 1);
  private final TestNode otherSource = new TestNode(simulation, 2);
  private final TestNode receiver = new TestNode(simulation, 3);

  @RepeatedTest(100)
  void overlappingDownloadsCompleteDespiteFaultsAndIncompleteSources(RepetitionInfo repetition) {
    Simulation faulty = new Simulation(repetition.getCurrentRepetition());
    RandomGenerator random = faulty.getRandom();
    List<TestNode> nodes =
        IntStream.rangeClosed(1, 4).mapToObj(id -> new TestNode(faulty, id)).toList();
    TestNode complete = nodes.get(0);
    TestNode target = nodes.get(3);
    List<SegmentExtent> extents = new ArrayList<>();
    for (int partitionId = 0; partitionId < 12; partitionId++) {
      int batchCount = random.nextInt(1 << random.nextInt(8));
      ActiveSegment segment = complete.appendBatches(partitionId, batchCount);
      extents.add(random.nextBoolean() ? segment.capture() : segment.close(complete.store));
      nodes.get(1).appendBatches(partitionId, random.nextInt(batchCount + 1));
      target.appendBatches(partitionId, random.nextBoolean() ? 0 : random.nextInt(batchCount + 1));
    }
    nodes.get(2).machine.losePower();
    faulty
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY
                .withLoss(0.05)
                .withDuplication(0.1)
                .withReordering(0.3, MILLISECONDS.toNanos(30)));
    AtomicBoolean partial =
        target.startFetch(extents.subList(3, 9).reversed(), Priority.LEARNER, 1, 2);
    faulty.runFor(random.nextLong(MILLISECONDS.toNanos(100)));
    AtomicBoolean all = target.startFetch(extents, Priority.LEARNER, 4, 3, 2, 1);
    faulty.runFor(random.nextLong(MILLISECONDS.toNanos(1000)));
    if (!all.get()) {
      target.store.delete(List.of(extents.get(random.nextInt(12)).id()));
    }
    faulty.runUntil(() -> all.get() && partial.get(), TestNode.TIMEOUT_NANOS);
    target.assertDurableCopy(extents, complete);
  }

  @Test
  void oneTaskRequestsFewOfManySmallSegments() {
    var options = TransferOptions.createDefault();
    var storeOptions = SegmentStoreOptions.createDefault(0);
    var sender = new TestNode(simulation, 8, options, storeOptions);
    var learner = new TestNode(simulation, 9, options, storeOptions);
    List<SegmentInfo> segments =
        IntStream.range(0, 3000).mapToObj(id -> sender.createClosedSegment(id, 1)).toList();
    // Each task of the node thread is followed by one that ends its count.
    int[] frameCount = {0};
    int[] maxFrameCount = {0};
    learner.process.setSendListener(
        _ -> {
          if (frameCount[0]++ == 0) {
            learner.process.execute(() -> frameCount[0] = 0);
          }
          maxFrameCount[0] = Math.max(maxFrameCount[0], frameCount[0]);
        });
    learner.liveBytesPerSecond = 1_000_000_000;

    Download download =
        learner.transfer.fetch(segments, () -> List.of(8), Priority.LEARNER, () -> {});
    simulation.runUntil(() -> learner.transfer.getReceivedBytes() > 0, TestNode.TIMEOUT_NANOS);
    assertThat(download.getRemainingBytes())
        .isEqualTo(segments.stream().mapToLong(SegmentInfo::sizeBytes).sum());
    learner.fetchAndWait(segments, 8);

    assertThat(maxFrameCount[0]).isBetween(1, 6);
    assertThat(download.getRemainingBytes()).isZero();
  }

  @Test
  void downloadResumesAfterPowerLossAtEveryFileOperation() {
    for (int operation = 1; ; operation++) {
      Simulation replay = new Simulation(2);
      TestNode sender = new TestNode(replay, 1);
      TestNode target = new TestNode(replay, 2);
      List<SegmentExtent> extents =
          List.of(
              sender.createClosedSegment(1, 200),
              sender.appendBatches(2, 30).capture(),
              sender.createClosedSegment(3, 1));
      target.machine.getDataDisk().armPowerLoss(operation);
      AtomicBoolean durable = target.startFetch(extents, Priority.LEARNER, 1);
      replay.runUntil(() -> durable.get() || !target.process.isAlive(), TestNode.TIMEOUT_NANOS);
      target.machine.getDataDisk().disarmFaults();
      if (durable.get()) {
        assertThat(operation).isGreaterThan(30);
        return;
      }
      target.restart();
      target.fetchAndWait(extents, 1);
      target.assertDurableCopy(extents, sender);
    }
  }

  @Test
  void restartedDownloadDoesNotPullTheDurablePrefixAgain() {
    SegmentInfo info = source.createClosedSegment(1, 4000);
    receiver.startFetch(List.of(info), Priority.HISTORY, 1);
    simulation.runUntil(
        () -> receiver.store.getDurableLength(info.id()) > info.sizeBytes() / 2,
        TestNode.TIMEOUT_NANOS);
    receiver.restart();
    receiver.fetchAndWait(List.of(info), 1);
    assertThat(receiver.transfer.getReceivedBytes())
        .isBetween(1L, info.sizeBytes() / 2 + info.footerBytes());
    receiver.assertDurableCopy(List.of(info), source);
  }

  @Test
  void smallSegmentsShareRequests() {
    TestNode target =
        new TestNode(
            simulation,
            4,
            TransferOptions.createDefault(),
            SegmentStoreOptions.createDefault(1 << 30));
    List<SegmentInfo> infos =
        IntStream.range(0, 300).mapToObj(i -> source.createClosedSegment(i, 5)).toList();
    int[] requestCount = {0};
    simulation
        .getNetwork()
        .setFrameFilter(
            (_, recipient, lane, _) -> {
              requestCount[0] +=
                  lane == Lane.BULK && recipient.equals(source.machine.getAddress()) ? 1 : 0;
              return true;
            });
    target.fetchAndWait(infos, 1);
    assertThat(requestCount[0]).isLessThan(30);
    target.assertDurableCopy(infos, source);
  }

  @Test
  void secondSourceRelievesACongestedFirstOneAndTheThirdIsNotAsked() {
    long startNanos = simulation.getNanoTime();
    source.fsyncLatencyNanos = () -> 1 + simulation.getNanoTime() - startNanos;
    List<TestNode> sources = List.of(source, otherSource, new TestNode(simulation, 4));
    List<SegmentInfo> infos = new ArrayList<>();
    for (TestNode node : sources) {
      infos.clear();
      IntStream.range(0, 8).forEach(i -> infos.add(node.createClosedSegment(i, 500)));
    }
    Set<String> askedAddresses = new HashSet<>();
    simulation
        .getNetwork()
        .setFrameFilter(
            (sender, recipient, lane, _) -> {
              if (lane == Lane.BULK && sender.equals(receiver.machine.getAddress())) {
                askedAddresses.add(recipient);
              }
              return true;
            });
    receiver.fetchAndWait(infos, 1, 2, 4);
    assertThat(askedAddresses)
        .containsExactlyInAnyOrder(source.machine.getAddress(), otherSource.machine.getAddress());
    receiver.assertDurableCopy(infos, source);
  }

  @Test
  void blockThatExceedsTheChunkSizeArrivesInSeveralResponses() {
    TestNode target =
        new TestNode(
            simulation,
            4,
            TransferOptions.createDefault().withMaxBytesPerSecond(1 << 20),
            SegmentStoreOptions.createDefault(1 << 30));
    ActiveSegment segment = new ActiveSegment(new SegmentId(1, 0));
    List<byte[]> batches = createBatches(1, 20, 400_000);
    batches.forEach(batch -> segment.append(batch, 0, source.store));
    List<SegmentInfo> infos = List.of(segment.close(source.store));
    List<Integer> frameSizes = new ArrayList<>();
    simulation.getNetwork().setFrameFilter((_, _, _, frame) -> frameSizes.add(frame.length));
    target.fetchAndWait(infos, 1);
    assertThat(batches).anyMatch(batch -> batch.length > 200_000);
    assertThat(frameSizes).allMatch(size -> size < 100_000);
    target.assertDurableCopy(infos, source);
  }

  @Test
  void downloadWaitsUntilASourceHasTheData() {
    SegmentInfo info = source.createClosedSegment(1, 50);
    List<Integer> sourceNodeIds = new ArrayList<>();
    AtomicBoolean durable = new AtomicBoolean();
    Download download =
        receiver.transfer.fetch(
            List.of(info), () -> sourceNodeIds, Priority.HISTORY, () -> durable.set(true));
    simulation.runFor(SECONDS.toNanos(30));
    sourceNodeIds.add(2);
    simulation.runFor(SECONDS.toNanos(30));
    assertThat(download.getRemainingBytes()).isEqualTo(info.sizeBytes());
    otherSource.createClosedSegment(1, 50);
    simulation.runUntil(durable::get, TestNode.TIMEOUT_NANOS);
    assertThat(download.getRemainingBytes()).isZero();
  }

  @Test
  void cancelledDownloadStopsWritingAndLeavesNoTimers() {
    SegmentInfo info = source.createClosedSegment(1, 2000);
    AtomicBoolean durable = new AtomicBoolean();
    Download download =
        receiver.transfer.fetch(
            List.of(info), () -> List.of(1), Priority.HISTORY, () -> durable.set(true));
    simulation.runUntil(() -> receiver.store.getLength(info.id()) > 10_000, TestNode.TIMEOUT_NANOS);
    download.cancel();
    long length = receiver.store.getLength(info.id());
    simulation.runFor(SECONDS.toNanos(10));
    long eventCount = simulation.getEventCount();
    simulation.runFor(SECONDS.toNanos(10));
    assertThat(receiver.store.getLength(info.id())).isEqualTo(length);
    assertThat(durable).isFalse();
    assertThat(simulation.getEventCount()).isEqualTo(eventCount);
  }

  @Test
  void repairPriorityOvertakesHistory() {
    SegmentInfo history = source.createClosedSegment(1, 1000);
    SegmentInfo lag = source.createClosedSegment(2, 2000);
    AtomicBoolean historyDurable = receiver.startFetch(List.of(history), Priority.HISTORY, 1);
    simulation.runUntil(
        receiver.startFetch(List.of(lag), Priority.REPAIR, 1)::get, TestNode.TIMEOUT_NANOS);
    assertThat(historyDurable).isFalse();
    simulation.runUntil(historyDurable::get, TestNode.TIMEOUT_NANOS);
  }

  @Test
  void corruptBytesAreNotStoredAndTheirSourceIsTold() throws IOException {
    ActiveSegment.State state = source.appendBatches(1, 50).capture();
    otherSource.appendBatches(1, 50);
    source.syncAndRestart();
    source.flipBit(EPOCH_POSITION);
    List<SegmentExtent> reported = new ArrayList<>();
    source.store.setCorruptionListener(reported::add);
    receiver.fetchAndWait(List.of(state), 1, 2);
    receiver.assertDurableCopy(List.of(state), otherSource);
    assertThat(reported).contains(state);
  }

  @Test
  void copiesDamagedInDifferentBlocksRepairEachOther() throws IOException {
    SegmentInfo expected = receiver.createClosedSegment(1, 50);
    for (TestNode node : List.of(source, otherSource)) {
      node.createClosedSegment(1, 50);
      node.syncAndRestart();
      node.store.setCorruptionListener(extent -> node.transfer.repair(extent, () -> List.of(1, 2)));
    }
    source.flipBit(expected.sizeBytes() - 20);
    source.flipBit(1900);
    otherSource.flipBit(EPOCH_POSITION);
    ReadResult result =
        source.waitForResult(callback -> source.store.readBatches(expected, 0, 1, callback));
    assertThat(result.status()).isEqualTo(Status.CORRUPT);
    simulation.runFor(SECONDS.toNanos(10));
    source.assertDurableCopy(List.of(expected), receiver);
    otherSource.assertDurableCopy(List.of(expected), receiver);
  }

  @Test
  void openSegmentTakesAppendsDuringItsRepair() throws IOException {
    ActiveSegment.State state = receiver.appendBatches(1, 50).capture();
    SegmentInfo expected = source.createClosedSegment(1, 80);
    receiver.syncAndRestart();
    receiver.flipBit(state.sizeBytes() - 1);
    receiver.transfer.repair(state, () -> List.of(1));
    receiver.createClosedSegment(1, 80);
    simulation.runFor(SECONDS.toNanos(10));
    receiver.syncAndRestart();
    receiver.assertDurableCopy(List.of(expected), source);
  }

  @Test
  void repairDoesNotRestoreADeletedSegment() {
    SegmentInfo info = source.createClosedSegment(1, 500);
    receiver.createClosedSegment(1, 500);
    receiver.syncAndRestart();
    receiver.transfer.repair(info, () -> List.of(1));
    simulation.runUntil(
        () -> receiver.transfer.getReceivedBytes() > 10_000, TestNode.TIMEOUT_NANOS);
    receiver.store.delete(List.of(info.id()));
    simulation.runFor(SECONDS.toNanos(10));
    assertThat(receiver.store.listSegments()).isEmpty();
    assertThat(receiver.machine.getDataDisk().listAllFiles())
        .noneMatch(path -> path.endsWith(".segment"));
  }
}
