package io.flotilla.storage.segment;

import static io.flotilla.simulated.SyntheticBatches.concatenateBatches;
import static io.flotilla.simulated.SyntheticBatches.createBatches;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.codec.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SegmentStoreTest {
  private static final SegmentId ID = new SegmentId(1, 0);

  private final StoreFixture fixture = new StoreFixture(1);

  @Test
  void replicaRestoredAfterEveryBatchWritesIdenticalBytes() {
    List<byte[]> batches = createBatches(1, 500, 1000);
    SegmentInfo expected = fixture.appendBatches(1, batches).close(fixture.store);
    StoreFixture other = new StoreFixture(2);
    Codec<ActiveSegment.State> codec = Codec.create(ActiveSegment.State.class);
    ActiveSegment segment = new ActiveSegment(ID);
    for (byte[] batch : batches) {
      segment.append(batch, 0, other.store);
      segment = new ActiveSegment(codec.decode(codec.encode(segment.capture())));
    }
    assertThat(segment.close(other.store)).isEqualTo(expected);
    assertThat(other.readBytes(ID))
        .isEqualTo(fixture.readBytes(ID))
        .startsWith(concatenateBatches(batches));
  }

  @Test
  void captureIsUnaffectedByLaterAppends() {
    List<byte[]> batches = createBatches(1, 50, 300);
    ActiveSegment segment = fixture.appendBatches(1, batches.subList(0, 20));
    ActiveSegment.State state = segment.capture();
    batches.subList(20, 50).forEach(batch -> segment.append(batch, 0, fixture.store));
    assertThat(state).isEqualTo(fixture.appendBatches(1, batches.subList(0, 20)).capture());
  }

  @Test
  void overlapIsSkippedAndAGapIsAnInvariantViolation() {
    byte[] bytes = {0, 1, 2, 3, 4, 5};
    fixture.store.write(ID, 0, bytes, 0, 4);
    fixture.store.write(ID, 2, bytes, 2, 4);
    fixture.store.write(ID, 1, bytes, 1, 2);
    assertThat(fixture.readBytes(ID)).isEqualTo(bytes);
    assertThat(fixture.store.getTotalBytes()).isEqualTo(6);
    assertThatThrownBy(() -> fixture.store.write(ID, 7, bytes, 0, 1))
        .isInstanceOf(InvariantViolationError.class)
        .hasMessageContaining("position=7 length=6");
  }

  @Test
  void processCrashDoesNotPromoteCachedBytesToDurable() {
    List<byte[]> batches = createBatches(1, 200, 600);
    long syncedBytes = fixture.appendBatches(1, batches.subList(0, 10)).getSizeBytes();
    fixture.syncAll();
    fixture.appendBatches(1, batches);
    fixture.appendBatches(2, batches);
    fixture.simulation.runFor(SECONDS.toNanos(5));
    fixture.machine.crashProcess();
    fixture.startProcess();
    assertThat(fixture.store.listSegments()).containsExactly(ID);
    assertThat(fixture.store.getLength(ID)).isEqualTo(syncedBytes);
    assertThat(fixture.listSegmentFiles()).hasSize(1);
  }

  @Test
  void writesIdleBufferWithinTenSeconds() {
    byte[] bytes = {1, 2, 3};
    fixture.store.write(ID, 0, bytes, 0, bytes.length);

    fixture.simulation.runFor(SECONDS.toNanos(10));

    assertThat(
            fixture.disk.copyRange(
                fixture.store.findPath(ID), SegmentStore.FILE_HEADER_BYTES, bytes.length))
        .isEqualTo(bytes);
  }

  @Test
  void segmentWrittenAgainAfterItsDeletionStartsEmptyAndSurvives() {
    fixture.appendBatches(1, createBatches(1, 100, 600));
    fixture.syncAll();
    fixture.store.delete(List.of(ID));
    assertThat(fixture.store.getLength(ID)).isZero();
    assertThat(fixture.store.getDurableLength(ID)).isZero();
    fixture.store.write(ID, 0, new byte[] {1, 2}, 0, 2);
    fixture.syncAll();
    fixture.simulation.runFor(SECONDS.toNanos(1));
    assertThat(fixture.listSegmentFiles()).hasSize(1);
    fixture.restart();
    assertThat(fixture.readBytes(ID)).containsExactly(1, 2);
  }

  @Test
  void stalledDiskOverloadsTheStoreUntilItResumes() {
    fixture.process.setIoStalled(true);
    fixture.appendBatches(1, createBatches(1, 1000, 600));
    assertThat(fixture.store.isOverloaded()).isTrue();
    fixture.process.setIoStalled(false);
    fixture.simulation.runUntil(() -> !fixture.store.isOverloaded(), StoreFixture.TIMEOUT_NANOS);
    fixture.syncAll();
    fixture.appendBatches(2, createBatches(1, 1, 600));
    assertThat(fixture.store.getBufferBytes()).isLessThanOrEqualTo(fixture.options.bufferBytes());
  }

  @Test
  void smallSyncsOvertakeACheckpointOfManyFiles() {
    for (int partitionId = 0; partitionId < 1000; partitionId++) {
      fixture.appendBatches(partitionId, createBatches(1, 1, 100));
    }
    List<String> completions = new ArrayList<>();
    fixture.store.sync(fixture.store.listSegments(), () -> completions.add("checkpoint"));
    // A large request takes several tasks to enter the queue.
    fixture.simulation.runFor(1);
    fixture.store.sync(List.of(new SegmentId(998, 0)), () -> completions.add("paced"));
    fixture.store.syncUrgently(List.of(new SegmentId(999, 0)), () -> completions.add("urgent"));
    fixture.simulation.runUntil(() -> completions.size() == 2, StoreFixture.TIMEOUT_NANOS);
    assertThat(fixture.store.listSegments())
        .filteredOn(id -> fixture.store.getDurableLength(id) > 0)
        .hasSizeLessThan(50);
    fixture.simulation.runUntil(() -> completions.size() == 3, StoreFixture.TIMEOUT_NANOS);
    assertThat(completions).containsExactly("urgent", "paced", "checkpoint");
  }

  @Test
  void oneCorruptInventoryCopyIsRepairedAndTwoStopTheStart() throws IOException {
    long sizeBytes = fixture.appendBatches(1, createBatches(1, 10, 100)).getSizeBytes();
    fixture.syncAll();
    for (String path : List.of("segments/inventory", "segments/inventory-copy")) {
      fixture.disk.flipBit(path, 30, 0);
      fixture.restart();
      assertThat(fixture.store.getDurableLength(ID)).isEqualTo(sizeBytes);
    }
    fixture.disk.flipBit("segments/inventory", 30, 0);
    fixture.disk.flipBit("segments/inventory-copy", 30, 0);
    assertThatThrownBy(fixture::restart).rootCause().hasMessageContaining("no intact inventory");
    assertThat(fixture.listSegmentFiles()).hasSize(1);
  }

  @Test
  void segmentWhoseFileIsLostHasLengthZero() throws IOException {
    fixture.appendBatches(1, createBatches(1, 10, 100));
    fixture.syncAll();
    fixture.disk.delete(fixture.listSegmentFiles().getFirst());
    fixture.disk.syncDirectory("segments");
    fixture.restart();
    assertThat(fixture.store.getLength(ID)).isZero();
  }

  @Test
  void truncatedSegmentKeepsItsPrefixAndAwaitsRepairAcrossRestarts() throws IOException {
    byte[] bytes = {1, 2, 3, 4, 5, 6};
    fixture.store.write(ID, 0, bytes, 0, 4);
    fixture.syncAll();
    fixture.disk.loseFileSuffix(fixture.store.findPath(ID), SegmentFiles.HEADER_BYTES + 2);
    fixture.restart();
    assertThat(fixture.store.getLength(ID)).isEqualTo(2);

    fixture.store.restoreLengths(Map.of(ID, 4L));
    fixture.store.write(ID, 4, bytes, 4, 2);
    fixture.syncAll();
    fixture.restart();

    assertThat(fixture.readBytes(ID)).containsExactly(1, 2, 0, 0, 5, 6);
    assertThat(fixture.store.listPendingRepairs()).containsExactly(ID);
    fixture.store.removePendingRepair(ID);
    fixture.simulation.runFor(SECONDS.toNanos(1));
    fixture.restart();
    assertThat(fixture.store.listPendingRepairs()).isEmpty();
  }

  @Test
  void directoryOfAnotherClusterIsRefused() {
    fixture.clusterId = 8;
    assertThatThrownBy(fixture::restart).rootCause().hasMessageContaining("another cluster");
  }
}
