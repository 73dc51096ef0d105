package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.TopicChange;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Deletion and extension of a second topic during moves and failures, and lookups by timestamp. */
final class TopicScenarioTest extends ScenarioBase {
  private static final String NAME = "temporary";

  /** The point of a move at which its topic is deleted. */
  enum Phase {
    BEGUN,
    PREPARED,
    SEALED,
    HISTORY_REMOTE,
    PAUSED
  }

  @ParameterizedTest
  @EnumSource
  void deletionDuringMoveEndsTheMoveAndRemovesAllFiles(Phase phase) {
    List<ScenarioClient> clients = cluster.createTopic(NAME, 3);
    ScenarioClient moved = selectClients(clients, SOURCE).getFirst();
    clients.forEach(each -> each.appendFillerBatches(30));
    switch (phase) {
      case PREPARED, PAUSED -> dropResponsesOfDestinationLeader();
      case SEALED -> frames.dropFrames(frame -> frame.hasCommand(GroupCommand.Activate.class));
      case HISTORY_REMOTE -> frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
      case BEGUN -> frames.dropFrames(frame -> frame.hasCommand(GroupCommand.Prepare.class));
    }
    long operationId =
        cluster.submitOperation(
            new OperationSpec.Move(List.of(NAME + ":" + clients.indexOf(moved)), DESTINATION));
    cluster.runFor(ofSeconds(1));
    if (phase == Phase.PAUSED) {
      controlOperation(operationId, AdminRequest.Action.PAUSE);
    }
    CompletableFuture<AdminResponse> response = startDeletion();
    cluster.runFor(ofSeconds(1));
    assertThat(response.isDone())
        .as("deletion waits for an open move")
        .isEqualTo(phase == Phase.HISTORY_REMOTE);
    frames.stopDropping();
    assertThat(cluster.waitForResult(response)).isInstanceOf(AdminResponse.TopicDeleted.class);
    assertThat(moved.tryAppend(moved.findLeader(), moved.createFillerBatch()).error())
        .isEqualTo(LogError.NOT_LEADER);
    if (phase == Phase.PAUSED) {
      controlOperation(operationId, AdminRequest.Action.RESUME);
    }
    cluster.waitForSuccess(operationId);
    assertFilesAreDeleted(clients);
  }

  @Test
  void nameIsReservedUntilEveryOwnerHasDroppedItsPartitions() {
    List<ScenarioClient> clients = cluster.createTopic(NAME, 3);
    clients.forEach(each -> each.appendFillerBatches(30));
    UUID topicId = describeTopic().topicId();
    long endOffset =
        describeTopic().partitions().stream()
            .mapToLong(AdminResponse.PartitionStatus::endOffset)
            .max()
            .orElseThrow();
    List<SimulatedNode> owners = cluster.listVoters(DESTINATION);
    owners.forEach(node -> node.getMachine().losePower());
    CompletableFuture<AdminResponse> response = startDeletion();
    cluster.runFor(ofSeconds(1));
    assertThat(response).isNotDone();
    var creation = new AdminRequest.CreateTopics("early", List.of(NAME), 1);
    assertThat(cluster.executeAdminRequest(creation, AdminResponse.Failure.class).message())
        .contains("still being deleted");
    CompletableFuture<AdminResponse> retry = startDeletion();
    cluster.runFor(ofSeconds(1));
    assertThat(retry).isNotDone();

    cluster.restartAfterPowerLoss(cluster.listVoters(CATALOG));
    owners.forEach(cluster::startNode);
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic(NAME, topicId), AdminResponse.TopicDeleted.class);
    cluster.restartAfterPowerLoss(cluster.listNodes());
    assertFilesAreDeleted(clients);

    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics("later", List.of(NAME), 1), AdminResponse.TopicList.class);
    // A repeated deletion names the old topic, and so leaves the new one.
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic(NAME, topicId), AdminResponse.TopicDeleted.class);
    assertThat(describeTopic().partitions())
        .extracting(AdminResponse.PartitionStatus::endOffset)
        .containsExactly(endOffset);
    assertThat(getPartitionIds()).containsExactly(clients.getLast().getPartitionId() + 1);
  }

  @Test
  void deletionWithoutNameOnlyWaitsForEarlierDeletionOfThatId() {
    cluster.createTopic(NAME, 3);
    UUID topicId = describeTopic().topicId();
    cluster.waitForResult(startDeletion(TopicChange.UNKNOWN_NAME, topicId));
    assertThat(describeTopic().topicId()).isEqualTo(topicId);

    cluster.listVoters(DESTINATION).forEach(cluster::isolateNode);
    cluster.waitForResult(startDeletion());
    assertThat(cluster.waitForResult(startDeletion(TopicChange.UNKNOWN_NAME, topicId)))
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure ->
                assertThat(failure.message()).contains("being deleted").doesNotContain(NAME));
    assertThat(cluster.waitForResult(startDeletion(TopicChange.UNKNOWN_NAME, new UUID(1, 1))))
        .isInstanceOf(AdminResponse.TopicDeleted.class);

    cluster.getNetwork().heal();
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic(TopicChange.UNKNOWN_NAME, topicId),
        AdminResponse.TopicDeleted.class);
  }

  @Test
  void resizeDeletesGroupsWhileTopicIsDeleted() {
    List<ScenarioClient> clients = cluster.createTopic(NAME, 9);
    clients.forEach(each -> each.appendFillerBatches(10));
    long operationId = cluster.submitOperation(new OperationSpec.Resize(1, List.of()));
    assertThat(cluster.waitForResult(startDeletion()))
        .isInstanceOf(AdminResponse.TopicDeleted.class);
    cluster.waitForSuccess(operationId);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));
    assertFilesAreDeleted(clients);
  }

  @Test
  void extensionKeepsPartitionsAndAddsEmptyOnes() {
    ScenarioClient first = cluster.createTopic(NAME, 1).getFirst();
    first.appendBatches(3);
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.executeAdminRequest(
          new AdminRequest.ExtendTopic(NAME, 3), AdminResponse.TopicList.class);
    }
    assertThat(describeTopic().partitions())
        .extracting(AdminResponse.PartitionStatus::endOffset)
        .containsExactly(first.getEndOffset(), 0L, 0L);
    new ScenarioClient(cluster, getPartitionIds()[2]).appendBatches(1);
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ExtendTopic(NAME, 2), AdminResponse.Failure.class)
                .message())
        .contains("partitions=2 current=3");
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ExtendTopic(NAME, Integer.MAX_VALUE),
                    AdminResponse.Failure.class)
                .message())
        .contains("Too many partitions");
  }

  @Test
  void timestampLookupCoversRemoteAndLocalHistory() {
    ScenarioClient moved = selectClients(cluster.createTopic(NAME, 3), SOURCE).getFirst();
    long[] oldOffsets = appendAtTimestamps(moved, 0, 100, 300, 200, 900);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    int index = Arrays.binarySearch(getPartitionIds(), moved.getPartitionId());
    cluster.submitOperation(new OperationSpec.Move(List.of(NAME + ":" + index), DESTINATION));
    cluster.waitUntil(() -> getState(DESTINATION).findPartition(moved.getPartitionId()) != null);
    cluster.runFor(ofSeconds(1));
    assertThat(findBaseOffset(moved, LogService.MAX_TIMESTAMP)).isEqualTo(oldOffsets[3]);
    long[] newOffsets = appendAtTimestamps(moved, 4, 250, 1000);

    assertThat(findBaseOffset(moved, 0)).isZero();
    assertThat(findBaseOffset(moved, 150)).isEqualTo(oldOffsets[1]);
    assertThat(findBaseOffset(moved, 301)).isEqualTo(oldOffsets[3]);
    assertThat(findBaseOffset(moved, 901)).isEqualTo(newOffsets[1]);
    assertThat(findBaseOffset(moved, LogService.MAX_TIMESTAMP)).isEqualTo(newOffsets[1]);
    assertThat(findBatch(moved, 1001).batch()).isEmpty();
    assertThat(getState(DESTINATION).findPartition(moved.getPartitionId()).getRemoteBytes())
        .isPositive();

    cluster.listVoters(SOURCE).forEach(cluster::isolateNode);
    assertThat(findBatch(moved, 150).error()).isEqualTo(LogError.UNAVAILABLE);
    cluster.getNetwork().heal();
  }

  /** Appends one batch per timestamp, each under its own producer ID, and returns their offsets. */
  private long[] appendAtTimestamps(
      ScenarioClient target, long firstProducerId, long... timestamps) {
    long[] offsets = new long[timestamps.length];
    for (int i = 0; i < timestamps.length; i++) {
      ProducedBatch batch =
          ProducedBatch.create(
              target.getPartitionId(),
              firstProducerId + i,
              0,
              ofMillis(timestamps[i]).toNanos(),
              cluster.getSimulation().getRandom());
      ScenarioClient.AppendResult result = target.tryAppend(target.findLeader(), batch);
      assertThat(result.error()).isEqualTo(LogError.NONE);
      offsets[i] = result.baseOffset();
    }
    return offsets;
  }

  private long findBaseOffset(ScenarioClient target, long timestamp) {
    return RecordBatches.getBaseOffset(findBatch(target, timestamp).batch(), 0);
  }

  /** {@code timestamp} counts from the start of the simulation, or is MAX_TIMESTAMP. */
  private LogService.FoundBatch findBatch(ScenarioClient target, long timestamp) {
    CompletableFuture<LogService.FoundBatch> result = new CompletableFuture<>();
    target
        .findLeader()
        .findNode()
        .getLogService()
        .findBatch(
            target.getPartitionId(),
            LogService.ANY_LEADER_EPOCH,
            timestamp < 0 ? timestamp : SimulatedProcess.INITIAL_WALL_CLOCK_MILLIS + timestamp,
            (_, _) -> {
              throw new AssertionError("A partition of format version 2 needs no scan");
            },
            result::complete);
    return cluster.waitForResult(result);
  }

  private CompletableFuture<AdminResponse> startDeletion() {
    return startDeletion(NAME, null);
  }

  private CompletableFuture<AdminResponse> startDeletion(String name, UUID topicId) {
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    cluster
        .getNode(1)
        .findNode()
        .getAdminClient()
        .execute(new AdminRequest.DeleteTopic(name, topicId), response::complete);
    return response;
  }

  private void controlOperation(long operationId, AdminRequest.Action action) {
    cluster.executeAdminRequest(
        new AdminRequest.ControlOperation(operationId, action), AdminResponse.Operation.class);
  }

  private AdminResponse.TopicDescription describeTopic() {
    return cluster.executeAdminRequest(
        new AdminRequest.DescribeTopic(NAME), AdminResponse.TopicDescription.class);
  }

  private int[] getPartitionIds() {
    cluster.runFor(ofSeconds(1));
    return cluster.getNode(1).findNode().getClusterView().getTopics().get(NAME).partitionIds();
  }

  private void assertFilesAreDeleted(List<ScenarioClient> clients) {
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    for (SimulatedNode node : cluster.listNodes()) {
      assertThat(clients)
          .flatExtracting(each -> each.listSegmentFiles(node.getNodeId()))
          .as("nodeId=%d", node.getNodeId())
          .isEmpty();
    }
  }
}
