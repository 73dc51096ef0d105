package io.flotilla.node.cleaner;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.MemberStatus;
import java.util.function.Predicate;

/**
 * Paces a pass by the slowest member. One that falls behind the leader's log copies segments, and
 * would begin again whenever the cleaner replaces them. A silent, regressed or full member copies
 * nothing, and a full one can need the pass.
 */
final class MemberPacer {
  private static final long MAX_INITIAL_LAG_NANOS = SECONDS.toNanos(1);
  private static final long STEP_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Replica replica;

  /** The log index of the pass's last step, or 0. */
  private long stepIndex;

  private long stepNanos;

  MemberPacer(Scheduler scheduler, Replica replica) {
    this.scheduler = scheduler;
    this.replica = replica;
  }

  void recordAppliedStep() {
    stepIndex = replica.getAppliedIndex();
    stepNanos = scheduler.getNanoTime();
  }

  /** Returns whether the next step has to wait. */
  boolean isLastStepUnreplicated() {
    return hasMember(member -> member.matchIndex() < stepIndex);
  }

  /** Returns whether the pass has to end, so that it delays no pass of another group. */
  boolean isMemberCatchingUp() {
    return hasMember(
        member ->
            member.snapshotNeeded()
                || (stepIndex == 0
                    ? member.lagNanos() > MAX_INITIAL_LAG_NANOS
                    : member.matchIndex() < stepIndex
                        && scheduler.getNanoTime() - stepNanos > STEP_TIMEOUT_NANOS));
  }

  private boolean hasMember(Predicate<MemberStatus> condition) {
    return replica.getStatus().members().stream()
        .filter(member -> member.responsive() && !member.regressed())
        .filter(member -> !replica.hasFullDisk(member.member()))
        .anyMatch(condition);
  }
}
