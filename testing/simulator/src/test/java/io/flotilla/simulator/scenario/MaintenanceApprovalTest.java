package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.runtime.Lane;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Maintenance approves a stop only if a current majority with intact segments remains. */
class MaintenanceApprovalTest extends ScenarioBase {
  private SimulatedNode leader;
  private SimulatedNode follower;
  private SimulatedNode affected;

  @BeforeEach
  void selectVoters() {
    leader = cluster.waitForLeader(SOURCE);
    List<SimulatedNode> followers =
        cluster.listVoters(SOURCE).stream().filter(node -> !node.equals(leader)).toList();
    follower = followers.getFirst();
    affected = followers.getLast();
  }

  @Test
  void refusesWhileAnotherVoterRepairsSegment() {
    startBlockedRepair();

    assertRefusal(leader);
    assertThat(findPendingReason(affected, false)).contains("catching up");

    frames.stopDropping();
    cluster.runFor(ofSeconds(15));
    assertThat(findPendingReason(affected, false)).isNull();
    setMaintenance(leader, true, AdminResponse.Maintenance.class);
    // The final read has no retry, so it must not overlap the handover.
    cluster.waitUntil(() -> !leader.equals(client.findLeader()));
  }

  @Test
  void electionDoesNotMakeLaggingVoterCurrent() {
    frames.dropFrames(frame -> frame.lane() != Lane.CONTROL && frame.isAddressedTo(affected));
    client.appendBytes(100);
    cluster.runFor(ofSeconds(3));

    cluster.transferLeadership(SOURCE, follower);
    for (int step = 0; step < 10; step++) {
      assertThat(findPendingReason(affected, false)).contains("catching up");
      cluster.runFor(ofMillis(100));
    }
    cluster.transferLeadership(SOURCE, leader);
    assertRefusal(follower);
    frames.stopDropping();
  }

  @Test
  void approvesRightAfterElectionWhenAllVotersAreCurrent() {
    cluster.transferLeadership(SOURCE, follower);
    cluster.runFor(ofMillis(20));

    setMaintenance(leader, true, AdminResponse.Maintenance.class);
  }

  @Test
  void refusesRepetitionAfterAnotherVoterHasFailed() {
    setMaintenance(follower, true, AdminResponse.Maintenance.class);
    affected.getMachine().crashProcess();
    cluster.runFor(ofSeconds(3));

    assertRefusal(follower);
    cluster.startNode(affected);
  }

  @Test
  void repetitionStaysPendingWhileAnotherVoterLags() {
    setMaintenance(follower, true, AdminResponse.Maintenance.class);
    frames.dropFrames(frame -> frame.lane() != Lane.CONTROL && frame.isAddressedTo(affected));
    client.appendBytes(100);
    cluster.runFor(ofSeconds(3));

    assertThat(findPendingReason(follower, true)).contains("group " + SOURCE);

    frames.stopDropping();
    cluster.runFor(ofSeconds(3));
    assertThat(findPendingReason(follower, true)).isNull();
  }

  @Test
  void refusesBesideFullVoterUnlessGroupRefusesAppendsAlready() {
    affected.setAvailableBytes(affected.getReserveBytes() * 3 / 4);
    cluster.runFor(ofSeconds(3));
    assertRefusal(follower);

    follower.setAvailableBytes(follower.getReserveBytes() * 3 / 4);
    cluster.runFor(ofSeconds(3));
    setMaintenance(follower, true, AdminResponse.Maintenance.class);
    List.of(affected, follower).forEach(node -> node.setAvailableBytes(1L << 40));
  }

  @Test
  void refusesRepairingVoterBesideFullVoter() {
    startBlockedRepair();
    follower.setAvailableBytes(follower.getReserveBytes() * 3 / 4);
    cluster.runFor(ofSeconds(3));
    client.appendBytes(100);

    assertRefusal(affected);
    follower.setAvailableBytes(1L << 40);
    frames.stopDropping();
  }

  private void startBlockedRepair() {
    client.appendBytes(2L * cluster.getTuning().segmentBytes());
    cluster.runFor(ofSeconds(15));
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    affected.getMachine().crashProcess();
    cluster
        .getDisk(affected.getNodeId())
        .loseFile(client.listSegmentFiles(affected.getNodeId()).getFirst());
    cluster.startNode(affected);
    cluster.runFor(ofSeconds(3));
  }

  private void assertRefusal(SimulatedNode node) {
    assertThat(setMaintenance(node, true, AdminResponse.Failure.class).message())
        .contains("group " + SOURCE, "without a quorum");
  }

  private String findPendingReason(SimulatedNode node, boolean enabled) {
    return setMaintenance(node, enabled, AdminResponse.Maintenance.class).pendingReason();
  }
}
