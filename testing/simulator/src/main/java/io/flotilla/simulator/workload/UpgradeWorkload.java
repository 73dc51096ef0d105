package io.flotilla.simulator.workload;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.invariant.RollbackIsPossible;
import org.jspecify.annotations.Nullable;

/** Finishes the upgrade of a cluster that was founded with the previous format version. */
public final class UpgradeWorkload implements Workload {
  private final SimulatedCluster cluster;
  private final RollbackIsPossible invariant;
  private boolean requested;
  private boolean finished;

  /** Must precede the start of the first node. */
  public UpgradeWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.invariant = RollbackIsPossible.install(cluster);
  }

  @Override
  public void start() {
    cluster.scheduleWithin(0, 30_000, this::requestUpgrade);
  }

  @Override
  public void stop() {
    requestUpgrade();
  }

  @Override
  public @Nullable String findPendingWork() {
    return finished ? null : "Upgrade: not finished";
  }

  private void requestUpgrade() {
    if (!requested) {
      requested = true;
      invariant.finishChecks();
      sendRequest();
    }
  }

  private void sendRequest() {
    new AdminCaller(cluster)
        .execute(
            new AdminRequest.FinishUpgrade(cluster.listDecommissionedNodeIds()),
            response -> {
              finished = response instanceof AdminResponse.UpgradeFinished;
              cluster.getLog().recordEvent(finished ? "Upgrade finished" : "Upgrade refused");
              if (!finished) {
                cluster.scheduleWithin(200, 2_000, this::sendRequest);
              }
            });
  }
}
