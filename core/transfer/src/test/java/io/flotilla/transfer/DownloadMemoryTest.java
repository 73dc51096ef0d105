package io.flotilla.transfer;

import static io.flotilla.simulated.SyntheticBatches.createBatches;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedIoExecutor;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStoreOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All downloads of a node share one memory budget. Uses the default options. */
class DownloadMemoryTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int SEGMENT_COUNT = 40;

  /** The budget, and the chunk that exceeds it. */
  private static final long MAX_HELD_BYTES = 9L * MEGABYTE;

  private final Simulation simulation = new Simulation(1);
  private final TestNode source = createNode(1);
  private final TestNode receiver = createNode(2);

  @Test
  void repairsWaitForStalledWriteThread() {
    List<SegmentExtent> extents = createSegments(source);
    createSegments(receiver);
    receiver.syncAndRestart();
    SimulatedIoExecutor writeExecutor =
        receiver.process.getIoExecutors().stream()
            .filter(executor -> executor.getName().equals("segment-write"))
            .findFirst()
            .orElseThrow();
    writeExecutor.setStalled(true);

    extents.forEach(extent -> receiver.transfer.repair(extent, () -> List.of(1)));
    simulation.runFor(SECONDS.toNanos(10));

    assertThat(receiver.transfer.getReceivedBytes()).isBetween(1L, MAX_HELD_BYTES);
    writeExecutor.setStalled(false);
    simulation.runUntil(() -> !receiver.transfer.hasRepairs(), TestNode.TIMEOUT_NANOS);
  }

  @Test
  void downloadsOfLargeBatchesFinishTheirBlocksBeforeOthersBegin() {
    List<SegmentExtent> extents = createSegments(source);
    receiver.transfer.setMaxBytesPerSecond(MEGABYTE);

    List<AtomicBoolean> results =
        extents.stream()
            .map(extent -> receiver.startFetch(List.of(extent), Priority.REPAIR, 1))
            .toList();
    for (int seconds = 1; seconds <= 30; seconds++) {
      simulation.runFor(SECONDS.toNanos(1));
      assertThat(receiver.store.getTotalBytes())
          .isGreaterThan(seconds * (MEGABYTE * 9L / 10) - MAX_HELD_BYTES);
    }

    simulation.runUntil(
        () -> results.stream().allMatch(AtomicBoolean::get), TestNode.TIMEOUT_NANOS);
    receiver.assertDurableCopy(extents, source);
  }

  @Test
  void cancelledAndFailedDownloadsReleaseTheirMemory() {
    List<SegmentExtent> extents = createSegments(source);
    source.syncAndRestart();
    receiver.transfer.setMaxBytesPerSecond(MEGABYTE);
    for (int round = 0; round < 6; round++) {
      List<Download> downloads = extents.stream().map(this::startDownload).toList();
      simulation.runFor(SECONDS.toNanos(1));
      if (round % 2 == 1) {
        source.machine.losePower();
        simulation.runFor(SECONDS.toNanos(5));
        source.restart();
      }
      downloads.forEach(Download::cancel);
    }

    receiver.fetchAndWait(extents, 1);
  }

  @Test
  void partsOfOneBlockCountAsProgress() {
    SegmentExtent extent = createSegments(source).getFirst();
    receiver.transfer.setMaxBytesPerSecond(32 << 10);

    Download download = startDownload(extent);
    simulation.runFor(SECONDS.toNanos(10));

    assertThat(receiver.store.getTotalBytes()).isZero();
    assertThat(download.getRemainingBytes()).isBetween(1L, extent.sizeBytes() - 200_000);
  }

  private Download startDownload(SegmentExtent extent) {
    return receiver.transfer.fetch(List.of(extent), () -> List.of(1), Priority.REPAIR, () -> {});
  }

  /** Each segment has one batch of almost 1 MiB. */
  private static List<SegmentExtent> createSegments(TestNode node) {
    byte[] batch =
        IntStream.range(0, 1000)
            .mapToObj(seed -> createBatches(seed, 1, 1_000_000).getFirst())
            .filter(candidate -> candidate.length > 900_000)
            .findFirst()
            .orElseThrow();
    return IntStream.range(0, SEGMENT_COUNT)
        .<SegmentExtent>mapToObj(
            partitionId -> {
              var segment = new ActiveSegment(new SegmentId(partitionId, 0));
              segment.append(batch, 0, node.store);
              return segment.capture();
            })
        .toList();
  }

  private TestNode createNode(int nodeId) {
    return new TestNode(
        simulation, nodeId, TransferOptions.createDefault(), SegmentStoreOptions.createDefault(0));
  }
}
