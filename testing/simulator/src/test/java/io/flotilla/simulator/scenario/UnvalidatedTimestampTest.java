package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulated.Latency;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lookups of batches that format version 1 has stored with a wrong highest timestamp. The base
 * timestamp of a batch stands for the timestamps of its records.
 */
class UnvalidatedTimestampTest {
  private final Map<Long, Long> timestampsByOffset = new TreeMap<>();
  private ScenarioCluster cluster;
  private ScenarioClient client;
  private int parsedBatchCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void findsBatchesWithWrongHeadersAfterUpgradeAndMove(long seed) {
    createCluster(seed);
    appendBatches(40, _ -> -1);
    appendBatches(40, timestamp -> timestamp);
    appendBatches(80, timestamp -> timestamp + (timestamp % 3 - 1) * 5000);
    assertLookups();

    cluster.runFor(ofMinutes(11));
    appendBatches(40, timestamp -> timestamp);
    assertLookups();

    PeerFrames.install(cluster.getNetwork()).dropFrames(PeerFrames.Frame::isSegmentChunk);
    cluster.submitOperation(new OperationSpec.Move(List.of("events:0"), 2));
    cluster.runFor(ofSeconds(5));
    appendBatches(10, timestamp -> timestamp);
    var moved =
        ScenarioCluster.getState(client.findLeader(), 2).findPartition(client.getPartitionId());
    assertThat(moved.getRemoteBytes()).isPositive();
    assertThat(timestampsByOffset.keySet())
        .filteredOn(offset -> offset < moved.getUnvalidatedEndOffset())
        .hasSize(160);
    assertLookups();
  }

  @Test
  void parsesCorrectBatchesOnlyOnceAlsoAcrossRestart() {
    createCluster(1);
    appendBatches(100, timestamp -> timestamp);
    SimulatedNode leader = client.findLeader();
    assertLookups();

    cluster.runFor(ofSeconds(30));
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.transferLeadership(1, leader);
    cluster.waitUntil(() -> client.findLeader().equals(leader));
    assertLookups();

    assertThat(parsedBatchCount).isEqualTo(100);
  }

  @Test
  void retryContinuesScanAfterTimeout() {
    createCluster(1);
    while (client.listSegmentFiles(client.findLeader().getNodeId()).size() < 4) {
      appendBatches(10, timestamp -> timestamp);
    }
    long latencyNanos = ofSeconds(11).toNanos();
    client.findLeader().getMachine().findProcess().getIoExecutors().stream()
        .filter(executor -> executor.getName().equals("timestamp-scan"))
        .forEach(executor -> executor.setLatency(new Latency(latencyNanos, latencyNanos)));

    int timeoutCount = 0;
    while (findBatch(Long.MAX_VALUE, this::parseBatch).error() == LogError.UNAVAILABLE) {
      assertThat(++timeoutCount).isLessThan(100);
    }

    assertThat(timeoutCount).isPositive();
    assertThat(parsedBatchCount).isEqualTo(timestampsByOffset.size());
  }

  @Test
  void failureOfParserIsRetriable() {
    createCluster(1);
    appendBatches(5, _ -> -1);
    LogService.TimestampParser failingParser =
        (_, _) -> {
          throw new IOException("The codec is not available");
        };

    assertThat(findBatch(0, failingParser).error()).isEqualTo(LogError.UNAVAILABLE);
    assertLookups();
  }

  private void createCluster(long seed) {
    cluster = new ScenarioCluster(seed);
    cluster.initializeNodes(6, 2);
    int partitionId = cluster.createTopic("earlier", 2).getLast().getPartitionId() + 1;
    // The command of format version 1, after which that of the topic's creation has no effect.
    ScenarioCluster.findReplica(cluster.waitForLeader(1), 1)
        .propose(new GroupCommand.CreatePartitions(new int[] {partitionId}).encode(), _ -> {});
    client = cluster.createTopic("events", 1).getFirst();
    cluster.waitForFullReplication();
  }

  /**
   * The timestamps rise, but not monotonically. {@code headerTimestamp} maps each to its header's.
   */
  private void appendBatches(int batchCount, LongUnaryOperator headerTimestamp) {
    for (int i = 0; i < batchCount; i++) {
      long timestamp =
          10L * timestampsByOffset.size() + cluster.getSimulation().getRandom().nextInt(50);
      ProducedBatch batch = client.createBatch().withTimestamp(timestamp);
      RecordBatches.setMaxTimestamp(batch.bytes(), headerTimestamp.applyAsLong(timestamp));
      ScenarioClient.AppendResult result = client.tryAppend(client.findLeader(), batch);
      assertThat(result.error()).isEqualTo(LogError.NONE);
      timestampsByOffset.put(result.baseOffset(), timestamp);
    }
  }

  private void assertLookups() {
    long maxTimestamp = Collections.max(timestampsByOffset.values());
    for (long timestamp = 0; timestamp <= maxTimestamp + 7; timestamp += 7) {
      assertThat(findOffset(timestamp))
          .as("timestamp=%d", timestamp)
          .isEqualTo(getExpectedOffset(timestamp));
    }
    assertThat(findOffset(LogService.MAX_TIMESTAMP)).isEqualTo(getExpectedOffset(maxTimestamp));
  }

  private long getExpectedOffset(long timestamp) {
    return timestampsByOffset.entrySet().stream()
        .filter(entry -> entry.getValue() >= timestamp)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(-1);
  }

  private long findOffset(long timestamp) {
    LogService.FoundBatch found = findBatch(timestamp, this::parseBatch);
    assertThat(found.error()).isEqualTo(LogError.NONE);
    return found.batch().length == 0 ? -1 : RecordBatches.getBaseOffset(found.batch(), 0);
  }

  private LogService.FoundBatch findBatch(long timestamp, LogService.TimestampParser parser) {
    CompletableFuture<LogService.FoundBatch> result = new CompletableFuture<>();
    LogService service = client.findLeader().findNode().getLogService();
    service.findBatch(
        client.getPartitionId(), LogService.ANY_LEADER_EPOCH, timestamp, parser, result::complete);
    return cluster.waitForResult(result);
  }

  private long parseBatch(byte[] batch, long minOffset) {
    parsedBatchCount++;
    return RecordBatches.getBaseTimestamp(batch, 0);
  }
}
