package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Member;
import io.flotilla.simulated.NetworkConditions;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class InitTest {
  private static final String SEEDS = "io.flotilla.cluster.TestCluster#listSeeds";

  @Test
  void initWaitsForLateSeedAndSecondInitChangesNothing() throws IOException {
    TestCluster test = new TestCluster(1);
    TestNode seed = test.addNode(1, 1);
    test.startNodes(4, 1);
    List<InitResult> results = test.getNode(4).startInit(2, 5);
    test.runForSeconds(5);
    assertThat(results).isEmpty();

    seed.start();
    BootstrapRecord bootstrapRecord =
        ((InitResult.Founded) test.waitForResult(results)).bootstrapRecord();
    test.waitForAllNodes(node -> node.cluster.isJoined());

    assertThat(bootstrapRecord.nodes()).extracting(NodeInfo::nodeId).containsExactly(1, 2, 3, 4, 5);
    for (TestNode node : test.nodes) {
      assertThat(test.waitForResult(node.startInit(7, 3)))
          .isEqualTo(new InitResult.AlreadyInitialized(bootstrapRecord));
      assertThat(node.cluster.getView().getClusterId()).isEqualTo(bootstrapRecord.clusterId());
      assertThat(node.cluster.getTopology().version()).isZero();
    }
    assertThat(test.nodes.subList(0, 3))
        .extracting(node -> node.catalogMember)
        .isEqualTo(bootstrapRecord.catalogVoters());
    assertThat(test.getNode(4).catalogMember).isNull();
  }

  @Test
  void retryOfFoundingRequestIsRecognizedByEveryNode() throws IOException {
    TestCluster test = new TestCluster(1).startNodes(3, 1);
    InitResult first = test.waitForResult(test.getNode(1).startInit("first", 1, 3));

    for (TestNode node : test.nodes) {
      assertThat(test.waitForResult(node.startInit("first", 1, 3)))
          .isInstanceOf(InitResult.Founded.class)
          .isEqualTo(first);
      assertThat(test.waitForResult(node.startInit("second", 1, 3)))
          .isInstanceOf(InitResult.AlreadyInitialized.class);
    }
  }

  @Test
  void timeoutNamesTheNodesThatWereFound() throws IOException {
    TestCluster test = new TestCluster(1).startNodes(2, 1);
    assertThat(test.waitForResult(test.getNode(2).startInit(1, 3)))
        .isEqualTo(new InitResult.Waiting("Found 2 of 3 expected nodes: [1, 2]"));
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void concurrentInitsFoundOneCluster(long seed) throws IOException {
    TestCluster test = new TestCluster(seed).startNodes(6, 1, 2, 3);
    test.network.setConditions(seed % 2 == 0 ? TestCluster.LOSSY : NetworkConditions.HEALTHY);
    List<List<InitResult>> calls =
        test.nodes.stream().map(node -> node.startInit(node.options.nodeId(), 3)).toList();

    List<InitResult> results = calls.stream().map(test::waitForResult).toList();

    BootstrapRecord bootstrapRecord = test.getNode(1).cluster.findBootstrapRecord();
    assertThat(results)
        .containsOnly(
            new InitResult.Founded(bootstrapRecord),
            new InitResult.AlreadyInitialized(bootstrapRecord))
        .containsOnlyOnce(new InitResult.Founded(bootstrapRecord));
  }

  @Test
  void sideWithoutMajorityOfSeedsCannotFoundSecondCluster() throws IOException {
    TestCluster test = new TestCluster(1).startNodes(6, 1, 2, 3);
    test.network.partition(
        IntStream.of(1, 2, 4).mapToObj(TestCluster::getAddress).toList(),
        IntStream.of(3, 5, 6).mapToObj(TestCluster::getAddress).toList());
    List<InitResult> minorityResults = test.getNode(5).startInit(1, 3);
    assertThat(test.waitForResult(test.getNode(4).startInit(1, 3)))
        .isInstanceOf(InitResult.Founded.class);
    test.runForSeconds(10);
    assertThat(minorityResults).isEmpty();

    test.network.heal();

    assertThat(test.waitForResult(minorityResults))
        .isEqualTo(
            new InitResult.AlreadyInitialized(test.getNode(4).cluster.findBootstrapRecord()));
  }

  /** The second init runs while the first initiator, which may have joined already, is down. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void initSurvivesPowerLossOfInitiatorAtEveryFileOperation(long seed) throws IOException {
    TestCluster test = new TestCluster(seed).startNodes(5, 1, 2, 3);
    test.runForSeconds(1);
    TestNode initiator = test.getNode(1);
    if (seed < 32) {
      initiator.machine.getStateDisk().armPowerLoss(seed + 1);
    } else {
      initiator.machine.getDataDisk().armPowerLoss(seed - 31);
    }
    initiator.startInit(1, 5);
    test.runForSeconds(1);
    initiator.machine.losePower();
    initiator.machine.getStateDisk().disarmFaults();
    initiator.machine.getDataDisk().disarmFaults();

    test.waitForResult(test.getNode(5).startInit(2, 4));
    initiator.start();
    test.waitForAllNodes(node -> node.cluster.isJoined());

    assertThat(test.nodes).allMatch(TestNode::isRunning);
    assertThat(test.nodes)
        .extracting(node -> node.cluster.findBootstrapRecord())
        .containsOnly(initiator.cluster.findBootstrapRecord());
  }

  @Test
  void duplicateNodeIdRefusesInit() throws IOException {
    TestCluster test = new TestCluster(1).startNodes(3, 1);
    test.addNode(3, 1).start();
    assertThat(test.waitForResult(test.getNode(1).startInit(1, 4)))
        .isEqualTo(
            new InitResult.Refused(
                "The nodes at host3:9440 and host4:9440 both have --node-id 3. Stop one of them."));
  }

  @Test
  void invalidParametersAreRefused() {
    assertThat(new InitParameters("r", 0, 3, 3).findError()).contains("--groups", "0");
    assertThat(new InitParameters("r", 1, 3, 0).findError()).contains("--replication-factor", "0");
    assertThat(new InitParameters("r", 1, 2, 3).findError()).contains("--expected-nodes is 2");
    List<NodeInfo> nodes =
        List.of(createNode(1, "a", ""), createNode(2, "a", ""), createNode(3, "b", ""));
    assertThat(new InitParameters("r", 1, 3, 3).findPlacementError(nodes))
        .contains("2 distinct --host");
  }

  @Test
  void catalogVotersHaveDistinctHostsAndSpreadOverZones() {
    List<NodeInfo> nodes =
        List.of(
            createNode(1, "a", "east"),
            createNode(2, "a", "east"),
            createNode(3, "b", "east"),
            createNode(4, "c", "east"),
            createNode(5, "d", "west"));
    assertThat(new InitParameters("r", 1, 5, 3).createBootstrapRecord(9, nodes, 2).catalogVoters())
        .containsExactly(new Member(1, 1, 101), new Member(2, 5, 105), new Member(3, 3, 103));

    List<NodeInfo> manyNodes =
        IntStream.rangeClosed(1, 7).mapToObj(id -> createNode(id, "host" + id, "")).toList();
    assertThat(
            new InitParameters("r", 1, 7, 7).createBootstrapRecord(9, manyNodes, 2).catalogVoters())
        .hasSize(5);
  }

  private static NodeInfo createNode(int nodeId, String host, String zone) {
    return new NodeInfo(nodeId, 100 + nodeId, host + ":" + nodeId, host, 9092, "", host, zone);
  }
}
