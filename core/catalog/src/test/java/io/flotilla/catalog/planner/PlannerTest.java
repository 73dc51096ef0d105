package io.flotilla.catalog.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.StateBuilder;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
  /** Every node is up and has space, and nothing is measured. */
  private static final class IdleMeasurements implements Measurements {
    @Override
    public boolean isUp(int nodeId) {
      return true;
    }

    @Override
    public long getUsableDiskBytes(int nodeId) {
      return 1L << 40;
    }

    @Override
    public long getStoredBytes(int groupId) {
      return 0;
    }

    @Override
    public GroupResponse.PartitionStatus findPartition(int partitionId) {
      return null;
    }
  }

  private static Plan createPlan(StateBuilder builder, OperationSpec spec) throws RefusalException {
    return Planner.createPlan(builder.state, new IdleMeasurements(), spec);
  }

  @ParameterizedTest
  @CsvSource({
    "12, 1, 1, 4",
    "12, 3, 1, 4",
    "12, 4, 3, 4",
    "120, 1, 3, 40",
    "6, 1, 3, 20",
    "999, 9, 3, 333"
  })
  void foundingFillsNodesEvenlyOnDistinctHostsAndZones(
      int nodeCount, int nodesPerHost, int zoneCount, int groupCount) {
    List<NodeInfo> nodes = StateBuilder.createNodes(nodeCount, nodesPerHost, zoneCount);
    int[] replicaCounts = new int[nodeCount];
    for (CatalogGroup group :
        new StateBuilder(nodes, groupCount).state.getNodeGroupTable().listDataGroups()) {
      List<NodeInfo> members =
          group.initialVoters().stream().map(voter -> nodes.get(voter.nodeId() - 1)).toList();
      assertThat(members.stream().map(NodeInfo::host).distinct()).hasSize(3);
      assertThat(members.stream().map(NodeInfo::zone).distinct()).hasSize(zoneCount);
      members.forEach(node -> replicaCounts[node.nodeId() - 1]++);
    }
    assertThat(replicaCounts).containsOnly(3 * groupCount / nodeCount);
  }

  @Test
  void successorKeepsTheZonesOfTheGroupEvenIfAnotherNodeIsEmptier() throws RefusalException {
    StateBuilder builder = new StateBuilder(StateBuilder.createNodes(7, 1, 3), 2);
    assertThat(createPlan(builder, new OperationSpec.RetireNodes(List.of(4))).replicaMoves())
        .extracting(Plan.ReplicaMove::targetNodeId)
        .containsExactly(7);
    assertThat(createPlan(builder, new OperationSpec.RetireNodes(List.of(5))).replicaMoves())
        .extracting(Plan.ReplicaMove::targetNodeId)
        .containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rebalanceSpreadsReplicasOverNewNodes(int zoneCount) throws RefusalException {
    List<NodeInfo> nodes = StateBuilder.createNodes(6, 1, zoneCount);
    StateBuilder builder = new StateBuilder(nodes.subList(0, 3), 4);
    nodes.forEach(node -> builder.apply(new CatalogCommand.RegisterNode(node, true)));
    List<Plan.ReplicaMove> moves =
        createPlan(builder, new OperationSpec.Rebalance()).replicaMoves();
    assertThat(moves)
        .extracting(Plan.ReplicaMove::targetNodeId)
        .containsExactlyInAnyOrder(4, 4, 5, 5, 6, 6);
    assertThat(moves)
        .extracting(move -> move.outgoing().nodeId())
        .containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
  }

  @Test
  void foundingSpreadsEveryGroupOverUnevenZones() {
    var builder = new StateBuilder(createNodesInZones("abcabca"), 5);
    assertThat(listZonesAfter(builder, Plan.EMPTY)).containsOnly("abc");
  }

  @Test
  void resizeSpreadsNewGroupOverZonesWithoutEmptyNode() throws RefusalException {
    StateBuilder builder = createGrownCluster("abcaab", 1);
    Plan plan = createPlan(builder, new OperationSpec.Resize(2, List.of()));
    assertThat(plan.newGroups().getFirst().nodeIds()).containsExactly(3, 4, 6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abca", "aaabc", "aabcc", "abcaab"})
  void rebalanceKeepsAndRestoresZones(String zones) throws RefusalException {
    StateBuilder builder = createGrownCluster(zones, 4);
    Plan plan = createPlan(builder, new OperationSpec.Rebalance());
    assertThat(plan.replicaMoves()).isNotEmpty();
    assertThat(listZonesAfter(builder, plan)).containsOnly("abc");
  }

  @Test
  void refusesZoneDependencyWhileThirdZoneIsInMaintenance() {
    StateBuilder builder = createGrownCluster("abcabc", 1);
    builder.apply(new CatalogCommand.SetMaintenance(List.of(3, 6), true));
    for (OperationSpec spec :
        List.of(
            new OperationSpec.Resize(2, List.of()), new OperationSpec.RetireNodes(List.of(3)))) {
      assertThatThrownBy(() -> createPlan(builder, spec))
          .hasMessageContainingAll("depend on zone", "node 6 is in maintenance");
    }
  }

  @Test
  void replicationFactorChangesKeepZonesAndEvenNodes() throws RefusalException {
    List<NodeInfo> nodes = StateBuilder.createNodes(15, 1, 3);
    var builder = new StateBuilder(nodes, 15);
    for (int factor : List.of(5, 3)) {
      Plan plan = createPlan(builder, new OperationSpec.SetReplicationFactor(factor));
      builder.completeVoterChanges(plan);
      assertThat(listZonesAfter(builder, Plan.EMPTY))
          .allMatch(
              zones ->
                  zones.length() == factor * "zone0".length()
                      && zones.matches("(zone0){1,2}(zone1){1,2}(zone2){1,2}"));
      int[] replicaCounts = new int[nodes.size()];
      builder.state.getNodeGroupTable().listDataGroups().stream()
          .flatMap(group -> group.configuration().voters().stream())
          .forEach(voter -> replicaCounts[voter.nodeId() - 1]++);
      assertThat(Arrays.stream(replicaCounts).max().orElseThrow()).isLessThanOrEqualTo(factor + 1);
    }
  }

  @Test
  void keepsVotersThatLostCatalogEntriesHaveAdded() {
    var builder = new StateBuilder(StateBuilder.createNodes(5, 1, 1), 1);
    List<Member> voters =
        IntStream.rangeClosed(1, 5).mapToObj(id -> new Member(100 + id, id, id)).toList();
    builder.apply(
        new CatalogCommand.RecordConfiguration(
            1, new Configuration(9, voters, List.of(), List.of())));
    assertThat(builder.state.getNodeGroupTable().getGroup(1).needsRemoval()).isFalse();
  }

  @Test
  void retirementSeparatesCatalogVotersFromFullestNodes() throws RefusalException {
    var builder = new StateBuilder(StateBuilder.createNodes(9, 1, 3), 3);
    assertThat(createPlan(builder, new OperationSpec.RetireNodes(List.of(1, 2, 3))).replicaMoves())
        .extracting(Plan.ReplicaMove::targetNodeId)
        .containsExactlyInAnyOrder(4, 5, 6, 7, 8, 9);
  }

  @Test
  void rebalanceMovesCatalogVotersToEmptierNodes() throws RefusalException {
    var builder = new StateBuilder(StateBuilder.createNodes(6, 1, 3), 3);
    assertThat(createPlan(builder, new OperationSpec.Rebalance()).replicaMoves())
        .hasSize(3)
        .allMatch(move -> move.groupId() == 0 && move.targetNodeId() > 3);
  }

  @Test
  void rebalanceSeparatesVotersOnOneHost() throws RefusalException {
    StateBuilder builder = createGrownCluster("aaaa", 1);
    builder.apply(new CatalogCommand.RegisterNode(createNode(3, "host2", "a"), true));
    assertThat(createPlan(builder, new OperationSpec.Rebalance()).replicaMoves())
        .hasSize(2)
        .allMatch(move -> move.outgoing().nodeId() == 2 && move.targetNodeId() == 4);
  }

  private static NodeInfo createNode(int id, String host, String zone) {
    return new NodeInfo(id, id, "peer" + id, "kafka" + id, 9092, "admin" + id, host, zone);
  }

  /** Each character of {@code zones} is the zone of one node. */
  private static List<NodeInfo> createNodesInZones(String zones) {
    return IntStream.rangeClosed(1, zones.length())
        .mapToObj(id -> createNode(id, "host" + id, zones.substring(id - 1, id)))
        .toList();
  }

  /** The first three nodes have all replicas. */
  private static StateBuilder createGrownCluster(String zones, int groupCount) {
    List<NodeInfo> nodes = createNodesInZones(zones);
    var builder = new StateBuilder(nodes.subList(0, 3), groupCount);
    nodes.forEach(node -> builder.apply(new CatalogCommand.RegisterNode(node, true)));
    return builder;
  }

  /** Returns the sorted zones of each group's voters after the replica moves of {@code plan}. */
  private static List<String> listZonesAfter(StateBuilder builder, Plan plan) {
    List<String> zonesByGroup = new ArrayList<>();
    for (CatalogGroup group : builder.state.getNodeGroupTable().listGroups()) {
      List<String> zones = new ArrayList<>();
      for (Member voter : group.configuration().voters()) {
        Plan.ReplicaMove move = plan.findReplicaMove(voter);
        int nodeId = move == null ? voter.nodeId() : move.targetNodeId();
        zones.add(builder.state.getNodeGroupTable().getNode(nodeId).info().zone());
      }
      zonesByGroup.add(zones.stream().sorted().collect(Collectors.joining()));
    }
    return zonesByGroup;
  }

  @Test
  void growsAThousandNodesByATenth() throws RefusalException {
    List<NodeInfo> nodes = StateBuilder.createNodes(1098, 1, 3);
    StateBuilder builder = new StateBuilder(nodes.subList(0, 999), 333);
    nodes.forEach(node -> builder.apply(new CatalogCommand.RegisterNode(node, true)));
    builder.createTopic("t", 100_000);
    Plan plan = createPlan(builder, new OperationSpec.Resize(366, List.of()));
    assertThat(plan.newGroups().stream().flatMap(group -> group.nodeIds().stream()))
        .hasSize(99)
        .doesNotHaveDuplicates()
        .allMatch(id -> id > 999);
    assertThat(plan.partitionMoves())
        .hasSize(33 * (100_000 / 366))
        .allMatch(move -> move.destinationGroupId() > 333);
  }
}
