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
final class AppendGenerator implements Runnable {
  private final RunContext context;
  private final Driver driver;
  private final int generatorIndex;
  private final int generatorCount;
  private final SplittableRandom random;

  AppendGenerator(RunContext context, Driver driver, int generatorIndex, int generatorCount) {
    this.context = context;
    this.driver = driver;
    this.generatorIndex = generatorIndex;
    this.generatorCount = generatorCount;
    this.random = new SplittableRandom(context.processId + generatorIndex);
  }

  @Override
  public void run() {
    int localClientCount = context.options.getLocalClientCount();
    int clientCount = Math.ceilDiv(localClientCount - generatorIndex, generatorCount);
    double meanGapMicros = 1e6 / context.options.getLocalRate() * localClientCount / clientCount;
    double scheduledMicros = random.nextExponential() * meanGapMicros;
    for (long sequence = generatorIndex;
        context.timeline.sleepUntil((long) scheduledMicros);
        sequence += generatorCount) {
      sendAppend(
          generatorIndex + generatorCount * random.nextInt(clientCount),
          sequence,
          (long) scheduledMicros);
      scheduledMicros +=
          random.nextExponential()
              * meanGapMicros
              / context.timeline.getRateFraction(scheduledMicros);
    }
  }

  private void sendAppend(int clientIndex, long sequence, long scheduledMicros) {
    int partitionIndex = context.partitionDistribution.drawIndex(random);
    LatencyStatistics statistics = context.timeline.getStatistics(scheduledMicros);
    statistics.recordScheduled();
    context.pendingCount.incrementAndGet();
    long sentMicros = context.timeline.getNowMicros();
    Consumer<AppendResult> callback =
        result -> {
          long completedMicros = context.timeline.getNowMicros();
          if (context.options.tailReaderCount > 0) {
            context.acknowledgmentTimes.recordTime(sequence, completedMicros);
          }
          HistoryEvent.Outcome outcome =
              recordResult(result, statistics, partitionIndex, completedMicros - scheduledMicros);
          long offset =
              result instanceof AppendResult.Acknowledged acknowledged ? acknowledged.offset() : 0;
          context.history.addEvent(
              new HistoryEvent.Append(
                  partitionIndex,
                  outcome,
                  sequence,
                  scheduledMicros,
                  sentMicros,
                  completedMicros,
                  offset));
          context.pendingCount.decrementAndGet();
        };
    if (sentMicros - scheduledMicros
        > TimeUnit.MICROSECONDS.convert(context.options.appendTimeout)) {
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
  }

  private HistoryEvent.Outcome recordResult(
      AppendResult result, LatencyStatistics statistics, int partitionIndex, long latencyMicros) {
    return switch (result) {
      case AppendResult.Acknowledged(long offset) -> {
        statistics.recordAcknowledgment(latencyMicros);
        context.liveLatencyMicros.recordValue(latencyMicros);
        context.acknowledgedCount.increment();
        context.acknowledgedEndOffsets.accumulateAndGet(partitionIndex, offset + 1, Math::max);
        yield HistoryEvent.Outcome.ACKNOWLEDGED;
      }
      case AppendResult.Refused(String reason) -> {
        statistics.recordRefusal();
        context.appendErrorCount.increment();
        context.addError(reason);
        yield HistoryEvent.Outcome.REFUSED;
      }
      case AppendResult.OutcomeUnknown(String reason) -> {
        context.appendErrorCount.increment();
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
