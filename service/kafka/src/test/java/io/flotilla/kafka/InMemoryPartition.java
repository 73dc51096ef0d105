package io.flotilla.kafka;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The batches and the producer sequences of one partition. */
final class InMemoryPartition {
  private record Producer(long producerId, short producerEpoch) {}

  private final TreeMap<Long, byte[]> batchesByOffset = new TreeMap<>();
  private final Map<Producer, Integer> nextSequences = new HashMap<>();
  private final Map<Producer, byte[]> latestBatches = new HashMap<>();
  Route route;
  long endOffset;

  InMemoryPartition(Route route) {
    this.route = route;
  }

  void appendBatch(byte[] batch, LogService.AppendCallback callback) {
    int recordCount = RecordBatches.getRecordCount(batch, 0);
    var producer =
        new Producer(
            RecordBatches.getProducerId(batch, 0), RecordBatches.getProducerEpoch(batch, 0));
    if (producer.producerId() != RecordBatches.NO_PRODUCER_ID) {
      int sequence = RecordBatches.getBaseSequence(batch, 0);
      int expectedSequence = nextSequences.getOrDefault(producer, 0);
      byte[] latest = latestBatches.get(producer);
      if (latest != null
          && RecordBatches.getBaseSequence(latest, 0) == sequence
          && sequence + recordCount == expectedSequence) {
        callback.compareRecords(
            batch,
            latest,
            equal ->
                callback.completeAppend(
                    equal ? LogError.NONE : LogError.SEQUENCE_CONFLICT,
                    RecordBatches.getBaseOffset(latest, 0),
                    0,
                    null));
        return;
      }
      if (sequence != expectedSequence) {
        callback.completeAppend(
            sequence > expectedSequence ? LogError.SEQUENCE_GAP : LogError.SEQUENCE_CONFLICT,
            -1,
            0,
            null);
        return;
      }
      nextSequences.put(producer, sequence + recordCount);
      latestBatches.put(producer, batch);
    }
    long baseOffset = endOffset;
    RecordBatches.setOffsetAndEpoch(batch, 0, baseOffset, route.leaderEpoch());
    batchesByOffset.put(baseOffset, batch);
    endOffset += recordCount;
    callback.completeAppend(LogError.NONE, baseOffset, 0, null);
  }

  byte[] readBatches(long offset, int maxBytes, boolean includeOversizedBatch) {
    var output = new ByteArrayOutputStream();
    if (offset < endOffset) {
      for (byte[] batch : batchesByOffset.tailMap(batchesByOffset.floorKey(offset)).values()) {
        if (output.size() + batch.length > maxBytes
            && !(includeOversizedBatch && output.size() == 0)) {
          break;
        }
        output.writeBytes(batch);
      }
    }
    return output.toByteArray();
  }

  long findEpochEndOffset(int leaderEpoch) {
    return batchesByOffset.values().stream()
        .filter(batch -> RecordBatches.getLeaderEpoch(batch, 0) > leaderEpoch)
        .mapToLong(batch -> RecordBatches.getBaseOffset(batch, 0))
        .findFirst()
        .orElse(endOffset);
  }

  void unsetMaxTimestamps() {
    batchesByOffset.values().forEach(batch -> RecordBatches.setMaxTimestamp(batch, -1));
  }

  byte[] findBatch(long timestamp, LogService.TimestampParser parser) {
    long target =
        timestamp == LogService.MAX_TIMESTAMP
            ? batchesByOffset.values().stream()
                .mapToLong(batch -> computeMaxTimestamp(batch, parser))
                .reduce(0, Math::max)
            : timestamp;
    return batchesByOffset.values().stream()
        .filter(batch -> computeMaxTimestamp(batch, parser) >= target)
        .findFirst()
        .orElse(new byte[0]);
  }

  private static long computeMaxTimestamp(byte[] batch, LogService.TimestampParser parser) {
    try {
      return parser.computeMaxTimestamp(batch, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
