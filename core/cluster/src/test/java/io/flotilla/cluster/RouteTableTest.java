package io.flotilla.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private final RouteTable table = new RouteTable();

  @Test
  void highestEpochWinsAndEarlierViewsDoNotChange() {
    table.setTopology(7, createTopology(List.of(1, 2), List.of()));
    List<List<Route>> changes = new ArrayList<>();
    table.addListener(changes::add);
    Route first = new Route(1000, 5, 1, 1);
    Route second = new Route(1000, 7, 2, 2);
    table.mergeRoutes(List.of(first));
    ClusterView earlierView = table.getView();

    table.mergeRoutes(List.of(second, new Route(1000, 6, 1, 1)));
    table.mergeRoutes(List.of(first, second));

    assertThat(changes).containsExactly(List.of(first), List.of(second));
    assertThat(earlierView.findRoute(1000)).isEqualTo(first);
    assertThat(table.getView().findRoute(1000)).isEqualTo(second);
    assertThat(IntStream.of(-1, 232, 999, 5000).mapToObj(table::findRoute)).containsOnlyNulls();
  }

  @Test
  void changeOfLeaderIsRememberedAfterItsReturn() {
    table.mergeRoutes(List.of(new Route(0, 1, 1, 1), new Route(1, 1, 1, 1)));
    ClusterView earlierView = table.getView();

    table.mergeRoutes(List.of(new Route(0, 2, 1, 2), new Route(1, 2, 1, 1)));
    table.mergeRoutes(List.of(new Route(0, 3, 1, 1)));

    assertThat(earlierView.hasChangedLeader(0)).isFalse();
    assertThat(table.getView().hasChangedLeader(0)).isTrue();
    assertThat(table.getView().hasChangedLeader(1)).isFalse();
  }

  @Test
  void retiredNodeIsBrokerOnlyWhileRouteNamesIt() {
    table.setTopology(7, createTopology(List.of(2, 1), List.of(2)));
    assertThat(table.getView().getBrokers())
        .extracting(ClusterView.Broker::nodeId)
        .containsExactly(1);
    table.mergeRoutes(List.of(new Route(0, 1, 1, 2)));
    assertThat(table.getView().getBrokers())
        .extracting(ClusterView.Broker::nodeId)
        .containsExactly(1, 2);
    table.mergeRoutes(List.of(new Route(0, 2, 1, 1)));
    assertThat(table.getView().getBrokers())
        .extracting(ClusterView.Broker::nodeId)
        .containsExactly(1);
  }

  @Test
  void routeOfDeletedPartitionDoesNotKeepRetiredNodeListed() {
    Topology topology = createTopology(List.of(2, 1), List.of(2));
    table.mergeRoutes(List.of(new Route(0, 1, 1, 2)));
    table.setTopology(7, topology);
    assertThat(table.getView().getBrokers()).hasSize(2);
    table.setTopology(
        7,
        new Topology(
            2, topology.nodes(), List.of(2), List.of(), 1, 0, AccessPolicy.EMPTY, 2, List.of()));
    assertThat(table.getView().getBrokers())
        .extracting(ClusterView.Broker::nodeId)
        .containsExactly(1);
  }

  @Test
  void viewHidesRouteUntilItsLeaderIsBroker() {
    table.setTopology(7, createTopology(List.of(1), List.of()));
    Route route = new Route(0, 1, 1, 2);
    table.mergeRoutes(List.of(route));
    assertThat(table.getView().findRoute(0)).isNull();
    table.setTopology(7, createTopology(List.of(1, 2), List.of()));
    assertThat(table.getView().findRoute(0)).isEqualTo(route);
  }

  private static Topology createTopology(List<Integer> nodeIds, List<Integer> retiredNodeIds) {
    List<NodeInfo> nodes =
        nodeIds.stream().map(id -> new NodeInfo(id, 1, "", "host", 9092, "", "", "")).toList();
    Topic topic = new Topic("events", new UUID(1, 1), new int[] {0});
    return new Topology(
        1, nodes, retiredNodeIds, List.of(), 1, 0, AccessPolicy.EMPTY, 0, List.of(topic));
  }
}
