package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;

/** Losses of a majority that involve moved history. */
abstract class RecoveredHistoryScenarioBase extends RecoveryScenarioBase {
  /** Runs on the nodes of the catalog. */
  static final int THIRD_GROUP = 1;

  final List<Long> operationIds = new ArrayList<>();

  /** Returns the only batch of the moved history that a voter of the destination has. */
  StoredBatch loseSourceAfterCopyOfFirstBatch() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    operationIds.add(activateMove(DESTINATION));
    SegmentInfo segment =
        findPartition(DESTINATION).getRemoteHistory().getFirst().segments().getFirst();
    StoredBatch firstBatch =
        StoredBatch.parseBatches(
                client.getPartitionId(), client.readBatches(client.findLeader(), 0).batches())
            .getFirst();
    getStore(cluster.listVoters(DESTINATION).getLast())
        .write(segment.id(), 0, firstBatch.bytes(), 0, firstBatch.bytes().length);
    crashNodes(voters);
    frames.stopDropping();
    return firstBatch;
  }

  void finishMoves() {
    resumePartitions();
    frames.stopDropping();
    operationIds.forEach(cluster::waitForSuccess);
  }

  void setRetentionMillis(long maxAgeMillis) {
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(TOPIC_NAME, maxAgeMillis, null),
        AdminResponse.TopicDescription.class);
  }

  SimulatedNode addSourceVoterToDestination() {
    SimulatedNode node = cluster.listVoters(SOURCE).getFirst();
    cluster.waitForSuccess(
        cluster.submitReplacement(cluster.listVoters(DESTINATION).getLast(), node));
    return node;
  }

  /**
   * Recovers the source without its last {@code batchCount} batches. {@code lostNode} has them and
   * is isolated. Returns its extent of the last segment that the survivor has too.
   */
  SegmentExtent loseAppendsOn(SimulatedNode lostNode, int batchCount) {
    List<SimulatedNode> others = new ArrayList<>(cluster.listVoters(SOURCE));
    others.remove(lostNode);
    long survivingOffset = client.getEndOffset();
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    cluster.runFor(ofMillis(500));
    others.getLast().getMachine().crashProcess();
    client.appendBatches(batchCount);
    cluster.runFor(ofMillis(500));
    cluster.isolateNode(lostNode);
    others.getFirst().getMachine().crashProcess();
    cluster.startNode(others.getLast());
    cluster.runFor(ofSeconds(3));
    recoverGroups(SOURCE);
    client.forgetBatchesFrom(survivingOffset);
    resumePartitions();
    return ScenarioCluster.findReplica(lostNode, SOURCE).getGroup().listStoredSegments().stream()
        .filter(segment -> segment.id().baseOffset() < survivingOffset)
        .toList()
        .getLast();
  }

  void reconnectWithoutCatalog(SimulatedNode node) {
    List<String> catalogAddresses =
        cluster.listVoters(CATALOG).stream().map(voter -> voter.getMachine().getAddress()).toList();
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(node.getMachine().getAddress()), catalogAddresses);
  }

  long getCorruptionCount() {
    return cluster.getEventCount("A segment is corrupt");
  }

  static SegmentStore getStore(SimulatedNode node) {
    return node.findNode().getSegmentStore();
  }
}
