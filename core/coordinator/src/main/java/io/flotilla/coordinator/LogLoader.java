package io.flotilla.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Replays a partition of the offsets topic that this node leads. */
final class LogLoader {
  /** Bounds the time for which one step occupies the node thread. */
  private static final int READ_BYTES = 128 << 10;

  private static final long READ_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** The state at {@code endOffset}, which was replayed from {@code logBytes} of batches. */
  record LoadedLog(GroupTable table, int leaderEpoch, long endOffset, long logBytes) {}

  private final CoordinatorContext context;
  private final int partitionId;
  private final int leaderEpoch;
  private final long endOffset;
  private final Consumer<Optional<LoadedLog>> callback;
  private final LogReader reader;
  private final GroupTable table = new GroupTable();
  private long nextOffset;
  private long logBytes;

  private LogLoader(
      CoordinatorContext context,
      int partitionId,
      LogService.Offsets bounds,
      Consumer<Optional<LoadedLog>> callback) {
    this.context = context;
    this.partitionId = partitionId;
    this.callback = callback;
    leaderEpoch = requireNonNull(bounds.route()).leaderEpoch();
    nextOffset = bounds.startOffset();
    endOffset = bounds.endOffset();
    reader = context.logService().openReader();
  }

  /** Passes no result to {@code callback} if this node cannot read the partition now. */
  static void loadLog(
      CoordinatorContext context, int partitionId, Consumer<Optional<LoadedLog>> callback) {
    context
        .logService()
        .getOffsets(
            partitionId,
            LogService.ANY_LEADER_EPOCH,
            bounds -> {
              if (bounds.error() == LogError.NONE) {
                new LogLoader(context, partitionId, bounds, callback).readBatches();
              } else {
                callback.accept(Optional.empty());
              }
            });
  }

  private void readBatches() {
    if (nextOffset >= endOffset) {
      reader.close();
      callback.accept(Optional.of(new LoadedLog(table, leaderEpoch, nextOffset, logBytes)));
      return;
    }
    reader.setPosition(partitionId, nextOffset, READ_BYTES, leaderEpoch);
    reader.poll(
        /* minBytes= */ 1,
        READ_BYTES,
        READ_WAIT_NANOS,
        results -> context.scheduler().execute(() -> applyBatches(results)));
  }

  private void applyBatches(List<LogReader.PartitionData> results) {
    if (results.isEmpty() || results.getFirst().error() != LogError.NONE) {
      reader.close();
      callback.accept(Optional.empty());
      return;
    }
    byte[] batches = results.getFirst().batches();
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      if (RecordBatches.getRecordCount(batches, position) > 0) {
        LogEntry entry = LogEntry.decodeBatch(batches, position);
        if (entry.expectedOffset() == RecordBatches.getBaseOffset(batches, position)) {
          entry.records().forEach(record -> table.applyRecord(GroupRecord.CODEC.decode(record)));
        }
      }
      nextOffset = RecordBatches.getEndOffset(batches, position);
    }
    logBytes += batches.length;
    readBatches();
  }
}
