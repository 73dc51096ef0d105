package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.node.group.DataGroup;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More idempotent producers than a node has memory for. */
final class ProducerMemoryTest {
  /** The budget of a simulated node. */
  private static final int MAX_ROW_COUNT = 8192;

  private static final int ATTEMPT_COUNT = 30;

  private ScenarioCluster cluster;
  private long nextProducerId = 1000;

  @Test
  void groupsWithDifferentLeadersStayWithinTheBudgetOfTheirCommonNodes() {
    cluster = ScenarioCluster.createWithTopic(1, 4, 3);
    long establishedProducerId = nextProducerId;

    addProducers(cluster.getClient(0), 6000);
    addProducers(cluster.getClient(1), 6000);

    assertThat(getMaxRowCount()).isBetween(MAX_ROW_COUNT * 7 / 8, MAX_ROW_COUNT);
    assertThat(appendRecord(cluster.getClient(1), nextProducerId, 0))
        .isEqualTo(LogError.UNAVAILABLE);
    assertThat(appendRecord(cluster.getClient(0), establishedProducerId, 1))
        .isEqualTo(LogError.NONE);
    assertThat(appendRecord(cluster.getClient(2), nextProducerId, 0))
        .as("the first producer of another partition")
        .isEqualTo(LogError.NONE);
  }

  @Test
  void onlyIdleProducersExpireToMakeRoom() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    ScenarioClient idle = cluster.getClient(0);
    ScenarioClient active = cluster.getClient(1);
    long idleProducerId = nextProducerId;
    addProducers(idle, 7500);
    cluster.runFor(ofMinutes(14));
    long activeProducerId = nextProducerId;
    addProducers(active, 1000);
    assertThat(appendRecord(active, nextProducerId, 0)).isEqualTo(LogError.UNAVAILABLE);
    int activeRowCount = getMaxRowCount() - 7500;
    assertThat(activeRowCount).isBetween(1, 997);

    // Expiry ends once there is room, so all idle producers must exceed the limit at the same time.
    setExpiry(ClusterSetting.UNLIMITED);
    cluster.runFor(ofSeconds(80));
    setExpiry(ClusterSetting.PRODUCER_EXPIRY.getDefaultValue());
    cluster.runFor(ofSeconds(10));

    assertThat(appendRecord(active, nextProducerId, 0)).isEqualTo(LogError.NONE);
    assertThat(appendRecord(active, activeProducerId, 1)).isEqualTo(LogError.NONE);
    // Sequence 1 can have been refused elsewhere, and an acknowledgment of 2 would imply it.
    assertThat(appendRecord(idle, idleProducerId, 2)).isEqualTo(LogError.SEQUENCE_GAP);
    assertThat(getMaxRowCount())
        .as("the active producers, the new one, and the idle one that was restored from the log")
        .isEqualTo(activeRowCount + 2);
  }

  @Test
  void retriesOfExpiredProducerGetTheirOriginalOffsets() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    ScenarioClient client = cluster.getClient(0);
    List<ProducedBatch> stored = Stream.generate(client::createBatch).limit(2).toList();
    stored.forEach(client::appendBatch);
    addProducers(client, 7500);
    cluster.runFor(ofMinutes(16));
    long producerId = stored.getFirst().producerId();
    assertThat(getMaxRowCount()).isLessThan(7500);
    assertThat(appendRecord(client, producerId, 1000)).isEqualTo(LogError.SEQUENCE_GAP);

    stored.forEach(client::appendBatch);

    assertThat(appendRecord(client, producerId, 0))
        .as("other records under an expired ID")
        .isEqualTo(LogError.SEQUENCE_CONFLICT);
  }

  @Test
  void retryWithRecentTimestampsIsRecognizedBeforeTheUpgradeIsFinished() {
    cluster = new ScenarioCluster(1, 3);
    cluster.initializeNodes(3, 1);
    ScenarioClient client = cluster.createTopic(ScenarioCluster.TOPIC_NAME, 1).getFirst();
    ProducedBatch batch = client.createBatch().withTimestamp(Long.MAX_VALUE);
    var original = client.tryAppend(client.findLeader(), batch);
    addProducers(client, 7500);
    cluster.runFor(ofMinutes(16));
    assertThat(getMaxRowCount()).isLessThan(7500);

    assertThat(client.tryAppend(client.findLeader(), batch)).isEqualTo(original);
  }

  @Test
  void settingDeterminesWhenProducersExpire() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    setExpiry(ClusterSetting.UNLIMITED);
    addProducers(cluster.getClient(0), 7500);
    cluster.runFor(ofMinutes(16));
    assertThat(getMaxRowCount()).isEqualTo(7500);

    setExpiry(ofMinutes(10).toMillis());
    cluster.runFor(ofSeconds(15));

    assertThat(getMaxRowCount()).isZero();
  }

  private void setExpiry(long millis) {
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.PRODUCER_EXPIRY, millis),
        AdminResponse.SettingList.class);
  }

  @Test
  void moveWaitsWhileItsDestinationIsFull() {
    cluster = ScenarioCluster.createWithTopic(1, 6, 2);
    addProducers(cluster.getClient(0), 6000);
    addProducers(cluster.getClient(1), 8000);

    long operationId =
        cluster.submitOperation(
            new OperationSpec.Move(List.of(ScenarioCluster.TOPIC_NAME + ":0"), 2));
    cluster.runFor(ofSeconds(10));
    assertThat(getMaxRowCount()).isLessThanOrEqualTo(MAX_ROW_COUNT);

    cluster.runFor(ofMinutes(15));
    cluster.waitForSuccess(operationId);
    assertThat(getMaxRowCount()).isLessThanOrEqualTo(MAX_ROW_COUNT);
  }

  @Test
  void simultaneousMovesIntoManyGroupsOfOneNodeShareItsLimit() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 4);
    cluster.addNodes(12);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(8, List.of())));
    for (ScenarioClient client : cluster.createTopic("large", 8)) {
      if (client.findLeader().getNodeId() > 3) {
        addProducers(client, 5000);
      }
    }

    cluster.submitOperation(
        new OperationSpec.Resize(4, IntStream.rangeClosed(4, 15).boxed().toList()));
    cluster.runFor(ofSeconds(30));

    assertThat(countRows(cluster.getNode(1))).isBetween(5000, MAX_ROW_COUNT * 3 / 2);
  }

  @Test
  void newReplicaWaitsUntilItsProducersFitIntoTheNode() {
    cluster = ScenarioCluster.createWithTopic(1, 6, 2);
    addProducers(cluster.getClient(0), 7000);
    addProducers(cluster.getClient(1), 7000);

    long operationId = cluster.submitOperation(new OperationSpec.RetireNodes(List.of(6)));
    cluster.runFor(ofSeconds(60));

    assertThat(getMaxRowCount()).isLessThanOrEqualTo(MAX_ROW_COUNT);
    assertThat(listProblems()).anyMatch(problem -> problem.kind().name().equals("PRODUCER_LIMIT"));
    cluster.runFor(ofMinutes(15));
    cluster.waitForSuccess(operationId);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void nodeAtItsLimitIsAProblemUntilProducersExpire() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    addProducers(cluster.getClient(0), 7500);
    assertThat(listProblems()).isEmpty();

    addProducers(cluster.getClient(0), 500);

    assertThat(appendRecord(cluster.getClient(0), nextProducerId, 0))
        .isEqualTo(LogError.UNAVAILABLE);
    assertThat(listProblems())
        .hasSize(3)
        .allSatisfy(
            problem -> {
              assertThat(problem.kind().name()).isEqualTo("PRODUCER_LIMIT");
              assertThat(problem.partitions()).isNotEmpty();
            });
    cluster.runFor(ofMinutes(16));
    assertThat(listProblems()).isEmpty();
  }

  private List<AdminResponse.Problem> listProblems() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems();
  }

  /** Sends the first batch of each of {@code producerCount} producers, and repeats refused ones. */
  private void addProducers(ScenarioClient client, int producerCount) {
    List<ProducedBatch> batches =
        new ArrayList<>(
            Stream.generate(() -> createBatch(client, nextProducerId++, 0))
                .limit(producerCount)
                .toList());
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      SimulatedNode leader = client.findLeader();
      var results =
          batches.stream().map(batch -> client.sendAppend(leader, batch)).toList().iterator();
      batches.removeIf(_ -> cluster.waitForResult(results.next()).error() == LogError.NONE);
      cluster.runFor(ofMillis(300));
    }
  }

  private LogError appendRecord(ScenarioClient client, long producerId, int sequence) {
    return client.tryAppend(client.findLeader(), createBatch(client, producerId, sequence)).error();
  }

  private ProducedBatch createBatch(ScenarioClient client, long producerId, int sequence) {
    return ProducedBatch.create(
        client.getPartitionId(), producerId, sequence, 1, 0, cluster.getSimulation().getRandom());
  }

  private int getMaxRowCount() {
    return cluster.listNodes().stream().mapToInt(ProducerMemoryTest::countRows).max().orElseThrow();
  }

  private static int countRows(SimulatedNode node) {
    return node.findNode().listReplicas().stream()
        .flatMap(
            replica ->
                replica.getGroup() instanceof DataGroup group
                    ? group.getState().getPartitions().stream()
                    : Stream.empty())
        .mapToInt(OwnedPartition::getProducerCount)
        .sum();
  }
}
