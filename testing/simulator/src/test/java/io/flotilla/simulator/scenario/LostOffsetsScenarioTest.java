package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery keeps the records that any log still has, and names the offsets of the others. */
final class LostOffsetsScenarioTest extends RecoveredHistoryScenarioBase {
  @Test
  void dropsEntriesThatLaterLeaderHasReplaced() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode survivor = voters.getFirst();
    cluster.runFor(ofSeconds(1));
    long endOffset = client.getEndOffset();
    cluster.isolateNode(survivor);
    var _ = client.sendAppend(survivor, client.createFillerBatch());
    cluster.runFor(ofMillis(100));
    survivor.getMachine().crashProcess();
    cluster.runFor(ofSeconds(3));
    client.appendBatches(1);
    cluster.runFor(ofSeconds(1));
    crashNodes(voters.subList(1, 3));
    cluster.getNetwork().heal();
    cluster.startNode(survivor);
    cluster.runFor(ofSeconds(3));

    recoverGroups(SOURCE);

    assertThat(findPartition(SOURCE).countRecordsFrom(0)).isEqualTo(endOffset);
    client.forgetBatchesFrom(endOffset);
    resumePartitions();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesHistoryThatNoBackupHas(boolean recoversSourceFirst) {
    restoreBackupsAroundMove(/* checkpointsRelease= */ true);
    var expected = List.of(new OffsetRange(0, client.getEndOffset()));
    if (recoversSourceFirst) {
      requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
      cluster.runFor(ofSeconds(1));
    }

    assertThat(listRanges(requestDryRun(DESTINATION).lostOffsets())).isEqualTo(expected);
    recoverGroups(recoversSourceFirst ? new int[] {DESTINATION} : new int[] {DESTINATION, SOURCE});

    assertThat(listRanges(getRecovery().lostOffsets())).isEqualTo(expected);
    resumePartitions();
    client = cluster.createTopic("later", 1).getFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReleasedHistoryThatOnlyOlderBackupOfSourceHas(boolean recoversSourceFirst) {
    restoreBackupsAroundMove(/* checkpointsRelease= */ true, /* earlySourceCount= */ 1);
    long recordCount = client.getEndOffset();

    assertThat(requestDryRun(recoversSourceFirst ? SOURCE : DESTINATION).lostOffsets()).isEmpty();
    recoverGroups(
        recoversSourceFirst ? new int[] {SOURCE, DESTINATION} : new int[] {DESTINATION, SOURCE});

    assertThat(findPartition(DESTINATION).countRecordsFrom(0)).isEqualTo(recordCount);
    assertThat(getRecovery().lostOffsets()).isEmpty();
    resumePartitions();
    client.changeProducerId();
  }

  @Test
  void keepsHistoryWhoseReleaseIsOnlyInLogOfBackup() {
    restoreBackupsAroundMove(/* checkpointsRelease= */ false);

    assertThat(requestDryRun(DESTINATION).lostOffsets()).isEmpty();
    recoverGroups(SOURCE, DESTINATION);

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    assertThat(getRecovery().lostOffsets()).isEmpty();
    resumePartitions();
    client.changeProducerId();
  }

  @Test
  void namesMovedHistoryOfLostHolder() {
    long firstOffset = loseSourceAfterCopyOfFirstBatch().getEndOffset();
    cluster.runFor(ofSeconds(10));

    assertThat(listRanges(requestDryRun(SOURCE).lostOffsets()))
        .containsExactly(new OffsetRange(0, client.getEndOffset()));
    recoverGroups(SOURCE);

    assertThat(listRanges(getRecovery().lostOffsets()))
        .containsExactly(new OffsetRange(firstOffset, client.getEndOffset()));
    client.expectGap(firstOffset, client.getEndOffset());
    finishMoves();
  }

  private AdminResponse.RecoveryPlan requestDryRun(int groupId) {
    return requestRecovery(groupId, true, AdminResponse.RecoveryPlan.class);
  }

  private static List<OffsetRange> listRanges(List<AdminResponse.LostOffsets> lostOffsets) {
    return lostOffsets.stream()
        .map(lost -> new OffsetRange(lost.startOffset(), lost.endOffset()))
        .toList();
  }

  /** The backups of the destination precede the move, and those of the source follow it. */
  private void restoreBackupsAroundMove(boolean checkpointsRelease) {
    restoreBackupsAroundMove(checkpointsRelease, /* earlySourceCount= */ 0);
  }

  /** The backups of the destination, and of {@code earlySourceCount} sources, predate the move. */
  private void restoreBackupsAroundMove(boolean checkpointsRelease, int earlySourceCount) {
    List<SimulatedNode> destinations = cluster.listVoters(DESTINATION);
    List<SimulatedNode> sources = cluster.listVoters(SOURCE);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    List<SimulatedNode> nodes = Stream.concat(destinations.stream(), sources.stream()).toList();
    int earlyCount = destinations.size() + earlySourceCount;
    List<SimulatedDisk> earlyBackups = copyDisks(nodes.subList(0, earlyCount));
    movePartition(DESTINATION);
    cluster.waitUntil(() -> getState(SOURCE).isDrained());
    if (checkpointsRelease) {
      cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    }
    List<SimulatedDisk> backups =
        Stream.concat(
                earlyBackups.stream(), copyDisks(nodes.subList(earlyCount, nodes.size())).stream())
            .toList();
    // The next start moves the state directory ahead of the backup.
    crashNodes(nodes);
    nodes.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(3));
    crashNodes(nodes);
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).getMachine().getDataDisk().restoreFrom(backups.get(i));
      cluster.startNode(nodes.get(i));
    }
    cluster.runFor(ofSeconds(5));
  }

  private List<SimulatedDisk> copyDisks(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> cluster.getDisk(node.getNodeId()).copy()).toList();
  }
}
