package io.flotilla.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import java.util.List;
import java.util.function.Consumer;

/** Replays a partition of the offsets topic that this node leads. */
final class LogLoader {
  /** Bounds the time for which one step occupies the node thread. */
  private static final int READ_BYTES = 128 << 10;

  private static final long READ_WAIT_NANOS = MILLISECONDS.toNanos(100);

  sealed interface Result {}

  /** The state at {@code endOffset}, which was replayed from {@code logBytes} of batches. */
  record LoadedLog(GroupTable table, int leaderEpoch, long endOffset, long logBytes)
      implements Result {}

  /** This node cannot read the partition now. */
  record Unavailable() implements Result {}

  /** The node's memory has no room for the {@code minBytes} that a part of the log takes. */
  record TooLarge(int leaderEpoch, long minBytes) implements Result {}

  private final CoordinatorContext context;
  private final CoordinatorMemory memory;
  private final int partitionId;
  private final int leaderEpoch;
  private final long endOffset;
  private final Consumer<Result> callback;
  private final LogReader reader;
  private final GroupTable table;
  private long nextOffset;
  private long logBytes;

  private LogLoader(
      CoordinatorContext context,
      CoordinatorMemory memory,
      int partitionId,
      LogService.Offsets bounds,
      Consumer<Result> callback) {
    this.memory = memory;
    table = memory.createTable();
    this.context = context;
    this.partitionId = partitionId;
    this.callback = callback;
    leaderEpoch = requireNonNull(bounds.route()).leaderEpoch();
    nextOffset = bounds.startOffset();
    endOffset = bounds.endOffset();
    reader = context.logService().openReader();
  }

  /** The table of a {@link LoadedLog} counts in {@code memory} until the caller releases it. */
  static void loadLog(
      CoordinatorContext context,
      CoordinatorMemory memory,
      int partitionId,
      Consumer<Result> callback) {
    context
        .logService()
        .getOffsets(
            partitionId,
            LogService.ANY_LEADER_EPOCH,
            bounds -> {
              if (bounds.error() == LogError.NONE) {
                new LogLoader(context, memory, partitionId, bounds, callback).readBatches();
              } else {
                callback.accept(new Unavailable());
              }
            });
  }

  private void readBatches() {
    if (nextOffset >= endOffset) {
      reader.close();
      callback.accept(new LoadedLog(table, leaderEpoch, nextOffset, logBytes));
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
      abortLoad(new Unavailable());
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
    if (memory.getFreeBytes() < 0) {
      abortLoad(new TooLarge(leaderEpoch, table.getMemoryBytes()));
    } else {
      readBatches();
    }
  }

  private void abortLoad(Result result) {
    reader.close();
    memory.releaseTable(table);
    callback.accept(result);
  }
}
