package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.fault.LiveBackup;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters of a group are restored from backups that were taken while they ran. */
final class LiveBackupScenarioTest extends RecoveryScenarioBase {
  private List<SimulatedNode> voters;
  private List<SimulatedDisk> earlyCopies;
  private long earlyEndOffset;

  /** Each backup has some files from this time, and the others from the time of the restore. */
  @BeforeEach
  void beginBackups() {
    voters = cluster.listVoters(SOURCE);
    client.appendBytes(2L * cluster.getTuning().segmentBytes());
    while (findPartition(SOURCE).getActiveSegment() == null) {
      client.appendBatches(1);
    }
    cluster.runFor(CHECKPOINT_DURATION);
    earlyCopies = copyDisks();
    earlyEndOffset = client.getEndOffset();
  }

  @Test
  void storesNewAppendsIfSegmentsAreAheadOfLogs() {
    appendAndCheckpoint();
    restoreBackups(path -> !path.startsWith("segments/"), /* erasesState= */ true);
    client.forgetBatchesFrom(earlyEndOffset);
    recoverSource();

    appendAndCheckpoint();

    voters.forEach(voter -> assertLocalCopyIsComplete(voter, SOURCE));
    assertThat(voters)
        .allMatch(
            voter ->
                voter.getMachine().getDataDisk().listAllFiles().stream()
                    .anyMatch(path -> path.endsWith(".surplus")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversSegmentsThatAreBehindTheirManifests(boolean erasesState) {
    appendAndCheckpoint();
    restoreBackups(path -> path.startsWith("segments/"), erasesState);

    recoverSource();

    client.expectGap(earlyEndOffset, client.getEndOffset());
  }

  @Test
  void takesBytesThatSurvivorLacksFromAnotherBackup() {
    appendAndCheckpoint();
    SimulatedNode survivor =
        Collections.min(voters, Comparator.comparingInt(SimulatedNode::getNodeId));
    List<SimulatedDisk> lateCopies = copyDisks();
    int index = voters.indexOf(survivor);
    lateCopies.set(index, earlyCopies.get(index));
    earlyCopies = lateCopies;
    restoreBackups(path -> path.startsWith("segments/"), /* erasesState= */ false);

    assertThat(requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).node())
        .isEqualTo(survivor.getNodeId());
    recoverSource();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSegmentFilesThatAreAheadOfInventory(boolean erasesState) {
    appendAndCheckpoint();
    restoreBackups(path -> path.startsWith("segments/inventory"), erasesState);

    recoverSource();
  }

  @Test
  void repairsCorruptSurvivorFromAnotherBackup() throws IOException {
    SegmentId id = findPartition(SOURCE).getClosedSegments().getFirst().id();
    restoreBackups(_ -> false, /* erasesState= */ false);
    int survivorId = requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).node();
    String path = cluster.getNode(survivorId).findNode().getSegmentStore().findPath(id);
    cluster.getDisk(survivorId).flipBit(path, SegmentStore.FILE_HEADER_BYTES + 30, 0);

    // No learner on another backup's node may supply the bytes.
    frames.dropFrames(frame -> frame.findGroupRequest() instanceof GroupRequest.AddLearner);
    recoverGroups(SOURCE);
    cluster.runFor(ofSeconds(5));

    client.assertCompleteLog(client::findLeader);
    frames.stopDropping();
    resumePartitions();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void setsAsideSegmentsOfBackupsThatEmptyRestartCannotUse(boolean hasDamagedManifests)
      throws IOException {
    List<String> expectedPaths =
        client.listSegmentFiles(voters.getFirst().getNodeId()).stream()
            .map(path -> path.replace("segments/", "diverged/set-aside/") + ".surplus")
            .toList();
    restoreBackups(_ -> false, /* erasesState= */ false);
    crashNodes(voters);
    if (hasDamagedManifests) {
      for (SimulatedNode voter : voters) {
        cluster
            .getDisk(voter.getNodeId())
            .loseFileSuffix("replicas/group-" + SOURCE + ".manifest.lost", 1);
        cluster.startNode(voter);
      }
    }
    cluster.runFor(ofSeconds(3));

    recoverGroups(SOURCE);
    voters.stream().filter(voter -> voter.findNode() == null).forEach(cluster::startNode);
    resumePartitions();
    waitForVoters(SOURCE);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(expectedPaths).isNotEmpty();
    assertThat(cluster.getDisk(voters.getFirst().getNodeId()).listAllFiles())
        .containsAll(expectedPaths);
    client.forgetBatchesFrom(0);
  }

  /** The WALs no longer have the entries that follow the manifests. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversSegmentsThatAreAheadOfTheirManifests(boolean hasEarlyInventory) {
    client.appendBytes(cluster.getTuning().maxCheckpointWalBytes());
    appendAndCheckpoint();
    restoreBackups(
        path ->
            path.startsWith("replicas/")
                || (hasEarlyInventory && path.startsWith("segments/inventory")),
        /* erasesState= */ false);

    recoverSource();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void startsIfManifestPrecedesSnapshotThatWalFollows(int laterBatchCount, boolean erasesState) {
    SimulatedNode follower = voters.getLast();
    SimulatedMachine machine = follower.getMachine();
    machine.crashProcess();
    appendBeyondLogTail();
    SimulatedDisk earlyCopy = machine.getDataDisk().copy();
    cluster.startNode(follower);
    cluster.waitUntil(() -> cluster.isCaughtUp(follower, SOURCE));
    client.appendBatches(laterBatchCount);
    cluster.runFor(ofMillis(300));
    machine.crashProcess();
    SimulatedDisk disk = machine.getDataDisk();
    disk.restoreFrom(
        LiveBackup.replaceFiles(disk.copy(), earlyCopy, path -> path.startsWith("replicas/")));
    if (erasesState) {
      machine.getStateDisk().erase();
    }

    cluster.startNode(follower);

    cluster.waitForFullReplication();
    assertThat(
            cluster.getEventCount(
                "The node has lost synced writes, and its replicas will be rebuilt"))
        .isOne();
  }

  /** The last appends are only in the WALs, whose heads name files that have been recycled. */
  @Test
  void replaysLogWhoseFirstFilesAreMissing() {
    client.appendBytes(cluster.getTuning().maxCheckpointWalBytes());
    appendAndCheckpoint();
    client.appendBatches(3);
    restoreBackups(path -> path.startsWith("wal/head"), /* erasesState= */ false);

    recoverSource();
  }

  @Test
  void recoversOnlyBackupsOfMembersThatCatalogBackupLacks() {
    List<SimulatedNode> catalogVoters = cluster.listVoters(CATALOG);
    List<SimulatedDisk> catalogBackups =
        catalogVoters.stream().map(node -> node.getMachine().getDataDisk().copy()).toList();
    List<SimulatedNode> formerVoters = voters;
    voters = cluster.addNodes(3);
    for (int i = 0; i < 3; i++) {
      cluster.waitForSuccess(cluster.submitReplacement(formerVoters.get(i), voters.get(i)));
    }
    crashNodes(formerVoters);
    restoreBackups(_ -> false, /* erasesState= */ false, () -> crashNodes(catalogVoters));
    for (int i = 0; i < 3; i++) {
      catalogVoters.get(i).getMachine().getDataDisk().restoreFrom(catalogBackups.get(i));
      cluster.startNode(catalogVoters.get(i));
    }
    cluster.runFor(ofSeconds(3));

    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(5));
    requestRecovery(1, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(5));

    AdminResponse.RecoveryPlan plan =
        requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);
    assertThat(plan.hasReplica()).isTrue();
    assertThat(plan.lostNodes()).isEmpty();
    recoverSource();
  }

  private void appendAndCheckpoint() {
    client.appendBytes(2L * cluster.getTuning().segmentBytes());
    cluster.runFor(CHECKPOINT_DURATION);
  }

  private List<SimulatedDisk> copyDisks() {
    return new ArrayList<>(
        voters.stream().map(voter -> voter.getMachine().getDataDisk().copy()).toList());
  }

  private void restoreBackups(Predicate<String> isEarlyPath, boolean erasesState) {
    restoreBackups(isEarlyPath, erasesState, () -> {});
  }

  private void restoreBackups(
      Predicate<String> isEarlyPath, boolean erasesState, Runnable beforeStart) {
    List<SimulatedDisk> lateCopies = copyDisks();
    // Advances the markers beyond the backups.
    client.appendFillerBatches(1);
    cluster.runFor(ofSeconds(1));
    crashNodes(voters);
    beforeStart.run();
    for (int i = 0; i < voters.size(); i++) {
      SimulatedMachine machine = voters.get(i).getMachine();
      machine
          .getDataDisk()
          .restoreFrom(LiveBackup.replaceFiles(lateCopies.get(i), earlyCopies.get(i), isEarlyPath));
      if (erasesState) {
        machine.getStateDisk().erase();
      }
      cluster.startNode(voters.get(i));
    }
    client.changeProducerId();
    cluster.runFor(ofSeconds(3));
  }

  private void recoverSource() {
    assertThat(cluster.findLeader(SOURCE)).isNull();
    recoverGroups(SOURCE);
    resumePartitions();
    waitForVoters(SOURCE);
  }
}
