package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.security.AccessPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TopologyDeltaTest {
  private final Topology base =
      createTopology(
          5,
          List.of(createNode(1, 10), createNode(2, 20), createNode(3, 30)),
          List.of(createGroup(0, 1), createGroup(1, 2), createGroup(2, 3)));
  private final Topology target =
      createTopology(
          9,
          List.of(createNode(1, 10), createNode(2, 21), createNode(4, 40)),
          List.of(createGroup(0, 1), createGroup(2, 4), createGroup(3, 2)));

  @Test
  void carriesOnlyTheChangesAndRebuildsTheTarget() {
    TopologyDelta delta = TopologyDelta.compute(base, target);
    assertThat(delta.changes().nodes()).containsExactly(createNode(2, 21), createNode(4, 40));
    assertThat(delta.changes().groups()).containsExactly(createGroup(2, 4), createGroup(3, 2));
    assertThat(delta.applyTo(base, List.of())).isEqualTo(target);
  }

  @Test
  void hasNoDeltaForAnotherBaseWithTheSameVersion() {
    var history = new TopologyHistory();
    history.addTopology(TopologyDelta.BaseId.create(base), base);
    Topology other = createTopology(5, base.nodes(), target.groups());
    assertThat(history.findDelta(TopologyDelta.BaseId.create(base), target, false)).isNotNull();
    assertThat(history.findDelta(TopologyDelta.BaseId.create(other), target, false)).isNull();
  }

  private static NodeInfo createNode(int nodeId, long directoryId) {
    return new NodeInfo(nodeId, directoryId, "host:9440", "host", 9092, "host:9640", "host", "");
  }

  private static Topology.Group createGroup(int groupId, int voterNodeId) {
    return new Topology.Group(groupId, List.of(voterNodeId), List.of());
  }

  private static Topology createTopology(
      int version, List<NodeInfo> nodes, List<Topology.Group> groups) {
    return new Topology(
        version,
        nodes,
        List.of(version),
        groups,
        version,
        version,
        AccessPolicy.EMPTY,
        0,
        List.of());
  }
}
