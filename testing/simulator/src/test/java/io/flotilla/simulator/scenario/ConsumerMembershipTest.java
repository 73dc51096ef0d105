package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioConsumers.NO_MEMBER;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.simulated.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rebalance protocol, in simulated time. */
final class ConsumerMembershipTest {
  private final ScenarioCluster cluster = ScenarioCluster.createWithTopic(/* seed= */ 1, 3, 1);
  private final ScenarioConsumers consumers = new ScenarioConsumers(cluster);

  @Test
  void stableGroupSurvivesLossOfCoordinator() {
    List<MemberIdentity> members = consumers.formGroup(null);
    consumers.findCoordinator().node().getMachine().losePower();

    assertThat(consumers.renewSession(members.getFirst(), 1)).isEqualTo(GroupError.NONE);
    assertThat(consumers.syncGroup(members.getLast(), 1, "", List.of()).value().assignment())
        .asString()
        .isEqualTo("first-1");
  }

  @Test
  void waitingJoinIsRedirectedAndRebalanceResumesOnNextCoordinator() {
    List<MemberIdentity> members = consumers.formGroup(null);
    var join = consumers.startJoin(NO_MEMBER, "range");
    cluster.runFor(ofMillis(200));
    cluster.transferLeadership(1, cluster.listVoters(1).getLast());

    assertThat(cluster.waitForResult(join).error()).isEqualTo(GroupError.NOT_COORDINATOR);
    assertThat(consumers.renewSession(members.getFirst(), 1))
        .isEqualTo(GroupError.REBALANCE_IN_PROGRESS);
    assertThat(rejoinGroup(members.getFirst()).group().summary().generation()).isEqualTo(2);
  }

  @Test
  void expiredMemberIsRemovedAndCannotCommit() {
    List<MemberIdentity> members = consumers.formGroup(null);
    cluster.runFor(ofSeconds(7));
    assertThat(consumers.renewSession(members.getFirst(), 1)).isEqualTo(GroupError.NONE);
    cluster.runFor(ofSeconds(4));

    assertThat(commitOffset(members.getLast(), 1)).isEqualTo(GroupError.UNKNOWN_MEMBER_ID);
    assertThat(commitOffset(members.getFirst(), 1)).isEqualTo(GroupError.NONE);
    assertThat(rejoinGroup(members.getFirst()).group().members()).hasSize(1);
    assertThat(commitOffset(members.getFirst(), 1)).isEqualTo(GroupError.ILLEGAL_GENERATION);
    assertThat(commitOffset(members.getFirst(), 2)).isEqualTo(GroupError.REBALANCE_IN_PROGRESS);
    assertThat(commitOffset(NO_MEMBER, -1)).isEqualTo(GroupError.UNKNOWN_MEMBER_ID);
  }

  @Test
  void groupCanBeDeletedAsSoonAsItsSessionsHaveEnded() {
    for (int round = 0; round < 3; round++) {
      consumers.formGroup(null).forEach(member -> consumers.renewSession(member, 1));
      cluster.runFor(ofMillis(ScenarioConsumers.SESSION_TIMEOUT_MILLIS + 1));

      assertThat(
              consumers.executeCommand(
                  (service, callback) -> service.deleteGroup(ScenarioConsumers.GROUP_ID, callback)))
          .isEqualTo(GroupError.NONE);
    }
  }

  @Test
  void noHeartbeatSucceedsWhileRemovalAwaitsCommit() {
    MemberIdentity member = consumers.formGroup(null).getFirst();
    ScenarioConsumers.Target coordinator = consumers.findCoordinator();
    cluster.runFor(ofMillis(ScenarioConsumers.SESSION_TIMEOUT_MILLIS - 100));
    List<SimulatedProcess> followers =
        cluster.listVoters(1).stream()
            .skip(1)
            .map(node -> node.getMachine().findProcess())
            .toList();
    followers.forEach(follower -> follower.setIoStalled(true));
    cluster.runFor(ofSeconds(1));

    for (int attempt = 0; attempt < 3; attempt++) {
      GroupError error =
          consumers.callTarget(
              coordinator,
              (service, callback) ->
                  service.renewSession(ScenarioConsumers.GROUP_ID, member, 1, callback));
      assertThat(error).isEqualTo(GroupError.NOT_COORDINATOR);
    }

    followers.forEach(follower -> follower.setIoStalled(false));
    assertThat(consumers.renewSession(member, 1)).isEqualTo(GroupError.UNKNOWN_MEMBER_ID);
  }

  @Test
  void rebalanceTimeoutRemovesDynamicMemberAndKeepsStaticMember() {
    List<MemberIdentity> members = consumers.formGroup("worker");
    JoinResponse join = rejoinGroup(NO_MEMBER);

    assertThat(join.group().summary().leaderId()).isEqualTo(join.memberId());
    assertThat(join.group().members())
        .extracting(member -> member.identity().memberId())
        .containsExactly(members.getLast().memberId(), join.memberId());
  }

  @Test
  void leaderThatSendsNoAssignmentIsRemovedDespiteHeartbeats() {
    // An empty group without offsets would be deleted within a second.
    consumers.commitOffset(1);
    var leader = new MemberIdentity(rejoinGroup(NO_MEMBER).memberId(), null);
    cluster.runFor(ofSeconds(3));
    assertThat(consumers.renewSession(leader, 1)).isEqualTo(GroupError.NONE);
    cluster.runFor(ofSeconds(2));

    assertThat(getSummary().phase()).isEqualTo(GroupPhase.EMPTY);
  }

  @Test
  void rejoiningLeaderStartsRebalanceOnlyWithDifferentAssignment() {
    List<MemberIdentity> members = consumers.formGroup(null);
    MemberIdentity leader = members.getFirst();

    assertThat(rejoinGroup(leader).group().members()).hasSize(2);
    assertThat(consumers.syncGroup(leader, 1, "first-", members).error())
        .isEqualTo(GroupError.NONE);
    assertThat(consumers.renewSession(members.getLast(), 1)).isEqualTo(GroupError.NONE);

    assertThat(rejoinGroup(leader).group().summary().generation()).isEqualTo(1);
    assertThat(consumers.syncGroup(leader, 1, "second-", members).error())
        .isEqualTo(GroupError.REBALANCE_IN_PROGRESS);
    assertThat(getSummary().phase()).isEqualTo(GroupPhase.PREPARING_REBALANCE);
  }

  @ParameterizedTest
  @CsvSource({"1, STABLE", "2, PREPARING_REBALANCE"})
  void restartedStaticLeaderStartsRebalanceOnlyForUnassignedPartition(
      int partitionIndex, GroupPhase expectedPhase) {
    assignPartitionsAsNewInstance(0, 1);
    assignPartitionsAsNewInstance(partitionIndex, 0);

    assertThat(getSummary().phase()).isEqualTo(expectedPhase);
  }

  private void assignPartitionsAsNewInstance(int firstIndex, int secondIndex) {
    var leader =
        new MemberIdentity(rejoinGroup(new MemberIdentity("", "worker")).memberId(), "worker");
    // Version 0, and one topic "t" with two partitions.
    ByteBuffer assignment = ByteBuffer.allocate(21).putShort((short) 0).putInt(1);
    assignment.putShort((short) 1).put((byte) 't').putInt(2).putInt(firstIndex).putInt(secondIndex);
    Map<String, byte[]> assignments = Map.of(leader.memberId(), assignment.array());
    consumers.<SyncResponse>callCoordinator(
        (service, callback) ->
            service.syncGroup(ScenarioConsumers.GROUP_ID, leader, 1, assignments, callback));
  }

  @Test
  void fencingOfStaticMemberSurvivesLossOfCoordinator() {
    MemberIdentity predecessor = consumers.formGroup("worker").getLast();
    var successor =
        new MemberIdentity(rejoinGroup(new MemberIdentity("", "worker")).memberId(), "worker");
    consumers.findCoordinator().node().getMachine().losePower();

    assertThat(commitOffset(predecessor, 1)).isEqualTo(GroupError.FENCED_INSTANCE_ID);
    assertThat(consumers.syncGroup(successor, 1, "", List.of()).value().assignment())
        .asString()
        .isEqualTo("first-1");
  }

  @Test
  void groupUsesProtocolThatAllMembersSupport() {
    var first = consumers.startJoin(NO_MEMBER, "sticky", "range");
    var second = consumers.startJoin(NO_MEMBER, "roundrobin", "range");
    cluster.waitForResult(first);

    assertThat(cluster.waitForResult(second).value().group().summary().protocolName())
        .isEqualTo("range");
    assertThat(cluster.waitForResult(consumers.startJoin(NO_MEMBER, "sticky")).error())
        .isEqualTo(GroupError.INCONSISTENT_GROUP_PROTOCOL);
  }

  @Test
  void formerProtocolsOfMemberDoNotCount() {
    var first = consumers.startJoin(NO_MEMBER, "sticky", "range", "range");
    var second = consumers.startJoin(NO_MEMBER, "range");
    cluster.waitForResult(first);
    var member = new MemberIdentity(cluster.waitForResult(second).value().memberId(), null);
    assertThat(cluster.waitForResult(consumers.startJoin(member, "roundrobin")).error())
        .isEqualTo(GroupError.INCONSISTENT_GROUP_PROTOCOL);

    var rejoin = consumers.startJoin(member, "sticky");
    cluster.runFor(ofMillis(200));
    assertThat(cluster.waitForResult(consumers.startJoin(NO_MEMBER, "range")).error())
        .isEqualTo(GroupError.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(cluster.waitForResult(rejoin).value().group().summary().protocolName())
        .isEqualTo("sticky");
  }

  private JoinResponse rejoinGroup(MemberIdentity member) {
    return cluster.waitForResult(consumers.startJoin(member, "range")).value();
  }

  private GroupError commitOffset(MemberIdentity member, int generation) {
    return consumers.executeCommand(consumers.createCommit(member, generation, 1));
  }

  private GroupSummary getSummary() {
    return consumers.describeGroup().value().summary();
  }
}
