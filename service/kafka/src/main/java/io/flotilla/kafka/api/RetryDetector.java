package io.flotilla.kafka.api;

import io.flotilla.common.log.RecordBatches;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Recognizes the retries of refused kafkajs calls by their records. The batch's header does not
 * identify a call, because each attempt gets a new timestamp and sequence.
 */
final class RetryDetector {
  /** An exponential backoff allows fewer attempts, so a longer run consists of distinct calls. */
  private static final int MAX_RUN_LENGTH = 16;

  private static final int MAX_CHECKSUM_COUNT = 32;

  private final Set<Long> checksums = new HashSet<>();
  private long lastChecksum;

  /** The number of successive batches with {@link #lastChecksum}. */
  private int runLength;

  private boolean hasRepetition;
  private boolean hasEqualCalls;

  /** {@code batch} has a complete header. */
  void recordBatch(byte[] batch) {
    var crc = new CRC32C();
    crc.update(batch, RecordBatches.HEADER_BYTES, batch.length - RecordBatches.HEADER_BYTES);
    long checksum = crc.getValue();
    runLength = checksum == lastChecksum ? runLength + 1 : 1;
    lastChecksum = checksum;
    hasEqualCalls |= runLength > MAX_RUN_LENGTH;
    hasRepetition |= checksums.contains(checksum);
    if (checksums.size() < MAX_CHECKSUM_COUNT) {
      checksums.add(checksum);
    }
  }

  boolean hasSeenRetry() {
    return hasRepetition && !hasEqualCalls;
  }
}
