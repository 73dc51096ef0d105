package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.PartitionService;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node leads both the source and the destination of a move. */
final class MoveWithinNodeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void forwardedAppendsSucceedInOrder(int clientNodeId) {
    ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    ScenarioClient client = cluster.getClient(0);
    SimulatedNode leader = cluster.getNode(1);
    SimulatedNode node = cluster.getNode(clientNodeId);
    PartitionService service = node.findNode().getLogService().createForwardingService(_ -> false);
    Map<ProducedBatch, CompletableFuture<AppendResult>> results = new LinkedHashMap<>();

    for (int groupId : List.of(2, 1, 2, 1)) {
      cluster.transferLeadership(1, leader);
      cluster.transferLeadership(2, leader);
      long operationId =
          cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":0"), groupId));
      while (ScenarioCluster.getState(leader, groupId).findPartition(client.getPartitionId())
          == null) {
        ProducedBatch batch = client.createBatch();
        results.put(batch, client.sendAppend(node, service::append, batch));
        cluster.runFor(Duration.ofNanos(500_000));
      }
      cluster.waitForSuccess(operationId);
    }

    assertThat(results).isNotEmpty();
    results.forEach(
        (batch, result) ->
            assertThat(cluster.waitForResult(result))
                .isEqualTo(new AppendResult(LogError.NONE, client.getOffset(batch), null)));
  }
}
