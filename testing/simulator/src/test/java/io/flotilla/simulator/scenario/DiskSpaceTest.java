package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.raft.Member;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks, and the deletions that free them. */
class DiskSpaceTest {
  private static final long RESERVED_BYTES =
      NodeTuning.createSmall(new SplittableRandom(0)).reservedDiskBytes();

  private ScenarioCluster cluster;

  @Test
  void refusesAppendsOnFullDisksUntilRetentionFreesSpace() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 1);
    cluster.getClient(0).appendFillerBatches(1000);
    cluster.runFor(CHECKPOINT_DURATION);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      setFreeBytes(nodeId, RESERVED_BYTES * 3 / 4);
    }
    ScenarioClient client = cluster.getClient(0);
    var result = client.sendAppend(client.findLeader(), client.createFillerBatch());
    assertThat(cluster.measureDuration(() -> cluster.waitForResult(result)))
        .isLessThan(ofSeconds(10));
    assertThat(result.join().error()).isEqualTo(LogError.UNAVAILABLE);

    cluster.setRetentionBytes(TOPIC_NAME, 10_000);

    cluster.getClient(0).appendFillerBatches(100);
  }

  @ParameterizedTest(name = "restarted={0}")
  @ValueSource(booleans = {false, true})
  void keepsRunningAndAppliesRetentionOnDisksWithoutAnyFreeByte(boolean restarted) {
    cluster = ScenarioCluster.createWithTopic(9, 3, 1);
    for (int round = 0; round < 3; round++) {
      cluster.setRetentionBytes(TOPIC_NAME, 1L << 30);
      cluster.getClient(0).appendFillerBatches(2000);

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.getDisk(nodeId).setCapacityBytes(cluster.getDisk(nodeId).getUsedBytes());
      }
      if (restarted) {
        cluster.restartAfterPowerLoss(cluster.listNodes());
      }
      cluster.runFor(CHECKPOINT_DURATION);

      assertThat(cluster.listNodes()).filteredOn(node -> node.findNode() != null).hasSize(3);
      cluster.setRetentionBytes(TOPIC_NAME, 10_000);
      cluster.getClient(0).appendFillerBatches(100);
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.getDisk(nodeId).setCapacityBytes(1L << 40);
      }
    }
  }

  /** The seeds differ in which writes fail: those of the WAL, of segments or of a checkpoint. */
  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13, 14, 15, 16})
  void waitsForSpaceWithoutReserveAndLosesNothing(long seed) {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    ScenarioClient client = cluster.getClient(0);
    List<Member> expectedVoters = cluster.listVoterMembers(1);
    client.startLoad();
    for (int round = 0; round < 8; round++) {
      cluster.runFor(ofSeconds(2));
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.getNode(nodeId).setAvailableBytes(round * 4096L);
      }
      cluster.runFor(ofSeconds(3));

      assertThat(cluster.listNodes()).filteredOn(node -> node.findNode() != null).hasSize(3);
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.getDisk(nodeId).setCapacityBytes(1L << 40);
      }
    }
    client.stopLoad();
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.waitForFullReplication();

    client.assertCompleteLog(() -> cluster.waitForLeader(1));
    assertThat(cluster.listVoterMembers(1)).isEqualTo(expectedVoters);
  }

  @Test
  void restartsRepeatedlyWhileCheckpointExceedsReserve() {
    cluster = ScenarioCluster.createWithTopic(17, 3, 1);
    cluster.createTopic("wide", 2000).forEach(client -> client.appendBatches(1));
    cluster.runFor(CHECKPOINT_DURATION);
    SimulatedNode node = cluster.listVoters(1).getLast();
    node.setAvailableBytes(RESERVED_BYTES / 32);

    for (int round = 0; round < 20; round++) {
      cluster.setRetentionBytes(TOPIC_NAME, (1L << 30) + round);
      cluster.getClient(0).appendBatches(10);
      cluster.runFor(ofSeconds(2));
      assertThat(node.findDiskFault()).isNull();
      node.getMachine().crashProcess();
      cluster.startNode(node);
    }

    assertThat(cluster.getEventCount("The reserve is used up, so a write waits for space"))
        .isPositive();
    node.getMachine().getDataDisk().setCapacityBytes(1L << 40);
    cluster.waitForFullReplication();
  }

  /** Otherwise it could never apply the expiration of its open segments. */
  @Test
  void voterWithoutAnyFreeByteInstallsSnapshot() {
    cluster = ScenarioCluster.createWithTopic(10, 3, 1);
    cluster.getClient(0).appendFillerBatches(20);
    cluster.getNode(3).getMachine().crashProcess();
    cluster.getClient(0).appendFillerBatches(20);
    cluster.runFor(CHECKPOINT_DURATION);

    cluster.getDisk(3).setCapacityBytes(cluster.getDisk(3).getUsedBytes());
    // A restarted leader has no entry from before its manifest.
    cluster.restartAfterPowerLoss(cluster.listNodes());

    cluster.waitForFullReplication();
  }

  @Test
  void exhaustedFollowerResumesWhenSpaceIsFreed() {
    cluster = ScenarioCluster.createWithTopic(2, 3, 1);
    int nodeId = exhaustFollower();

    cluster.getDisk(nodeId).setCapacityBytes(1L << 40);

    cluster.waitForFullReplication();
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4, 5})
  void exhaustedFollowerDeletesExpiredSegmentsAndResumes(long seed) {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    exhaustFollower();
    List<Member> expectedVoters = cluster.listVoterMembers(1);

    cluster.setRetentionBytes(TOPIC_NAME, 10_000);

    cluster.waitForFullReplication();
    assertThat(cluster.listVoterMembers(1)).isEqualTo(expectedVoters);
  }

  @Test
  void replacesExhaustedFollowerOnlyWhenAnotherNodeHasRoom() {
    cluster = ScenarioCluster.createWithTopic(6, 4, 1);
    int spareNodeId =
        IntStream.rangeClosed(1, 4)
            .filter(id -> !cluster.listVoterNodeIds(1).contains(id))
            .findFirst()
            .orElseThrow();
    setFreeBytes(spareNodeId, RESERVED_BYTES * 3 / 2);
    int nodeId = exhaustFollower();
    cluster.runFor(ofSeconds(150));
    assertThat(cluster.getNode(spareNodeId).getReplicaStatuses()).doesNotContainKey(1);

    cluster.getDisk(spareNodeId).setCapacityBytes(1L << 40);

    cluster.waitUntil(() -> cluster.getClient(0).listSegmentFiles(nodeId).isEmpty());
    assertThat(cluster.listVoterNodeIds(1)).contains(spareNodeId).doesNotContain(nodeId);
  }

  @Test
  void moveFinishesAlthoughVoterOfDestinationIsExhausted() {
    cluster = ScenarioCluster.createWithTopic(8, 7, 2);
    cluster.getClient(1).appendFillerBatches(100);
    int sourceNodeId = cluster.listVoterNodeIds(2).getFirst();
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(cluster.getClient(1).listSegmentFiles(sourceNodeId)).isNotEmpty();
    int nodeId = exhaustFollower();

    cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":1"), 1));

    cluster.waitUntil(() -> cluster.getClient(1).listSegmentFiles(sourceNodeId).isEmpty());
    assertThat(cluster.listVoterNodeIds(1)).doesNotContain(nodeId);
  }

  @Test
  void deletesSegmentsWhileAnotherGroupOfTheNodeHasNoQuorum() {
    cluster = ScenarioCluster.createWithTopic(7, 6, 2);
    int lostGroupId = cluster.findGroupWithoutCatalogMajority();
    int liveGroupId = 3 - lostGroupId;
    List<Integer> lostNodeIds = cluster.listVoterNodeIds(lostGroupId);
    int nodeId = lostNodeIds.getFirst();
    cluster.submitOperation(
        new OperationSpec.ReplaceNode(cluster.listVoterNodeIds(liveGroupId).getFirst(), nodeId));
    cluster.waitUntil(() -> cluster.listVoterNodeIds(liveGroupId).contains(nodeId));
    cluster.getClient(liveGroupId - 1).appendFillerBatches(200);
    cluster.runFor(CHECKPOINT_DURATION);
    // These entries are in the log that the node recovers, and it cannot commit them alone.
    cluster.getClient(lostGroupId - 1).appendFillerBatches(5);
    lostNodeIds.forEach(id -> cluster.getNode(id).getMachine().losePower());
    cluster.startNode(cluster.getNode(nodeId));
    List<String> oldFiles = cluster.getClient(liveGroupId - 1).listSegmentFiles(nodeId);

    cluster.setRetentionBytes(TOPIC_NAME, 1);
    cluster.getClient(liveGroupId - 1).appendFillerBatches(200);

    assertThat(oldFiles).isNotEmpty();
    cluster.waitUntil(
        () ->
            Collections.disjoint(
                cluster.getClient(liveGroupId - 1).listSegmentFiles(nodeId), oldFiles));
    RaftStatus status =
        requireNonNull(cluster.getNode(nodeId).getReplicaStatuses().get(lostGroupId));
    assertThat(status.appliedIndex()).isLessThan(status.lastIndex());
  }

  @ParameterizedTest(name = "availablePercent={0}")
  @ValueSource(ints = {75, 125})
  void rebuiltNodeDeletesExpiredSegmentsToMakeRoomForCurrentOnes(int availablePercent) {
    cluster = ScenarioCluster.createWithTopic(19, 3, 1);
    ScenarioClient kept = cluster.createTopic("kept", 1).getFirst();
    kept.appendFillerBatches(100);
    cluster.setRetentionBytes(TOPIC_NAME, 2_000_000);
    cluster.getClient(0).appendFillerBatches(2000);
    cluster.runFor(CHECKPOINT_DURATION);
    SimulatedNode node = cluster.getNode(3);
    loseWal(3);
    List<String> expectedFiles = kept.listSegmentFiles(3);
    cluster.setRetentionBytes(TOPIC_NAME, 1_000_000);
    cluster.getClient(0).appendFillerBatches(2000);
    node.setAvailableBytes(RESERVED_BYTES * availablePercent / 100);

    cluster.startNode(node);

    cluster.waitForFullReplication();
    assertThat(kept.listSegmentFiles(3)).isNotEmpty().isEqualTo(expectedFiles);
  }

  @ParameterizedTest(name = "moved={0} availablePercent={1}")
  @CsvSource({"false,80", "true,80", "false,120", "true,120"})
  void rebuiltNodeDeletesSegmentsOfFormerPartitionsToMakeRoom(boolean moved, int availablePercent) {
    cluster = ScenarioCluster.createWithTopic(19, 6, 2);
    ScenarioClient former = cluster.getClient(0);
    ScenarioClient kept = cluster.createTopic("kept", 1).getFirst();
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Move(List.of("kept:0"), 1)));
    kept.appendFillerBatches(100);
    former.appendFillerBatches(2000);
    cluster.runFor(CHECKPOINT_DURATION);
    SimulatedNode node = cluster.getNode(3);
    cluster.setAdminNode(cluster.getNode(1));
    loseWal(3);
    List<String> expectedFiles = kept.listSegmentFiles(3);
    if (moved) {
      cluster.waitForSuccess(
          cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":0"), 2)));
    } else {
      cluster.executeAdminRequest(
          new AdminRequest.DeleteTopic(TOPIC_NAME, null), AdminResponse.TopicDeleted.class);
    }
    kept.appendFillerBatches(1000);
    node.setAvailableBytes(RESERVED_BYTES * availablePercent / 100);

    cluster.startNode(node);

    cluster.waitUntil(() -> former.listSegmentFiles(3).isEmpty());
    assertThat(kept.listSegmentFiles(3)).containsAll(expectedFiles);
    cluster.waitForFullReplication();
  }

  @Test
  void fullNodeKeepsSegmentsOfPartitionThatRecoveryHasEmptied() {
    cluster = ScenarioCluster.createWithTopic(19, 3, 1);
    ScenarioClient emptied = cluster.getClient(0);
    ScenarioClient kept = cluster.createTopic("kept", 1).getFirst();
    cluster.setAdminNode(cluster.getNode(1));
    cluster.runFor(ofSeconds(1));
    cluster.getNode(1).getMachine().crashProcess();
    emptied.appendFillerBatches(100);
    cluster.runFor(CHECKPOINT_DURATION);
    List<String> expectedFiles = emptied.listSegmentFiles(3);
    loseWal(3);
    cluster.getNode(2).getMachine().crashProcess();
    cluster.getDisk(2).loseFile("replicas/group-1.manifest");
    cluster.startNode(cluster.getNode(1));
    cluster.startNode(cluster.getNode(2));
    cluster.runFor(ofSeconds(5));
    var plan =
        cluster.executeAdminRequest(
            new AdminRequest.RecoverGroup(1, true, true), AdminResponse.RecoveryPlan.class);
    cluster.executeAdminRequest(
        new AdminRequest.RecoverGroup(1, true, false, plan.generation(), plan.planId()),
        AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(10));
    cluster.executeAdminRequest(
        new AdminRequest.ResumePartitions(List.of(), true), AdminResponse.RecoveryStatus.class);
    kept.appendFillerBatches(1000);
    cluster.getNode(3).setAvailableBytes(RESERVED_BYTES * 120 / 100);

    cluster.startNode(cluster.getNode(3));
    cluster.runFor(ofSeconds(30));

    assertThat(emptied.listSegmentFiles(3)).isNotEmpty().isEqualTo(expectedFiles);
  }

  @Test
  void deletesExpiredSegmentsWhileNoManifestCanBeWritten() {
    cluster = ScenarioCluster.createWithTopic(21, 3, 1);
    cluster.getClient(0).appendFillerBatches(2000);
    cluster.runFor(CHECKPOINT_DURATION);
    requireNonNull(cluster.getNode(3).getMachine().findProcess()).getIoExecutors().stream()
        .filter(executor -> executor.getName().equals("manifest"))
        .forEach(executor -> executor.setStalled(true));
    cluster.setRetentionBytes(TOPIC_NAME, 10_000);
    cluster.runFor(CHECKPOINT_DURATION);
    long usedBytes = cluster.getDisk(3).getUsedBytes();

    setFreeBytes(3, RESERVED_BYTES * 2 / 5);
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.getDisk(3).getUsedBytes()).isLessThan(usedBytes - 1_500_000);
  }

  @ParameterizedTest(name = "exhaustedCount={0} appendPending={1} thirdVoterDead={2}")
  @CsvSource({
    "2,false,false",
    "2,true,false",
    "3,false,false",
    "3,true,false",
    "1,false,true",
    "1,true,true"
  })
  void quorumWithExhaustedVotersElectsLeaderAndAppliesRetention(
      int exhaustedCount, boolean appendPending, boolean thirdVoterDead) {
    checkExhaustedQuorum(exhaustedCount, appendPending, thirdVoterDead, RESERVED_BYTES * 2 / 5);
  }

  @ParameterizedTest(name = "exhaustedCount={0} appendPending={1} thirdVoterDead={2}")
  @CsvSource({
    "2,false,false",
    "2,true,false",
    "3,false,false",
    "3,true,false",
    "1,false,true",
    "1,true,true"
  })
  void quorumBelowAnEighthOfTheReserveElectsLeaderAndAppliesRetention(
      int exhaustedCount, boolean appendPending, boolean thirdVoterDead) {
    checkExhaustedQuorum(exhaustedCount, appendPending, thirdVoterDead, RESERVED_BYTES / 16);
  }

  @Test
  void exhaustedVoterBeyondLeadersWindowCatchesUpWhenTheQuorumNeedsIt() {
    cluster = ScenarioCluster.createWithTopic(18, 3, 1);
    ScenarioClient client = cluster.getClient(0);
    client.appendFillerBatches(2000);
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> voters = cluster.listVoters(1);
    SimulatedNode exhausted = voters.getLast();
    exhausted.setAvailableBytes(RESERVED_BYTES * 2 / 5);
    cluster.runFor(ofMillis(1200));
    client.appendBytes(cluster.getTuning().raft().maxInFlightBytes() * 5 / 4);
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.isCaughtUp(exhausted, 1)).as("while the group commits without it").isFalse();
    assertThat(ScenarioCluster.findReplica(voters.getFirst(), 1).getStatus().members())
        .noneMatch(MemberStatus::snapshotNeeded);

    voters.get(1).getMachine().crashProcess();
    cluster.setAdminNode(voters.getFirst());
    cluster.setRetentionBytes(TOPIC_NAME, 10_000);

    client.appendFillerBatches(100);
  }

  private void checkExhaustedQuorum(
      int exhaustedCount, boolean appendPending, boolean thirdVoterDead, long availableBytes) {
    cluster = ScenarioCluster.createWithTopic(18, 3, 1);
    ScenarioClient client = cluster.getClient(0);
    client.appendFillerBatches(2000);
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> voters = cluster.listVoters(1).reversed();
    SimulatedNode leader = voters.getLast();
    long endOffset = client.getOffsets(leader).endOffset();
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    if (appendPending) {
      frames.dropFrames(frame -> frame.hasEndpoint("raft-replication"));
      var _ = client.sendAppend(leader, client.createFillerBatch());
    }
    voters.subList(0, exhaustedCount).forEach(node -> node.setAvailableBytes(availableBytes));
    cluster.runFor(ofMillis(1200));
    if (thirdVoterDead) {
      voters.get(1).getMachine().crashProcess();
    }
    frames.stopDropping();
    leader.getMachine().crashProcess();
    cluster.startNode(leader);
    cluster.runFor(ofSeconds(5));

    assertThat(client.getOffsets(cluster.waitForLeader(1)).endOffset())
        .isGreaterThanOrEqualTo(endOffset);
    var refused = client.sendAppend(cluster.waitForLeader(1), client.createFillerBatch());
    assertThat(cluster.waitForResult(refused).error()).isEqualTo(LogError.UNAVAILABLE);
    cluster.setAdminNode(leader);
    cluster.setRetentionBytes(TOPIC_NAME, 10_000);
    client.appendFillerBatches(100);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {1, 3})
  void deletesExpiredSegmentsWhileCheckpointExceedsReserve(int nodeCount) {
    cluster = ScenarioCluster.createWithTopic(20, 3, 1);
    cluster.getClient(0).appendFillerBatches(4000);
    cluster.createTopic("wide", 2000).forEach(client -> client.appendBatches(1));
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> nodes = cluster.listVoters(1).reversed().subList(0, nodeCount);
    nodes.forEach(node -> node.setAvailableBytes(RESERVED_BYTES / 6));
    cluster.runFor(ofSeconds(3));
    if (nodeCount == 1) {
      cluster.getClient(0).appendFillerBatches(10);
      cluster.setRetentionBytes(TOPIC_NAME, 1L << 30);
      nodes.getFirst().setAvailableBytes(RESERVED_BYTES / 32);
      cluster.runFor(ofSeconds(3));
    }

    cluster.setRetentionBytes(TOPIC_NAME, 10_000);
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.getEventCount("The reserve is used up, so a write waits for space"))
        .isPositive();
    cluster.getClient(0).appendFillerBatches(100);
    cluster.waitForFullReplication();
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.waitForFullReplication();
  }

  /**
   * Returns the node of a follower of group 1 that has 2 MB of segments and has stopped storing
   * entries.
   */
  private int exhaustFollower() {
    cluster.getClient(0).appendFillerBatches(2000);
    cluster.runFor(CHECKPOINT_DURATION);
    int nodeId = cluster.listVoters(1).get(1).getNodeId();
    setFreeBytes(nodeId, RESERVED_BYTES * 2 / 5);
    cluster.getClient(0).appendFillerBatches(400);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.isFullyReplicated()).isFalse();
    return nodeId;
  }

  private void loseWal(int nodeId) {
    cluster.getNode(nodeId).getMachine().losePower();
    cluster.getDisk(nodeId).listAllFiles().stream()
        .filter(path -> path.startsWith("wal/"))
        .forEach(cluster.getDisk(nodeId)::loseFile);
  }

  private void setFreeBytes(int nodeId, long freeBytes) {
    cluster.getNode(nodeId).setAvailableBytes(freeBytes);
    cluster.runFor(ofSeconds(3));
  }
}
