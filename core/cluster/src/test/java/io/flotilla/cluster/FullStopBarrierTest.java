package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three stopped nodes have data directories of format version 2. */
final class FullStopBarrierTest {
  private final TestCluster cluster = new TestCluster(1);
  private final Set<Integer> passedNodeIds = new TreeSet<>();

  @BeforeEach
  void createDirectories() throws IOException {
    cluster.foundCluster(3).runForSeconds(1);
    for (TestNode node : cluster.nodes) {
      node.machine.crashProcess();
      var process = node.machine.startProcess();
      IdentityStore.recover(node.options.nodeId(), process, process.createIoExecutor("identity"))
          .saveFormatVersion(2);
      cluster.runForSeconds(1);
      node.machine.crashProcess();
    }
  }

  @Test
  void waitsUntilAllNodesRunAtOnce() throws IOException {
    startNode(1);
    startNode(2);
    cluster.getNode(2).machine.crashProcess();
    startNode(3);
    assertThat(passedNodeIds).isEmpty();

    startNode(2);

    assertThat(passedNodeIds).containsExactly(1, 2, 3);
  }

  @Test
  void oneNodeExcusesLostNodeForAll() throws IOException {
    startNode(1);
    startNode(2, 3);

    assertThat(passedNodeIds).containsExactly(1, 2);
  }

  @Test
  void staysOpenAfterPowerLoss() throws IOException {
    startNode(1, 2, 3);
    cluster.getNode(1).machine.losePower();

    assertThat(cluster.getNode(1).recover().getFullStopBarrier().isOpen()).isTrue();
  }

  private void startNode(int nodeId, Integer... lostNodeIds) throws IOException {
    cluster
        .getNode(nodeId)
        .recover()
        .getFullStopBarrier()
        .waitUntilOpen(List.of(lostNodeIds), () -> passedNodeIds.add(nodeId));
    cluster.runForSeconds(30);
  }
}
