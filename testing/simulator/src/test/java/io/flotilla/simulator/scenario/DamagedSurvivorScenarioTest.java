package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivor of a recovery has a segment file that lacks bytes. */
class DamagedSurvivorScenarioTest extends RecoveryScenarioBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsOpenSegmentFromOutdatedVoter(boolean checkpointsLastBatch) throws IOException {
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    movePartition(DESTINATION);
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    cluster.submitReplacement(voters.getFirst(), learner);
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, DESTINATION));
    client.appendBatches(2);
    cluster.runFor(CHECKPOINT_DURATION);
    SegmentId openId = findPartition(DESTINATION).getActiveSegment().getId();
    long sharedEndOffset = client.getEndOffset();
    byte[] idleHeader = readManifestHeader(learner);
    // Before the transfer, so that the new leader does not make this voter the learner's relay.
    frames.dropFrames(
        frame -> frame.hasEndpoint("raft-replication") && frame.isAddressedTo(voters.getLast()));
    cluster.isolateNode(voters.getLast());
    cluster.transferLeadership(DESTINATION, voters.get(1));
    // The transfer starts a checkpoint, which must not capture the last batch.
    cluster.waitUntil(() -> !Arrays.equals(readManifestHeader(learner), idleHeader));
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    client.appendBatches(1);
    cluster.runFor(checkpointsLastBatch ? CHECKPOINT_DURATION : ofMillis(100));
    assertThat(cluster.isCaughtUp(learner, DESTINATION)).isTrue();
    voters.subList(0, 2).forEach(node -> node.getMachine().crashProcess());
    cluster.getNetwork().heal();
    restartWithTruncatedFile(learner, openId, 0);

    assertThat(requestRecovery(DESTINATION, false, AdminResponse.RecoveryPlan.class).node())
        .isEqualTo(learner.getNodeId());
    cluster.runFor(ofSeconds(8));
    frames.stopDropping();
    recoverGroups();
    resumePartitions();
    waitForVoters(DESTINATION);

    if (checkpointsLastBatch) {
      client.expectGap(sharedEndOffset, client.getEndOffset());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsIntactPrefixOfSegment(boolean movesPartition) throws IOException {
    movePartition(DESTINATION);
    ProducedBatch firstBatch = client.createBatch();
    client.appendBatch(firstBatch);
    long intactEndOffset = client.getEndOffset();
    client.appendBatches(1);
    SegmentId id = findPartition(DESTINATION).getActiveSegment().getId();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    if (movesPartition) {
      activateMove(SOURCE);
    }
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    crashNodes(voters.subList(0, 2));
    restartWithTruncatedFile(voters.getLast(), id, firstBatch.bytes().length + 1);

    recoverGroups(DESTINATION);
    frames.stopDropping();
    resumePartitions();
    waitForVoters(DESTINATION);

    client.expectGap(intactEndOffset, client.getEndOffset());
    client.assertCompleteLog(client::findLeader);
    OwnedPartition partition = findPartition(movesPartition ? SOURCE : DESTINATION);
    cluster.waitUntil(() -> partition.getRemoteHistory().isEmpty());
  }

  /** The header has the checksum of the manifest. */
  private byte[] readManifestHeader(SimulatedNode node) {
    return cluster
        .getDisk(node.getNodeId())
        .copyRange("replicas/group-" + DESTINATION + ".manifest", 0, 24);
  }

  @Test
  void keepsBatchesAfterHoleInOpenSegment() throws IOException {
    SegmentId id = beginSegmentWithFullBlock();
    long holeEndOffset = client.getEndOffset();
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    // The last entry records the commit of the others, and no checkpoint ends before the crash.
    client.appendBatches(3);
    cluster.waitUntil(() -> cluster.isCaughtUp(voters.getLast(), SOURCE));
    cluster.runFor(ofMillis(5));
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    voters.subList(0, 2).forEach(node -> node.getMachine().crashProcess());
    restartWithTruncatedFile(voters.getLast(), id, 1);

    recoverGroups(SOURCE);
    frames.stopDropping();
    resumePartitions();
    waitForVoters(SOURCE);

    client.expectGap(id.baseOffset(), holeEndOffset);
  }

  /** The node notices the damage only when a learner copies it. Byte 15 has no CRC. */
  @ParameterizedTest
  @ValueSource(ints = {15, 30})
  void secondRecoveryGivesUpBlockThatIsCorruptOnOnlyVoter(int position) throws IOException {
    SegmentId id = beginSegmentWithFullBlock();
    long blockEndOffset = client.getEndOffset();
    client.appendBatches(1);
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode survivor = voters.getLast();
    String path = survivor.findNode().getSegmentStore().findPath(id);
    crashNodes(voters);
    cluster
        .getDisk(survivor.getNodeId())
        .flipBit(path, SegmentStore.FILE_HEADER_BYTES + position, 0);
    cluster.startNode(survivor);
    cluster.runFor(ofSeconds(2));
    recoverGroups(SOURCE);
    cluster.runFor(ofSeconds(5));

    if (cluster.listVoters(SOURCE).size() == 1) {
      var plan = requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);
      cluster.executeAdminRequest(
          new AdminRequest.RecoverGroup(SOURCE, true, false, plan.generation(), plan.planId()),
          AdminResponse.RecoveryPlan.class);
      recoverGroups();
    }

    resumePartitions();
    waitForVoters(SOURCE);
    client.expectGap(id.baseOffset(), blockEndOffset);
  }

  /** Returns a new segment that has exactly its first block of 1 KiB. */
  private SegmentId beginSegmentWithFullBlock() {
    movePartition(DESTINATION);
    movePartition(SOURCE);
    var id = new SegmentId(client.getPartitionId(), client.getEndOffset());
    for (int sizeBytes = 0; sizeBytes < Math.min(1024, cluster.getTuning().segmentBytes()); ) {
      ProducedBatch batch = client.createBatch();
      client.appendBatch(batch);
      sizeBytes += batch.bytes().length;
    }
    return id;
  }

  private void restartWithTruncatedFile(SimulatedNode node, SegmentId id, long sizeBytes)
      throws IOException {
    String path = node.findNode().getSegmentStore().findPath(id);
    crashNodes(List.of(node));
    try (DiskFile file = cluster.getDisk(node.getNodeId()).open(path)) {
      file.truncate(SegmentStore.FILE_HEADER_BYTES + sizeBytes);
    }
    cluster.startNode(node);
    cluster.runFor(ofSeconds(2));
  }
}
