package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.Recovery;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** An owner adopts its history while the recovered holder is still suspended. */
final class SuspendedHolderTest extends RecoveryScenarioBase {
  @Test
  void releasesCopyThatIsAdoptedAfterLastInventoryOfOwner() {
    frames.dropFrames(frame -> frame.hasEndpoint("history-progress"));
    long operationId = activateMove(DESTINATION);
    crashNodes(cluster.listVoters(SOURCE).subList(0, 2));
    Predicate<PeerFrames.Frame> isFinish =
        frame ->
            frame.findGroupRequest() instanceof GroupRequest.Reconcile reconcile
                && reconcile.step() instanceof Recovery.Step.Finish;
    List<PeerFrames.Frame> delayedRequests = frames.dropFrames(isFinish);
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    cluster.waitUntil(() -> !delayedRequests.isEmpty());
    cluster.runFor(ofMillis(20));
    frames.stopDropping();
    frames.dropFrames(isFinish);
    cluster.waitUntil(() -> findPartition(DESTINATION).getRemoteHistory().isEmpty());
    cluster.runFor(ofMillis(150));

    frames.stopDropping();
    frames.replayFrames(delayedRequests);
    recoverGroups();
    resumePartitions();

    cluster.waitForSuccess(operationId);
    cluster.waitUntil(() -> getState(SOURCE).getMoveTable().getHeldCopies().isEmpty());
  }
}
