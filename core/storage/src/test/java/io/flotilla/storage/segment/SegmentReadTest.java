package io.flotilla.storage.segment;

import static io.flotilla.simulated.SyntheticBatches.concatenateBatches;
import static io.flotilla.simulated.SyntheticBatches.createBatches;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.storage.segment.ReadResult.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentReadTest {
  @RepeatedTest(20)
  void readsMatchTheAppendedBatchesWhileBuffersAreEvicted(RepetitionInfo repetition) {
    StoreFixture fixture = new StoreFixture(repetition.getCurrentRepetition());
    RandomGenerator random = fixture.simulation.getRandom();
    List<List<byte[]>> logs =
        IntStream.range(0, 6).mapToObj(i -> createBatches(i, 300, 200 << i)).toList();
    List<ActiveSegment> segments =
        IntStream.range(0, 6).mapToObj(i -> new ActiveSegment(new SegmentId(i, 0))).toList();
    int[] batchCounts = new int[6];
    long[] readerOffsets = new long[6];
    for (int step = 0; step < 900; step++) {
      int partition = random.nextInt(6);
      ActiveSegment segment = segments.get(partition);
      segment.append(logs.get(partition).get(batchCounts[partition]++), 0, fixture.store);
      long offset =
          random.nextBoolean() ? readerOffsets[partition] : random.nextLong(segment.getEndOffset());
      int maxBytes = random.nextInt(1 << random.nextInt(1, 16));
      ReadResult result =
          fixture.waitForResult(
              callback -> fixture.store.readBatches(segment, offset, maxBytes, callback));
      assertResult(
          result, logs.get(partition).subList(0, batchCounts[partition]), offset, maxBytes);
      readerOffsets[partition] = Math.max(readerOffsets[partition], result.nextOffset());
    }
    assertThat(fixture.disk.getOpenFileCount()).isLessThanOrEqualTo(fixture.options.maxOpenFiles());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedSegmentIsReadableByEveryOffsetAndTimestamp(boolean restart) {
    StoreFixture fixture = new StoreFixture(1);
    List<byte[]> batches = createBatches(1, 400, 1500);
    SegmentInfo info = fixture.appendBatches(1, batches).close(fixture.store);
    if (restart) {
      fixture.syncAll();
      fixture.restart();
    }
    for (long offset = 0; offset < info.endOffset(); offset++) {
      assertResult(fixture.readBatches(info, offset, 3000), batches, offset, 3000);
    }
    assertResult(fixture.readBatches(info, 0, Integer.MAX_VALUE), batches, 0, Integer.MAX_VALUE);
    for (long timestamp :
        LongStream.rangeClosed(-1, info.maxTimestamp())
            .filter(t -> t % 7 <= 0 || t == info.maxTimestamp())
            .toArray()) {
      ReadResult result =
          fixture.waitForResult(
              callback -> fixture.store.readBatchAtTimestamp(info, timestamp, callback));
      byte[] expected =
          batches.stream()
              .filter(batch -> RecordBatches.getMaxTimestamp(batch, 0) >= timestamp)
              .findFirst()
              .orElseThrow();
      assertThat(result.batches()).isEqualTo(expected);
    }
  }

  @Test
  void tailReadersAreAnsweredBeforeTheCallReturns() {
    StoreFixture fixture = new StoreFixture(1);
    ActiveSegment segment = new ActiveSegment(new SegmentId(1, 0));
    for (byte[] batch : createBatches(1, 2000, 600)) {
      long offset = segment.getEndOffset();
      segment.append(batch, 0, fixture.store);
      List<byte[]> results = new ArrayList<>();
      for (int reader = 0; reader < 3; reader++) {
        fixture.store.readBatches(
            segment, offset, 1 << 20, result -> results.add(result.batches()));
      }
      assertThat(results).containsExactly(batch, batch, batch);
      fixture.simulation.runFor(MILLISECONDS.toNanos(10));
    }
    assertThat(fixture.store.getBufferBytes()).isLessThanOrEqualTo(fixture.options.bufferBytes());
  }

  @Test
  void newReaderAtTheEndNeedsNoDiskAlthoughTheBlockStartsThere() {
    StoreFixture fixture = new StoreFixture(1);
    List<byte[]> batches = createBatches(1, 3, 100);
    ActiveSegment segment =
        new ActiveSegment(fixture.appendBatches(1, batches.subList(0, 2)).capture());
    fixture.syncAll();
    fixture.restart();
    segment.append(batches.get(2), 0, fixture.store);
    List<byte[]> results = new ArrayList<>();
    fixture.store.readBatches(
        segment, segment.getEndOffset() - 1, 1, result -> results.add(result.batches()));
    assertThat(results).containsExactly(batches.get(2));
  }

  @Test
  void replicaThatIsBehindReadsOnlyItsOwnPrefix() {
    StoreFixture fixture = new StoreFixture(1);
    List<byte[]> batches = createBatches(1, 10, 100);
    fixture.appendBatches(1, batches).close(fixture.store);
    ActiveSegment behind = fixture.appendBatches(1, batches.subList(0, 4));
    ReadResult result =
        fixture.waitForResult(callback -> fixture.store.readBatches(behind, 0, 1 << 20, callback));
    assertResult(result, batches.subList(0, 4), 0, 1 << 20);
  }

  @Test
  void bitFlipAtAnyPositionIsReportedAndNeverReturned() throws IOException {
    StoreFixture fixture = new StoreFixture(1);
    SegmentInfo info = fixture.appendBatches(1, createBatches(1, 14, 60)).close(fixture.store);
    fixture.syncAll();
    String path = fixture.listSegmentFiles().getFirst();
    for (int position = 0; position < info.sizeBytes(); position++) {
      fixture.disk.flipBit(path, SegmentFiles.HEADER_BYTES + position, position % 8);
      fixture.restart();
      ReadResult result = fixture.readBatches(info, 0, 1 << 20);
      assertThat(result.status()).as("position=%d", position).isEqualTo(Status.CORRUPT);
      assertThat(result.batches()).isEmpty();
      assertThat(fixture.corruptExtents).hasSize(position + 1).endsWith(info);
      fixture.disk.flipBit(path, SegmentFiles.HEADER_BYTES + position, position % 8);
    }
  }

  @Test
  void readErrorIsCorruptionAndDoesNotStopTheNode() {
    StoreFixture fixture = new StoreFixture(1);
    ActiveSegment.State state = fixture.appendBatches(1, createBatches(1, 5, 60)).capture();
    fixture.syncAll();
    fixture.restart();
    fixture.disk.armIoError(2);
    assertThat(fixture.readBatches(state, 0, 1).status()).isEqualTo(Status.CORRUPT);
    assertThat(fixture.readBatches(state, 0, 1).status()).isEqualTo(Status.DATA);
  }

  @Test
  void segmentDeletedDuringAReadIsMissingAndNotCorrupt() {
    StoreFixture fixture = new StoreFixture(1);
    SegmentInfo info = fixture.appendBatches(1, createBatches(1, 5, 60)).close(fixture.store);
    fixture.syncAll();
    fixture.restart();
    ReadResult result =
        fixture.waitForResult(
            callback -> {
              fixture.store.readBatches(info, 0, 1, callback);
              fixture.store.delete(List.of(info.id()));
            });
    assertThat(result.status()).isEqualTo(Status.MISSING);
    assertThat(fixture.readBatches(info, 0, 1).status()).isEqualTo(Status.MISSING);
    assertThat(fixture.corruptExtents).isEmpty();
  }

  @Test
  void readsBeyondTheQueueLimitAreRefused() {
    StoreFixture fixture = new StoreFixture(1);
    ActiveSegment.State state = fixture.appendBatches(1, createBatches(1, 5, 60)).capture();
    fixture.syncAll();
    fixture.restart();
    List<Status> statuses = new ArrayList<>();
    for (int i = 0; i <= fixture.options.maxPendingReads(); i++) {
      fixture.store.readBatches(state, 0, 1, result -> statuses.add(result.status()));
    }
    assertThat(statuses).containsExactly(Status.OVERLOADED);
  }

  private static void assertResult(ReadResult result, List<byte[]> log, long offset, int maxBytes) {
    List<byte[]> expected = new ArrayList<>();
    long totalBytes = 0;
    for (byte[] batch : log) {
      if (getNextOffset(batch) > offset) {
        totalBytes += batch.length;
        if (expected.isEmpty() || totalBytes <= maxBytes) {
          expected.add(batch);
        }
      }
    }
    assertThat(result.status()).isEqualTo(Status.DATA);
    assertThat(result.batches()).isEqualTo(concatenateBatches(expected));
    assertThat(result.nextOffset()).isEqualTo(getNextOffset(expected.getLast()));
  }

  private static long getNextOffset(byte[] batch) {
    return RecordBatches.getBaseOffset(batch, 0) + RecordBatches.getRecordCount(batch, 0);
  }
}
