package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec.Move;
import io.flotilla.catalog.admin.OperationSpec.ReplaceNode;
import io.flotilla.catalog.admin.OperationSpec.Resize;
import io.flotilla.raft.Member;
import io.flotilla.simulated.NetworkConditions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FailureTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void seasonFinishesWhenAnyNodeDiesPermanently(int seed) throws IOException {
    FakeCluster cluster = FakeCluster.create(seed, 6, 2);
    cluster.addNodes(4);
    cluster
        .simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY
                .withLoss(0.02)
                .withDuplication(0.05)
                .withReordering(0.1, Duration.ofMillis(200).toNanos()));
    List<Long> operationIds =
        List.of(
            cluster.submitOperation(new Resize(3, List.of())),
            cluster.submitOperation(new ReplaceNode(2, 10)),
            cluster.submitOperation(new Resize(2, List.of(1, 7, 8))));
    RandomGenerator random = cluster.simulation.getRandom();
    for (int i = random.nextInt(6); i > 0; i--) {
      cluster.runFor(Duration.ofMillis(random.nextInt(1500)));
      cluster.groups.get(CATALOG_GROUP_ID).setLeader(null);
    }
    cluster.getNode(1 + seed % 10).kill();

    operationIds.forEach(cluster::waitForSuccess);
    assertThat(cluster.groups.values()).noneMatch(FakeGroup::hasRemoteHistory);
    cluster.simulation.getNetwork().setConditions(NetworkConditions.HEALTHY);
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);
    assertThat(cluster.listVoterNodeIds(CATALOG_GROUP_ID)).doesNotContain(1, 2, 7, 8);
    assertThat(cluster.getStatus().groups())
        .allSatisfy(
            group ->
                assertThat(cluster.listVoterNodeIds(group.id()))
                    .hasSize(3)
                    .doesNotContain(1, 2, 7, 8));
  }

  @Test
  void newGroupThatLosesItsMajorityIsCreatedAgainWithAnotherId() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 3, 1);
    cluster.addNodes(5);
    long operationId = cluster.submitOperation(new Resize(2, List.of()));
    cluster.simulation.runUntil(
        () -> cluster.groups.containsKey(2), Duration.ofSeconds(5).toNanos());
    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterNodeIds(3)).containsExactly(6, 7, 8);
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);
  }

  @Test
  void pendingMoveFollowsSubstituteOfRecreatedGroup() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 3, 1);
    cluster.addNodes(5);
    cluster.submitOperation(new Resize(2, List.of()));
    cluster.simulation.runUntil(
        () -> cluster.groups.containsKey(2), Duration.ofSeconds(5).toNanos());
    cluster.getNode(4).kill();
    cluster.getNode(5).kill();

    long moveId = cluster.submitOperation(new Move(List.of("t:0"), 2));

    cluster.waitForSuccess(moveId);
    assertThat(cluster.listVoterNodeIds(3)).containsExactly(6, 7, 8);
  }

  @Test
  void newGroupWithOneLostAndOnePassiveVoterIsCreatedAgain() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 3, 1);
    cluster.addNodes(5);
    long operationId = cluster.submitOperation(new Resize(2, List.of()));
    cluster.simulation.runUntil(
        () -> cluster.groups.containsKey(2), Duration.ofSeconds(5).toNanos());
    FakeGroup group = cluster.groups.get(2);
    cluster.getNode(4).kill();
    // The node is up and reports the replica, which does not vote.
    group.regressedMembers.add(
        group.configuration.voters().stream()
            .filter(voter -> voter.nodeId() == 5)
            .findFirst()
            .orElseThrow());
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterNodeIds(3)).hasSize(3).doesNotContain(4);
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);
  }

  @Test
  void nodeThatLostItsDataGetsNewReplicas() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 3, 2);
    cluster.getNode(2).kill();
    cluster.getNode(2).start(/* dataLost= */ true);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNode(2).replicas).containsOnlyKeys(0, 1, 2);
    assertThat(cluster.getStatus().healthy()).isTrue();
  }

  @Test
  void regressedMemberIsReplacedOnItsNode() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 3, 1);
    Member regressed = cluster.getNode(3).replicas.get(1);
    cluster.groups.get(1).regressedMembers.add(regressed);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.groups.get(1).configuration.listMembers())
        .hasSize(3)
        .doesNotContain(regressed);
    assertThat(cluster.getStatus().healthy()).isTrue();
  }

  @Test
  void deadNodeIsReplacedAfterFifteenMinutesUnlessManyAreDown() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 6, 2);
    cluster.addNodes(1);
    cluster.getNode(3).kill();
    cluster.getNode(6).kill();
    cluster.runFor(Duration.ofMinutes(16));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(4, 5, 6);
    assertThat(cluster.getStatus().healthy()).isFalse();

    cluster.getNode(3).start(/* dataLost= */ false);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(4, 5, 7);

    cluster.getNode(6).start(/* dataLost= */ false);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getNode(6).replicas).isEmpty();
  }

  @Test
  void leadersAreSpreadAfterARestart() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 3, 9);
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNode(3).start(/* dataLost= */ false);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getStatus().groups())
        .extracting(AdminResponse.GroupStatus::leader)
        .containsExactlyInAnyOrder(1, 1, 1, 2, 2, 2, 3, 3, 3);
  }

  @Test
  void statusIsStaleWithoutACatalogQuorum() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 6, 2);
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    long startNanos = cluster.simulation.getNanoTime();
    AdminResponse.Status status = cluster.getStatus();
    assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    assertThat(status.stale()).isTrue();
    assertThat(status.healthy()).isFalse();
    assertThat(status.nodes())
        .filteredOn(node -> node.state() == AdminResponse.NodeState.DOWN)
        .extracting(AdminResponse.NodeStatus::id)
        .containsExactly(1, 2);
    assertThat(status.groups())
        .extracting(AdminResponse.GroupStatus::partitionCount)
        .containsExactly(60, 60);
    assertThat(cluster.<Boolean>waitForResult(cluster.getAdminClient()::refreshTopics)).isFalse();
  }
}
