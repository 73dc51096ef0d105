package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.LogError;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Groups that lose their majority permanently, also in the middle of moves. */
class RecoveryScenarioTest extends RecoveryScenarioBase {
  private static final int ONLY_GROUP = 1;

  @Test
  void restartsEmptyGroupOnlyOnNodeThatAnsweredSurvey() {
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    crashNodes(cluster.listVoters(DESTINATION));
    cluster.runFor(ofSeconds(3));
    assertThat(requestRecovery(DESTINATION, true, AdminResponse.RecoveryPlan.class).node())
        .isEqualTo(spare.getNodeId());

    // It counts as up until its down timeout, and does not answer.
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    cluster.isolateNode(spare);

    assertThat(requestRecovery(DESTINATION, false, AdminResponse.RecoveryPlan.class).node())
        .isNotEqualTo(spare.getNodeId());
    crashNodes(List.of(spare));
    recoverGroups();
    resumePartitions();
    waitForVoters(DESTINATION);
  }

  @Test
  void waitsForSurvivorThatIsUpAndMissesSurveys() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    crashNodes(voters.subList(1, 3));
    cluster.runFor(ofSeconds(3));
    frames.dropFrames(
        frame -> frame.isAddressedTo(voters.getFirst()) && frame.hasEndpoint("inspect-replica"));
    cluster.getSimulation().schedule(ofSeconds(5).toNanos(), frames::stopDropping);

    assertThat(requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class).hasReplica())
        .isTrue();

    recoverGroups();
    resumePartitions();
  }

  @Test
  void namesGroupWhoseRestoredVotersWaitForLostOne() {
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    crashNodes(voters);
    for (SimulatedNode voter : voters) {
      voter.getMachine().getStateDisk().erase();
      voter.getMachine().getDataDisk().restoreFilesFrom(voter.getMachine().getDataDisk());
    }
    voters.subList(0, 2).forEach(cluster::startNode);
    cluster.runFor(ofSeconds(3));
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);

    for (int attempt = 0; attempt < 30 && getRecovery().awaitedGroups().isEmpty(); attempt++) {
      cluster.runFor(ofSeconds(1));
    }

    assertThat(getRecovery().awaitedGroups()).containsExactly(ONLY_GROUP);
    recoverGroups(ONLY_GROUP);
    resumePartitions();
  }

  @Test
  void keepsAppendsOfCurrentSurvivorAndRegainsVoters() {
    assertThat(requestRecovery(SOURCE, false, AdminResponse.Failure.class).message())
        .contains("form a quorum");
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    crashNodes(voters.subList(1, 3));
    AdminResponse.RecoveryPlan plan =
        requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);
    assertThat(plan.node()).isEqualTo(voters.getFirst().getNodeId());
    assertThat(plan.lostNodes()).hasSize(2);
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.findLeader(SOURCE)).isNull();

    assertThat(recoverGroups(SOURCE)).hasSize(1).isEqualTo(plan.partitions());
    client.assertCompleteLog(client::findLeader);
    ProducedBatch batch = client.createBatch();
    assertThat(client.tryAppend(client.findLeader(), batch).error())
        .isEqualTo(LogError.UNAVAILABLE);
    cluster.restartAfterPowerLoss(List.of(voters.getFirst()));
    cluster.confirmDisks(List.of(voters.getFirst()));
    waitForVoters(SOURCE);
    long moveId = submitMove(DESTINATION);
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getOperation(moveId).blockedReason()).contains("read-only");
    assertThat(client.tryAppend(client.findLeader(), batch).error())
        .isEqualTo(LogError.UNAVAILABLE);
    resumePartitions();
    client.appendBatch(batch);
    cluster.waitForSuccess(moveId);

    ScenarioClient later = cluster.createTopic("later", 1).getFirst();
    later.appendBatches(1);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(1, List.of())));
    later.assertCompleteLog(later::findLeader);
  }

  @Test
  void fencesReturningMajorityAndReplacesItsLostAppends() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    long survivingOffset = client.getEndOffset();
    loseMajorityAfter(voters, () -> client.appendBatches(30));
    recoverGroups(SOURCE);
    client.forgetBatchesFrom(survivingOffset);
    resumePartitions();
    client.appendBatches(3);
    waitForVoters(SOURCE);

    List<SimulatedNode> successors = cluster.listVoters(SOURCE);
    voters.subList(0, 2).forEach(cluster::startNode);
    cluster.waitUntil(
        () ->
            voters.subList(0, 2).stream()
                .allMatch(node -> ScenarioCluster.findReplica(node, SOURCE) == null));
    client.appendBatches(3);
    cluster.waitForSuccess(cluster.submitReplacement(successors.getLast(), voters.getFirst()));
    assertLocalCopyIsComplete(voters.getFirst(), SOURCE);
  }

  @Test
  void rebuildsOnLostNodesThatReturnAtOnce() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    long survivingOffset = client.getEndOffset();
    List<Integer> otherIds =
        cluster.listNodes().stream()
            .filter(node -> !voters.contains(node))
            .map(SimulatedNode::getNodeId)
            .toList();
    loseMajorityAfter(voters, () -> client.appendBatches(30));
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    voters.subList(0, 2).forEach(cluster::startNode);
    recoverGroups();
    client.forgetBatchesFrom(survivingOffset);
    resumePartitions();
    waitForVoters(SOURCE);
    for (SimulatedNode lost : voters.subList(0, 2)) {
      if (!cluster.listVoters(SOURCE).contains(lost)) {
        cluster.waitForSuccess(
            cluster.submitReplacement(
                cluster.listVoters(SOURCE).stream()
                    .filter(node -> otherIds.contains(node.getNodeId()))
                    .findFirst()
                    .orElseThrow(),
                lost));
      }
      client.appendBatches(5);
      assertLocalCopyIsComplete(lost, SOURCE);
    }
  }

  @Test
  void returningMembersDoNotServeLostAppendsFromMemory() {
    List<SimulatedNode> lost = recoverWithoutSpareNodes(/* survivingBatchCount= */ 1);
    resumePartitions();
    client.appendBatches(6);
    cluster.getNetwork().heal();
    waitForVoters(ONLY_GROUP);
    lost.forEach(node -> assertLocalCopyIsComplete(node, ONLY_GROUP));
  }

  @Test
  void returningMembersDropSegmentThatSurvivorNeverHad() {
    List<SimulatedNode> lost = recoverWithoutSpareNodes(/* survivingBatchCount= */ 0);
    cluster.getNetwork().heal();
    cluster.waitUntil(
        () ->
            lost.stream()
                .map(node -> ScenarioCluster.findReplica(node, ONLY_GROUP))
                .anyMatch(
                    replica ->
                        replica != null && Recovery.getGeneration(replica.getAppliedIndex()) > 0));
    resumePartitions();
    client.appendBatches(6);
    waitForVoters(ONLY_GROUP);
    lost.forEach(node -> assertLocalCopyIsComplete(node, ONLY_GROUP));
  }

  @Test
  void discardsCopiesOfUnfinishedCatchUp() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode survivor = voters.getLast();
    cluster.runFor(ofSeconds(1));
    long survivingOffset = client.getEndOffset();
    long storedBytes = survivor.findNode().getSegmentStore().getTotalBytes();
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, 2048L),
        AdminResponse.SettingList.class);
    cluster.isolateNode(survivor);
    appendBeyondLogTail();
    cluster.runFor(ofSeconds(30));
    cluster.getNetwork().heal();
    cluster.waitUntil(() -> survivor.findNode().getSegmentStore().getTotalBytes() > storedBytes);
    crashNodes(voters.subList(0, 2));
    recoverGroups(SOURCE);
    client.forgetBatchesFrom(survivingOffset);
    resumePartitions();
    client.appendBatches(50);
    cluster.restartAfterPowerLoss(List.of(survivor));
    cluster.confirmDisks(List.of(survivor));
  }

  @Test
  void survivesPowerLossesDuringRepeatedRecoveries() {
    for (int round = 0; round < 2; round++) {
      List<SimulatedNode> voters = cluster.listVoters(SOURCE);
      List<SimulatedNode> lost = voters.subList(1, 3);
      crashNodes(lost);
      lost.forEach(node -> node.getMachine().getDataDisk().erase());
      lost.forEach(cluster::startNode);
      requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
      for (int lossCount = 0; lossCount < 6; lossCount++) {
        cluster.runFor(
            Duration.ofNanos(
                cluster.getSimulation().getRandom().nextLong(4_000_000L << (2 * lossCount))));
        cluster.restartAfterPowerLoss(
            lossCount == 4 ? cluster.listNodes() : List.of(voters.getFirst()));
      }
      cluster.confirmDisks(List.of(voters.getFirst()));
      assertThat(recoverGroups()).isNotEmpty();
      resumePartitions();
      client.appendBatches(5);
      waitForVoters(SOURCE);
      cluster.waitForFullReplication();
    }
  }

  @Test
  void startsEmptyWithoutSurvivor() {
    crashNodes(cluster.listVoters(SOURCE));
    assertThat(requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).hasReplica())
        .isFalse();
    assertThat(recoverGroups(SOURCE)).hasSize(1);
    client.forgetBatchesFrom(0);
    resumePartitions();
  }

  @Test
  void finishesAlthoughRestoredPartitionIsDeleted() {
    int deletedId =
        selectClients(cluster.createTopic("deleted", 3), DESTINATION).getFirst().getPartitionId();
    crashNodes(cluster.listVoters(DESTINATION));
    requestRecovery(DESTINATION, false, AdminResponse.RecoveryPlan.class);
    GroupState state = getState(DESTINATION);
    cluster.waitUntil(() -> state.findPartition(deletedId) != null);

    frames.dropFrames(frame -> frame.hasEndpoint("group"));
    SimulatedNode leader = cluster.waitForLeader(CATALOG);
    var request = new AdminRequest.DeleteTopic("deleted", null);
    leader
        .getMachine()
        .findProcess()
        .execute(() -> leader.findNode().getAdminClient().execute(request, _ -> {}));
    cluster.runFor(ofSeconds(3));
    frames.stopDropping();
    recoverGroups();

    assertThat(state.findPartition(deletedId)).isNull();
  }

  @Test
  void ignoresDuplicateRestorationOfDeletedPartition() {
    int deletedId =
        selectClients(cluster.createTopic("deleted", 3), DESTINATION).getFirst().getPartitionId();
    crashNodes(cluster.listVoters(DESTINATION));
    recoverGroups(DESTINATION);
    GroupState state = getState(DESTINATION);
    assertThat(state.findPartition(deletedId)).isNotNull();
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic("deleted", null), AdminResponse.TopicDeleted.class);
    cluster.waitUntil(() -> state.findPartition(deletedId) == null);

    GroupResponse response =
        cluster.callNode(
            cluster.waitForLeader(DESTINATION),
            ControlEndpoints.GROUP,
            new GroupRequest.Reconcile(
                DESTINATION,
                state.getRecovery().getFenceEpoch(),
                new Recovery.Step.Restore(Map.of(deletedId, List.of()), Map.of()),
                /* generation= */ 1));

    assertThat(response).isInstanceOf(GroupResponse.Reconciled.class);
    assertThat(state.findPartition(deletedId)).isNull();
  }

  @Test
  void lostMajorityRefusesPrepareOfLaterMove() {
    moveWhileOnlyLostMajorityReceives(GroupCommand.Prepare.class);
  }

  @Test
  void lostMajorityRefusesActivationOfLaterMove() {
    moveWhileOnlyLostMajorityReceives(GroupCommand.Activate.class);
  }

  /** The source's topology is outdated, and the lost members are not deleted. */
  private void moveWhileOnlyLostMajorityReceives(Class<? extends GroupCommand> commandType) {
    List<SimulatedNode> sources = cluster.listVoters(SOURCE);
    List<SimulatedNode> lostNodes = cluster.listVoters(DESTINATION).subList(0, 2);
    Predicate<PeerFrames.Frame> hidesRecovery =
        frame ->
            (frame.hasEndpoint("fetch-topology")
                    && Stream.concat(sources.stream(), lostNodes.stream())
                        .anyMatch(frame::isAddressedTo))
                || frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name())
                || frame.hasEndpoint(ControlEndpoints.CREATE_REPLICA.name());
    frames.dropFrames(hidesRecovery);
    crashNodes(lostNodes);
    recoverGroups(DESTINATION);
    resumePartitions();
    GroupState recovered = getState(DESTINATION);
    lostNodes.forEach(cluster::startNode);
    cluster.waitUntil(
        () ->
            lostNodes.stream()
                .anyMatch(node -> ScenarioCluster.findReplica(node, DESTINATION).isLeading()));

    frames.dropFrames(
        frame ->
            frame.hasCommand(commandType) && lostNodes.stream().noneMatch(frame::isAddressedTo));
    List<PeerFrames.Frame> misdirectedFrames =
        frames.recordFrames(
            frame ->
                frame.hasCommand(commandType) && lostNodes.stream().anyMatch(frame::isAddressedTo));
    long operationId = submitMove(DESTINATION);
    cluster.runFor(ofSeconds(3));
    frames.stopDropping();
    cluster.runFor(ofSeconds(5));

    assertThat(misdirectedFrames).isNotEmpty();
    assertThat(recovered.findPartition(client.getPartitionId())).isNotNull();
    cluster.waitForSuccess(operationId);
  }

  @Test
  void givesUpPartitionWhoseSealWasLost() {
    loseMajorityAfter(
        cluster.listVoters(SOURCE),
        () -> {
          movePartition(DESTINATION);
          client.appendBatches(5);
        });
    assertThat(recoverGroups(SOURCE)).isEmpty();
    assertThat(getState(SOURCE).isDrained()).isTrue();
    client.appendBatches(1);
    movePartition(SOURCE);
  }

  @Test
  void deliversSealToDestinationThatLostItsPrepare() {
    List<Long> operationIds = new ArrayList<>();
    loseMajorityAfter(cluster.listVoters(DESTINATION), () -> operationIds.add(sealMove()));
    frames.stopDropping();
    assertThat(recoverGroups(DESTINATION)).hasSize(2);
    resumePartitions();
    client.changeProducerId();
    cluster.waitForSuccess(operationIds.getFirst());
  }

  @Test
  void restoresPartitionWhoseActivationWasLost() {
    List<Long> operationIds = new ArrayList<>();
    long sealedOffset = client.getEndOffset();
    loseMajorityAfter(
        cluster.listVoters(DESTINATION),
        () -> {
          operationIds.add(activateMove(DESTINATION));
          client.appendBatches(5);
          cluster.runFor(ofSeconds(1));
        });
    assertThat(recoverGroups(DESTINATION)).hasSize(2);
    client.forgetBatchesFrom(sealedOffset);
    resumePartitions();
    cluster.waitForSuccess(operationIds.getFirst());
    assertThat(getState(SOURCE).isDrained()).isTrue();
  }

  @Test
  void completesMoveThatRecoveredSourceHadSealed() {
    long operationId = sealMove();
    cluster.runFor(ofMillis(200));
    crashNodes(cluster.listVoters(SOURCE).subList(0, 2));
    assertThat(recoverGroups(SOURCE)).hasSize(1);
    frames.stopDropping();
    resumePartitions();
    client.changeProducerId();
    cluster.waitForSuccess(operationId);
  }

  @Test
  void recoversOutdatedCatalogWithItsGroupAndFencesOldMembers() {
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    List<ScenarioClient> laterClients = new ArrayList<>();
    cluster.runFor(ofSeconds(1));
    SimulatedNode survivor = voters.getLast();
    loseMajorityAfter(
        voters,
        () -> {
          movePartition(DESTINATION);
          cluster.executeAdminRequest(
              new AdminRequest.CreateTopics("later", List.of("later"), 3),
              AdminResponse.TopicList.class);
          cluster.runFor(ofSeconds(1));
          for (int partitionId :
              voters
                  .getFirst()
                  .findNode()
                  .getClusterView()
                  .getTopics()
                  .get("later")
                  .partitionIds()) {
            laterClients.add(new ScenarioClient(cluster, partitionId));
          }
          selectClients(laterClients, SOURCE).getFirst().appendBatches(3);
        });
    assertThat(requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class).node())
        .isEqualTo(survivor.getNodeId());
    cluster.runFor(ofSeconds(4));
    assertThat(getRecovery().awaitedGroups()).containsExactly(1);
    client.appendBatches(1);
    assertThat(recoverGroups(1)).hasSize(2);
    resumePartitions();
    waitForVoters(CATALOG);

    voters.subList(0, 2).forEach(cluster::startNode);
    cluster.waitUntil(
        () -> voters.subList(0, 2).stream().allMatch(node -> node.listReplicas().isEmpty()));
    movePartition(SOURCE);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(1, List.of())));
    for (ScenarioClient later : laterClients) {
      later.appendBatches(1);
      later.assertCompleteLog(later::findLeader);
    }
  }

  @Test
  void recoveredCatalogFinishesLostDeletionAndIssuesNewPartitionIds() {
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    List<Integer> deletedIds = new ArrayList<>();
    cluster.runFor(ofSeconds(1));
    loseMajorityAfter(
        voters,
        () -> {
          cluster.executeAdminRequest(
              new AdminRequest.CreateTopics("deleted", List.of("deleted"), 3),
              AdminResponse.TopicList.class);
          deletedIds.addAll(listPartitionIds(voters.getFirst(), "deleted"));
          List<SimulatedNode> owners = cluster.listVoters(DESTINATION);
          crashNodes(owners);
          var request = new AdminRequest.DeleteTopic("deleted", null);
          SimulatedNode leader = cluster.waitForLeader(CATALOG);
          leader
              .getMachine()
              .findProcess()
              .execute(() -> leader.findNode().getAdminClient().execute(request, _ -> {}));
          cluster.runFor(ofSeconds(2));
          crashNodes(voters.subList(0, 2));
          owners.forEach(cluster::startNode);
        });
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(4));
    recoverGroups(1);
    resumePartitions();
    cluster.runFor(ofSeconds(2));
    assertThat(deletedIds).allMatch(id -> getState(DESTINATION).findPartition(id) == null);

    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics("later", List.of("later"), 3), AdminResponse.TopicList.class);
    List<Integer> laterIds = listPartitionIds(voters.getLast(), "later");
    assertThat(laterIds).doesNotContainAnyElementsOf(deletedIds);
    laterIds.forEach(partitionId -> new ScenarioClient(cluster, partitionId).appendBatches(1));
  }

  private List<Integer> listPartitionIds(SimulatedNode node, String topicName) {
    cluster.runFor(ofSeconds(1));
    return IntStream.of(node.findNode().getClusterView().getTopics().get(topicName).partitionIds())
        .boxed()
        .toList();
  }

  /**
   * Replaces the cluster by one of three nodes, and recovers it from a node that has missed two
   * batches. Returns the other two, which are isolated and still running.
   */
  private List<SimulatedNode> recoverWithoutSpareNodes(int survivingBatchCount) {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    frames = PeerFrames.install(cluster.getNetwork());
    client = cluster.getClient(0);
    client.appendBatches(survivingBatchCount);
    long survivingOffset = client.getEndOffset();
    List<SimulatedNode> voters = cluster.listVoters(ONLY_GROUP);
    List<SimulatedNode> lost = voters.subList(0, 2);
    cluster.runFor(ofMillis(500));
    voters.getLast().getMachine().crashProcess();
    client.appendBatches(2);
    cluster.runFor(ofMillis(500));
    lost.forEach(cluster::isolateNode);
    cluster.startNode(voters.getLast());
    cluster.setAdminNode(voters.getLast());
    cluster.runFor(ofSeconds(3));
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    recoverGroups(ONLY_GROUP);
    client.forgetBatchesFrom(survivingOffset);
    return lost;
  }
}
