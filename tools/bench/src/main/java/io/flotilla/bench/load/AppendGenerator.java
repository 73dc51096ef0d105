package io.flotilla.bench.load;

import io.flotilla.bench.history.HistoryEvent;
import io.flotilla.bench.history.Payload;
import io.flotilla.bench.report.LatencyStatistics;
import io.flotilla.client.AppendResult;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends one thread's share of the appends at Poisson arrival times. The schedule never depends on
 * responses, and each client belongs to one generator, so its sequence numbers rise.
 */
final class AppendGenerator {
  private final RunContext context;
  private final Driver driver;
  private final Consumer<ResultCollector.AppendOutcome> results;
  private final int generatorIndex;
  private final int generatorCount;
  private final int clientCount;
  private final double meanGapMicros;
  private final long timeoutMicros;
  private final SplittableRandom random;
  private double nextScheduledMicros;
  private long nextSequence;

  AppendGenerator(
      RunContext context,
      Driver driver,
      Consumer<ResultCollector.AppendOutcome> results,
      int generatorIndex,
      int generatorCount) {
    this.context = context;
    this.driver = driver;
    this.results = results;
    this.generatorIndex = generatorIndex;
    this.generatorCount = generatorCount;
    int localClientCount = context.options.getLocalClientCount();
    clientCount = Math.ceilDiv(localClientCount - generatorIndex, generatorCount);
    meanGapMicros = 1e6 / context.options.getLocalRate() * localClientCount / clientCount;
    timeoutMicros = TimeUnit.MICROSECONDS.convert(context.options.appendTimeout);
    random = new SplittableRandom(context.processId + generatorIndex);
    nextScheduledMicros = random.nextExponential() * meanGapMicros;
    nextSequence = generatorIndex;
  }

  long getNextScheduledMicros() {
    return (long) nextScheduledMicros;
  }

  /** Runs the whole schedule on the calling thread. */
  void sendAllAppends() {
    while (context.timeline.sleepUntil(getNextScheduledMicros())) {
      sendNextAppend();
    }
  }

  /** Returns whether the next append is so late that it is refused instead of being sent. */
  boolean isNextAppendExpired(long nowMicros) {
    return nowMicros - getNextScheduledMicros() > timeoutMicros;
  }

  void sendNextAppend() {
    int clientIndex = generatorIndex + generatorCount * random.nextInt(clientCount);
    int partitionIndex = context.partitionDistribution.drawIndex(random);
    long sequence = nextSequence;
    long scheduledMicros = getNextScheduledMicros();
    LatencyStatistics statistics = context.timeline.getStatistics(scheduledMicros);
    statistics.recordScheduled();
    context.pendingCount.increment();
    long sentMicros = context.timeline.getNowMicros();
    Consumer<AppendResult> callback =
        result ->
            results.accept(
                new ResultCollector.AppendOutcome(
                    new HistoryEvent.Append(
                        partitionIndex,
                        classifyResult(result),
                        sequence,
                        scheduledMicros,
                        sentMicros,
                        context.timeline.getNowMicros(),
                        result instanceof AppendResult.Acknowledged(long offset) ? offset : 0),
                    statistics));
    if (isNextAppendExpired(sentMicros)) {
      callback.accept(
          new AppendResult.Refused(
              "Not sent: the client was behind its schedule by more than --timeout"));
    } else {
      driver.append(
          clientIndex,
          context.partitions.get(partitionIndex),
          Payload.createValue(
              drawRecordBytes(), context.processId, clientIndex, sequence, scheduledMicros, random),
          callback);
    }
    nextSequence += generatorCount;
    nextScheduledMicros +=
        random.nextExponential()
            * meanGapMicros
            / context.timeline.getRateFraction(nextScheduledMicros);
  }

  /** Also keeps the reason of a failure for the report. */
  private HistoryEvent.Outcome classifyResult(AppendResult result) {
    return switch (result) {
      case AppendResult.Acknowledged _ -> HistoryEvent.Outcome.ACKNOWLEDGED;
      case AppendResult.Refused(String reason) -> {
        context.addError(reason);
        yield HistoryEvent.Outcome.REFUSED;
      }
      case AppendResult.OutcomeUnknown(String reason) -> {
        context.addError(reason);
        yield HistoryEvent.Outcome.UNKNOWN;
      }
    };
  }

  private int drawRecordBytes() {
    if (context.options.recordBytes != 0) {
      return context.options.recordBytes;
    }
    return random.nextInt(1_000) == 0 ? 5_000 : random.nextInt(200, 801);
  }
}
