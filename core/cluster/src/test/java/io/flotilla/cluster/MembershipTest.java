package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.raft.Member;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private final TestCluster test = new TestCluster(1);

  @Test
  void isolatedNodeRestartsWithIdentityAndTopology() throws IOException {
    TestNode node = test.foundCluster(3).getNode(2);
    Member catalogMember = node.catalogMember;
    test.getNode(1).cluster.publish(test.createTopology(5, List.of(1, 2, 3), 2));
    test.runForSeconds(1);
    node.machine.losePower();
    test.network.isolate(node.machine.getAddress());

    test.waitUntil(node.start().cluster::isJoined);

    assertThat(node.catalogMember).isNotNull().isEqualTo(catalogMember);
    assertThat(node.cluster.getView().getTopics()).containsOnlyKeys("topic-0", "topic-1");
  }

  @Test
  void lateNodeLearnsClusterFromSeed() throws IOException {
    test.foundCluster(4).getNode(1).cluster.publish(test.createTopology(5, List.of(1, 2, 3), 1));
    TestNode lateNode = test.addNode(5, 4).start();

    test.waitUntil(
        () -> lateNode.cluster.isJoined() && lateNode.cluster.getTopology().version() == 5);

    assertThat(lateNode.cluster.findBootstrapRecord())
        .isEqualTo(test.getNode(1).cluster.findBootstrapRecord());
    assertThat(lateNode.catalogMember).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"emptied", "both emptied", "rolled back", "corrupt"})
  void onlySeedRejoinsWithNewDirectoryId(String damage) throws IOException {
    TestNode node = test.startNodes(3, 1).getNode(1);
    SimulatedDisk dataDisk = node.machine.getDataDisk();
    SimulatedDisk diskBeforeInit = dataDisk.copy();
    test.waitForResult(node.startInit(1, 3));
    test.waitForAllNodes(member -> member.cluster.isJoined());
    long oldDirectoryId = node.cluster.getLocalNode().directoryId();
    node.machine.crashProcess();
    switch (damage) {
      case "rolled back" -> dataDisk.restoreFrom(diskBeforeInit);
      case "corrupt" -> {
        dataDisk.flipBit("identity", 30, 0);
        dataDisk.flipBit("identity-copy", 30, 0);
      }
      default -> dataDisk.erase();
    }
    if (damage.equals("both emptied")) {
      node.machine.getStateDisk().erase();
    }

    test.waitUntil(node.start().cluster::isJoined);

    assertThat(node.cluster.getClusterId()).isEqualTo(test.getNode(2).cluster.getClusterId());
    assertThat(node.cluster.getLocalNode().directoryId()).isNotEqualTo(oldDirectoryId);
    assertThat(node.catalogMember).isNull();
  }

  @Test
  void emptiedNodesNeverFoundNewCluster() throws IOException {
    for (TestNode node : test.foundCluster(3).nodes) {
      node.machine.crashProcess();
      node.machine.getDataDisk().erase();
    }
    test.runForSeconds(1);
    for (TestNode node : test.nodes) {
      node.start();
    }

    InitResult result = test.waitForResult(test.getNode(1).startInit(1, 3));

    assertThat(((InitResult.Waiting) result).reason()).contains("already belongs to cluster");
    assertThat(test.getNode(1).cluster.getView().getClusterId()).isZero();
  }

  @Test
  void renewedDirectoryIdIsDurableAndEndsFoundingMembership() throws IOException {
    TestNode node = test.foundCluster(3).getNode(1);
    long oldDirectoryId = node.cluster.getLocalNode().directoryId();
    node.machine.crashProcess();
    node.recover().renewDirectoryId();
    node.machine.losePower();

    test.waitUntil(node.start().cluster::isJoined);

    assertThat(node.cluster.getLocalNode().directoryId()).isNotEqualTo(oldDirectoryId);
    assertThat(node.catalogMember).isNull();
  }

  @Test
  void directoryOfAnotherNodeIsRefused() throws IOException {
    TestNode other = test.startNodes(1, 1).addNode(2, 1);
    other.machine.getDataDisk().restoreFrom(test.getNode(1).machine.getDataDisk());
    assertThatThrownBy(other::start)
        .hasMessageContaining("--node-id is 2, but --data-directory belongs to node 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeIdThatIsUpCannotJoinTwice(boolean copiedDirectory) throws IOException {
    TestNode original = test.foundCluster(3).getNode(2);
    TestNode duplicate = test.addNode(2, 1);
    if (copiedDirectory) {
      duplicate.machine.getDataDisk().restoreFrom(original.machine.getDataDisk());
    }
    duplicate.start();

    test.waitUntil(() -> duplicate.fatalError != null || duplicate.cluster.isJoined());

    assertThat(duplicate.fatalError).contains("--node-id 2 is in use", "host2:9440");
    test.runForSeconds(5);
    assertThat(original.cluster.isJoined()).isTrue();
  }

  @Test
  void stoppedNodeRejoinsAtNewAddressAndItsOldProcessIsRefused() throws IOException {
    TestNode original = test.foundCluster(4).getNode(4);
    original.machine.losePower();
    TestNode moved = test.addNode(4, 1).start();
    test.waitUntil(moved.cluster::isJoined);
    test.nodes.remove(original);
    test.getNode(1).cluster.publish(test.createTopology(5, List.of(1, 2, 3), 0));
    test.waitForAllNodes(node -> node.cluster.getTopology().version() == 5);

    original.start();
    test.waitUntil(() -> original.fatalError != null);

    assertThat(original.fatalError).contains("--node-id 4 is in use", "host5:9440");
    assertThat(moved.cluster.isJoined()).isTrue();
  }

  @Test
  void newNodeIgnoresAnnouncementsForTheFormerUserOfItsNetworkAddress() throws IOException {
    SimulatedMachine machine = test.foundCluster(3).getNode(3).machine;
    machine.losePower();
    machine.getDataDisk().erase();
    machine.getStateDisk().erase();
    String address = "other:9440";
    var options =
        new ClusterOptions(
            3, address, "other", 9092, "other:9640", "other", "", List.of(address), test.tuning);
    TestNode newNode = new TestNode(machine, options).start();

    test.runForSeconds(30);

    assertThat(newNode.cluster.findBootstrapRecord()).isNull();
    assertThat(newNode.fatalError).isNull();
  }

  @Test
  void memberRestartsAfterItsSeedHasFoundedAnotherCluster() throws IOException {
    TestNode seed = test.foundCluster(4).getNode(1);
    seed.machine.losePower();
    seed.machine.getDataDisk().erase();
    seed.machine.getStateDisk().erase();
    List<TestNode> members = test.nodes.subList(1, 4);
    members.forEach(member -> member.machine.losePower());
    test.runForSeconds(1);

    seed.start().cluster.init("other", 1, 1, 1, SECONDS.toNanos(60), _ -> {});
    test.waitUntil(seed.cluster::isJoined);

    TestNode member = members.getLast().start();
    test.runForSeconds(30);

    assertThat(member.fatalError).isNull();
    assertThat(member.cluster.getClusterId()).isNotZero().isNotEqualTo(seed.cluster.getClusterId());
  }

  @Test
  void nodeOfAnotherClusterIsRefused() throws IOException {
    test.foundCluster(3).startNodes(3, 4);
    test.waitForResult(test.getNode(4).startInit(1, 3));
    test.waitForAllNodes(node -> node.cluster.isJoined());
    test.getNode(6).machine.losePower();
    TestNode foreignNode = test.addNode(6, 1);
    foreignNode.machine.getDataDisk().restoreFrom(test.getNode(6).machine.getDataDisk());

    foreignNode.start();
    test.waitUntil(() -> foreignNode.fatalError != null);

    assertThat(foreignNode.fatalError).contains("host1:9440 from --join belongs to cluster");
    assertThat(test.getNode(1).cluster.isJoined()).isTrue();
  }
}
