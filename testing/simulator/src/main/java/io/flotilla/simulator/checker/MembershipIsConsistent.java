package io.flotilla.simulator.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * In one consumer group, a generation has one assignment, outdated members cannot commit, and only
 * a timeout removes a member that has not left, whatever happens to the coordinator. Each {@code
 * startNanos} is the time at which the client sent the request.
 */
public final class MembershipIsConsistent {
  /** The session timeout and the rebalance timeout of all members. */
  public static final int TIMEOUT_MILLIS = 2_000;

  private record Join(int generation, String replacedMemberId, long startNanos, long endNanos) {}

  private record Sync(long assignmentId, long startNanos) {}

  private final LongSupplier clock;
  private final LongSupplier lastDataLossNanos;
  private final List<Join> joins = new ArrayList<>();
  private final Map<Integer, Sync> syncsByGeneration = new HashMap<>();

  /** A request that began up to {@code lastDataLossNanos} can have been undone by a recovery. */
  public MembershipIsConsistent(LongSupplier clock, LongSupplier lastDataLossNanos) {
    this.clock = clock;
    this.lastDataLossNanos = lastDataLossNanos;
  }

  /** {@code replacedMemberId} is empty unless a static member has taken a new member ID. */
  public void handleJoin(int generation, String replacedMemberId, long startNanos) {
    joins.add(new Join(generation, replacedMemberId, startNanos, clock.getAsLong()));
  }

  public void checkAssignment(int generation, long assignmentId, long startNanos) {
    Sync previous = syncsByGeneration.put(generation, new Sync(assignmentId, startNanos));
    if (previous != null
        && isDurable(Math.min(previous.startNanos, startNanos))
        && previous.assignmentId != assignmentId) {
      throw new PromiseViolation(
          "Generation has two assignments",
          "generation=%d assignmentIds=%d,%d"
              .formatted(generation, previous.assignmentId, assignmentId));
    }
  }

  public void checkAcknowledgedCommit(String memberId, int generation, long startNanos) {
    for (Join join : joins) {
      if (isDurable(join.startNanos)
          && join.endNanos < startNanos
          && (join.generation > generation || join.replacedMemberId.equals(memberId))) {
        throw new PromiseViolation(
            "Outdated member commits",
            "memberId=%s generation=%d earlierJoin=%s".formatted(memberId, generation, join));
      }
    }
  }

  /** The member is unknown, and last had a successful heartbeat or sync at {@code startNanos}. */
  public void checkRemoval(String memberId, long startNanos) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - startNanos);
    if (isDurable(startNanos) && elapsedMillis < TIMEOUT_MILLIS) {
      throw new PromiseViolation(
          "Member is removed before its timeout",
          "memberId=%s elapsedMillis=%d timeoutMillis=%d"
              .formatted(memberId, elapsedMillis, TIMEOUT_MILLIS));
    }
  }

  private boolean isDurable(long startNanos) {
    return startNanos > lastDataLossNanos.getAsLong();
  }
}
