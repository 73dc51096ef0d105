package io.flotilla.bench.load;

import io.flotilla.bench.report.LatencyStatistics;
import io.flotilla.bench.report.Measurements;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * The clock and the phases of a run, and its statistics by scheduled time. Times are microseconds
 * since the load starts, which is at a full second so that processes can be merged. Thread-safe.
 */
final class Timeline {
  private static final long SECOND_MICROS = 1_000_000;

  private record Phase(String name, long startMicros) {}

  private record Interval(Phase phase, LatencyStatistics statistics) {}

  private final long originEpochSecond;
  private final long originNanos;
  private final long warmupEndMicros;
  private final List<Phase> phases = new CopyOnWriteArrayList<>();
  private final Map<Long, Interval> intervalsByStart = new ConcurrentHashMap<>();
  private volatile long endMicros;

  Timeline(Duration warmup, Duration duration) {
    Instant now = Instant.now();
    originEpochSecond = now.getEpochSecond() + 1;
    originNanos =
        System.nanoTime()
            + Duration.between(now, Instant.ofEpochSecond(originEpochSecond)).toNanos();
    warmupEndMicros = TimeUnit.MICROSECONDS.convert(warmup);
    endMicros = warmupEndMicros + TimeUnit.MICROSECONDS.convert(duration);
    phases.add(new Phase("warmup", Long.MIN_VALUE));
    phases.add(new Phase("steady", warmupEndMicros));
  }

  long getNowMicros() {
    return Math.floorDiv(System.nanoTime() - originNanos, 1000);
  }

  long getEndMicros() {
    return endMicros;
  }

  boolean isMeasuring() {
    return isRunning() && getNowMicros() >= warmupEndMicros;
  }

  boolean isRunning() {
    return getNowMicros() < endMicros;
  }

  /** Returns false, possibly before {@code timeMicros}, if the run ends before that time. */
  boolean sleepUntil(long timeMicros) {
    for (long remainingMicros;
        timeMicros < endMicros && (remainingMicros = timeMicros - getNowMicros()) > 0; ) {
      LockSupport.parkNanos(Math.min(remainingMicros, 50_000) * 1000);
    }
    return timeMicros < endMicros;
  }

  synchronized void stopRun() {
    endMicros = Math.min(endMicros, getNowMicros() + 1);
  }

  /**
   * Returns the share of the full rate. It rises during the first three quarters of the warm-up,
   * because an interpreting JVM builds a backlog at the full rate that outlasts the warm-up.
   */
  double getRateFraction(double nowMicros) {
    return nowMicros >= warmupEndMicros
        ? 1
        : Math.clamp(nowMicros / (0.75 * warmupEndMicros), 0.02, 1);
  }

  /** A phase that is begun during the warm-up starts at its end. Repeated names get a number. */
  synchronized void beginPhase(String name) {
    Phase current = phases.getLast();
    if (current.name.equals(name)) {
      return;
    }
    Set<String> usedNames = phases.stream().map(Phase::name).collect(Collectors.toSet());
    String uniqueName = name;
    for (int number = 2; usedNames.contains(uniqueName); number++) {
      uniqueName = name + "-" + number;
    }
    phases.add(new Phase(uniqueName, Math.max(getNowMicros() + 1, current.startMicros)));
  }

  String getCurrentPhase() {
    return isRunning() ? findPhase(getNowMicros()).name : "draining";
  }

  LatencyStatistics getStatistics(long scheduledMicros) {
    Phase phase = findPhase(scheduledMicros);
    long startMicros =
        Math.max(phase.startMicros, scheduledMicros - scheduledMicros % SECOND_MICROS);
    Interval interval = intervalsByStart.get(startMicros);
    return (interval != null
            ? interval
            : intervalsByStart.computeIfAbsent(
                startMicros, _ -> new Interval(phase, new LatencyStatistics())))
        .statistics;
  }

  synchronized List<Measurements.Phase> listMeasuredPhases() {
    List<Measurements.Phase> result = new ArrayList<>();
    long originMicros = originEpochSecond * SECOND_MICROS;
    for (int index = 1; index < phases.size(); index++) {
      Phase phase = phases.get(index);
      long phaseEndMicros =
          index + 1 < phases.size()
              ? Math.min(endMicros, phases.get(index + 1).startMicros)
              : endMicros;
      if (phaseEndMicros > phase.startMicros) {
        result.add(
            new Measurements.Phase(
                phase.name, originMicros + phase.startMicros, originMicros + phaseEndMicros));
      }
    }
    return result;
  }

  List<Measurements.Interval> listMeasuredIntervals() {
    return new TreeMap<>(intervalsByStart)
        .tailMap(warmupEndMicros).entrySet().stream()
            .map(
                entry ->
                    new Measurements.Interval(
                        entry.getValue().phase.name,
                        originEpochSecond + entry.getKey() / SECOND_MICROS,
                        entry.getValue().statistics.createSnapshot()))
            .toList();
  }

  private Phase findPhase(long timeMicros) {
    int index = phases.size() - 1;
    while (phases.get(index).startMicros > timeMicros) {
      index--;
    }
    return phases.get(index);
  }
}
