package io.flotilla.node.read;

import io.flotilla.common.log.LogService.TimestampParser;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.node.read.TimestampSummaries.Summary;
import io.flotilla.storage.segment.ReadResult;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parses batches on {@code executor}. If that fails, {@code onFailure} replaces the callback. The
 * header of a batch from {@code validatedOffset} on is correct, so its records are not parsed.
 */
record TimestampScanner(IoExecutor executor, TimestampParser parser, Runnable onFailure) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimestampScanner.class);

  /** {@code read} has the batches that follow those of {@code summary}. */
  void extendSummary(
      Summary summary,
      ReadResult read,
      long minOffset,
      long validatedOffset,
      Consumer<Summary> callback) {
    submitTask(
        () -> {
          long maxTimestamp = summary.maxTimestamp();
          boolean headersCorrect = summary.headersCorrect();
          for (int position = 0; position < read.batches().length; ) {
            byte[] batch = copyBatch(read, position);
            long batchTimestamp = computeMaxTimestamp(batch, minOffset, validatedOffset);
            maxTimestamp = Math.max(maxTimestamp, batchTimestamp);
            headersCorrect &= batchTimestamp == RecordBatches.getMaxTimestamp(batch, 0);
            position += batch.length;
          }
          return new Summary(read.nextOffset(), maxTimestamp, headersCorrect);
        },
        callback);
  }

  /** Passes the first batch with a record of at least {@code timestamp}, or an empty array. */
  void findBatch(
      ReadResult read,
      long minOffset,
      long validatedOffset,
      long timestamp,
      Consumer<byte[]> callback) {
    submitTask(
        () -> {
          for (int position = 0; position < read.batches().length; ) {
            byte[] batch = copyBatch(read, position);
            if (computeMaxTimestamp(batch, minOffset, validatedOffset) >= timestamp) {
              return batch;
            }
            position += batch.length;
          }
          return new byte[0];
        },
        callback);
  }

  private long computeMaxTimestamp(byte[] batch, long minOffset, long validatedOffset)
      throws IOException {
    return RecordBatches.getBaseOffset(batch, 0) >= Math.max(minOffset, validatedOffset)
        ? RecordBatches.getMaxTimestamp(batch, 0)
        : parser.computeMaxTimestamp(batch, minOffset);
  }

  private static byte[] copyBatch(ReadResult read, int position) {
    int sizeBytes = RecordBatches.getSizeBytes(read.batches(), position);
    return Arrays.copyOfRange(read.batches(), position, position + sizeBytes);
  }

  private <T> void submitTask(IoExecutor.IoTask<T> task, Consumer<T> callback) {
    executor.<Optional<T>>submit(
        () -> {
          try {
            return Optional.of(task.run());
          } catch (IOException e) {
            LOGGER.warn("Cannot parse the timestamps of a batch: cause={}", e.getMessage());
            return Optional.empty();
          }
        },
        result -> result.ifPresentOrElse(callback, onFailure));
  }
}
