package io.flotilla.bench.load;

import io.flotilla.bench.history.HistoryEvent;
import io.flotilla.bench.report.LatencyStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Records results in the statistics and the history. Each generator and reader has its own buffer,
 * which one thread empties periodically, so the threads that take times share no lock.
 */
final class ResultCollector implements AutoCloseable {
  /**
   * {@code statistics} counted the append as scheduled. A second lookup could find those of a phase
   * that began at the same moment, and leave the append unanswered in the first.
   */
  record AppendOutcome(HistoryEvent.Append append, LatencyStatistics statistics) {}

  /** A tail reader's receipt of a record of this process. */
  record Delivery(long sequence, long scheduledMicros, long receivedMicros) {}

  private static final class Buffer<T> {
    private List<T> items = new ArrayList<>();

    synchronized void addItem(T item) {
      items.add(item);
    }

    synchronized List<T> removeItems() {
      List<T> removed = items;
      items = new ArrayList<>(removed.size());
      return removed;
    }
  }

  private final RunContext context;
  private final List<Buffer<AppendOutcome>> appendBuffers = new ArrayList<>();
  private final List<Buffer<Delivery>> deliveryBuffers = new ArrayList<>();
  private final AcknowledgmentTimes acknowledgmentTimes = new AcknowledgmentTimes();

  ResultCollector(RunContext context) {
    this.context = context;
  }

  synchronized Consumer<AppendOutcome> createAppendBuffer() {
    appendBuffers.add(new Buffer<>());
    return appendBuffers.getLast()::addItem;
  }

  synchronized Consumer<Delivery> createDeliveryBuffer() {
    deliveryBuffers.add(new Buffer<>());
    return deliveryBuffers.getLast()::addItem;
  }

  synchronized void collectResults() {
    // In this order, an acknowledgment is recorded before any delivery that followed it.
    List<List<Delivery>> deliveries = deliveryBuffers.stream().map(Buffer::removeItems).toList();
    appendBuffers.forEach(buffer -> buffer.removeItems().forEach(this::recordAppend));
    deliveries.forEach(items -> items.forEach(this::recordDelivery));
  }

  @Override
  public void close() {
    collectResults();
  }

  private void recordAppend(AppendOutcome outcome) {
    HistoryEvent.Append append = outcome.append;
    LatencyStatistics statistics = outcome.statistics;
    statistics.recordSendDelay(Math.max(0, append.sentMicros() - append.scheduledMicros()));
    if (append.outcome() == HistoryEvent.Outcome.ACKNOWLEDGED) {
      long latencyMicros = append.completedMicros() - append.scheduledMicros();
      statistics.recordAcknowledgment(latencyMicros);
      context.liveLatencyMicros.recordValue(latencyMicros);
      context.acknowledgedCount.increment();
      context.acknowledgedEndOffsets.accumulateAndGet(
          append.partition(), append.offset() + 1, Math::max);
      acknowledgmentTimes.recordTime(append.sequence(), append.completedMicros());
    } else {
      context.appendErrorCount.increment();
      if (append.outcome() == HistoryEvent.Outcome.REFUSED) {
        statistics.recordRefusal();
      }
    }
    context.history.addEvent(append);
    context.pendingCount.decrement();
  }

  private void recordDelivery(Delivery delivery) {
    context
        .timeline
        .getStatistics(delivery.scheduledMicros)
        .recordRead(
            delivery.receivedMicros - delivery.scheduledMicros,
            acknowledgmentTimes.computeDelayMicros(
                delivery.sequence, delivery.scheduledMicros, delivery.receivedMicros));
  }
}
