package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** Passes each event to the checkers of all promises. */
public final class Checkers implements Checker {
  private final List<Checker> checkers;
  private long attemptCount;

  /** With {@code faultFree}, the pause of a partition during a move is limited too. */
  public Checkers(SimulatedCluster cluster, boolean faultFree, Retention retention) {
    List<Checker> selected = new ArrayList<>();
    selected.add(new AcknowledgedAppendsSurvive());
    selected.add(new OffsetsAreDense());
    selected.add(new ExpiryKeepsLimits(retention, cluster::getMaxWallClockMillis));
    selected.add(new ReadsSeeAcknowledgedAppends(cluster::getNanoTime));
    selected.add(new SingleOwner());
    selected.add(new AppendsAreAnswered());
    selected.add(new CommitNeedsMajorities(cluster));
    if (faultFree) {
      selected.add(new PauseIsBounded(cluster::getNanoTime));
    }
    checkers = List.copyOf(selected);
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
    checkers.forEach(checker -> checker.handleAttemptEnd(attempt, error, baseOffset));
  }

  @Override
  public void handleRoute(Route route) {
    checkers.forEach(checker -> checker.handleRoute(route));
  }

  @Override
  public void handleRead(ReadResult read) {
    checkers.forEach(checker -> checker.handleRead(read));
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    checkers.forEach(checker -> checker.checkFinalLog(partitionId, startOffset, batches));
  }

  @Override
  public void handleStartOffset(int partitionId, long startOffset) {
    checkers.forEach(checker -> checker.handleStartOffset(partitionId, startOffset));
  }
}
