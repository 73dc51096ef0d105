package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.ClusterView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories that are started at another address: by a move of their node, or as a copy. */
class AddressChangeTest {
  private TestCluster test = new TestCluster(1);
  private int leakedFrameCount;

  @ParameterizedTest
  @MethodSource("io.flotilla.cluster.TestCluster#listSeeds")
  void restoredClusterRunsWithoutContactingOriginal(long seed) throws IOException {
    test = new TestCluster(seed).foundCluster(3);
    test.getNode(1).machine.losePower();
    countFramesToExistingNodes();
    test.network.setConditions(TestCluster.LOSSY);
    List<TestNode> copies = restoreCluster(1);
    test.runForSeconds(10);
    assertThat(leakedFrameCount).isZero();

    test.getNode(4).cluster.publish(test.createTopology(5, List.of(1, 2, 3), 1));
    test.waitUntil(
        () -> copies.stream().allMatch(copy -> copy.cluster.getTopology().version() == 5));
    copies.forEach(copy -> copy.machine.losePower());
    copies.getLast().machine.getDataDisk().erase();
    for (TestNode copy : copies) {
      copy.start();
    }
    test.addNode(7, 4).start();
    test.waitForAllNodes(node -> node.cluster.isJoined());
    test.runForSeconds(10);
    assertThat(leakedFrameCount).isZero();
    assertThat(test.getNode(2).cluster.getTopology().version()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredNodeNeitherContactsNorAdvertisesOriginal(boolean hasAddressFile) throws IOException {
    test.foundCluster(3).getNode(1).machine.losePower();
    countFramesToExistingNodes();
    TestNode copy = copyNode(1, 4);
    if (!hasAddressFile) {
      copy.machine.getDataDisk().delete("address");
    }
    test.waitUntil(copy.start().cluster::isJoined);
    test.runForSeconds(10);
    assertThat(leakedFrameCount).isZero();
    assertThat(copy.cluster.getView().getBrokers())
        .extracting(ClusterView.Broker::host)
        .doesNotContain("host1", "host2", "host3");
  }

  @Test
  void eachCopyGivesClientsItsOwnClusterId() throws IOException {
    test.foundCluster(3);
    List<TestNode> copies = restoreCluster(1);
    test.runForSeconds(10);
    List<TestNode> secondCopies = restoreCluster(4);
    copies.add(test.addNode(4, 4).start());
    test.runForSeconds(10);
    long copyId = copies.getFirst().cluster.getView().getClusterId();
    copies.forEach(copy -> copy.machine.losePower());
    for (TestNode copy : copies) {
      copy.start();
    }
    test.runForSeconds(10);

    assertThat(copies).allMatch(copy -> copy.cluster.getView().getClusterId() == copyId);
    assertThat(List.of(test.getNode(1), copies.getFirst(), secondCopies.getFirst()))
        .extracting(node -> node.cluster.getView().getClusterId())
        .doesNotContain(0L)
        .doesNotHaveDuplicates();
  }

  @Test
  void restoredNodeWaitsForItsSeeds() throws IOException {
    test.foundCluster(3).getNode(1).machine.losePower();
    countFramesToExistingNodes();
    TestNode copy = copyNode(1, 4, 5, 6).start();
    test.runForSeconds(10);
    assertThat(leakedFrameCount).isZero();
    assertThat(copy.cluster.isJoined()).isFalse();
  }

  @Test
  void copyOfRestoredClusterDoesNotContactIt() throws IOException {
    test.foundCluster(3);
    restoreCluster(1);
    test.runForSeconds(10);
    countFramesToExistingNodes();
    List<TestNode> copies = restoreCluster(4);
    test.runForSeconds(10);
    assertThat(leakedFrameCount).isZero();
    assertThat(copies).allMatch(copy -> copy.cluster.isJoined());
  }

  @Test
  void changedAddressWithoutSeedsIsRefused() throws IOException {
    test.foundCluster(3).getNode(1).machine.losePower();
    countFramesToExistingNodes();
    TestNode copy = copyNode(1).start();
    test.runForSeconds(10);
    assertThat(leakedFrameCount).isZero();
    assertThat(copy.fatalError).contains("host1:9440", "host4:9440", "--join");
  }

  @Test
  void movedNodeJoinsThroughSeedAndRestartsWithoutIt() throws IOException {
    TestNode original = test.foundCluster(3).getNode(1);
    original.machine.losePower();
    TestNode moved = copyNode(1, 4, 2).start();
    test.waitUntil(moved.cluster::isJoined);
    assertThat(moved.catalogMember).isNotNull().isEqualTo(original.catalogMember);

    test.getNode(2).machine.losePower();
    moved.machine.losePower();
    moved.start();
    test.getNode(3).cluster.publish(test.createTopology(5, List.of(1, 2, 3), 1));
    test.waitUntil(() -> moved.cluster.getTopology().version() == 5);
  }

  @Test
  void returnBeforeTopologyShowsMoveCountsAsMove() throws IOException {
    TestNode original = test.foundCluster(3).getNode(1);
    original.machine.losePower();
    TestNode moved = copyNode(1, 4, 2).start();
    test.waitUntil(moved.cluster::isJoined);
    test.runForSeconds(1);
    moved.machine.losePower();
    original.machine.getDataDisk().restoreFrom(moved.machine.getDataDisk());

    assertThat(original.start().cluster.findPreviousAddress()).isEqualTo("host4:9440");
  }

  @Test
  void nodeIsolatedByMistakeRejoinsWithoutItsIsolationFile() throws IOException {
    test.foundCluster(3).getNode(1).machine.losePower();
    TestNode moved = copyNode(1, 4).start();
    test.waitUntil(moved.cluster::isJoined);
    moved.machine.losePower();
    moved.machine.getDataDisk().delete("isolation");
    moved.start();
    test.getNode(3).cluster.publish(test.createTopology(5, List.of(1, 2, 3), 1));
    test.waitUntil(() -> moved.cluster.getTopology().version() == 5);
  }

  /** Starts copies of three consecutive machines, which are their own seeds. */
  private List<TestNode> restoreCluster(int firstMachineNumber) throws IOException {
    int firstSeed = test.nodes.size() + 1;
    List<TestNode> copies = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      copies.add(copyNode(firstMachineNumber + i, firstSeed, firstSeed + 1, firstSeed + 2).start());
    }
    return copies;
  }

  private TestNode copyNode(int machineNumber, int... seedMachineNumbers) {
    TestNode original = test.getNode(machineNumber);
    TestNode copy = test.addNode(original.options.nodeId(), seedMachineNumbers);
    copy.machine.getDataDisk().restoreFrom(original.machine.getDataDisk());
    copy.machine.getStateDisk().restoreFrom(original.machine.getStateDisk());
    return copy;
  }

  /** Counts the frames that later machines send to the present ones. */
  private void countFramesToExistingNodes() {
    List<String> addresses = test.nodes.stream().map(node -> node.machine.getAddress()).toList();
    test.network.setFrameFilter(
        (sender, recipient, _, _) -> {
          if (!addresses.contains(sender) && addresses.contains(recipient)) {
            leakedFrameCount++;
          }
          return true;
        });
  }
}
