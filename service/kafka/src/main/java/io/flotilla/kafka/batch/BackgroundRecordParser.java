package io.flotilla.kafka.batch;

import io.flotilla.common.log.RecordParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.xerial.snappy.SnappyError;

/** Compares valid batches on {@code executor}, and reports the results on {@code nodeThread}. */
public record BackgroundRecordParser(
    Executor executor, Executor nodeThread, int maxDecompressedBatchBytes) implements RecordParser {
  private static final ThreadLocal<BatchValidator> VALIDATORS =
      ThreadLocal.withInitial(BatchValidator::new);

  private interface Comparison {
    boolean compareBatches(BatchValidator validator) throws InvalidBatchException;
  }

  @Override
  public void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    submitComparison(
        validator ->
            Arrays.equals(
                validator.digestRecords(batch, maxDecompressedBatchBytes),
                validator.digestRecords(storedBatch, maxDecompressedBatchBytes)),
        callback);
  }

  @Override
  public void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    submitComparison(
        validator -> validator.hasOverlap(storedBatch, batch, maxDecompressedBatchBytes), callback);
  }

  @Override
  public long computeMaxTimestamp(byte[] batch, long minOffset) throws IOException {
    try {
      return VALIDATORS.get().computeMaxTimestamp(batch, minOffset);
    } catch (InvalidBatchException e) {
      throw new IOException(e);
    }
  }

  @Override
  public InputStream openRecords(byte[] batch) throws IOException {
    try {
      return VALIDATORS.get().openRecords(batch);
    } catch (InvalidBatchException | LinkageError | SnappyError e) {
      throw new IOException(e);
    }
  }

  @Override
  public OutputStream openCompressor(
      byte[] batch, long contentBytes, OutputStream target, boolean highLevel) throws IOException {
    try {
      return Codecs.openCompressor(Codecs.getCodec(batch, 0), contentBytes, target, highLevel);
    } catch (RuntimeException | LinkageError | SnappyError e) {
      throw new IOException(e);
    }
  }

  private void submitComparison(Comparison comparison, Consumer<Boolean> callback) {
    Runnable task =
        () -> {
          boolean result = runComparison(comparison);
          nodeThread.execute(() -> callback.accept(result));
        };
    try {
      executor.execute(task);
    } catch (RejectedExecutionException _) {
      // The server has stopped, but the result can still reach the client of another node.
      task.run();
    }
  }

  private static boolean runComparison(Comparison comparison) {
    try {
      return comparison.compareBatches(VALIDATORS.get());
    } catch (InvalidBatchException _) {
      // A batch that was stored under a higher size limit differs from every batch within this one.
      return false;
    }
  }
}
