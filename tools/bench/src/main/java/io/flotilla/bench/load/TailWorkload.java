package io.flotilla.bench.load;

import io.flotilla.bench.history.Payload;
import io.flotilla.bench.history.ReadRecorder;
import io.flotilla.client.Partition;
import io.flotilla.client.ReadRange;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** One tail reader of this process's share of the partitions. */
final class TailWorkload {
  private final RunContext context;
  private final ReadRecorder recorder;
  private final Consumer<ResultCollector.Delivery> deliveries;
  private final Object2IntMap<Partition> partitionIndexes = new Object2IntOpenHashMap<>();
  private final AtomicLongArray nextOffsets;
  private final LongAdder recordCount = new LongAdder();
  private final Driver.TailReader reader;
  private volatile boolean failed;

  TailWorkload(
      RunContext context,
      Driver driver,
      Consumer<ResultCollector.Delivery> deliveries,
      int readerIndex,
      long[] startOffsets) {
    this.deliveries = deliveries;
    this.context = context;
    recorder = new ReadRecorder(readerIndex, context.history::addEvent);
    nextOffsets = new AtomicLongArray(startOffsets);
    List<ReadRange> ranges = new ArrayList<>();
    for (int index : context.options.selectLocalIndexes(startOffsets.length).toArray()) {
      partitionIndexes.put(context.partitions.get(index), index);
      recorder.recordSeek(index, startOffsets[index]);
      ranges.add(
          new ReadRange(context.partitions.get(index), startOffsets[index], ReadRange.UNBOUNDED));
    }
    reader =
        ranges.isEmpty()
            ? () -> {}
            : driver.startTailReader(ranges, this::handleRecord, this::handleFailure);
  }

  long getRecordCount() {
    return recordCount.sum();
  }

  long countUnreadRecords() {
    return partitionIndexes
        .values()
        .intStream()
        .mapToLong(
            index ->
                Math.max(0, context.acknowledgedEndOffsets.get(index) - nextOffsets.get(index)))
        .sum();
  }

  boolean isFinished() {
    return failed || countUnreadRecords() == 0;
  }

  void stopReading() {
    reader.stopReading();
    recorder.flush();
  }

  private void handleRecord(Partition partition, long offset, ByteBuffer value) {
    int index = partitionIndexes.getInt(partition);
    recorder.recordValue(index, offset, value);
    nextOffsets.lazySet(index, offset + 1);
    recordCount.increment();
    // Only this process's records carry a time on its own clock.
    if (Payload.getProcessId(value) == context.processId) {
      long scheduledMicros = Payload.getScheduledMicros(value);
      long nowMicros = context.timeline.getNowMicros();
      if (scheduledMicros >= 0 && scheduledMicros <= nowMicros) {
        deliveries.accept(
            new ResultCollector.Delivery(Payload.getSequence(value), scheduledMicros, nowMicros));
      }
    }
  }

  private void handleFailure(Throwable failure) {
    recorder.recordFailure(context.recordReadError(failure));
    failed = true;
  }
}
