package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader keeps the log that follows a snapshot until the receiver has caught up. */
class CatchUpScenarioTest extends ScenarioBase {
  @Test
  void learnerNeedsOneSnapshotAlthoughItsTransferOutlastsLogTail() {
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    long initialSnapshotCount = getSnapshotCount();
    List<PeerFrames.Frame> offers =
        frames.recordFrames(
            frame -> frame.hasEndpoint("capture-snapshot") && frame.isAddressedTo(learner));
    // The history is small, so the second offer has the snapshot.
    List<PeerFrames.Frame> snapshotRequests =
        frames.dropFrames(frame -> frame.hasEndpoint("transfer.blob") && offers.size() >= 2);
    long operationId = cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), learner);
    cluster.waitUntil(() -> !snapshotRequests.isEmpty());

    client.appendBytes(cluster.getTuning().logTailBytes());
    cluster.runFor(ofMillis(200));
    frames.stopDropping();
    cluster.waitForSuccess(operationId);

    assertThat(getSnapshotCount() - initialSnapshotCount).isEqualTo(1);
    assertThat(offers).hasSize(2);

    // The extension has ended, so the same volume now exceeds the log tail.
    cluster.isolateNode(learner);
    client.appendBytes(cluster.getTuning().logTailBytes());
    cluster.runFor(ofMillis(200));
    cluster.getNetwork().heal();
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, SOURCE));
    assertThat(getSnapshotCount() - initialSnapshotCount).isEqualTo(2);
  }

  @Test
  void learnerStartsNextRoundSoonAfterDeletionOfCapturedSegment() {
    ScenarioClient deleted = selectClients(cluster.createTopic("deleted", 3), SOURCE).getFirst();
    deleted.appendBatches(5);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    List<PeerFrames.Frame> rangeRequests =
        frames.dropFrames(frame -> frame.hasEndpoint("transfer.ranges"));
    long operationId = cluster.submitReplacement(voters.getLast(), learner);
    cluster.waitUntil(() -> !rangeRequests.isEmpty());

    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic("deleted", null), AdminResponse.TopicDeleted.class);
    cluster.waitUntil(
        () -> voters.stream().noneMatch(voter -> hasSegment(voter, deleted.getPartitionId())));
    long initialSnapshotCount = getSnapshotCount();
    frames.stopDropping();

    assertThat(
            cluster.measureDuration(
                () -> cluster.waitUntil(() -> getSnapshotCount() > initialSnapshotCount)))
        .isLessThan(ofSeconds(4));
    cluster.waitForSuccess(operationId);
  }

  @Test
  void learnerCatchesUpAtLowCapWhileRetentionDeletesItsBacklog() {
    ScenarioClient busy = selectClients(cluster.createTopic("busy", 3), SOURCE).getFirst();
    cluster.setRetentionBytes("busy", 1_000_000);
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, 100_000L),
        AdminResponse.SettingList.class);
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    // About 200 KB/s.
    Runnable appendForSecond =
        () -> {
          for (int i = 0; i < 200; i++) {
            var _ = busy.sendAppend(busy.findLeader(), busy.createFillerBatch());
            cluster.runFor(ofMillis(5));
          }
        };
    IntStream.range(0, 15).forEach(_ -> appendForSecond.run());

    cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), learner);
    for (int second = 0; second < 60 && !cluster.listVoters(SOURCE).contains(learner); second++) {
      appendForSecond.run();
    }

    assertThat(cluster.listVoters(SOURCE)).contains(learner);
  }

  @ParameterizedTest(name = "leaderLost={0}")
  @ValueSource(booleans = {false, true})
  void transferCapAppliesOnlyWhileQuorumDoesNotWaitForVoter(boolean leaderLost) {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode lagging = voters.getLast();
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, 1024L),
        AdminResponse.SettingList.class);
    cluster.runFor(ofSeconds(1));
    cluster.isolateNode(lagging);
    appendBeyondLogTail();
    // The measured append rate, which adds to the cap, decays.
    cluster.runFor(ofSeconds(90));
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.isCaughtUp(lagging, SOURCE)).isFalse();

    voters.get(leaderLost ? 0 : 1).getMachine().losePower();

    assertThat(cluster.measureDuration(() -> client.appendBatches(1))).isLessThan(ofSeconds(10));
  }

  @Test
  void statusSuggestsNoRecoveryWhileQuorumWaitsForCatchUp() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode lagging = voters.getLast();
    cluster.isolateNode(lagging);
    appendBeyondLogTail();
    frames.dropFrames(frame -> frame.hasEndpoint("transfer.ranges"));
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(3));
    voters.getFirst().getMachine().losePower();
    cluster.runFor(ofSeconds(10));

    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
                .problems())
        .filteredOn(problem -> problem.cause().startsWith("No leader in group " + SOURCE))
        .singleElement()
        .satisfies(
            problem -> {
              assertThat(problem.cause()).contains("remaining_bytes=");
              assertThat(problem.nextCommand()).doesNotContain("recover");
            });
    frames.stopDropping();
    client.appendBatches(1);
  }

  private static boolean hasSegment(SimulatedNode node, int partitionId) {
    return node.findNode().getSegmentStore().listSegments().stream()
        .anyMatch(segmentId -> segmentId.partitionId() == partitionId);
  }

  private long getSnapshotCount() {
    return cluster.getEventCount("Installed a snapshot");
  }
}
