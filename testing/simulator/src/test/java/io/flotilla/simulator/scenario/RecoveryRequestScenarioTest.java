package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delayed or duplicated recovery request has no effect in a later outage. */
class RecoveryRequestScenarioTest extends RecoveryScenarioBase {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void ignoresDelayedFramesOfRequestWithoutPlan(int stoppedCount) {
    List<SimulatedNode> stoppedNodes = cluster.listVoters(SOURCE).subList(0, stoppedCount);
    beginOutage(stoppedNodes);
    List<PeerFrames.Frame> delayedFrames =
        captureRequestFrames(
            SOURCE,
            frame ->
                frame.findAdminRequest() instanceof AdminRequest.RecoverGroup request
                    && !request.dryRun());
    interruptOutage(SOURCE, stoppedNodes);
    // A plan for the second outage must not validate a request of the first.
    requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);

    frames.replayFrames(delayedFrames);

    assertNoRecovery(stoppedNodes);
  }

  @ParameterizedTest
  @ValueSource(ints = {CATALOG, SOURCE})
  void refusesRequestThatOmitsLostNode(int groupId) {
    List<SimulatedNode> majority = cluster.listVoters(groupId).subList(0, 2);
    beginOutage(majority);

    for (List<Integer> lostIds :
        List.of(List.<Integer>of(), List.of(majority.getFirst().getNodeId()))) {
      var request = new AdminRequest.RecoverGroup(groupId, true, false, null, null, lostIds);
      assertThat(cluster.executeAdminRequest(request, AdminResponse.Failure.class).message())
          .contains("lost_nodes=" + lostIds);
    }

    assertNoRecovery(majority);
  }

  @Test
  void refusesOutdatedPlanOfCatalog() {
    List<SimulatedNode> majority = cluster.listVoters(CATALOG).subList(0, 2);
    beginOutage(majority);
    var plan = requestRecovery(CATALOG, true, AdminResponse.RecoveryPlan.class);
    interruptOutage(CATALOG, majority);

    var failure = cluster.executeAdminRequest(createRequest(plan), AdminResponse.Failure.class);

    assertThat(failure.message()).contains("plan_id=" + plan.planId());
    assertNoRecovery(majority);
  }

  @Test
  void survivorOfCatalogIgnoresDelayedRestart() {
    List<SimulatedNode> majority = cluster.listVoters(CATALOG).subList(0, 2);
    beginOutage(majority);
    List<PeerFrames.Frame> delayedFrames =
        captureRequestFrames(CATALOG, frame -> frame.hasEndpoint("recover-replica"));
    interruptOutage(CATALOG, majority);

    frames.replayFrames(delayedFrames);

    assertNoRecovery(majority);
  }

  @Test
  void repeatedRequestWithoutPlanDoesNotReplaceRestartingSurvivor() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    loseMajorityAfter(voters, () -> {});
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    beginOutage(voters);

    assertThat(requestRecovery(SOURCE, false, AdminResponse.Failure.class).message())
        .contains("generation=2");

    cluster.startNode(voters.getLast());
    recoverGroups();
    resumePartitions();
  }

  @Test
  void survivorRefusesRestartWithoutFenceEpoch() {
    SimulatedNode node = cluster.listVoters(SOURCE).getLast();
    Member voter = ScenarioCluster.findReplica(node, SOURCE).getMember();
    var successor = new Member(voter.replicaId() + 100, voter.nodeId(), voter.directoryId());
    var configuration =
        new Configuration(
            Recovery.getNextGenerationIndex(0), List.of(successor), List.of(), List.of());
    var request =
        new Recovery.RecoverReplica(
            SOURCE,
            configuration,
            new byte[0],
            new int[0],
            /* fenceEpoch= */ 0,
            /* lastEntry= */ null,
            /* committedEntries= */ List.of());

    assertThat(cluster.callNode(node, Recovery.RECOVER, request))
        .isInstanceOf(GroupResponse.Refused.class);
    assertNoRecovery(List.of());
  }

  private static AdminRequest createRequest(AdminResponse.RecoveryPlan plan) {
    return new AdminRequest.RecoverGroup(
        plan.group(), true, false, plan.generation(), plan.planId());
  }

  /** Requests a recovery without a plan, and returns the frames whose loss made it time out. */
  private List<PeerFrames.Frame> captureRequestFrames(
      int groupId, Predicate<PeerFrames.Frame> condition) {
    List<PeerFrames.Frame> droppedFrames = frames.dropFrames(condition);
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    cluster
        .waitForLeader(DESTINATION)
        .findNode()
        .getAdminClient()
        .execute(createRecoveryRequest(groupId, false), response::complete);
    assertThat(cluster.waitForResult(response)).isInstanceOf(AdminResponse.Failure.class);
    frames.stopDropping();
    return droppedFrames;
  }

  private void beginOutage(List<SimulatedNode> nodes) {
    crashNodes(nodes);
    cluster.runFor(ofSeconds(3));
  }

  private void interruptOutage(int groupId, List<SimulatedNode> stoppedNodes) {
    stoppedNodes.forEach(cluster::startNode);
    cluster.waitForLeader(groupId);
    client.appendBatches(3);
    cluster.runFor(ofSeconds(1));
    beginOutage(stoppedNodes);
  }

  private void assertNoRecovery(List<SimulatedNode> stoppedNodes) {
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getEventCount("Recovering a group")).isZero();
    stoppedNodes.forEach(cluster::startNode);
  }
}
