package io.flotilla.storage.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.SimulatedIoExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WalTest {
  private final WalFixture fixture = new WalFixture(1);

  @Test
  void replaysRecordsOfAllSizesAcrossRestarts() {
    // 4040 and 8136 bytes end exactly on a block and on the write buffer.
    for (int recordBytes : new int[] {0, 1, 4039, 4040, 4041, 8136, 8137, 8140, 3 << 20}) {
      fixture.commitRecords(2, recordBytes);
      assertThat(fixture.restartAndVerify().markerMatches()).isTrue();
    }
    assertThat(fixture.getReplayedCount()).isEqualTo(18);
  }

  @Test
  void commitsAllBurstsOfOneWaitTogether() {
    List<Long> durableSequences = new ArrayList<>();
    fixture.wal.setDurableListener(durableSequences::add);
    fixture.process.setIoStalled(true);
    for (int i = 0; i < 10; i++) {
      fixture.appendRecord(96);
      fixture.wal.flush();
    }
    fixture.appendRecord(46);
    assertThat(fixture.wal.getPendingBytes()).isEqualTo(1050);

    fixture.process.setIoStalled(false);
    fixture.runUntilIdle();

    assertThat(durableSequences).containsExactly(10L);
    assertThat(fixture.wal.getPendingBytes()).isEqualTo(50);
  }

  @Test
  void reusesFilesWhileSyncOfMarkerHangs() {
    List<SimulatedIoExecutor> executors = fixture.process.getIoExecutors();
    fixture.commitRecords(1, 100);
    // Stalls the executor that syncs the marker, which is the only one with a pending callback.
    fixture
        .machine
        .getStateDisk()
        .setSyncListener(
            () ->
                fixture.process.execute(
                    () -> executors.forEach(executor -> executor.setStalled(!executor.isIdle()))));
    fixture.runUntilIdle();

    for (int i = 0; i < 100; i++) {
      fixture.commitRecords(20, 3000);
      fixture.releaseAcknowledged();
      fixture.runUntilIdle();
    }

    assertThat(executors).filteredOn(executor -> !executor.isIdle()).hasSize(1);
    assertThat(fixture.machine.getDataDisk().getUsedBytes()).isLessThan(1 << 20);
  }

  @Test
  void keepsContentsOfReleasedFilesThatHaveHardLinks() throws IOException {
    fixture.commitRecords(60, 3000);
    fixture.runUntilIdle();
    List<String> paths = fixture.listLogFiles();
    // The current file and the two spares are still to be written.
    List<String> filledPaths = paths.subList(0, paths.size() - 3);
    Map<DiskFile, byte[]> contentsByLink = new LinkedHashMap<>();
    for (String path : filledPaths) {
      DiskFile link = fixture.machine.getDataDisk().linkFile(path);
      contentsByLink.put(link, readContents(link));
    }

    for (int i = 0; i < 10; i++) {
      fixture.commitRecords(20, 3000);
      fixture.releaseAcknowledged();
      fixture.runUntilIdle();
    }

    assertThat(fixture.listLogFiles()).doesNotContainAnyElementsOf(filledPaths);
    for (Map.Entry<DiskFile, byte[]> entry : contentsByLink.entrySet()) {
      assertThat(Arrays.mismatch(readContents(entry.getKey()), entry.getValue())).isEqualTo(-1);
    }
    fixture.restartAndVerify();
  }

  private static byte[] readContents(DiskFile file) throws IOException {
    byte[] contents = new byte[(int) file.getSize()];
    file.read(0, ByteBuffer.wrap(contents));
    return contents;
  }

  @Test
  void splitsBurstAboveBatchLimit() {
    List<Long> durableSequences = new ArrayList<>();
    fixture.wal.setDurableListener(durableSequences::add);
    for (int i = 0; i < 5; i++) {
      fixture.appendRecord(8000);
    }
    fixture.wal.flush();
    fixture.runUntilIdle();

    assertThat(durableSequences).containsExactly(2L, 4L, 5L);
  }

  @Test
  void boundsDiskUseAndReplayWhenReleasing() {
    for (int i = 0; i < 100; i++) {
      fixture.commitRecords(20, 3000);
      assertThat(fixture.wal.getRetainedBytes()).isGreaterThanOrEqualTo(20 * 4096);
      fixture.releaseAcknowledged();
      assertThat(fixture.wal.getRetainedBytes()).isLessThanOrEqualTo(64 << 10);
    }
    fixture.runUntilIdle();

    assertThat(fixture.machine.getDataDisk().getUsedBytes()).isLessThan(300 << 10);
    fixture.restartAndVerify();
    assertThat(fixture.getReplayedCount()).isBetween(1, 16);
    assertThat(fixture.wal.getNextSequence()).isEqualTo(2001);
  }

  @Test
  void losesNothingIfFilesAreRemovedBeforeTheirRelease() {
    fixture.commitRecords(20, 3000);
    fixture.listLogFiles().forEach(fixture.machine.getDataDisk()::loseFile);

    for (int i = 0; i < 10; i++) {
      fixture.commitRecords(20, 3000);
      fixture.releaseAcknowledged();
    }

    fixture.runUntilIdle();
    fixture.restartAndVerify();
  }

  @Test
  void addsNoFilesOnRestartsWithoutWrites() {
    for (int i = 0; i < 10; i++) {
      fixture.restartAndVerify();
      fixture.runUntilIdle();
    }
    assertThat(fixture.listLogFiles()).hasSize(2);
  }

  @Test
  void commitsWhileFileAllocationIsStalled() {
    fixture.process.getIoExecutors().getLast().setStalled(true);
    fixture.commitRecords(50, 3000);
    fixture.machine.losePower();

    fixture.restartAndVerify();
    assertThat(fixture.getReplayedCount()).isEqualTo(50);
  }

  @Test
  void reportsLatencyOfRecentAndStalledWrites() {
    fixture.runUntilIdle();
    fixture.process.setIoLatency(new Latency(MILLISECONDS.toNanos(5), MILLISECONDS.toNanos(5)));
    fixture.commitRecords(1, 100);
    assertThat(fixture.wal.getSyncLatencyNanos()).isBetween(5_000_000L, 5_200_000L);

    fixture.runUntilIdle();
    assertThat(fixture.wal.getSyncLatencyNanos()).isZero();

    fixture.process.setIoStalled(true);
    fixture.appendRecord(100);
    fixture.wal.flush();
    fixture.simulation.runFor(MILLISECONDS.toNanos(70));
    assertThat(fixture.wal.getSyncLatencyNanos()).isEqualTo(MILLISECONDS.toNanos(70));
  }

  @Test
  void currentLatencyForgetsOneSlowWrite() {
    fixture.runUntilIdle();
    fixture.process.setIoLatency(new Latency(MILLISECONDS.toNanos(80), MILLISECONDS.toNanos(80)));
    fixture.commitRecords(1, 100);
    assertThat(fixture.wal.getCurrentSyncLatencyNanos()).isBetween(80_000_000L, 80_200_000L);

    fixture.simulation.runFor(MILLISECONDS.toNanos(20));
    assertThat(fixture.wal.getCurrentSyncLatencyNanos()).isZero();

    fixture.process.setIoLatency(new Latency(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(1)));
    fixture.commitRecords(1, 100);
    assertThat(fixture.wal.getCurrentSyncLatencyNanos()).isBetween(1_000_000L, 1_200_000L);
  }
}
