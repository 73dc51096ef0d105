package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Deletions by offset, and the settings that concern segments. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.flotilla.simulator.scenario.ScenarioBase#listSeeds")
class TopicSettingScenarioTest {
  private static final int GROUP_ID = 1;

  @Parameter long seed;

  private ScenarioCluster cluster;
  private ScenarioClient client;

  @BeforeEach
  void createCluster() {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 2);
    client = cluster.getClient(0);
  }

  @Test
  void deletionThroughFollowerSurvivesMoveAndPowerLoss() {
    client.appendBatches(20);

    assertThat(deleteRecords(cluster.listVoters(GROUP_ID).getLast(), 7).startOffset()).isEqualTo(7);
    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":0"), 2)));
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.waitForFullReplication();

    assertThat(client.readBatches(client.findLeader(), 6).error())
        .isEqualTo(LogError.OFFSET_OUT_OF_RANGE);
    assertThat(client.readBatches(client.findLeader(), 7).batches()).isNotEmpty();
  }

  @Test
  void leaderRefusesEndOffsetThatPeerHasNotResolved() {
    client.appendBatches(3);

    assertThat(deleteRecords(client.findLeader(), -1).error()).isEqualTo(LogError.NOT_LEADER);

    assertThat(deleteRecords(client.findLeader(), 0))
        .extracting(LogService.Offsets::startOffset, LogService.Offsets::endOffset)
        .containsExactly(0L, client.getEndOffset());
  }

  @Test
  void retryOfDeletedBatchIsAcknowledgedUntilItsSegmentIsRemoved() {
    client.appendBatches(1);
    ProducedBatch batch = client.createBatch();
    client.appendBatch(batch);
    cluster.waitForFullReplication();
    boolean open = getPartition().getActiveSegment() != null;

    assertThat(deleteRecords(client.findLeader(), client.getEndOffset()).startOffset())
        .isEqualTo(client.getEndOffset());
    assertThat(client.tryAppend(client.findLeader(), batch).error())
        .isEqualTo(open ? LogError.NONE : LogError.OUTCOME_UNKNOWN);

    cluster.waitUntil(
        () -> client.listSegmentFiles(1).isEmpty() && getPartition().getLocalBytes() == 0);
    assertThat(client.tryAppend(client.findLeader(), batch).error())
        .isEqualTo(LogError.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"segment.bytes, 14", "segment.ms, 2000"})
  void segmentIsClosedAtLimit(String key, String value) {
    cluster.setTopicSettings(TOPIC_NAME, Map.of(key, value));
    client.appendBatches(1);

    cluster.waitUntil(() -> getPartition().getActiveSegment() == null);

    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void retentionDoesNotApplyWithoutPolicyDelete() {
    cluster.setTopicSettings(TOPIC_NAME, Map.of("cleanup.policy", "compact"));
    cluster.setRetentionBytes(TOPIC_NAME, 0);
    client.appendBatches(5);
    cluster.runFor(ofSeconds(5));
    client.assertCompleteLog(client::findLeader);

    cluster.setTopicSettings(TOPIC_NAME, Map.of("cleanup.policy", "compact,delete"));

    cluster.waitUntil(() -> getPartition().getStartOffset() == client.getEndOffset());
  }

  private OwnedPartition getPartition() {
    return ScenarioCluster.getState(cluster.getNode(1), GROUP_ID)
        .findPartition(client.getPartitionId());
  }

  private LogService.Offsets deleteRecords(SimulatedNode node, long offset) {
    var result = new CompletableFuture<LogService.Offsets>();
    ScenarioClient.sendRequest(
        node, service -> service.deleteRecords(client.getPartitionId(), offset, result::complete));
    return cluster.waitForResult(result);
  }
}
