package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retired node starts with empty directories, and is switched off just before a growth. */
final class EmptiedRetiredNodeTest {
  private static final int GROUP_ID = 2;
  private static final int RETIRED_NODE_ID = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void newGroupAvoidsRetiredNode(long seed) {
    ScenarioCluster cluster = createGroupAfterRetirement(seed, FormatVersion.MIN_RUNNING);

    assertThat(cluster.listVoterNodeIds(GROUP_ID)).doesNotContain(RETIRED_NODE_ID);
  }

  private static ScenarioCluster createGroupAfterRetirement(long seed, int formatVersion) {
    var cluster = new ScenarioCluster(seed, formatVersion);
    cluster.initializeNodes(3, 1);
    cluster.addNodes(3);
    cluster.runFor(ofSeconds(3));
    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.RetireNodes(List.of(RETIRED_NODE_ID))));
    SimulatedNode retired = cluster.getNode(RETIRED_NODE_ID);
    restartWithEmptyDirectories(cluster, retired);
    cluster.runFor(ofSeconds(1));
    retired.getMachine().losePower();
    cluster.submitOperation(new OperationSpec.Resize(2, List.of()));
    cluster.waitForLeader(GROUP_ID);
    cluster.runFor(ofSeconds(2));
    return cluster;
  }

  private static void restartWithEmptyDirectories(ScenarioCluster cluster, SimulatedNode node) {
    node.getMachine().losePower();
    node.getMachine().getDataDisk().erase();
    node.getMachine().getStateDisk().erase();
    cluster.startNode(node);
  }
}
