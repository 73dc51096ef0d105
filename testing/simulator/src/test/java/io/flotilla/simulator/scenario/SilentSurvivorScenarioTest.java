package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A recovery does not give up the replica of a node because that misses a survey. */
class SilentSurvivorScenarioTest extends RecoveryScenarioBase {
  @Test
  void waitsForSurvivorOfEarlierPlan() {
    SimulatedNode survivor = crashSurvivorAfterDryRun();
    cluster.runFor(ofSeconds(30));

    assertRefusal(SOURCE, "in an earlier plan");

    cluster.startNode(survivor);
    recoverGroups(SOURCE);
    resumePartitions();
  }

  @Test
  void newCatalogLeaderWaitsForSurvivorOfEarlierPlan() {
    SimulatedNode survivor = crashSurvivorAfterDryRun();
    cluster.restartAfterPowerLoss(cluster.listVoters(CATALOG));
    cluster.runFor(ofSeconds(30));

    assertRefusal(SOURCE, "in an earlier plan");

    cluster.startNode(survivor);
    recoverGroups(SOURCE);
    resumePartitions();
  }

  @Test
  void forgetsSurvivorsOnceGroupHasHadLeader() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    crashSurvivorAfterDryRun();
    voters.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(5));
    crashNodes(voters);
    cluster.restartAfterPowerLoss(cluster.listVoters(CATALOG));
    cluster.runFor(ofSeconds(30));

    recoverGroups(SOURCE);

    client.forgetBatchesFrom(0);
    resumePartitions();
  }

  @Test
  void restartsEmptyAfterTimeoutForSurvivor() {
    crashSurvivorAfterDryRun();
    assertRefusal(SOURCE, "repeat the request in 300 s");
    cluster.runFor(ofMinutes(5));

    recoverGroups(SOURCE);

    client.forgetBatchesFrom(0);
    resumePartitions();
  }

  @Test
  void waitsForMemberThatHasJustBecomeSilent() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    loseMajorityAfter(voters, () -> {});
    String address = voters.getLast().getMachine().getAddress();
    frames.dropFrames(frame -> frame.senderAddress().equals(address));
    cluster.runFor(ofSeconds(3));

    assertRefusal(SOURCE, "have not reported their replicas");

    frames.stopDropping();
    recoverGroups(SOURCE);
    resumePartitions();
  }

  @Test
  void waitsForSurvivorOfEarlierPlanOfCatalog() {
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    cluster.submitReplacement(voters.getFirst(), learner);
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, CATALOG));
    crashNodes(voters.subList(0, 2));
    cluster.setAdminNode(cluster.waitForLeader(DESTINATION));
    requestRecovery(CATALOG, true, AdminResponse.RecoveryPlan.class);
    crashNodes(voters);

    assertRefusal(CATALOG, "in an earlier plan");
  }

  private SimulatedNode crashSurvivorAfterDryRun() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    loseMajorityAfter(voters, () -> {});
    requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);
    crashNodes(voters);
    return voters.getLast();
  }

  private void assertRefusal(int groupId, String expectedText) {
    List<Integer> stoppedIds =
        cluster.listNodes().stream()
            .filter(node -> node.findNode() == null)
            .map(SimulatedNode::getNodeId)
            .toList();
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    cluster
        .waitForLeader(DESTINATION)
        .findNode()
        .getAdminClient()
        .execute(
            new AdminRequest.RecoverGroup(groupId, true, false, null, null, stoppedIds),
            response::complete);
    assertThat(cluster.waitForResult(response))
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> assertThat(failure.message()).contains(expectedText));
  }
}
