package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.backup.BackupService;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The target's side of a mirror: read-only topics, their promotion, gaps and committed offsets. */
final class MirrorScenarioTest extends ScenarioBase {
  private static final String NAME = "mirrored";
  private static final long MIN_PROMOTION_GAP = 500_000_000_000L;
  private static final long MAX_PROMOTION_GAP = 900_000_000_000L;
  private static final TopicChange.SetRetention CONFIGURATION =
      new TopicChange.SetRetention(-1L, -1L, Map.of("segment.ms", "86400000"), List.of());

  @BeforeEach
  void createMirroredTopic() {
    var topic = new TopicService.NewTopic(NAME, 1, Retention.FOREVER, new UUID(0, 1));
    assertThat(callCatalog(new BackupRequest.CreateTopics(List.of(topic))))
        .isEqualTo(new BackupResponse.Completed());
    assertThat(mirrorTopic(1)).isEqualTo(new BackupResponse.Completed());
  }

  @Test
  void addedAndMovedPartitionsAreReadOnlyUntilPromotion() {
    assertThat(mirrorTopic(3)).isEqualTo(new BackupResponse.Completed());
    cluster.waitForSuccess(
        cluster.submitOperation(
            new OperationSpec.Move(List.of(NAME + ":0", NAME + ":1"), DESTINATION)));
    cluster.restartAfterPowerLoss(cluster.listVoters(DESTINATION));
    cluster.executeAdminRequest(
        new AdminRequest.ResumePartitions(List.of(), true), AdminResponse.RecoveryStatus.class);
    cluster.executeAdminRequest(
        new AdminRequest.ResumePartitions(List.of(NAME + ":0"), false),
        AdminResponse.Failure.class);
    cluster.runFor(ofSeconds(3));
    for (int index = 0; index < 3; index++) {
      assertThat(appendBatch(index).error()).isEqualTo(LogError.UNAVAILABLE);
      assertThat(importBatch(index, 0, 0, 0, 100).endOffset()).isEqualTo(100);
    }

    promoteTopic();
    promoteTopic();

    for (int index = 0; index < 3; index++) {
      assertThat(importBatch(index, 100, 0, 100, 200).outcome())
          .isEqualTo(BatchImport.Outcome.CLOSED);
      ScenarioClient reader = createClient(index);
      long endOffset = reader.getOffsets(reader.findLeader()).endOffset();
      assertThat(appendBatch(index).baseOffset())
          .isEqualTo(endOffset)
          .isBetween(100 + MIN_PROMOTION_GAP, 100 + MAX_PROMOTION_GAP);
    }
    assertThat(mirrorTopic(4)).isInstanceOf(BackupResponse.Failure.class);
    assertThat(getTopic().partitionIds()).hasSize(3);
  }

  @Test
  void clientExtendsTopicOnlyAfterPromotion() {
    assertThat(extendTopic(2).message()).contains("mirror promote");
    assertThat(getTopic().partitionIds()).hasSize(1);

    promoteTopic();

    assertThat(extendTopic(2)).isEqualTo(TopicChange.Result.APPLIED);
    assertThat(appendBatch(1).baseOffset()).isEqualTo(getPartition().getEndOffset());
  }

  @Test
  void addedPartitionBeginsAboveGapsOfPromotionAfterRestart() {
    mirrorTopic(2);
    importBatch(0, 0, 0, 0, 100);
    promoteTopic();
    long resumeOffset = Math.max(appendBatch(0).baseOffset(), appendBatch(1).baseOffset());
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.runFor(ofSeconds(5));

    assertThat(extendTopic(3)).isEqualTo(TopicChange.Result.APPLIED);

    assertThat(appendBatch(2).baseOffset())
        .isEqualTo(resumeOffset)
        .isGreaterThan(MIN_PROMOTION_GAP);
  }

  @Test
  void addedPartitionBeginsAtZeroAfterPromotionFromDrainedSource() {
    importBatch(0, 0, 0, 0, 100);
    promoteTopic(new AdminRequest.PromoteDrainedTopics(List.of(NAME)));

    assertThat(extendTopic(2)).isEqualTo(TopicChange.Result.APPLIED);

    assertThat(appendBatch(1).baseOffset()).isZero();
  }

  @Test
  void promotionOfOrdinaryTopicPromotesNothing() {
    cluster.executeAdminRequest(
        new AdminRequest.PromoteTopics(List.of(NAME, ScenarioCluster.TOPIC_NAME)),
        AdminResponse.Failure.class);

    assertThat(appendBatch(0).error()).isEqualTo(LogError.UNAVAILABLE);
  }

  /** Each transaction of a source ends with a marker, whose offset becomes a gap. */
  @Test
  void trailingGapsShareOneSegment() {
    for (long offset = 0; offset < 1000; offset += 100) {
      importBatch(0, offset, 0, offset, offset + 100);
    }
    assertThat(getPartition().getClosedSegments().stream().skip(1))
        .allMatch(segment -> segment.sizeBytes() >= cluster.getTuning().segmentBytes());
    assertThat(listBaseOffsets(99))
        .containsExactly(100L, 200L, 300L, 400L, 500L, 600L, 700L, 800L, 900L);
    assertThat(listBaseOffsets(999)).isEmpty();

    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.runFor(ofSeconds(5));
    assertThat(listBaseOffsets(999)).isEmpty();
    importBatch(0, 1000, 0, 1000, 1100);
    promoteTopic(new AdminRequest.PromoteDrainedTopics(List.of(NAME)));

    assertThat(appendBatch(0).baseOffset()).isEqualTo(1100);
    assertThat(listBaseOffsets(899)).containsExactly(900L, 1000L, 1100L);
  }

  @Test
  void startOffsetFollowsOnlyAppliedImports() {
    importBatch(0, 0, 0, 0, 100);
    importBatch(0, 100, 100, 100, 200);
    importBatch(0, 100, 150, 150, 200);
    importBatch(0, 200, 50, 200, 300);

    assertThat(getPartition().getStartOffset()).isEqualTo(100);
    assertThat(getPartition().getClosedSegments()).isEmpty();
    assertThat(listBaseOffsets(100)).containsExactly(100L, 200L);
  }

  @Test
  void retentionAppliesOnlyAfterPromotion() {
    var limits = new TopicChange.SetRetention(1000L, 1L);
    var change = new TopicChange(NAME, getTopic().topicId(), new TopicChange.Mirror(1, limits));
    callCatalog(new BackupRequest.MirrorTopics(List.of(change)));
    importBatch(0, 0, 0, 0, 100);
    importBatch(0, 100, 0, 100, 200);
    cluster.runFor(ofSeconds(60));
    assertThat(getPartition().getStartOffset()).isZero();

    promoteTopic();
    cluster.runFor(ofSeconds(60));

    assertThat(getPartition().getStartOffset()).isGreaterThan(100);
  }

  @Test
  void mirroredOffsetReplacesOnlyExpectedMirroredOne() {
    var consumers = new ScenarioConsumers(cluster);
    assertThat(mirrorOffset(consumers, null, 20)).isEqualTo(createOffset(20));
    assertThat(mirrorOffset(consumers, null, 10)).isEqualTo(createOffset(20));
    assertThat(mirrorOffset(consumers, createOffset(19), 10)).isEqualTo(createOffset(20));
    assertThat(mirrorOffset(consumers, createOffset(20), 15)).isEqualTo(createOffset(15));
    var ownOffset = new CommittedOffset(15, -1, "");
    assertThat(consumers.callCoordinator(ScenarioConsumers.createFetch()).value())
        .isEqualTo(Map.of(getKey(), ownOffset));

    consumers.executeCommand(
        ScenarioConsumers.createCommit(
            ScenarioConsumers.NO_MEMBER, -1, Map.of(getKey(), ownOffset)));

    assertThat(mirrorOffset(consumers, createOffset(15), 5)).isEqualTo(ownOffset);
    assertThat(mirrorOffset(consumers, ownOffset, 5)).isEqualTo(ownOffset);
  }

  @Test
  void promotionFencesMirroredOffsets() {
    var consumers = new ScenarioConsumers(cluster);
    mirrorOffset(consumers, null, 20);
    promoteTopic();

    assertThat(mirrorOffset(consumers, createOffset(20), 30)).isEqualTo(createOffset(20));
  }

  private static CommittedOffset createOffset(long offset) {
    return new CommittedOffset(offset, ConsumerGroupService.MIRRORED_LEADER_EPOCH, "");
  }

  private CommittedOffset mirrorOffset(
      ScenarioConsumers consumers, CommittedOffset expected, long offset) {
    return consumers
        .<Map<PartitionKey, CommittedOffset>>callCoordinator(
            (service, callback) ->
                service.mirrorOffsets(
                    ScenarioConsumers.GROUP_ID,
                    expected == null ? Map.of() : Map.of(getKey(), expected),
                    Map.of(getKey(), createOffset(offset)),
                    callback))
        .value()
        .get(getKey());
  }

  private PartitionKey getKey() {
    return new PartitionKey(getTopic().topicId(), 0);
  }

  private Topic getTopic() {
    ClusterView view = cluster.waitForLeader(CATALOG).findNode().getClusterView();
    return view.getTopics().getOrDefault(NAME, view.getUnpublishedTopics().get(NAME));
  }

  private ScenarioClient createClient(int index) {
    return new ScenarioClient(cluster, getTopic().partitionIds()[index]);
  }

  private OwnedPartition getPartition() {
    int partitionId = getTopic().partitionIds()[0];
    SimulatedNode leader = createClient(0).findLeader();
    return getState(leader.findNode().getClusterView().findRoute(partitionId).groupId())
        .findPartition(partitionId);
  }

  private BackupResponse mirrorTopic(int partitionCount) {
    var action = new TopicChange.Mirror(partitionCount, CONFIGURATION);
    BackupResponse response =
        callCatalog(
            new BackupRequest.MirrorTopics(
                List.of(new TopicChange(NAME, getTopic().topicId(), action))));
    cluster.runFor(ofSeconds(1));
    return response;
  }

  private TopicChange.Result extendTopic(int partitionCount) {
    SimulatedNode host = cluster.waitForLeader(CATALOG);
    var change = new TopicChange(NAME, null, new TopicChange.Extend(partitionCount));
    var results = new CompletableFuture<List<TopicChange.Result>>();
    ScenarioClient.sendRequest(
        host,
        _ ->
            host.findNode()
                .getTopicService()
                .changeTopics(List.of(change), /* validateOnly= */ false, results::complete));
    return cluster.waitForResult(results).getFirst();
  }

  private void promoteTopic() {
    promoteTopic(new AdminRequest.PromoteTopics(List.of()));
  }

  private void promoteTopic(AdminRequest request) {
    assertThat(cluster.executeAdminRequest(request, AdminResponse.TopicList.class).topics())
        .extracting(AdminResponse.TopicSummary::name)
        .containsExactly(NAME);
    cluster.runFor(ofSeconds(1));
  }

  private ScenarioClient.AppendResult appendBatch(int index) {
    ScenarioClient producer = createClient(index);
    return producer.tryAppend(producer.findLeader(), producer.createBatch());
  }

  /** Imports one batch, which ends before {@code endOffset}. */
  private BatchImport.Result importBatch(
      int index, long expectedEndOffset, long startOffset, long baseOffset, long endOffset) {
    ScenarioClient importer = createClient(index);
    byte[] batch = importer.createBatch().bytes().clone();
    RecordBatches.clearProducer(batch);
    RecordBatches.setOffsetAndEpoch(batch, 0, baseOffset, 0);
    var batchImport =
        new BatchImport(
            importer.getPartitionId(), expectedEndOffset, startOffset, endOffset, batch);
    var response =
        callNode(importer.findLeader(), new BackupRequest.ImportBatches(List.of(batchImport)));
    return ((BackupResponse.Imported) response).results().getFirst();
  }

  private List<Long> listBaseOffsets(long firstOffset) {
    ScenarioClient reader = createClient(0);
    List<Long> baseOffsets = new ArrayList<>();
    for (long offset = firstOffset; offset < getPartition().getEndOffset(); ) {
      byte[] batches = reader.readBatches(reader.findLeader(), offset).batches();
      if (RecordBatches.getRecordCount(batches, 0) > 0) {
        baseOffsets.add(RecordBatches.getBaseOffset(batches, 0));
      }
      offset = RecordBatches.getEndOffset(batches, 0);
    }
    return baseOffsets;
  }

  private BackupResponse callCatalog(BackupRequest request) {
    return callNode(cluster.waitForLeader(CATALOG), request);
  }

  private BackupResponse callNode(SimulatedNode host, BackupRequest request) {
    var node = host.findNode();
    var response = new CompletableFuture<BackupResponse>();
    ScenarioClient.sendRequest(
        host,
        log ->
            new BackupService(
                    log, node.getConsumerGroups(), node.getTopicService(), node::getClusterView)
                .executeRequest(request, response::complete));
    return cluster.waitForResult(response);
  }
}
