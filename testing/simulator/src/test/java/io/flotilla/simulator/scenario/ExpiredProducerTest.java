package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.LogError;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.simulated.Latency;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer whose row has expired gets the answers that it would get with the row. */
final class ExpiredProducerTest extends ScenarioBase {
  private static final int NO_ENTRIES = 0;
  private static final int ALL_ENTRIES = 1000;

  @ParameterizedTest
  @ValueSource(ints = {NO_ENTRIES, ALL_ENTRIES})
  void retriesGetTheirOffsetsAndTheProducerContinues(int maxExpiredCount) {
    List<ProducedBatch> stored = appendBatches(client, 7);

    for (ProducedBatch batch : stored) {
      expireProducers(client, maxExpiredCount);
      client.appendBatch(batch);
    }
    expireProducers(client, maxExpiredCount);
    ProducedBatch next = client.createBatch();
    ProducedBatch afterNext = client.createBatch();

    assertThat(tryAppend(client, afterNext)).isEqualTo(LogError.SEQUENCE_GAP);
    assertThat(tryAppend(client, next)).isEqualTo(LogError.NONE);
    assertThat(tryAppend(client, afterNext)).isEqualTo(LogError.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {NO_ENTRIES, ALL_ENTRIES})
  void renumberedBatchesAreRefused(int maxExpiredCount) {
    for (ProducedBatch batch : appendBatches(client, 7).subList(2, 7)) {
      expireProducers(client, maxExpiredCount);

      assertThat(tryAppend(client, batch.withEpoch(1, 0))).isEqualTo(LogError.POSSIBLE_DUPLICATE);
    }
  }

  @Test
  void retryThatIsProposedBehindTheExpiryIsRefused() {
    ProducedBatch first = appendBatches(client, 1).getFirst();

    assertThat(cluster.waitForResult(sendBehindExpiry(client, first, NO_ENTRIES)))
        .isEqualTo(LogError.UNAVAILABLE);
    client.appendBatch(first);
  }

  @Test
  void retryBehindTheExpiryIsStoredOnceBeforeTheUpgradeIsFinished() {
    var upgrading = new ScenarioCluster(1, 3);
    upgrading.initializeNodes(3, 1);
    ScenarioClient other = upgrading.createTopic("other", 1).getFirst();
    ProducedBatch first = appendBatches(other, 1).getFirst();

    assertThat(upgrading.waitForResult(sendBehindExpiry(other, first, null)))
        .isEqualTo(LogError.NONE);
    assertThat(other.getOffsets(other.findLeader()).endOffset()).isEqualTo(first.recordCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {NO_ENTRIES, ALL_ENTRIES})
  void expiryBetweenPrepareAndSealLeavesNoOutdatedRow(int maxExpiredCount) {
    client.appendBatches(1);
    List<PeerFrames.Frame> prepareResponses = dropResponsesOfDestinationLeader();
    long operationId = submitMove(DESTINATION);
    cluster.waitUntil(() -> !prepareResponses.isEmpty());
    ProducedBatch batch = client.createBatch();
    client.appendBatch(batch);
    expireProducers(client, maxExpiredCount);
    frames.stopDropping();
    frames.replayFrames(prepareResponses);
    cluster.waitForSuccess(operationId);

    client.appendBatch(batch);
  }

  @Test
  void firstBatchIsRefusedWhileTheLogCannotBeSearched() {
    ProducedBatch first = appendBatches(client, 1).getFirst();
    expireProducers(client, NO_ENTRIES);
    activateMove(DESTINATION);
    cluster.listVoters(SOURCE).forEach(cluster::isolateNode);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(tryAppend(client, first)).isIn(LogError.UNAVAILABLE, LogError.OUTCOME_UNKNOWN);
      cluster.runFor(ofSeconds(1));
    }
    frames.stopDropping();
    cluster.getNetwork().heal();
    client.appendBatch(first);
  }

  @Test
  void searchOutlastsTheAttemptThatHasStartedIt() {
    ProducedBatch first = appendBatches(client, 1).getFirst();
    client.changeProducerId();
    client.appendBytes(4_000_000);
    expireProducers(client, NO_ENTRIES);
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, 1024L),
        AdminResponse.SettingList.class);
    long operationId = activateMove(DESTINATION);
    setSourceIoLatency(ofMillis(60));

    var result = client.sendAppend(client.findLeader(), first);

    assertThat(cluster.waitForResult(result).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(tryAppend(client, first)).isEqualTo(LogError.UNAVAILABLE);
    setSourceIoLatency(ofMillis(1));
    cluster.waitUntil(() -> findPartition(DESTINATION).hasProducer(first.producerId()));
    client.appendBatch(first);
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, null),
        AdminResponse.SettingList.class);
    cluster.waitForSuccess(operationId);
  }

  @Test
  void producerIdExceedsThoseThatCanHaveExpired() {
    var singleGroup = ScenarioCluster.createWithTopic(1, 3, 1);
    allocateProducerId(singleGroup, 1);
    long earlierId = allocateProducerId(singleGroup, 2);

    singleGroup.runFor(ofMinutes(6));

    assertThat(allocateProducerId(singleGroup, 1)).isGreaterThan(earlierId);
  }

  @Test
  void producerThatTheLogLacksIsNew() {
    ScenarioClient other = cluster.createTopic("other", 1).getFirst();
    long issuedLaterId = 2 * GroupState.PRODUCER_ID_STRIDE;
    assertThat(tryAppend(other, createFirstBatch(other, issuedLaterId))).isEqualTo(LogError.NONE);
    expireProducers(other, NO_ENTRIES);

    assertThat(tryAppend(other, createFirstBatch(other, issuedLaterId / 2)))
        .isEqualTo(LogError.NONE);
  }

  /** Expected failure: the search for a producer without batches reads the whole log. */
  @Test
  void firstBatchOfNewProducerWaitsForSearchOfWholeLog() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), SOURCE).getFirst();
    other.appendFillerBatches(4000);
    long issuedLaterId = 2 * GroupState.PRODUCER_ID_STRIDE;
    assertThat(tryAppend(other, createFirstBatch(other, issuedLaterId))).isEqualTo(LogError.NONE);
    expireProducers(other, NO_ENTRIES);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    setSourceIoLatency(ofMillis(60));

    ProducedBatch first = createFirstBatch(other, issuedLaterId / 2);
    var result = other.sendAppend(other.findLeader(), first);
    cluster.runFor(MAX_PAUSE);

    ExpectedFailure.abortIfPromiseHeld(result.isDone());
    setSourceIoLatency(ofMillis(1));
    cluster.runFor(ofSeconds(60));
    assertThat(tryAppend(other, first)).isEqualTo(LogError.NONE);
  }

  @Test
  void entryOutlivesTheRetentionOfItsBatches() {
    ScenarioClient expiring = cluster.createTopic("expiring", 1).getFirst();
    ProducedBatch deleted = appendDeletedBatch(expiring, ALL_ENTRIES);

    assertThat(tryAppend(expiring, deleted)).isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(tryAppend(expiring, expiring.createBatch())).isEqualTo(LogError.NONE);
  }

  /** Expected failure: asserts the second copy of a known issue. */
  @Test
  void retryIsStoredAgainIfItsEntryAndItsOriginalAreDeleted() {
    ScenarioClient expiring = cluster.createTopic("expiring", 1).getFirst();

    LogError error = tryAppend(expiring, appendDeletedBatch(expiring, NO_ENTRIES));

    ExpectedFailure.abortIfPromiseHeld(error == LogError.OUTCOME_UNKNOWN);
    assertThat(error).isEqualTo(LogError.NONE);
  }

  private ProducedBatch appendDeletedBatch(ScenarioClient expiring, int maxExpiredCount) {
    ProducedBatch batch = appendBatches(expiring, 1).getFirst();
    expiring.appendFillerBatches(1000);
    expireProducers(expiring, maxExpiredCount);
    cluster.setRetentionBytes("expiring", 10_000);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    assertThat(expiring.getOffsets(expiring.findLeader()).startOffset()).isPositive();
    return batch;
  }

  private static long allocateProducerId(ScenarioCluster target, int nodeId) {
    SimulatedNode node = target.getNode(nodeId);
    var result = new CompletableFuture<OptionalLong>();
    node.getMachine()
        .findProcess()
        .schedule(0, () -> node.findNode().getLogService().allocateProducerId(result::complete));
    return target.waitForResult(result).orElseThrow();
  }

  private void setSourceIoLatency(Duration duration) {
    var latency = new Latency(duration.toNanos(), duration.toNanos());
    cluster
        .listVoters(SOURCE)
        .forEach(node -> node.getMachine().findProcess().setIoLatency(latency));
  }

  private ProducedBatch createFirstBatch(ScenarioClient target, long producerId) {
    return ProducedBatch.create(
        target.getPartitionId(), producerId, 0, 1, 0, cluster.getSimulation().getRandom());
  }

  /** Appends under a new producer ID. */
  private static List<ProducedBatch> appendBatches(ScenarioClient target, int batchCount) {
    target.changeProducerId();
    List<ProducedBatch> batches = Stream.generate(target::createBatch).limit(batchCount).toList();
    batches.forEach(target::appendBatch);
    return batches;
  }

  private static LogError tryAppend(ScenarioClient target, ProducedBatch batch) {
    return target.tryAppend(target.findLeader(), batch).error();
  }

  private static CompletableFuture<LogError> sendBehindExpiry(
      ScenarioClient target, ProducedBatch batch, Integer maxExpiredCount) {
    SimulatedNode leader = target.findLeader();
    var result = new CompletableFuture<LogError>();
    int groupId = leader.findNode().getClusterView().findRoute(target.getPartitionId()).groupId();
    Runnable task =
        () -> {
          ScenarioCluster.findReplica(leader, groupId)
              .propose(encodeExpiry(target, maxExpiredCount), _ -> {});
          leader
              .findNode()
              .getLogService()
              .append(
                  target.getPartitionId(),
                  batch.bytes(),
                  (error, _, _, _) -> result.complete(error));
        };
    leader.getMachine().findProcess().schedule(0, task);
    return result;
  }

  private static byte[] encodeExpiry(ScenarioClient target, Integer maxExpiredCount) {
    return new GroupCommand.ExpireProducers(
            0, -1, new int[] {target.getPartitionId()}, maxExpiredCount)
        .encode();
  }

  private void expireProducers(ScenarioClient target, int maxExpiredCount) {
    SimulatedNode leader = target.findLeader();
    int groupId = leader.findNode().getClusterView().findRoute(target.getPartitionId()).groupId();
    var applied = new CompletableFuture<Boolean>();
    leader
        .getMachine()
        .findProcess()
        .schedule(
            0,
            () ->
                ScenarioCluster.findReplica(leader, groupId)
                    .propose(encodeExpiry(target, maxExpiredCount), applied::complete));
    assertThat(cluster.waitForResult(applied)).isTrue();
  }
}
