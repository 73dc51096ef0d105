package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** See {@link LogReader#rejectPredecessorPositions}. */
final class PredecessorPositionScenarioTest extends RecoveryScenarioBase {
  @Test
  void positionsOfDeletedTopicAreOutOfRange() {
    long gapEndOffset = recreateTopic();
    assertThat(readBatches(gapEndOffset).error()).isEqualTo(LogError.OFFSET_OUT_OF_RANGE);

    client.appendBatches(2);

    for (long offset : List.of(1L, gapEndOffset)) {
      assertThat(readBatches(offset).error()).isEqualTo(LogError.OFFSET_OUT_OF_RANGE);
      assertThat(client.readBatches(client.findLeader(), offset).error()).isEqualTo(LogError.NONE);
    }
    for (long offset : List.of(0L, gapEndOffset + 1, client.getEndOffset())) {
      assertThat(readBatches(offset).error()).isEqualTo(LogError.NONE);
    }
  }

  @Test
  void positionStaysZeroUntilFirstAppend() {
    long gapEndOffset = recreateTopic();
    LogReader reader = openReader(0);
    LogReader.PartitionData bounds =
        cluster.waitForResult(client.startPoll(reader, Duration.ZERO)).getFirst();
    assertThat(bounds.error()).isEqualTo(LogError.NONE);
    assertThat(bounds.batches()).isEmpty();

    var poll = client.startPoll(reader, ofSeconds(10));
    cluster.runFor(ofMillis(500));
    assertThat(poll).isNotDone();
    client.appendBatches(1);

    assertThat(RecordBatches.getBaseOffset(cluster.waitForResult(poll).getFirst().batches(), 0))
        .isEqualTo(gapEndOffset);
    reader.close();
  }

  @Test
  void positionZeroStaysValidIfOnlyTheGapIsDeleted() {
    long gapEndOffset = recreateTopic();

    deleteRecords(gapEndOffset);

    assertThat(RecordBatches.getEndOffset(readBatches(0).batches(), 0)).isEqualTo(gapEndOffset);
    assertThat(readBatches(gapEndOffset).error()).isEqualTo(LogError.NONE);
    client.appendBatches(2);
    assertThat(RecordBatches.getBaseOffset(readBatches(0).batches(), 0)).isEqualTo(gapEndOffset);

    deleteRecords(gapEndOffset + 1);

    assertThat(readBatches(0).error()).isEqualTo(LogError.OFFSET_OUT_OF_RANGE);
    // The final check of the log reads from offset 0.
    recreateTopic();
  }

  @Test
  void positionInLostHistoryStaysValid() {
    client.appendBatches(3);
    long lostEndOffset = client.getEndOffset();
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    activateMove(DESTINATION);
    crashNodes(cluster.listVoters(SOURCE));
    recoverGroups(SOURCE);

    assertThat(findPartition(DESTINATION).listGaps().getFirst().startOffset()).isZero();
    assertThat(readBatches(lostEndOffset).error()).isEqualTo(LogError.NONE);
    client.expectGap(0, lostEndOffset);
    resumePartitions();
  }

  /** Returns the end offset of the deleted topic. */
  private long recreateTopic() {
    client.appendBatches(3);
    long endOffset = client.getEndOffset();
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic(TOPIC_NAME, findTopic().topicId()),
        AdminResponse.TopicDeleted.class);
    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics("recreation" + endOffset, List.of(TOPIC_NAME), 1),
        AdminResponse.TopicList.class);
    cluster.runFor(ofSeconds(1));
    client = new ScenarioClient(cluster, findTopic().partitionIds()[0]);
    client.forgetBatchesFrom(endOffset);
    return endOffset;
  }

  private Topic findTopic() {
    return cluster.waitForLeader(CATALOG).findNode().getClusterView().getTopics().get(TOPIC_NAME);
  }

  private void deleteRecords(long offset) {
    var result = new CompletableFuture<LogService.Offsets>();
    ScenarioClient.sendRequest(
        client.findLeader(),
        service -> service.deleteRecords(client.getPartitionId(), offset, result::complete));
    assertThat(cluster.waitForResult(result).startOffset()).isEqualTo(offset);
  }

  private LogReader openReader(long offset) {
    LogReader reader = client.openReader(client.findLeader(), offset);
    reader.rejectPredecessorPositions(client.getPartitionId());
    return reader;
  }

  private LogReader.PartitionData readBatches(long offset) {
    LogReader reader = openReader(offset);
    var data = cluster.waitForResult(client.startPoll(reader, Duration.ZERO)).getFirst();
    reader.close();
    return data;
  }
}
