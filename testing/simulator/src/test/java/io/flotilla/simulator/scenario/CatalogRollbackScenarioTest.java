package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.Retention;
import io.flotilla.common.security.Role;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two voters of the catalog return to a backup, while the source and the destination do not. The
 * catalog stops until it is recovered.
 */
final class CatalogRollbackScenarioTest extends RecoveryScenarioBase {
  private MemorySnapshots snapshots;
  private List<SimulatedDisk> dataDisks;
  private List<SimulatedNode> restoredNodes;

  @BeforeEach
  void createBackups() {
    cluster.runFor(ofSeconds(3));
    copyDisks();
  }

  private void copyDisks() {
    restoredNodes = List.of(cluster.getNode(1), cluster.getNode(2));
    snapshots = new MemorySnapshots(restoredNodes);
    dataDisks = restoredNodes.stream().map(node -> node.getMachine().getDataDisk().copy()).toList();
    cluster.setAdminNode(restoredNodes.getFirst());
  }

  @Test
  void newTopicGetsNoLostPartitionId() {
    List<ScenarioClient> lostClients = createTopicWithRecords("lost");
    restoreBackups();

    assertNewPartitions(cluster.createTopic("later", 3), lostClients);
    assertThat(listTopicNames()).containsExactly(TOPIC_NAME, "later", "lost");
  }

  @Test
  void problemNamesRollbackAndRecovery() {
    createTopicWithRecords("lost");
    resumeSnapshots();

    AdminResponse.Problem problem =
        cluster
            .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
            .problems()
            .getFirst();

    assertThat(problem.cause())
        .contains("catalog: it has lost committed entries", "nodes 1 2 have stopped");
    assertThat(problem.nextCommand()).isEqualTo("flotilla group recover catalog --dry-run");
    recoverCatalog();
  }

  @Test
  void newTopicWaitsForSilentGroups() {
    List<ScenarioClient> lostClients = createTopicWithRecords("lost");
    restoreBackupsInIsolation();
    assertChangeIsRefused(new AdminRequest.CreateTopics("early", List.of("early"), 3));
    recoverCatalog();

    assertNewPartitions(cluster.createTopic("later", 3), lostClients);
    assertThat(listTopicNames()).containsExactly(TOPIC_NAME, "later", "lost");
  }

  /** The voter that reports has missed the lost topic. */
  @Test
  void newTopicWaitsForSilentMajorityOfGroup() {
    resizeCluster(2);
    createBackups();
    List<SimulatedNode> silentVoters = cluster.listVoters(SOURCE).subList(0, 2);
    cluster.listNodes().stream()
        .filter(node -> node.getNodeId() > 3 && !silentVoters.contains(node))
        .forEach(cluster::isolateNode);
    List<ScenarioClient> lostClients = createTopicWithRecords("lost");
    restoreBackupsInIsolation();
    cluster.getNetwork().heal();
    cluster.isolateNode(cluster.getNode(3));
    silentVoters.forEach(cluster::isolateNode);
    assertChangeIsRefused(new AdminRequest.CreateTopics("early", List.of("early"), 3));
    recoverCatalog();

    assertNewPartitions(cluster.createTopic("later", 3), lostClients);
  }

  @Test
  void extensionWaitsForSilentGroups() {
    createTopicWithRecords("lost");
    restoreBackupsInIsolation();
    assertChangeIsRefused(new AdminRequest.CreateTopics("early", List.of("early"), 3));
    recoverCatalog();

    cluster.executeAdminRequest(
        new AdminRequest.ExtendTopic(TOPIC_NAME, 6), AdminResponse.TopicList.class);

    assertThat(describeTopic(TOPIC_NAME).partitions().subList(3, 6))
        .extracting(AdminResponse.PartitionStatus::endOffset)
        .containsOnly(0L);
  }

  @Test
  void lostTopicWhoseNameIsInUseKeepsItsRecords() {
    cluster.createTopic("recreated", 3);
    createBackups();
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic("recreated", null), AdminResponse.TopicDeleted.class);
    ScenarioClient lost = selectClients(createTopicWithRecords("recreated"), SOURCE).getFirst();
    restoreBackups();

    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
    assertThat(listTopicNames()).containsExactly(TOPIC_NAME, "recreated", "recreated.lost-3");
    lost.assertCompleteLog(lost::findLeader);
  }

  @Test
  void longerRetentionStays() {
    cluster.setRetentionBytes(TOPIC_NAME, 1L << 30);
    createBackups();
    cluster.setRetentionBytes(TOPIC_NAME, 1L << 40);
    restoreBackups();

    assertThat(describeTopic(TOPIC_NAME).retentionBytes()).isEqualTo(1L << 40);
  }

  @Test
  void longerRetentionStaysAfterCatalogHasExceededLostVersion() {
    cluster.setRetentionBytes(TOPIC_NAME, 1L << 30);
    createBackups();
    cluster.setRetentionBytes(TOPIC_NAME, 1L << 40);

    tryToExceedLostVersion();

    assertThat(describeTopic(TOPIC_NAME).retentionBytes()).isEqualTo(1L << 40);
  }

  @Test
  void userStaysDeletedAfterCatalogHasExceededLostVersion() {
    changeAccess(new AccessChange.CreateUser("former", Role.NONE, List.of()));
    createBackups();
    changeAccess(new AccessChange.DeleteUser("former"));

    tryToExceedLostVersion();

    assertThat(listUsers()).isEmpty();
  }

  @Test
  void longerRetentionStaysAfterIsolatedChangeOfOtherTopic() {
    cluster.createTopic("other", 1);
    cluster.setRetentionBytes("other", 1L << 30);
    createBackups();
    cluster.setRetentionBytes("other", 1L << 40);
    restoreBackupsInIsolation();

    recoverCatalog();
    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
    assertThat(describeTopic("other").retentionBytes()).isEqualTo(1L << 40);
  }

  @Test
  void lostAndIsolatedDeletionsOfUsersBothStay() {
    for (String name : List.of("first", "second", "kept")) {
      changeAccess(new AccessChange.CreateUser(name, Role.NONE, List.of()));
    }
    createBackups();
    changeAccess(new AccessChange.DeleteUser("first"));
    restoreBackupsInIsolation();
    assertChangeIsRefused(new AdminRequest.ChangeAccess(new AccessChange.DeleteUser("second")));
    recoverCatalog();
    changeAccess(new AccessChange.DeleteUser("second"));

    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
    assertThat(listUsers()).extracting(AdminResponse.UserSummary::name).containsExactly("kept");
  }

  @Test
  void catalogStopsAgainAfterRestart() {
    createTopicWithRecords("lost");
    resumeSnapshots();
    crashNodes(restoredNodes);
    restoredNodes.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));

    assertChangeIsRefused(new AdminRequest.ExtendTopic(TOPIC_NAME, 6));
  }

  @Test
  void changesInIsolatedMemorySnapshotHideNoLostRetention() {
    cluster.createTopic("other", 1);
    cluster.setRetentionBytes("other", 1L << 30);
    createBackups();
    cluster.setRetentionBytes("other", 1L << 40);
    changeTopicInIsolatedSnapshots();

    recoverCatalog();

    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
    assertThat(describeTopic("other").retentionBytes()).isEqualTo(1L << 40);
    assertThat(describeTopic(TOPIC_NAME).retentionBytes()).isEqualTo(Retention.UNLIMITED);
  }

  @Test
  void usersThatEitherHistoryHasDeletedStayDeleted() {
    for (String name : List.of("first", "second", "kept")) {
      changeAccess(new AccessChange.CreateUser(name, Role.OPERATOR, List.of()));
    }
    createBackups();
    changeAccess(new AccessChange.DeleteUser("first"));
    changeTopicInIsolatedSnapshots();
    changeAccess(new AccessChange.DeleteUser("second"));

    recoverCatalog();

    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
    assertThat(listUsers()).extracting(AdminResponse.UserSummary::name).containsExactly("kept");
  }

  /** The catalog exceeds the version of the lost topology while it reaches no other node. */
  private void changeTopicInIsolatedSnapshots() {
    isolateOtherNodes();
    resumeSnapshots();
    for (int index = 0; index < 20; index++) {
      cluster.setRetentionBytes(TOPIC_NAME, (1L << 30) + index);
    }
  }

  @Test
  void rebootedCatalogCreatesAndMovesBesideStoppedGroup() {
    cluster.addNodes(3);
    resizeCluster(4);
    movePartition(SOURCE);
    crashNodes(cluster.listVoters(4));
    cluster.restartAfterPowerLoss(cluster.listVoters(CATALOG));
    cluster.runFor(ofSeconds(5));

    movePartition(DESTINATION);
    restoredNodes
        .getFirst()
        .findNode()
        .getAdminClient()
        .execute(new AdminRequest.CreateTopics("r", List.of("later"), 4), _ -> {});
    cluster.runFor(ofSeconds(2));
    assertThat(listTopicNames()).contains("later");
  }

  @Test
  void newOperationGetsNoLostId() {
    long lostId = submitMove(DESTINATION);
    cluster.waitForSuccess(lostId);
    restoreBackups();

    assertThat(submitMove(SOURCE)).isGreaterThan(lostId);
  }

  @Test
  void lostMoveIsReconciled() {
    movePartition(DESTINATION);
    client.appendBatches(5);
    restoreBackups();

    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
    movePartition(SOURCE);
    assertThat(findPartition(SOURCE)).isNotNull();
  }

  @Test
  void lostMoveIsReconciledAfterCatalogHasExceededLostVersion() {
    movePartition(DESTINATION);
    restoreBackupsInIsolation();

    recoverCatalog();
    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
  }

  @Test
  void groupOfLostResizeKeepsItsIdAndRecords() {
    cluster.addNodes(3);
    resizeCluster(4);
    movePartition(4);
    client.appendBatches(5);
    restoreBackups();

    assertStatusMatchesGroups(1, SOURCE, DESTINATION, 4);
    resizeCluster(5);
    resizeCluster(3);
    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
  }

  @Test
  void groupThatLostResizeHasDeletedIsRemoved() {
    cluster.addNodes(3);
    resizeCluster(4);
    movePartition(4);
    createBackups();
    movePartition(SOURCE);
    resizeCluster(3);
    cluster.runFor(ofSeconds(3));
    resumeSnapshots();
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(5));
    assertThat(getRecovery().running()).isTrue();
    assertThat(recoverGroups(4)).isEmpty();
    cluster.getNetwork().heal();
    resizeCluster(3);

    assertStatusMatchesGroups(1, SOURCE, DESTINATION);
  }

  @Test
  void silentGroupWhoseFirstElectionIsLostIsNotRecreated() {
    List<SimulatedNode> spares = cluster.addNodes(4);
    spares.forEach(cluster::isolateNode);
    long operationId = cluster.submitOperation(new OperationSpec.Resize(4, List.of()));
    cluster.runFor(ofSeconds(1));
    copyDisks();
    // This node never gets the lost topology, so the catalog has three nodes for a substitute.
    SimulatedNode outdatedNode = spares.getLast();
    outdatedNode.getMachine().crashProcess();
    cluster.getNetwork().heal();
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoters(4)).doesNotContain(outdatedNode);
    movePartition(4);
    cluster.listNodes().stream()
        .filter(node -> !restoredNodes.contains(node) && !node.equals(outdatedNode))
        .forEach(cluster::isolateNode);
    restoreDataDisks();
    cluster.startNode(outdatedNode);
    cluster.runFor(ofSeconds(15));
    recoverCatalog();

    assertStatusMatchesGroups(1, SOURCE, DESTINATION, 4);
  }

  @Test
  void membersOfLostReplacementsAreKept() {
    List<SimulatedNode> spares = cluster.addNodes(3);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    for (int index = 0; index < 3; index++) {
      cluster.waitForSuccess(cluster.submitReplacement(voters.get(index), spares.get(index)));
    }
    spares.forEach(node -> node.getMachine().crashProcess());
    resumeSnapshots();
    assertChangeIsRefused(
        new AdminRequest.SubmitOperation("early", new OperationSpec.Resize(5, List.of()), false));
    cluster.runFor(ofSeconds(5));
    for (SimulatedNode spare : spares) {
      cluster.startNode(spare);
      cluster.runFor(ofSeconds(3));
    }

    recoverCatalog();
    long operationId = cluster.submitOperation(new OperationSpec.Resize(5, List.of()));
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoters(SOURCE)).containsExactlyInAnyOrderElementsOf(spares);
    assertStatusMatchesGroups(1, SOURCE, DESTINATION, 4, 5);
  }

  private List<ScenarioClient> createTopicWithRecords(String name) {
    List<ScenarioClient> clients = cluster.createTopic(name, 3);
    selectClients(clients, SOURCE).getFirst().appendBatches(5);
    return clients;
  }

  private void resizeCluster(int groupCount) {
    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.Resize(groupCount, List.of())));
  }

  private void restoreBackups() {
    resumeSnapshots();
    assertChangeIsRefused(new AdminRequest.AlterTopic(TOPIC_NAME, null, 1L << 30));
    recoverCatalog();
  }

  /** The nodes cannot notice this rollback at their start. The third voter stays isolated. */
  private void resumeSnapshots() {
    cluster.runFor(ofSeconds(1));
    cluster.isolateNode(cluster.getNode(3));
    snapshots.restoreNodes(cluster);
    cluster.runFor(ofSeconds(10));
  }

  /** The third voter stays down until the recovery. */
  private void restoreDataDisks() {
    cluster.getNode(3).getMachine().crashProcess();
    crashNodes(restoredNodes);
    for (int index = 0; index < restoredNodes.size(); index++) {
      SimulatedNode node = restoredNodes.get(index);
      node.getMachine().getDataDisk().restoreFrom(dataDisks.get(index));
      node.getMachine().getStateDisk().erase();
      cluster.startNode(node);
    }
    cluster.runFor(ofSeconds(10));
  }

  private void restoreBackupsInIsolation() {
    isolateOtherNodes();
    restoreDataDisks();
    assertChangeIsRefused(new AdminRequest.AlterTopic(TOPIC_NAME, null, 1L << 30));
  }

  private void isolateOtherNodes() {
    cluster.runFor(ofSeconds(1));
    cluster.listNodes().stream().skip(restoredNodes.size()).forEach(cluster::isolateNode);
  }

  /** Each reinstatement raises the version. */
  private void tryToExceedLostVersion() {
    isolateOtherNodes();
    resumeSnapshots();
    for (int index = 0; index < 10; index++) {
      cluster.executeAdminRequest(new AdminRequest.ReinstateNodes(List.of(1)), AdminResponse.class);
    }
    recoverCatalog();
  }

  private void assertChangeIsRefused(AdminRequest request) {
    var response = new CompletableFuture<AdminResponse>();
    restoredNodes.getFirst().findNode().getAdminClient().execute(request, response::complete);
    assertThat(cluster.waitForResult(response)).isInstanceOf(AdminResponse.Failure.class);
    assertThat(cluster.findLeader(CATALOG)).isNull();
  }

  /** Also checks that the dry run has shown the resulting users and limits. */
  private void recoverCatalog() {
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(10));
    var adopted = requestRecovery(CATALOG, true, AdminResponse.RecoveryPlan.class).adopted();
    if (cluster.getNode(3).findNode() == null) {
      // Group 1 has no records, and is on the same disks.
      recoverGroups(CATALOG, 1);
      resumePartitions();
      cluster.startNode(cluster.getNode(3));
    } else {
      // Only a topic whose deletion was lost can lack records.
      assertThat(recoverGroups(CATALOG)).allMatch(name -> name.startsWith("recreated.lost-"));
    }
    assertThat(listUsers()).isEqualTo(adopted.users());
    assertThat(listTopicNames().stream().map(this::describeTopic))
        .map(
            topic ->
                new AdminResponse.TopicLimits(
                    topic.name(), topic.retentionMs(), topic.retentionBytes()))
        .isEqualTo(adopted.topics());
  }

  private List<AdminResponse.UserSummary> listUsers() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListUsers(), AdminResponse.UserList.class)
        .users();
  }

  private void changeAccess(AccessChange change) {
    cluster.executeAdminRequest(
        new AdminRequest.ChangeAccess(change), AdminResponse.AccessChanged.class);
  }

  private void assertNewPartitions(List<ScenarioClient> clients, List<ScenarioClient> lostClients) {
    for (ScenarioClient created : clients) {
      assertThat(created.getOffsets(created.findLeader()).endOffset()).isZero();
      assertThat(created.getPartitionId()).isGreaterThan(lostClients.getLast().getPartitionId());
    }
    ScenarioClient lost = selectClients(lostClients, SOURCE).getFirst();
    lost.assertCompleteLog(lost::findLeader);
  }

  private void assertStatusMatchesGroups(Integer... groupIds) {
    cluster.getNetwork().heal();
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    AdminResponse.Status status =
        cluster.executeAdminRequest(new AdminRequest.GetStatus(), AdminResponse.Status.class);
    assertThat(status.groups()).extracting(AdminResponse.GroupStatus::id).containsExactly(groupIds);
    for (AdminResponse.GroupStatus group : status.groups()) {
      assertThat(group.partitionCount())
          .as("groupId=%d", group.id())
          .isEqualTo(getState(group.id()).getPartitions().size());
    }
    assertThat(status.healthy()).as("%s", status).isTrue();
  }

  private AdminResponse.TopicDescription describeTopic(String name) {
    return cluster.executeAdminRequest(
        new AdminRequest.DescribeTopic(name), AdminResponse.TopicDescription.class);
  }

  private List<String> listTopicNames() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListTopics(), AdminResponse.TopicList.class)
        .topics()
        .stream()
        .map(AdminResponse.TopicSummary::name)
        .toList();
  }
}
