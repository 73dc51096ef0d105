package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two voters are restored from machine snapshots, which is outside the failure model, and commit
 * other entries. The third voter then returns with the only copy of acknowledged appends.
 */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.flotilla.simulator.scenario.ScenarioBase#listSeeds")
class DivergenceScenarioTest {
  private static final int GROUP_ID = 2;

  @Parameter long seed;

  private MemorySnapshots snapshots;
  private final List<Integer> lostChecksums = new ArrayList<>();
  private long lostTerm;
  private ScenarioCluster cluster;
  private ScenarioClient client;
  private SimulatedNode intactNode;
  private List<SimulatedNode> restoredNodes;

  @BeforeEach
  void appendAfterBackup() {
    cluster = new ScenarioCluster(seed);
    cluster.initializeNodes(3, 1);
    cluster.setAdminNode(cluster.getNode(1));
    cluster.addNodes(3);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));
    client = cluster.createTopic(TOPIC_NAME, 2).get(GROUP_ID - 1);
    client.appendBatches(5);
    cluster.runFor(ofSeconds(3));
    List<SimulatedNode> voters = cluster.listVoters(GROUP_ID);
    intactNode = isTermReused() ? voters.getLast() : voters.getFirst();
    restoredNodes = voters.stream().filter(node -> !node.equals(intactNode)).toList();
    snapshots = new MemorySnapshots(restoredNodes);
    if (isTermReused()) {
      cluster.transferLeadership(GROUP_ID, intactNode);
    }
    lostTerm = ScenarioCluster.findReplica(intactNode, GROUP_ID).getTerm();
    long backupEndOffset = client.getEndOffset();
    for (int i = 0; i < 10; i++) {
      ProducedBatch batch = client.createBatch();
      client.appendBatch(batch);
      lostChecksums.add(RecordBatches.getCrc(batch.bytes(), 0));
    }
    client.forgetBatchesFrom(backupEndOffset);
  }

  /** Returns whether the lost appends have a term that began after the snapshots. */
  boolean isTermReused() {
    return false;
  }

  @Test
  void runningReplicaKeepsAppendsThatEntriesContradict() throws IOException {
    cluster.isolateNode(intactNode);
    restoreMajority();
    cluster.getNetwork().heal();
    assertLostAppendsAreKept();
  }

  @Test
  void restartedReplicaKeepsAppendsOfItsWal() throws IOException {
    cluster.runFor(ofMillis(300));
    intactNode.getMachine().losePower();
    restoreMajority();
    cluster.startNode(intactNode);
    assertLostAppendsAreKept();
  }

  @Test
  void replicaThatLosesPowerUnderLoadKeepsItsLastAppend() throws IOException {
    cluster.runFor(ofMillis(20));
    intactNode.getMachine().losePower();
    restoreMajority();
    cluster.startNode(intactNode);
    assertLostAppendsAreKept();
  }

  @Test
  void restartedReplicaKeepsAppendsOfItsManifest() throws IOException {
    cluster.runFor(CHECKPOINT_DURATION);
    intactNode.getMachine().losePower();
    restoreMajority();
    cluster.startNode(intactNode);
    assertLostAppendsAreKept();
  }

  @Test
  void restartedReplicaKeepsAppendsThatSnapshotContradicts() throws IOException {
    cluster.runFor(ofMillis(300));
    intactNode.getMachine().losePower();
    restoreMajority();
    appendToRestoredLeader(20);
    restoredNodes.forEach(node -> node.getMachine().crashProcess());
    restoredNodes.forEach(cluster::startNode);
    client.appendBatches(1);
    client.appendBytes(2 * cluster.getTuning().logTailBytes());
    cluster.runFor(CHECKPOINT_DURATION);
    restoredNodes.forEach(node -> node.getMachine().crashProcess());
    restoredNodes.forEach(cluster::startNode);
    client.appendBatches(1);
    cluster.startNode(intactNode);
    assertLostAppendsAreKept();
  }

  @Test
  void replicaThatWasReplacedMeanwhileKeepsAppends() throws IOException {
    cluster.runFor(ofMillis(300));
    intactNode.getMachine().losePower();
    restoreMajority();
    cluster.waitForSuccess(cluster.submitReplacement(intactNode, cluster.getNode(1)));
    cluster.startNode(intactNode);
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(ScenarioCluster.findReplica(intactNode, GROUP_ID)).isNull();
    assertProblemLastsUntilRemoval();
  }

  @Test
  void replicaKeepsAppendsOfGroupThatCatalogHasStopped() throws IOException {
    // The catalog's leader receives a report of the commits that the snapshots lack.
    cluster.runFor(ofSeconds(2));
    intactNode.getMachine().losePower();
    snapshots.restoreNodes(cluster);
    cluster.runFor(ofSeconds(10));
    assertThat(restoredNodes)
        .allMatch(node -> ScenarioCluster.findReplica(node, GROUP_ID).isClosed());

    AdminResponse.RecoveryPlan plan =
        cluster.executeAdminRequest(
            new AdminRequest.RecoverGroup(GROUP_ID, true, true), AdminResponse.RecoveryPlan.class);
    cluster.executeAdminRequest(
        new AdminRequest.RecoverGroup(GROUP_ID, true, false, null, null, plan.lostNodes()),
        AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(10));
    cluster.executeAdminRequest(
        new AdminRequest.ResumePartitions(List.of(), true), AdminResponse.RecoveryStatus.class);
    cluster.startNode(intactNode);

    cluster.runFor(CHECKPOINT_DURATION);
    cluster.waitForFullReplication();
    assertProblemLastsUntilRemoval();
  }

  @Test
  void exportContinuesAfterPowerLosses() throws IOException {
    cluster.isolateNode(intactNode);
    restoreMajority();
    cluster.getNetwork().heal();
    for (String suffix : List.of(".pending", ".log")) {
      cluster.waitUntil(() -> !listKeptFiles(suffix).isEmpty());
      cluster.restartAfterPowerLoss(List.of(intactNode));
    }
    assertLostAppendsAreKept();
  }

  @Test
  void exportWaitsForSpaceOnDiskWithoutAnyFreeByte() throws IOException {
    cluster.isolateNode(intactNode);
    restoreMajority();
    SimulatedDisk disk = intactNode.getMachine().getDataDisk();
    disk.setCapacityBytes(disk.getUsedBytes());
    cluster.runFor(ofSeconds(2));
    cluster.getNetwork().heal();
    assertExportWaitsForSpace();
  }

  @Test
  void exportContinuesAfterDiskHasFilledDuringIt() throws IOException {
    cluster.isolateNode(intactNode);
    restoreMajority();
    cluster.getNetwork().heal();
    cluster.waitUntil(() -> !listKeptFiles(".pending").isEmpty());
    SimulatedDisk disk = intactNode.getMachine().getDataDisk();
    disk.setCapacityBytes(disk.getUsedBytes());
    assertExportWaitsForSpace();
  }

  @Test
  void exportIsDeletedWithItsTopic() {
    exportLostAppends();

    cluster.deleteTopic(TOPIC_NAME);

    cluster.runFor(ofSeconds(30));
    assertThat(listKeptFiles("")).isEmpty();
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void exportExpiresAtAgeLimitAlsoAcrossRestart() throws IOException {
    exportLostAppends();
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(TOPIC_NAME, 200_000L, null),
        AdminResponse.TopicDescription.class);
    cluster.runFor(ofSeconds(150));
    assertThat(readKeptChecksums()).containsSequence(lostChecksums);

    cluster.restartAfterPowerLoss(List.of(intactNode));

    cluster.runFor(ofSeconds(150));
    assertThat(listKeptFiles("")).isEmpty();
  }

  private void exportLostAppends() {
    cluster.isolateNode(intactNode);
    restoreMajority();
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(30));
    assertThat(listKeptFiles(".log")).isNotEmpty();
  }

  private void assertExportWaitsForSpace() throws IOException {
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      cluster.runFor(CHECKPOINT_DURATION);
      assertThat(listProblems())
          .as("restartCount=%d", restartCount)
          .extracting(AdminResponse.Problem::kind)
          .contains(
              AdminResponse.ProblemKind.REPLICA_DIVERGED, AdminResponse.ProblemKind.DISK_FULL);
      cluster.restartAfterPowerLoss(List.of(intactNode));
    }
    intactNode.getMachine().getDataDisk().setCapacityBytes(1L << 40);
    // The controller has meanwhile moved the replica away from the full node.
    cluster.runFor(CHECKPOINT_DURATION);
    cluster.waitForFullReplication();
    client.assertCompleteLog(client::findLeader);
    assertProblemLastsUntilRemoval();
  }

  private void restoreMajority() {
    snapshots.restoreNodes(cluster);
    // The catalog's leader knows of the lost commits, and would stop the group.
    SimulatedNode catalogLeader = cluster.findLeader(Topology.CATALOG_GROUP_ID);
    catalogLeader.getMachine().crashProcess();
    cluster.startNode(catalogLeader);
    cluster.waitUntil(() -> findRestoredLeader() != null);
    assertThat(ScenarioCluster.findReplica(findRestoredLeader(), GROUP_ID).getTerm() == lostTerm)
        .as("term is reused")
        .isEqualTo(isTermReused());
    cluster.runFor(ofSeconds(1));
    appendToRestoredLeader(3);
  }

  /** In a reused term, the routes still name the former leader. */
  private void appendToRestoredLeader(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      var result = client.sendAppend(findRestoredLeader(), client.createBatch());
      assertThat(cluster.waitForResult(result).error()).isEqualTo(LogError.NONE);
    }
  }

  private SimulatedNode findRestoredLeader() {
    return restoredNodes.stream()
        .filter(node -> ScenarioCluster.findReplica(node, GROUP_ID).isLeading())
        .findFirst()
        .orElse(null);
  }

  private void assertLostAppendsAreKept() throws IOException {
    cluster.runFor(ofSeconds(10));
    assertThat(readKeptChecksums()).containsSequence(lostChecksums);

    cluster.waitForFullReplication();
    cluster.restartAfterPowerLoss(List.of(intactNode));
    cluster.runFor(CHECKPOINT_DURATION);
    cluster.transferLeadership(GROUP_ID, intactNode);
    cluster.waitForFullReplication();
    client.assertCompleteLog(() -> intactNode);
    assertProblemLastsUntilRemoval();
  }

  private void assertProblemLastsUntilRemoval() throws IOException {
    assertThat(readKeptChecksums()).containsSequence(lostChecksums);
    assertThat(listProblemsExceptFlapping())
        .singleElement()
        .satisfies(
            problem -> {
              assertThat(problem.kind()).isEqualTo(AdminResponse.ProblemKind.REPLICA_DIVERGED);
              assertThat(problem.cause()).contains("diverged/group-2-replica-");
              assertThat(problem.partitions()).containsExactly(TOPIC_NAME + ":1");
            });

    for (String path : listKeptFiles("")) {
      intactNode.getMachine().getDataDisk().delete(path);
    }
    cluster.runFor(ofSeconds(3));
    assertThat(listProblemsExceptFlapping()).isEmpty();
  }

  /** The repeated restarts of some tests are reported too. */
  private List<AdminResponse.Problem> listProblemsExceptFlapping() {
    return listProblems().stream()
        .filter(problem -> problem.kind() != AdminResponse.ProblemKind.NODE_FLAPPING)
        .toList();
  }

  private List<Integer> readKeptChecksums() throws IOException {
    SimulatedDisk disk = intactNode.getMachine().getDataDisk();
    List<Integer> checksums = new ArrayList<>();
    for (String path : listKeptFiles(".log")) {
      assertThat(path).contains("/" + TOPIC_NAME + "-1/");
      ByteBuffer bytes = ByteBuffer.allocate((int) disk.getFileSize(path));
      disk.readRange(path, 0, bytes);
      StoredBatch.parseBatches(client.getPartitionId(), bytes.array())
          .forEach(batch -> checksums.add(RecordBatches.getCrc(batch.bytes(), 0)));
    }
    return checksums;
  }

  private List<String> listKeptFiles(String suffix) {
    return intactNode.getMachine().getDataDisk().listAllFiles().stream()
        .filter(path -> path.startsWith("diverged/") && path.endsWith(suffix))
        .sorted()
        .toList();
  }

  private List<AdminResponse.Problem> listProblems() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems();
  }
}
