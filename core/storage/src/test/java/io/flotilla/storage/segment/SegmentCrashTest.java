package io.flotilla.storage.segment;

import static io.flotilla.simulated.SyntheticBatches.concatenateBatches;
import static io.flotilla.simulated.SyntheticBatches.createBatches;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interrupts a workload at each file operation, then the recovery, and checks what was promised.
 */
class SegmentCrashTest {
  private static final int SEGMENT_COUNT = 4;
  private static final int CONTENT_BYTES = 40_000;
  private static final List<byte[]> CONTENTS =
      IntStream.range(0, SEGMENT_COUNT)
          .mapToObj(i -> concatenateBatches(createBatches(i, CONTENT_BYTES / 60, 10)))
          .toList();

  /** Random writes, syncs and deletions, with the lengths that the store has confirmed. */
  private static final class Workload {
    final StoreFixture fixture;
    final RandomGenerator random;
    final long[] confirmedLengths = new long[SEGMENT_COUNT];
    final int[] deletionCounts = new int[SEGMENT_COUNT];

    Workload(long seed) {
      fixture = new StoreFixture(seed);
      random = new SplittableRandom(seed);
    }

    void runSteps(int stepCount) {
      for (int step = 0; step < stepCount && fixture.process.isAlive(); step++) {
        int index = random.nextInt(SEGMENT_COUNT);
        switch (random.nextInt(10)) {
          case 0 -> deleteSegment(index);
          case 1, 2, 3 -> syncSegment(index);
          default -> writeBytes(index);
        }
        fixture.simulation.runFor(random.nextLong(MILLISECONDS.toNanos(3)));
      }
    }

    private void writeBytes(int index) {
      int position = Math.max(0, (int) fixture.store.getLength(getId(index)) - random.nextInt(100));
      int lengthBytes = Math.min(random.nextInt(3000), CONTENT_BYTES - position);
      fixture.store.write(getId(index), position, CONTENTS.get(index), position, lengthBytes);
    }

    private void deleteSegment(int index) {
      deletionCounts[index]++;
      confirmedLengths[index] = 0;
      fixture.store.delete(List.of(getId(index)));
    }

    private void syncSegment(int index) {
      long length = fixture.store.getLength(getId(index));
      int deletionCount = deletionCounts[index];
      Runnable confirm =
          () -> {
            if (deletionCount == deletionCounts[index]) {
              assertThat(fixture.store.getDurableLength(getId(index)))
                  .isGreaterThanOrEqualTo(length);
              confirmedLengths[index] = fixture.store.getDurableLength(getId(index));
            }
          };
      if (random.nextBoolean()) {
        fixture.store.sync(List.of(getId(index)), confirm);
      } else {
        fixture.store.syncUrgently(List.of(getId(index)), confirm);
      }
    }

    void restartAndVerify() {
      fixture.disk.disarmFaults();
      fixture.restart();
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        long length = fixture.store.getLength(getId(index));
        assertThat(length)
            .isGreaterThanOrEqualTo(confirmedLengths[index])
            .isEqualTo(fixture.store.getDurableLength(getId(index)));
        assertThat(fixture.readBytes(getId(index)))
            .isEqualTo(Arrays.copyOf(CONTENTS.get(index), (int) length));
        confirmedLengths[index] = length;
      }
      assertThat(fixture.listSegmentFiles()).hasSameSizeAs(fixture.store.listSegments());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void powerLossAtEveryOperationKeepsConfirmedBytes(long seed) {
    interruptEveryOperation(seed, true);
  }

  /** The first restart sees unsynced files in the page cache, and the second loses them. */
  @ParameterizedTest
  @ValueSource(longs = {6, 7, 8})
  void ioErrorAtEveryOperationKeepsConfirmedBytes(long seed) {
    interruptEveryOperation(seed, false);
  }

  private static void interruptEveryOperation(long seed, boolean powerLoss) {
    for (int operation = 1; ; operation++) {
      Workload workload = new Workload(seed);
      StoreFixture fixture = workload.fixture;
      if (powerLoss) {
        fixture.disk.armPowerLoss(operation);
      } else {
        fixture.disk.armIoError(operation);
      }
      workload.runSteps(80);
      if (fixture.process.isAlive()) {
        assertThat(operation).isGreaterThan(100);
        return;
      }
      fixture.disk.armPowerLoss(1 + operation % 30);
      fixture.startProcess();
      workload.restartAndVerify();
      workload.runSteps(20);
      workload.restartAndVerify();
    }
  }

  private static SegmentId getId(int index) {
    return new SegmentId(index, 0);
  }
}
