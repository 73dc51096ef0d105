package io.flotilla.node;

import io.flotilla.cluster.protocol.CpuSteal;
import io.flotilla.common.runtime.NodeRuntime.CpuTimes;
import java.util.ArrayDeque;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Summarizes the latest report intervals. See journal/decisions/starved-leaders.md. */
final class CpuStealMonitor {
  private static final int INTERVAL_COUNT = 6;

  /** A burst of steal that lasts a second, and the backlog behind it, span fewer intervals. */
  private static final int MIN_SLOW_INTERVAL_COUNT = 5;

  private record Interval(CpuTimes startTimes, long appendLatencyNanos) {}

  private final ArrayDeque<Interval> intervals = new ArrayDeque<>();
  private CpuTimes times;

  CpuStealMonitor(CpuTimes startTimes) {
    times = startTimes;
  }

  /** {@code appendLatencyNanos} is the mean of the interval, or 0 without appends. */
  void recordInterval(CpuTimes endTimes, long appendLatencyNanos) {
    if (intervals.size() == INTERVAL_COUNT) {
      intervals.removeFirst();
    }
    intervals.add(new Interval(times, appendLatencyNanos));
    times = endTimes;
  }

  /** Returns null while no CPU time has been counted. */
  @Nullable CpuSteal findSteal() {
    CpuTimes startTimes = intervals.isEmpty() ? times : intervals.getFirst().startTimes();
    long totalTicks = times.totalTicks() - startTimes.totalTicks();
    if (totalTicks <= 0) {
      return null;
    }
    return new CpuSteal(
        Math.clamp(100 * (times.stolenTicks() - startTimes.stolenTicks()) / totalTicks, 0, 100),
        intervals.stream()
            .map(Interval::appendLatencyNanos)
            .sorted(Comparator.reverseOrder())
            .skip(MIN_SLOW_INTERVAL_COUNT - 1)
            .findFirst()
            .orElse(0L));
  }
}
