package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A recovered partition continues above every offset that it can have had, with its producers. */
final class ResumeOffsetScenarioTest extends RecoveredHistoryScenarioBase {
  private static final long FIRST_RESUME_OFFSET = 1_000_000_000_000L;

  @Test
  void readerAtLostOffsetGetsFirstNewBatch() {
    long lostEndOffset = loseAppendsAndRecover();

    List<StoredBatch> emptyBatches = readBatches(lostEndOffset);
    assertThat(emptyBatches).singleElement().matches(StoredBatch::isGap);
    assertThat(emptyBatches.getFirst().getEndOffset()).isEqualTo(FIRST_RESUME_OFFSET);

    resumePartitions();
    client.appendBatches(3);
    assertThat(readBatches(lostEndOffset)).noneMatch(StoredBatch::isGap);
    assertThat(readBatches(lostEndOffset).getFirst().getBaseOffset())
        .isEqualTo(FIRST_RESUME_OFFSET);
  }

  @Test
  void pollInFinalGapWaitsForRecords() {
    long lostEndOffset = loseAppendsAndRecover();
    resumePartitions();
    waitForVoters(SOURCE);

    var poll =
        client.startPoll(client.openReader(client.findLeader(), lostEndOffset), ofSeconds(5));
    cluster.runFor(ofMillis(100));
    assertThat(poll).isNotDone();
    client.appendBatches(1);

    assertThat(RecordBatches.getBaseOffset(cluster.waitForResult(poll).getFirst().batches(), 0))
        .isEqualTo(FIRST_RESUME_OFFSET);
  }

  @Test
  void forwardedPollInFinalGapWaits() {
    long lostEndOffset = loseAppendsAndRecover();
    resumePartitions();
    waitForVoters(SOURCE);
    LogService service = cluster.waitForLeader(DESTINATION).findNode().getLogService();
    LogReader reader = service.createForwardingService(_ -> false).openReader();
    reader.setPosition(client.getPartitionId(), lostEndOffset, 1, LogService.ANY_LEADER_EPOCH);

    var poll = client.startPoll(reader, ofSeconds(1));
    cluster.runFor(ofMillis(500));

    assertThat(poll).isNotDone();
    assertThat(RecordBatches.getEndOffset(cluster.waitForResult(poll).getFirst().batches(), 0))
        .isEqualTo(FIRST_RESUME_OFFSET);
  }

  @Test
  void readerOfGroupWithoutSurvivorIsNotOutOfRange() {
    long lostEndOffset = client.getEndOffset();
    crashNodes(cluster.listVoters(SOURCE));

    recoverGroups(SOURCE);
    client.forgetBatchesFrom(0);
    resumePartitions();
    client.appendBatches(1);

    assertThat(readBatches(lostEndOffset).getFirst().getBaseOffset())
        .isEqualTo(FIRST_RESUME_OFFSET);
  }

  @Test
  void resumesAboveRecoveryThatNoSurvivorKnows() {
    loseAppendsAndRecover();
    resumePartitions();
    client.appendBatches(3);
    waitForVoters(SOURCE);
    movePartition(DESTINATION);
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    List<SimulatedNode> sourceVoters = cluster.listVoters(SOURCE);
    long lostEndOffset = client.getEndOffset();
    List<SimulatedNode> catalogVoters = cluster.listVoters(CATALOG);
    crashNodes(
        Stream.concat(voters.stream(), sourceVoters.stream())
            .distinct()
            .filter(node -> !catalogVoters.contains(node))
            .toList());
    cluster.runFor(ofSeconds(3));

    recoverGroups(
        Stream.of(SOURCE, DESTINATION)
            .filter(id -> cluster.findLeader(id) == null)
            .mapToInt(id -> id)
            .toArray());
    client.forgetBatchesFrom(0);
    resumePartitions();

    assertThat(lostEndOffset).isGreaterThan(FIRST_RESUME_OFFSET);
    assertThat(findPartition(DESTINATION).getEndOffset())
        .isEqualTo(client.getEndOffset())
        .isGreaterThanOrEqualTo(2 * FIRST_RESUME_OFFSET);
  }

  @Test
  void storesUncommittedAppendAboveGapAndRecognizesItsRetry() {
    SimulatedNode survivor = cluster.waitForLeader(SOURCE);
    cluster.runFor(ofSeconds(1));
    cluster.listVoters(SOURCE).stream()
        .filter(node -> !node.equals(survivor))
        .forEach(node -> node.getMachine().crashProcess());
    ProducedBatch batch = client.createBatch();
    var _ = client.sendAppend(survivor, batch);
    cluster.runFor(ofSeconds(5));

    recoverGroups(SOURCE);

    assertThat(findPartition(SOURCE).getEndOffset())
        .isEqualTo(FIRST_RESUME_OFFSET + batch.recordCount());
    resumePartitions();
    assertThat(client.tryAppend(client.findLeader(), batch).baseOffset())
        .isEqualTo(FIRST_RESUME_OFFSET);
  }

  /** The survivor is the voter with the lowest node ID, and the catalog has no later report. */
  @Test
  void keepsOffsetOfAppendThatOnlyAnotherReplicaKnowsToBeCommitted() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode leader =
        voters.stream().max(comparingInt(SimulatedNode::getNodeId)).orElseThrow();
    cluster.transferLeadership(SOURCE, leader);
    cluster.runFor(ofSeconds(1));
    long endOffset = client.getEndOffset();
    ProducedBatch batch = client.createBatch();
    client.appendBatch(batch);
    cluster.isolateNode(leader);
    voters.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(1));
    crashNodes(List.of(leader));
    voters.forEach(this::rollBackOneStart);
    cluster.getNetwork().heal();
    voters.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(5));

    assertThat(requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).node())
        .isNotEqualTo(leader.getNodeId());
    recoverGroups(SOURCE);

    assertThat(readBatches(endOffset).getFirst().getBaseOffset()).isEqualTo(endOffset);
    assertThat(findPartition(SOURCE).getEndOffset()).isEqualTo(FIRST_RESUME_OFFSET);
    resumePartitions();
  }

  @Test
  void rebuiltPartitionRecognizesRetries() {
    client.changeProducerId();
    List<ProducedBatch> batches = Stream.generate(client::createBatch).limit(8).toList();
    batches.forEach(client::appendBatch);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    loseMajorityAfter(
        cluster.listVoters(DESTINATION),
        () -> {
          operationIds.add(activateMove(DESTINATION));
          cluster.runFor(ofSeconds(1));
        });

    recoverGroups(DESTINATION);
    finishMoves();

    batches.forEach(client::appendBatch);
    assertThat(findPartition(DESTINATION).getEndOffset()).isEqualTo(FIRST_RESUME_OFFSET);
  }

  /** The producer state has 40 bits of each offset, which two recoveries exceed. */
  @Test
  void recognizesRetriesAfterTwoRecoveriesAndMove() {
    List<ProducedBatch> batches = Stream.generate(client::createBatch).limit(8).toList();
    batches.forEach(client::appendBatch);
    loseMajorityAfter(cluster.listVoters(DESTINATION), () -> {});
    loseMajorityAfter(cluster.listVoters(SOURCE), () -> {});
    recoverGroups(DESTINATION, SOURCE);
    resumePartitions();

    movePartition(THIRD_GROUP);

    batches.forEach(client::appendBatch);
    assertThat(findPartition(THIRD_GROUP).getEndOffset()).isEqualTo(2 * FIRST_RESUME_OFFSET);
  }

  @Test
  void retentionDeletesSegmentsOnBothSidesOfGap() {
    loseAppendsAndRecover();
    resumePartitions();
    client.appendBatches(3);

    setRetentionMillis(1_000);

    cluster.waitUntil(() -> findPartition(SOURCE).getStartOffset() == client.getEndOffset());
    assertThat(findPartition(SOURCE).getLocalBytes()).isZero();
    client = cluster.createTopic("later", 1).getFirst();
  }

  /** Returns the end offset of the lost appends. */
  private long loseAppendsAndRecover() {
    long survivingOffset = client.getEndOffset();
    loseMajorityAfter(cluster.listVoters(SOURCE), () -> client.appendBatches(10));
    long lostEndOffset = client.getEndOffset();
    recoverGroups(SOURCE);
    client.forgetBatchesFrom(survivingOffset);
    return lostEndOffset;
  }

  private List<StoredBatch> readBatches(long offset) {
    LogReader.PartitionData data = client.readBatches(client.findLeader(), offset);
    assertThat(data.error()).isEqualTo(LogError.NONE);
    return StoredBatch.parseBatches(client.getPartitionId(), data.batches());
  }

  /** Leaves {@code node} stopped and isolated, with a state directory that is ahead of its disk. */
  private void rollBackOneStart(SimulatedNode node) {
    SimulatedDisk disk = node.getMachine().getDataDisk();
    SimulatedDisk backup = disk.copy();
    cluster.isolateNode(node);
    cluster.startNode(node);
    cluster.runFor(ofSeconds(1));
    crashNodes(List.of(node));
    disk.restoreFrom(backup);
  }
}
