package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.partition.GroupState;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that is unreachable during a recovery has records that the others lack. */
final class AbsentReplicaScenarioTest extends RecoveredHistoryScenarioBase {
  @Test
  void waitsForVoterWithOnlyCopyOfMovedHistory() {
    SimulatedNode voter = stopOnlyVoterWithHistory();

    cluster.startNode(voter);

    recoverGroups();
    finishMoves();
  }

  @Test
  void stopsWaitingForVoterThatIsRetired() {
    cluster.addNodes(1);
    SimulatedNode voter = stopOnlyVoterWithHistory();

    cluster.submitOperation(new OperationSpec.RetireNodes(List.of(voter.getNodeId())));

    recoverGroups();
    resumePartitions();
    client.expectGap(0, client.getEndOffset());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningVoterSetsAsideHistoryThatRecoveryHasOmitted(boolean installsSnapshot) {
    cluster.addNodes(1);
    SimulatedNode voter = stopOnlyVoterWithHistory();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    List<SegmentInfo> history = recoverWithoutVoter(voter);
    if (installsSnapshot) {
      appendBeyondLogTail();
    }

    cluster.startNode(voter);
    cluster.runFor(ofSeconds(5));
    frames.stopDropping();
    cluster.runFor(CHECKPOINT_DURATION);

    assertHistoryIsSetAside(voter, history);
  }

  @Test
  void returningVoterSetsAsideHistoryAfterCrashBetweenCheckpointAndDeletion() {
    cluster.addNodes(1);
    SimulatedNode voter = stopOnlyVoterWithHistory();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    List<SegmentInfo> history = recoverWithoutVoter(voter);
    appendBeyondLogTail();

    cluster.startNode(voter);
    cluster.waitUntil(() -> cluster.isCaughtUp(voter, DESTINATION));
    voter.getMachine().crashProcess();
    cluster.startNode(voter);
    cluster.runFor(CHECKPOINT_DURATION);
    frames.stopDropping();

    assertHistoryIsSetAside(voter, history);
  }

  @Test
  void returningVoterSetsAsideHistoryOfPartitionThatHasMovedOn() {
    cluster.addNodes(1);
    SimulatedNode voter = stopOnlyVoterWithHistory();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    List<SegmentInfo> history = recoverWithoutVoter(voter);
    appendBeyondLogTail();
    activateMove(1);

    cluster.startNode(voter);
    cluster.runFor(ofSeconds(5));
    frames.stopDropping();
    cluster.runFor(CHECKPOINT_DURATION);

    assertHistoryIsSetAside(voter, history);
  }

  private void assertHistoryIsSetAside(SimulatedNode voter, List<SegmentInfo> history) {
    assertThat(history)
        .isNotEmpty()
        .allSatisfy(
            segment ->
                assertThat(cluster.getDisk(voter.getNodeId()).listAllFiles())
                    .anyMatch(
                        path ->
                            path.matches(
                                ".*/%d-%d-.*[.]surplus"
                                    .formatted(
                                        client.getPartitionId(), segment.id().baseOffset()))));
    cluster.runFor(ofSeconds(6));
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
                .problems())
        .anyMatch(
            problem ->
                problem
                    .cause()
                    .contains(
                        "Node %d keeps its copy of them in diverged/set-aside"
                            .formatted(voter.getNodeId())));
  }

  @Test
  void replacedVoterExportsHistoryThatRecoveryHasOmitted() {
    cluster.addNodes(1);
    SimulatedNode voter = stopOnlyVoterWithHistory();
    List<SegmentInfo> history = recoverWithoutVoter(voter);
    cluster.waitUntil(() -> !cluster.listVoters(DESTINATION).contains(voter));
    cluster.runFor(ofSeconds(1));

    cluster.startNode(voter);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(history)
        .isNotEmpty()
        .allSatisfy(
            segment ->
                assertThat(cluster.getDisk(voter.getNodeId()).listAllFiles())
                    .anyMatch(
                        path ->
                            path.matches(
                                "diverged/.*/%020d[.]log".formatted(segment.id().baseOffset()))));
  }

  @Test
  void exportKeepsSegmentsOfUnappliedActivation() {
    SimulatedNode node = addSourceVoterToDestination();
    List<SimulatedNode> sourceVoters = new ArrayList<>(cluster.listVoters(SOURCE));
    sourceVoters.remove(node);
    sourceVoters.addFirst(node);
    cluster.transferLeadership(
        DESTINATION,
        cluster.listVoters(DESTINATION).stream()
            .filter(voter -> !voter.equals(node))
            .findFirst()
            .orElseThrow());
    GroupState destinationState = getState(DESTINATION);
    SegmentId segmentId = findPartition(SOURCE).getActiveSegment().getId();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    frames.dropFrames(
        frame ->
            frame.isAddressedTo(node)
                && (frame.hasEndpoint("raft-replication") || frame.hasEndpoint("raft-control"))
                && destinationState.findPartition(client.getPartitionId()) != null);
    loseMajorityAfter(
        sourceVoters,
        () -> {
          operationIds.add(activateMove(DESTINATION));
          cluster.runFor(ofMillis(200));
        });
    recoverGroups(SOURCE);

    cluster.startNode(node);
    cluster.waitUntil(
        () ->
            cluster.getDisk(node.getNodeId()).listAllFiles().stream()
                .anyMatch(path -> path.matches("diverged/.*/replica")));

    assertThat(ScenarioCluster.getState(node, DESTINATION).findPartition(client.getPartitionId()))
        .isNull();
    assertThat(getStore(node).getLength(segmentId)).isPositive();
    finishMoves();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsLostMembersOnlyIfTheyHaveLaterEntries(boolean acknowledgesAppends) {
    List<SimulatedNode> lostNodes = cluster.listVoters(SOURCE).subList(0, 2);
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes());
    others.removeAll(lostNodes);
    cluster.runFor(ofSeconds(1));
    long survivingEndOffset = client.getEndOffset();
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    if (acknowledgesAppends) {
      cluster.getNetwork().partition(listAddresses(lostNodes), listAddresses(others));
      client.appendBatches(3);
    } else {
      crashNodes(lostNodes);
    }
    cluster.runFor(ofSeconds(4));
    recoverGroups(SOURCE);
    resumePartitions();
    client.forgetBatchesFrom(survivingEndOffset);

    cluster.getNetwork().heal();
    lostNodes.stream().filter(node -> node.findNode() == null).forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));

    for (SimulatedNode node : lostNodes) {
      assertThat(
              cluster.getDisk(node.getNodeId()).listAllFiles().stream()
                  .anyMatch(path -> path.startsWith("diverged/") && path.endsWith(".log")))
          .isEqualTo(acknowledgesAppends);
    }
    waitForVoters(SOURCE);
  }

  @Test
  void recoversGroupThatIsRestoredBehindItsLastTerm() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    List<SimulatedDisk> backups = copyDisks(voters);
    for (int i = 1; i <= 6; i++) {
      cluster.transferLeadership(SOURCE, voters.get(i % 3));
    }
    cluster.runFor(ofSeconds(1));
    restoreDisks(voters, backups);

    recoverGroups(SOURCE);

    resumePartitions();
  }

  @Test
  void groupThatIsRestoredBehindItsLastTermReusesNoOffset() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    List<SimulatedDisk> backups = copyDisks(voters);
    long backupEndOffset = client.getEndOffset();
    for (int i = 1; i <= 6; i++) {
      cluster.transferLeadership(SOURCE, voters.get(i % 3));
    }
    client.appendBatches(1);
    cluster.runFor(ofSeconds(1));
    client.forgetBatchesFrom(backupEndOffset);

    restoreDisks(voters, backups);

    for (SimulatedNode voter : voters) {
      assertThat(client.tryAppend(voter, client.createFillerBatch()).error())
          .isNotEqualTo(LogError.NONE);
    }
    recoverGroups(SOURCE);
    resumePartitions();
  }

  @Test
  void restoredFormerMembersServeOnlyAfterRecovery() {
    List<SimulatedNode> formerVoters = cluster.listVoters(SOURCE);
    List<SimulatedDisk> backups = copyDisks(formerVoters);
    List<SimulatedNode> voters = cluster.addNodes(3);
    for (int i = 0; i < 3; i++) {
      cluster.waitForSuccess(cluster.submitReplacement(formerVoters.get(i), voters.get(i)));
    }
    crashNodes(voters);

    restoreDisks(formerVoters, backups);

    assertThat(cluster.findLeader(SOURCE)).isNull();
    recoverGroups(SOURCE);
    resumePartitions();
  }

  @Test
  void sourceThatHasLostItsSealServesOnlyAfterRecovery() {
    loseMoveInCatalogAndSource();

    assertThat(cluster.findLeader(SOURCE)).isNull();
    client.appendBatches(5);
    recoverGroups(SOURCE);
    resumePartitions();
    assertThat(findPartition(SOURCE)).isNull();
  }

  @Test
  void secondOwnerStaysClosedAfterRestartAndExportsItsRecords() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    List<SimulatedNode> destinationVoters = cluster.listVoters(DESTINATION);
    loseMoveInCatalogAndSource();

    crashNodes(destinationVoters);
    crashNodes(voters);
    voters.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(5));
    SimulatedNode leader = cluster.findLeader(SOURCE);
    destinationVoters.forEach(cluster::startNode);

    assertThat(leader).isNull();
    assertThat(requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).exportDirectories())
        .hasSize(voters.size());
    recoverGroups(SOURCE);
    resumePartitions();
    waitForVoters(SOURCE);
    assertThat(voters)
        .allSatisfy(
            voter ->
                assertThat(cluster.getDisk(voter.getNodeId()).listAllFiles())
                    .anyMatch(path -> path.matches("diverged/.*-superseded/.*/0+[.]log")));
  }

  /** The rollback loses {@code lostCount} batches before the seal, and 3 others follow it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20})
  void secondOwnerThatIsRecoveredBeforeItsClosureSetsAsideItsRecords(int lostCount) {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    cluster.runFor(ofSeconds(3));
    var snapshots = new MemorySnapshots(voters);
    client.appendBatches(lostCount);
    movePartition(DESTINATION);
    snapshots.restoreNodes(cluster);
    cluster.listNodes().stream()
        .filter(node -> !voters.contains(node))
        .forEach(cluster::isolateNode);
    SimulatedNode survivor = cluster.waitForLeader(SOURCE);
    for (int index = 0; index < 3; index++) {
      var result = cluster.waitForResult(client.sendAppend(survivor, client.createFillerBatch()));
      assertThat(result.error()).isEqualTo(LogError.NONE);
    }
    long baseOffset =
        ScenarioCluster.findReplica(survivor, SOURCE).getGroup().listStoredSegments().stream()
            .filter(segment -> segment.id().partitionId() == client.getPartitionId())
            .mapToLong(segment -> segment.id().baseOffset())
            .max()
            .orElseThrow();
    crashNodes(voters.stream().filter(voter -> !voter.equals(survivor)).toList());
    cluster.runFor(ofSeconds(3));
    cluster.getNetwork().heal();

    recoverGroups(SOURCE);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(cluster.getDisk(survivor.getNodeId()).listAllFiles())
        .anyMatch(
            path ->
                path.startsWith(
                    "diverged/set-aside/%d-%d-".formatted(client.getPartitionId(), baseOffset)));
  }

  @Test
  void survivorThatHasMissedMoveSetsNothingAside() {
    SimulatedNode survivor = cluster.listVoters(SOURCE).getFirst();
    List<SimulatedNode> lostVoters = cluster.listVoters(SOURCE).subList(1, 3);
    cluster.runFor(ofSeconds(3));
    crashNodes(List.of(survivor));
    client.appendBatches(3);
    movePartition(DESTINATION);
    crashNodes(lostVoters);
    cluster.startNode(survivor);

    recoverGroups(SOURCE);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(cluster.getDisk(survivor.getNodeId()).listAllFiles())
        .noneMatch(path -> path.startsWith("diverged/"));
  }

  @Test
  void epochThatUndetectedRollbackHasReissuedLeavesOneOwner() {
    List<SimulatedNode> silentVoters = cluster.listVoters(DESTINATION);
    cluster.runFor(ofSeconds(3));
    var snapshots = new MemorySnapshots(listVotersOfCatalogAndSource());
    movePartition(DESTINATION);
    client.appendBatches(5);
    crashNodes(silentVoters);
    snapshots.restoreNodes(cluster);
    cluster.runFor(ofSeconds(5));
    movePartition(THIRD_GROUP);

    silentVoters.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));

    recoverStoppedCatalog();
    assertThat(cluster.findLeader(THIRD_GROUP)).isNull();
    recoverGroups(THIRD_GROUP);
    resumePartitions();
  }

  private List<SimulatedNode> listVotersOfCatalogAndSource() {
    return Stream.of(CATALOG, SOURCE).flatMap(id -> cluster.listVoters(id).stream()).toList();
  }

  private void loseMoveInCatalogAndSource() {
    cluster.runFor(ofSeconds(3));
    var snapshots = new MemorySnapshots(listVotersOfCatalogAndSource());
    movePartition(DESTINATION);
    client.appendBatches(5);
    snapshots.restoreNodes(cluster);
    cluster.runFor(ofSeconds(10));
    recoverStoppedCatalog();
  }

  private void recoverStoppedCatalog() {
    assertThat(cluster.findLeader(CATALOG)).isNull();
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(10));
  }

  private List<SimulatedDisk> copyDisks(List<SimulatedNode> nodes) {
    cluster.runFor(ofSeconds(1));
    return nodes.stream().map(node -> cluster.getDisk(node.getNodeId()).copy()).toList();
  }

  private void restoreDisks(List<SimulatedNode> nodes, List<SimulatedDisk> backups) {
    crashNodes(nodes);
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).getMachine().getDataDisk().restoreFrom(backups.get(i));
      nodes.get(i).getMachine().getStateDisk().erase();
      cluster.startNode(nodes.get(i));
    }
    cluster.runFor(ofSeconds(5));
  }

  private static List<String> listAddresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.getMachine().getAddress()).toList();
  }

  /** Returns the history that only {@code voter} has. */
  private List<SegmentInfo> recoverWithoutVoter(SimulatedNode voter) {
    List<SegmentInfo> history = findPartition(DESTINATION).getRemoteHistory().getFirst().segments();
    long operationId = submitPausedRetirement(voter);
    recoverGroups();
    cluster.cancelOperation(operationId);
    resumePartitions();
    client.expectGap(0, client.getEndOffset());
    return history;
  }

  /** Begins the recovery of the source without any survivor, and returns the awaited voter. */
  private SimulatedNode stopOnlyVoterWithHistory() {
    List<SimulatedNode> sourceVoters = cluster.listVoters(SOURCE);
    SimulatedNode voter = cluster.listVoters(DESTINATION).getLast();
    frames.dropFrames(frame -> frame.isSegmentChunk() && !frame.isAddressedTo(voter));
    operationIds.add(activateMove(DESTINATION));
    cluster.runFor(ofSeconds(3));
    crashNodes(sourceVoters);
    crashNodes(List.of(voter));
    frames.stopDropping();

    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    // The controller begins to replace the voter meanwhile.
    cluster.runFor(ofSeconds(30));

    assertThat(getRecovery().awaitedGroups()).containsExactly(DESTINATION);
    return voter;
  }
}
