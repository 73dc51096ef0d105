package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves and retirements delay the last voter of a recovered group only by their copies. */
class RecoveredGroupGrowthTest extends RecoveryScenarioBase {
  private static final int MOVE_COUNT = 12;
  private static final int MOVES_BEFORE_RETIREMENT = 4;
  private static final long COPY_BYTES_PER_SECOND = 20_000;

  /** Each move adds the history of 2 s of copying. */
  private static final Duration MOVE_INTERVAL = ofMillis(1_500);

  @ParameterizedTest(name = "interfering={0}")
  @ValueSource(booleans = {false, true})
  void regainsLastVoter(boolean interfering) {
    List<String> partitions = createHistories();
    recoverWithLimitedCopyRate();
    cluster.waitUntil(() -> countVoters() == 2 && listLearnerNodeIds().size() == 1);

    for (String partition : partitions) {
      if (interfering) {
        cluster.submitOperation(new OperationSpec.Move(List.of(partition), SOURCE));
      }
      cluster.runFor(MOVE_INTERVAL);
      if (interfering && partitions.indexOf(partition) == MOVES_BEFORE_RETIREMENT - 1) {
        assertThat(countVoters()).isEqualTo(2);
        cluster.submitOperation(new OperationSpec.RetireNodes(listLearnerNodeIds()));
      }
    }
    if (!interfering) {
      assertThat(countVoters()).isEqualTo(3);
    }

    waitForVoters(SOURCE);
  }

  @Test
  void gainsNoFourthVoterIfAbandonedLearnerIsPromoted() {
    cluster.addNodes(3);
    crashNodes(cluster.listVoters(SOURCE).subList(1, 3));
    cluster.runFor(ofSeconds(3));
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    cluster.waitUntil(() -> countVoters() == 2 && listLearnerNodeIds().size() == 1);
    String controllerAddress = cluster.waitForLeader(CATALOG).getMachine().getAddress();
    List<PeerFrames.Frame> requests =
        frames.dropFrames(
            frame ->
                frame.senderAddress().equals(controllerAddress)
                    && frame.findGroupRequest() instanceof GroupRequest.MembershipRequest);
    cluster.runFor(ofSeconds(5));
    GroupRequest promotion = requests.getLast().findGroupRequest();
    cluster.submitOperation(new OperationSpec.RetireNodes(listLearnerNodeIds()));
    cluster.runFor(ofSeconds(1));

    cluster.callNode(cluster.waitForLeader(SOURCE), ControlEndpoints.GROUP, promotion);
    cluster.runFor(ofSeconds(1));
    assertThat(countVoters()).isEqualTo(3);
    frames.stopDropping();
    cluster.runFor(ofSeconds(15));
    resumePartitions();

    assertThat(countVoters()).isEqualTo(3);
  }

  @Test
  void isUnhealthyUntilLastVoterIsAdded() {
    client.appendBytes(8 * COPY_BYTES_PER_SECOND);
    recoverWithLimitedCopyRate();
    assertThat(countVoters()).isEqualTo(1);
    assertThat(isHealthy()).isFalse();

    cluster.waitUntil(() -> countVoters() == 2);
    cluster.runFor(ofSeconds(2));
    assertThat(countVoters()).isEqualTo(2);
    assertThat(isHealthy()).isFalse();

    waitForVoters(SOURCE);
    assertThat(isHealthy()).isTrue();
  }

  private boolean isHealthy() {
    return cluster
        .executeAdminRequest(new AdminRequest.GetStatus(), AdminResponse.Status.class)
        .healthy();
  }

  /** Returns the partitions of the destination, each of which has a history. */
  private List<String> createHistories() {
    client.appendBytes(8 * COPY_BYTES_PER_SECOND);
    List<ScenarioClient> clients = cluster.createTopic("moved", 3 * MOVE_COUNT);
    List<String> partitions = new ArrayList<>();
    for (ScenarioClient moved : selectClients(clients, DESTINATION)) {
      moved.appendBytes(2 * COPY_BYTES_PER_SECOND);
      partitions.add("moved:" + clients.indexOf(moved));
    }
    return partitions;
  }

  private void recoverWithLimitedCopyRate() {
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, COPY_BYTES_PER_SECOND),
        AdminResponse.SettingList.class);
    // The measured append rate, which adds to the cap, decays.
    cluster.runFor(ofSeconds(40));
    cluster.addNodes(3);
    crashNodes(cluster.listVoters(SOURCE).subList(1, 3));
    cluster.runFor(ofSeconds(3));
    recoverGroups(SOURCE);
    resumePartitions();
  }

  private int countVoters() {
    return cluster.getConfiguration(SOURCE).voters().size();
  }

  private List<Integer> listLearnerNodeIds() {
    return cluster.getConfiguration(SOURCE).learners().stream().map(Member::nodeId).toList();
  }
}
