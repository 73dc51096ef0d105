package io.flotilla.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.LogService;
import io.flotilla.simulator.checker.StoredBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer of many partitions, whose backlog is much larger than the byte limit of a poll. */
final class PollFairnessScenarioTest extends ScenarioBase {
  private static final String TOPIC_NAME = "wide";
  private static final int PARTITIONS_PER_GROUP = 12;
  private static final int BATCHES_PER_PARTITION = 40;

  private static final class Position {
    final ScenarioClient producer;
    int nodeId;
    long offset;

    /** The consecutive polls on {@link #nodeId} that returned no records of the partition. */
    int skippedPollCount;

    Position(ScenarioClient producer) {
      this.producer = producer;
      nodeId = producer.findLeader().getNodeId();
    }

    boolean hasBacklog() {
      return offset < producer.getEndOffset();
    }
  }

  private final Map<Integer, Position> positionsByPartitionId = new LinkedHashMap<>();
  private final Map<Integer, LogReader> readersByNodeId = new TreeMap<>();

  @Test
  void pollsOfOneBatchStarveNoPartitionAcrossMove() {
    assertNoStarvationAcrossMove(1);
  }

  @ParameterizedTest(name = "maxBytes={0}")
  @ValueSource(ints = {200, 500})
  void pollsOfSeveralBatchesStarveNoPartitionAcrossMove(int maxBytes) {
    assertNoStarvationAcrossMove(maxBytes);
  }

  @Test
  void pollOfBacklogDoesNotWaitForMinBytes() {
    ScenarioClient producer = cluster.createTopic(TOPIC_NAME, 1).getFirst();
    producer.appendBatches(BATCHES_PER_PARTITION);
    Position position = new Position(producer);
    updateReader(position);
    CompletableFuture<List<PartitionData>> response = new CompletableFuture<>();

    readersByNodeId
        .get(position.nodeId)
        .poll(499, 499, Duration.ofSeconds(30).toNanos(), response::complete);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(response).isCompleted();
  }

  private void assertNoStarvationAcrossMove(int maxBytes) {
    List<ScenarioClient> allProducers = cluster.createTopic(TOPIC_NAME, 3 * PARTITIONS_PER_GROUP);
    List<ScenarioClient> producers = selectClients(allProducers, SOURCE);
    assertThat(producers).hasSize(PARTITIONS_PER_GROUP);
    for (ScenarioClient producer : producers) {
      producer.appendBatches(BATCHES_PER_PARTITION);
      Position position = new Position(producer);
      positionsByPartitionId.put(producer.getPartitionId(), position);
      updateReader(position);
    }
    for (int i = 0; i < 2 * PARTITIONS_PER_GROUP; i++) {
      pollReaders(maxBytes);
    }

    List<ScenarioClient> movedProducers = producers.subList(0, PARTITIONS_PER_GROUP / 2);
    List<String> movedNames =
        movedProducers.stream()
            .map(producer -> TOPIC_NAME + ":" + allProducers.indexOf(producer))
            .toList();
    long operationId = cluster.submitOperation(new OperationSpec.Move(movedNames, DESTINATION));
    while (!cluster.getOperation(operationId).state().isFinished() && hasBacklog()) {
      pollReaders(maxBytes);
    }
    cluster.waitForSuccess(operationId);
    producers.forEach(producer -> producer.appendBatches(BATCHES_PER_PARTITION));
    while (hasBacklog()) {
      pollReaders(maxBytes);
    }

    assertThat(selectClients(producers, DESTINATION)).isEqualTo(movedProducers);
    assertThat(positionsByPartitionId.values())
        .allSatisfy(
            position -> assertThat(position.offset).isEqualTo(position.producer.getEndOffset()));
  }

  private boolean hasBacklog() {
    return positionsByPartitionId.values().stream().anyMatch(Position::hasBacklog);
  }

  private void pollReaders(int maxBytes) {
    for (int nodeId : new ArrayList<>(readersByNodeId.keySet())) {
      CompletableFuture<List<PartitionData>> response = new CompletableFuture<>();
      readersByNodeId.get(nodeId).poll(1, maxBytes, 0, response::complete);
      positionsByPartitionId.values().stream()
          .filter(position -> position.nodeId == nodeId && position.hasBacklog())
          .forEach(position -> position.skippedPollCount++);
      cluster.waitForResult(response).forEach(this::handleData);
      positionsByPartitionId.forEach(
          (partitionId, position) ->
              assertThat(position.skippedPollCount)
                  .as("Polls without records: partitionId=%d nodeId=%d", partitionId, nodeId)
                  .isLessThanOrEqualTo(2 * PARTITIONS_PER_GROUP));
    }
  }

  private void handleData(PartitionData data) {
    Position position = positionsByPartitionId.get(data.partitionId());
    if (data.error() == LogError.NOT_LEADER) {
      readersByNodeId.get(position.nodeId).removePartition(data.partitionId());
      position.nodeId = position.producer.findLeader().getNodeId();
    } else {
      assertThat(data.error()).isEqualTo(LogError.NONE);
    }
    for (StoredBatch batch : StoredBatch.parseBatches(data.partitionId(), data.batches())) {
      assertThat(batch.getBaseOffset()).isEqualTo(position.offset);
      position.offset = batch.getEndOffset();
      position.skippedPollCount = 0;
    }
    updateReader(position);
  }

  private void updateReader(Position position) {
    readersByNodeId
        .computeIfAbsent(
            position.nodeId,
            nodeId -> cluster.getNode(nodeId).findNode().getLogService().openReader())
        .setPosition(
            position.producer.getPartitionId(),
            position.offset,
            Integer.MAX_VALUE,
            LogService.ANY_LEADER_EPOCH);
  }
}
