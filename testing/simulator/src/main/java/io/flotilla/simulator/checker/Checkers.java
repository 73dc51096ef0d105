package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Passes each event to the checkers of all promises. */
public final class Checkers implements Checker {
  private final List<Checker> checkers;
  private final IntPredicate suspendsPromises;
  private final OffsetsAreDense offsets;
  private final OffsetsAreNotReused reuse;
  private final SurvivorsStayReadable survivors;
  private final Checker answers = new AppendsAreAnswered();
  private final ForwardingKeepsOrder forwarding = new ForwardingKeepsOrder();
  private long attemptCount;

  /** With {@code faultFree}, the pause of a partition during a move is limited too. */
  public Checkers(SimulatedCluster cluster, boolean faultFree, Retention retention) {
    this(
        cluster,
        cluster.getRecoveries()::mayHaveLostAppends,
        new OffsetsAreDense(),
        new OffsetsAreNotReused(),
        new SurvivorsStayReadable(retention));
    checkers.add(new ExpiryKeepsLimits(retention, cluster::getNanoTime));

    if (faultFree) {
      checkers.add(new PauseIsBounded(cluster::getNanoTime));
    }
  }

  private Checkers(
      SimulatedCluster cluster,
      IntPredicate suspendsPromises,
      OffsetsAreDense offsets,
      OffsetsAreNotReused reuse,
      SurvivorsStayReadable survivors) {
    this.reuse = reuse;
    this.suspendsPromises = suspendsPromises;
    this.offsets = offsets;
    this.survivors = survivors;
    checkers =
        new ArrayList<>(
            List.of(
                new AcknowledgedAppendsSurvive(),
                offsets,
                reuse,
                new ReadsSeeAcknowledgedAppends(cluster::getNanoTime),
                new SingleOwner(),
                forwarding,
                answers,
                CommitNeedsMajorities.install(cluster),
                survivors));
  }

  /** Returns the checkers for the new clients of the partitions that a recovery has listed. */
  public Checkers createSuccessor(SimulatedCluster cluster) {
    return new Checkers(cluster, _ -> false, offsets.createSuccessor(), reuse, survivors);
  }

  public ForwardingKeepsOrder getForwarding() {
    return forwarding;
  }

  public SurvivorsStayReadable getSurvivors() {
    return survivors;
  }

  @Override
  public boolean arePromisesSuspended(int partitionId) {
    return suspendsPromises.test(partitionId);
  }

  public AppendAttempt createAttempt(ProducedBatch batch, SimulatedNode node, long arrivalNanos) {
    return new AppendAttempt(attemptCount++, batch, node, arrivalNanos);
  }

  @Override
  public void handleNewBatch(ProducedBatch batch) {
    checkers.forEach(checker -> checker.handleNewBatch(batch));
  }

  @Override
  public void handleAttemptStart(AppendAttempt attempt) {
    checkers.forEach(checker -> checker.handleAttemptStart(attempt));
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    listCheckers(attempt.batch().partitionId())
        .forEach(checker -> checker.handleAttemptEnd(attempt, error, baseOffset));
  }

  @Override
  public void handleRoute(Route route) {
    checkers.forEach(checker -> checker.handleRoute(route));
  }

  @Override
  public void handleRead(ReadResult read) {
    listCheckers(read.partitionId()).forEach(checker -> checker.handleRead(read));
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    checkers.forEach(checker -> checker.checkFinalLog(partitionId, startOffset, batches));
  }

  @Override
  public void handleStartOffset(int partitionId, long startOffset) {
    listCheckers(partitionId)
        .forEach(checker -> checker.handleStartOffset(partitionId, startOffset));
  }

  private List<Checker> listCheckers(int partitionId) {
    return arePromisesSuspended(partitionId) ? List.of(answers, reuse) : checkers;
  }
}
