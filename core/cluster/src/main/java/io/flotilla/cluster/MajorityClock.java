package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * An {@link AgeClock} that reads the monotonic clocks of a set of voters in rounds. After a round
 * it advances by the time since the previous round that both the local clock and the clocks of a
 * majority of the voters have measured. Without such a majority the interval is not counted.
 */
public final class MajorityClock implements AgeClock {
  private static final Endpoint<Endpoint.Empty, Reading> READ_CLOCK =
      Endpoint.create("read-clock", Lane.REPLICATION, Endpoint.Empty.class, Reading.class);

  /** Limits the delay of a duration that starts directly after a jump of the local clock. */
  private static final long MAX_STEP_NANOS = MINUTES.toNanos(1);

  /** Two values of {@code nanoTime} are comparable only if {@code processId} is equal. */
  record Reading(long processId, long nanoTime) {}

  private static final class Round {
    final long startNanos;
    final Map<Long, Long> nanoTimesByProcessId = new LinkedHashMap<>();

    /** By each clock that answered twice: the least time since the start of the previous round. */
    final List<Long> stepsNanos = new ArrayList<>();

    int completedCallCount;

    Round(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Supplier<List<Integer>> voterNodeIds;
  private final long roundIntervalNanos;
  private Round previousRound;
  private long confirmedNanos;

  private MajorityClock(
      Scheduler scheduler,
      Messenger messenger,
      Supplier<List<Integer>> voterNodeIds,
      long roundIntervalNanos) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.voterNodeIds = voterNodeIds;
    this.roundIntervalNanos = roundIntervalNanos;
    previousRound = new Round(scheduler.getNanoTime());
  }

  /**
   * Starts the rounds, and answers those of other nodes.
   *
   * @param processId unique among all past and present processes of the cluster
   */
  public static AgeClock start(
      Scheduler scheduler,
      Messenger messenger,
      long processId,
      Supplier<List<Integer>> voterNodeIds,
      long roundIntervalNanos) {
    messenger.serve(
        READ_CLOCK,
        (_, _, responder) -> responder.accept(new Reading(processId, scheduler.getNanoTime())));
    var clock = new MajorityClock(scheduler, messenger, voterNodeIds, roundIntervalNanos);
    clock.scheduleRound();
    return clock;
  }

  /** Includes the part of the next step that has already elapsed. */
  @Override
  public long getStartMillis() {
    return Math.ceilDiv(
        confirmedNanos + getLocalStepNanos(scheduler.getNanoTime()), MILLISECONDS.toNanos(1));
  }

  @Override
  public long getElapsedMillis(long startMillis) {
    return Math.max(0, NANOSECONDS.toMillis(confirmedNanos) - startMillis);
  }

  private long getLocalStepNanos(long endNanos) {
    return Math.clamp(endNanos - previousRound.startNanos, 0, MAX_STEP_NANOS);
  }

  private void scheduleRound() {
    scheduler.schedule(roundIntervalNanos, this::startRound);
  }

  private void startRound() {
    List<Integer> nodeIds = voterNodeIds.get();
    if (nodeIds.isEmpty()) {
      scheduleRound();
      return;
    }
    var round = new Round(scheduler.getNanoTime());
    for (int nodeId : nodeIds) {
      messenger.call(
          nodeId,
          READ_CLOCK,
          new Endpoint.Empty(),
          /* timeoutNanos= */ roundIntervalNanos / 2,
          reading -> {
            if (reading != null) {
              recordReading(round, reading);
            }
            if (++round.completedCallCount == nodeIds.size()) {
              finishRound(round, nodeIds.size());
            }
          });
    }
  }

  private void recordReading(Round round, Reading reading) {
    round.nanoTimesByProcessId.put(reading.processId, reading.nanoTime);
    Long previousNanoTime = previousRound.nanoTimesByProcessId.get(reading.processId);
    if (previousNanoTime != null) {
      // The voter read its clock up to one round trip after the start of the round.
      long roundTripNanos = scheduler.getNanoTime() - round.startNanos;
      round.stepsNanos.add(reading.nanoTime - roundTripNanos - previousNanoTime);
    }
  }

  private void finishRound(Round round, int voterCount) {
    if (round.stepsNanos.size() > voterCount / 2) {
      round.stepsNanos.sort(Comparator.reverseOrder());
      long majorityStepNanos = round.stepsNanos.get(voterCount / 2);
      confirmedNanos += Math.clamp(majorityStepNanos, 0, getLocalStepNanos(round.startNanos));
    }
    previousRound = round;
    scheduleRound();
  }
}
