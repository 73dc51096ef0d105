package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupClientTest {
  private static final Endpoint<Endpoint.Empty, GroupResponse> ENDPOINT =
      Endpoint.create("test", Lane.CONTROL, Endpoint.Empty.class, GroupResponse.class);
  private static final GroupResponse ACCEPTED = new GroupResponse.Accepted();
  private static final int GROUP_ID = 1;

  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final List<Integer> askedNodeIds = new ArrayList<>();
  private final List<Integer> leaderCallerIds = new ArrayList<>();

  /** The leader according to each node, by node ID. */
  private final int[] leaderNodeIds = new int[6];

  private final List<Messenger> messengers = new ArrayList<>();
  private long responseDelayNanos;
  private GroupClient client;

  /** Nodes 1 to 3 are members, node 4 is missing from the topology, and node 5 is the caller. */
  @BeforeEach
  void startNodes() {
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      startNode(nodeId);
    }
    var group = new Topology.Group(GROUP_ID, List.of(1, 2, 3), List.of());
    client.setTopology(
        new Topology(
            1, List.of(), List.of(), List.of(group), 2, 0, AccessPolicy.EMPTY, 0, List.of()));
  }

  @Test
  void hintOutsideTopologyIsFollowedAndCached() {
    Arrays.fill(leaderNodeIds, 4);
    assertThat(callLeader()).isEqualTo(ACCEPTED);
    assertThat(callLeader()).isEqualTo(ACCEPTED);
    assertThat(askedNodeIds).containsExactly(1, 4, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callReachesSuccessorOfFailedLeader(boolean silent) {
    Arrays.fill(leaderNodeIds, 1);
    client.setLeaderHint(GROUP_ID, 1);
    if (silent) {
      machines.getFirst().losePower();
    } else {
      machines.getFirst().crashProcess();
    }
    // Node 2 keeps its stale hint.
    simulation.schedule(MILLISECONDS.toNanos(400), () -> leaderNodeIds[3] = 3);

    assertThat(callLeader()).isEqualTo(ACCEPTED);
    assertThat(client.getLeaderHint(GROUP_ID)).isEqualTo(3);
  }

  @Test
  void memberForwardsCallToUnreachableLeader() {
    Arrays.fill(leaderNodeIds, 1);
    messengers.getLast().setAddressFilter(address -> !address.equals(TestCluster.getAddress(1)));
    assertThat(callLeader()).isEqualTo(ACCEPTED);
    assertThat(askedNodeIds).containsOnlyOnce(1);
    assertThat(client.getLeaderHint(GROUP_ID)).isEqualTo(1);
  }

  @Test
  void memberForwardsCallToLeaderWhoseOwnFramesArrive() {
    Arrays.fill(leaderNodeIds, 1);
    simulation
        .getNetwork()
        .partitionOneWay(List.of(TestCluster.getAddress(5)), List.of(TestCluster.getAddress(1)));
    machines
        .getFirst()
        .findProcess()
        .scheduleRepeatedly(
            MILLISECONDS.toNanos(50),
            () -> messengers.getFirst().send(5, ENDPOINT, new Endpoint.Empty()));
    assertThat(callLeader()).isEqualTo(ACCEPTED);
  }

  @Test
  void slowLeaderIsHeardWithoutRepetition() {
    Arrays.fill(leaderNodeIds, 1);
    responseDelayNanos = MILLISECONDS.toNanos(400);
    assertThat(callLeader()).isEqualTo(ACCEPTED);
    // Node 2 forwards one copy, because the link to a silent leader can be down.
    assertThat(leaderCallerIds).containsExactly(5, 2);
  }

  @Test
  void circularHintsBackOffAndDoNotHideThirdMember() {
    leaderNodeIds[1] = 2;
    leaderNodeIds[2] = 1;
    assertThat(callLeader()).isNull();
    assertThat(askedNodeIds).hasSizeLessThan(100).contains(3);
  }

  private GroupResponse callLeader() {
    List<GroupResponse> responses = new ArrayList<>();
    client.call(GROUP_ID, ENDPOINT, new Endpoint.Empty(), SECONDS.toNanos(1), responses::add);
    simulation.runFor(SECONDS.toNanos(3));
    assertThat(responses).hasSize(1);
    return responses.getFirst();
  }

  private void startNode(int nodeId) {
    machines.add(simulation.createMachine(TestCluster.getAddress(nodeId)));
    SimulatedProcess process = machines.getLast().startProcess();
    Messenger messenger = Messenger.create(nodeId, TestCluster.getAddress(nodeId), process);
    messenger.setClusterId(1);
    messengers.add(messenger);
    IntStream.rangeClosed(1, 5).forEach(id -> messenger.setAddress(id, TestCluster.getAddress(id)));
    messenger.serve(
        ENDPOINT,
        (senderNodeId, _, responder) -> {
          askedNodeIds.add(nodeId);
          if (leaderNodeIds[nodeId] == nodeId) {
            leaderCallerIds.add(senderNodeId);
            process.schedule(responseDelayNanos, () -> responder.accept(ACCEPTED));
          } else {
            responder.accept(new GroupResponse.NotLeader(leaderNodeIds[nodeId]));
          }
        });
    client = new GroupClient(messenger, process, ClusterTuning.createDefault());
  }
}
