package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority is lost before an upgrade is finished. */
final class PendingUpgradeTest extends RecoveredHistoryScenarioBase {
  @Override
  int getFormatVersion() {
    return FormatVersion.MIN_RUNNING;
  }

  @Test
  void sendsReadableDeletionToLostMembersWithPreviousRelease() {
    List<SimulatedNode> majority = cluster.listVoters(SOURCE).subList(0, 2);
    cluster.runFor(ofSeconds(1));
    finishUpgradeWithout(majority);
    recoverGroups(SOURCE);
    resumePartitions();
    waitForVoters(SOURCE);
    List<PeerFrames.Frame> deletions =
        frames.recordFrames(
            frame ->
                frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name())
                    && frame.getFormatVersion() == FormatVersion.FIRST);

    majority.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));

    assertThat(majority)
        .allMatch(node -> deletions.stream().anyMatch(frame -> frame.isAddressedTo(node)));
    frames.stopDropping();
  }

  @Test
  void nodeThatJoinsAfterTheUpgradeDropsNoFrame() {
    cluster.finishUpgrade(List.of());
    cluster.setRetentionBytes(ScenarioCluster.TOPIC_NAME, 1L << 30);
    cluster.runFor(ofSeconds(1));

    cluster.addNodes(1);

    assertThat(cluster.getEventCount("Dropped a frame above the cluster's format version"))
        .isZero();
  }

  @Test
  void keepsHistoryBeforeGapIfUpgradeIsFinishedWithoutLostNodes() {
    List<Integer> voterNodeIds = cluster.listVoterNodeIds(SOURCE);
    StoredBatch firstBatch = loseSourceAfterCopyOfFirstBatch();
    List<Integer> lostNodeIds =
        voterNodeIds.stream().filter(id -> cluster.getNode(id).findNode() == null).toList();
    List<Integer> withRunningNodeIds = new ArrayList<>(lostNodeIds);
    withRunningNodeIds.addAll(cluster.listVoterNodeIds(DESTINATION));
    for (List<Integer> wrongNodeIds : List.of(List.<Integer>of(), withRunningNodeIds)) {
      cluster.executeAdminRequest(
          new AdminRequest.FinishUpgrade(wrongNodeIds), AdminResponse.Failure.class);
    }
    cluster.finishUpgrade(lostNodeIds);

    recoverGroups(SOURCE);
    finishMoves();

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    client.expectGap(firstBatch.getEndOffset(), client.getEndOffset());
  }

  @Test
  void continuesRecoveryOfPreviousReleaseAfterUpgrade() {
    List<Integer> lostNodeIds = cluster.listVoterNodeIds(SOURCE);
    StoredBatch firstBatch = loseSourceAfterCopyOfFirstBatch();
    SimulatedNode catalogLeader = cluster.waitForLeader(CATALOG);
    var command =
        new CatalogCommand.BeginRecovery(
            SOURCE, catalogLeader.getNodeId(), Recovery.getNextGenerationIndex(0), List.of());
    ScenarioCluster.findReplica(catalogLeader, CATALOG)
        .propose(CatalogCommand.CODEC.encode(command), _ -> {});
    cluster.runFor(ofSeconds(10));

    cluster.finishUpgrade(lostNodeIds);
    recoverGroups();
    finishMoves();

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    client.expectGap(firstBatch.getEndOffset(), client.getEndOffset());
  }

  @Test
  void finishesUpgradeWithoutCatalogIfAllNodesRun() {
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    frames.dropFrames(
        frame ->
            (frame.hasEndpoint("raft-control") || frame.hasEndpoint("raft-replication"))
                && voters.stream().anyMatch(frame::isAddressedTo));
    cluster.waitUntil(() -> cluster.findLeader(CATALOG) == null);

    cluster.finishUpgrade(List.of());
    frames.stopDropping();
  }

  @Test
  void refusesUpgradeFromOutdatedTopology() {
    SimulatedNode coordinator = cluster.waitForLeader(DESTINATION);
    frames.dropFrames(
        frame -> frame.hasEndpoint("fetch-topology") && frame.isAddressedTo(coordinator));
    SimulatedNode unlisted = cluster.addNodes(1).getFirst();
    frames.dropFrames(frame -> frame.hasEndpoint("get-release") && frame.isAddressedTo(unlisted));
    cluster.runFor(ofSeconds(1));
    List<SimulatedNode> majority = cluster.listVoters(CATALOG).subList(0, 2);
    crashNodes(majority);

    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    coordinator
        .findNode()
        .getAdminClient()
        .execute(new AdminRequest.FinishUpgrade(listNodeIds(majority)), response::complete);

    assertThat(cluster.waitForResult(response).toString()).contains("newer topology");
    frames.stopDropping();
    majority.forEach(cluster::startNode);
  }

  @ParameterizedTest
  @ValueSource(ints = {CATALOG, SOURCE})
  void refusesRecoveryWhileMajorityRunsPreviousRelease(int groupId) {
    List<SimulatedNode> majority = cluster.listVoters(groupId).subList(0, 2);
    finishUpgradeWithout(majority);
    majority.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(5));

    assertThat(requestRecovery(groupId, false, AdminResponse.Failure.class).message())
        .contains("Restart them with the new release");

    frames.stopDropping();
    cluster.waitForFullReplication();
  }

  /** Stops {@code nodes}. Like the previous release, they then read no frame of the new version. */
  private void finishUpgradeWithout(List<SimulatedNode> nodes) {
    cluster.setAdminNode(cluster.waitForLeader(DESTINATION));
    crashNodes(nodes);
    frames.dropFrames(
        frame ->
            frame.getFormatVersion() > getFormatVersion()
                && nodes.stream().anyMatch(frame::isAddressedTo));
    cluster.finishUpgrade(listNodeIds(nodes));
  }

  private static List<Integer> listNodeIds(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getNodeId).toList();
  }
}
