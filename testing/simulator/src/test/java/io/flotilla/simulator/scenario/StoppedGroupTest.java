package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three groups, each on its own nodes, loses its majority as a growth begins. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
final class StoppedGroupTest {
  private static final int NEW_GROUP_ID = 4;

  @Parameter long seed;
  private ScenarioCluster cluster;
  private final List<ScenarioClient> clients = new ArrayList<>();
  private List<SimulatedNode> stoppedNodes;
  private int stoppedGroupId;
  private int servingGroupId;
  private long resizeId;

  @BeforeEach
  void stopGroupDuringGrowth() {
    cluster = new ScenarioCluster(seed);
    cluster.initializeNodes(9, 3);
    clients.addAll(cluster.createTopic("events", 24));
    clients.forEach(client -> client.appendBatches(3));
    cluster.addNodes(4);
    cluster.runFor(ofSeconds(5));
    List<Integer> catalogNodeIds = cluster.listVoterNodeIds(0);
    stoppedGroupId =
        IntStream.rangeClosed(1, 3)
            .filter(id -> Collections.disjoint(cluster.listVoterNodeIds(id), catalogNodeIds))
            .findFirst()
            .orElseThrow();
    servingGroupId = stoppedGroupId % 3 + 1;
    stoppedNodes = cluster.listVoters(stoppedGroupId).subList(0, 2);
    resizeId = cluster.submitOperation(new OperationSpec.Resize(NEW_GROUP_ID, List.of()));
    cluster.waitUntil(() -> cluster.getOperation(resizeId).state() == OperationState.RUNNING);
    stoppedNodes.forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(20));
    assertThat(cluster.getOperation(resizeId).state()).isEqualTo(OperationState.RUNNING);
  }

  @AfterEach
  void assertCompleteLogs() {
    stoppedNodes.forEach(cluster::startNode);
    if (cluster.getOperation(resizeId).state() != OperationState.CANCELLED) {
      cluster.waitForSuccess(resizeId);
    }
    cluster.waitForLeader(stoppedGroupId);
    for (ScenarioClient client : clients) {
      client.appendBatches(1);
      client.assertCompleteLog(client::findLeader);
    }
  }

  @Test
  void moveOvertakesGrowthAndIsNotUndone() {
    int index = listOwners("events").indexOf(NEW_GROUP_ID);
    moveToServingGroup(index);

    stoppedNodes.forEach(cluster::startNode);
    stoppedNodes = List.of();
    cluster.waitForSuccess(resizeId);
    assertThat(listOwners("events").get(index)).isEqualTo(servingGroupId);
  }

  @Test
  void laterMoveOfSamePartitionDecidesOwner() {
    List<Integer> owners = listOwners("events");
    int index = owners.indexOf(NEW_GROUP_ID);
    List<String> names = List.of("events:" + index);
    long earlierId = cluster.submitOperation(new OperationSpec.Move(names, stoppedGroupId));
    long laterId = cluster.submitOperation(new OperationSpec.Move(names, servingGroupId));
    cluster.runFor(ofSeconds(10));
    // A move of another partition waits for neither.
    assertThat(owners.lastIndexOf(NEW_GROUP_ID)).isNotEqualTo(index);
    moveToServingGroup(owners.lastIndexOf(NEW_GROUP_ID));

    stoppedNodes.forEach(cluster::startNode);
    stoppedNodes = List.of();
    cluster.waitForSuccess(earlierId);
    cluster.waitForSuccess(laterId);
    assertThat(listOwners("events").get(index)).isEqualTo(servingGroupId);
  }

  @Test
  void moveFollowsCancelledGrowth() {
    cluster.cancelOperation(resizeId);
    moveToServingGroup(listOwners("events").indexOf(NEW_GROUP_ID));
  }

  @Test
  void retirementOvertakesGrowthAndQueuedResize() {
    long queuedId = cluster.submitOperation(new OperationSpec.Resize(3, List.of()));
    int nodeId = cluster.listVoterNodeIds(servingGroupId).getFirst();

    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.RetireNodes(List.of(nodeId))));

    assertThat(cluster.listVoterNodeIds(servingGroupId)).doesNotContain(nodeId);
    assertThat(cluster.getOperation(queuedId).state()).isEqualTo(OperationState.PENDING);
    cluster.cancelOperation(queuedId);
  }

  @Test
  void rebalanceFillsEmptiedGroup() {
    List<Integer> owners = listOwners("events");
    IntStream.range(0, owners.size())
        .filter(index -> owners.get(index) == NEW_GROUP_ID)
        .forEach(this::moveToServingGroup);

    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Rebalance()));

    assertThat(listOwners("events")).contains(NEW_GROUP_ID);
    assertThat(Collections.frequency(listOwners("events"), stoppedGroupId)).isEqualTo(8);
  }

  @Test
  void newPartitionsAvoidStoppedGroup() {
    clients.addAll(cluster.createTopic("created", 12));

    assertThat(listOwners("created")).hasSize(12).doesNotContain(stoppedGroupId);
  }

  private void moveToServingGroup(int index) {
    cluster.waitForSuccess(
        cluster.submitOperation(
            new OperationSpec.Move(List.of("events:" + index), servingGroupId)));
    assertThat(listOwners("events").get(index)).isEqualTo(servingGroupId);
  }

  private List<Integer> listOwners(String topic) {
    return cluster
        .executeAdminRequest(
            new AdminRequest.DescribeTopic(topic), AdminResponse.TopicDescription.class)
        .partitions()
        .stream()
        .map(AdminResponse.PartitionStatus::group)
        .toList();
  }
}
