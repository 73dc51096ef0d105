package io.flotilla.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Topic;
import io.flotilla.common.metrics.LatencyHistory;
import io.flotilla.node.group.IncomingMove;
import io.flotilla.node.monitoring.NodeActivity;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClusterActivityTest {
  private final ClusterActivity activity =
      ClusterActivity.mergeNodes(
          9000,
          List.of(
              createNode(900_000, 98, new IncomingMove(7, 1, 2, 100, 10)),
              createNode(90_000_000, 2, new IncomingMove(99, 1, 3, 100, 60))),
          List.of(new Topic("auth", new UUID(1, 1), new int[] {6, 7})));

  @Test
  void computesQuantilesOverAppendsOfAllNodes() {
    assertThat(activity.latency()).hasSize(1);
    ClusterActivity.LatencyPoint point = activity.latency().getFirst();

    assertThat(point.timeMs()).isEqualTo(5000);
    assertThat(point.appendCount()).isEqualTo(100);
    assertThat(point.p50Ms()).isBetween(0.7, 1.0);
    assertThat(point.p99Ms()).isBetween(70.0, 100.0);
  }

  @Test
  void ordersMovesByRemainingBytesAndNamesUnknownPartitionById() {
    assertThat(activity.moves())
        .extracting(ClusterActivity.Move::partition)
        .containsExactly("#99", "auth:1");
  }

  private static NodeActivity createNode(long latencyNanos, int appendCount, IncomingMove move) {
    var history = new LatencyHistory();
    history.recordDurations(5500, latencyNanos, appendCount);
    return new NodeActivity(history.listSeconds(0), List.of(), List.of(move), null);
  }
}
