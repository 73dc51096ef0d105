package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.runtime.Lane;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedIoExecutor;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow disks, maintenance, settings, scrubs and the list of problems. */
class MaintenanceScenarioTest extends ScenarioBase {
  private static final Latency FAST_DISK = new Latency(20_000, 500_000);
  private static final Latency SLOW_DISK = new Latency(60_000_000, 120_000_000);
  private static final String EVENT_OF_COMMAND = "Catalog command applied";

  @ParameterizedTest(name = "outgoingLost={0}")
  @ValueSource(booleans = {false, true})
  void learnerWithSlowDiskReplacesOnlyALostVoter(boolean outgoingLost) {
    SimulatedNode outgoing = cluster.listVoters(SOURCE).getLast();
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    client.startLoad();
    SimulatedIoExecutor wal =
        learner.getMachine().findProcess().getIoExecutors().stream()
            .filter(executor -> executor.getName().equals("wal"))
            .findFirst()
            .orElseThrow();
    wal.setLatency(new Latency(30_000_000, 40_000_000));
    long operationId = cluster.submitReplacement(outgoing, learner);
    cluster.runFor(ofSeconds(6));
    setDiskLatency(outgoing, new Latency(20_000_000, 20_000_000));
    cluster.runFor(ofSeconds(1));
    setDiskLatency(outgoing, FAST_DISK);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getOperation(operationId).blockedReason()).contains("slow_disk_threshold");
    assertThat(cluster.listVoters(SOURCE)).contains(outgoing).doesNotContain(learner);

    if (outgoingLost) {
      outgoing.getMachine().losePower();
    } else {
      wal.setLatency(FAST_DISK);
    }

    cluster.waitUntil(() -> cluster.listVoters(SOURCE).contains(learner));
  }

  @Test
  void singleSlowWritesOfBusyDiskMoveNoLeadership() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), SOURCE).getFirst();
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    for (int millis = 0; millis < 7000; millis++) {
      setDiskLatency(
          leader,
          millis % 400 == 0 ? new Latency(30_000_000, 30_000_000) : new Latency(500_000, 500_000));
      var _ = other.sendAppend(leader, other.createFillerBatch());
      cluster.runFor(ofMillis(1));
    }

    assertThat(getNodeState(leader)).isEqualTo(AdminResponse.NodeState.UP);
    assertThat(cluster.waitForLeader(SOURCE)).isEqualTo(leader);
  }

  @Test
  void movesLeadershipOffSlowDiskAndRecoversOnce() {
    SimulatedNode slow = cluster.waitForLeader(SOURCE);
    client.startLoad();
    setDiskLatency(slow, SLOW_DISK);
    cluster.runFor(ofSeconds(7));
    assertThat(getNodeState(slow)).isEqualTo(AdminResponse.NodeState.DEGRADED);
    assertThat(cluster.waitForLeader(SOURCE)).isNotEqualTo(slow);
    assertThat(listProblemKinds()).contains(AdminResponse.ProblemKind.SLOW_DISK);

    long commandCount = cluster.getEventCount(EVENT_OF_COMMAND);
    for (int round = 0; round < 4; round++) {
      setDiskLatency(slow, FAST_DISK);
      cluster.runFor(ofSeconds(8));
      setDiskLatency(slow, SLOW_DISK);
      cluster.runFor(ofSeconds(3));
    }
    assertThat(cluster.getEventCount(EVENT_OF_COMMAND)).isEqualTo(commandCount);

    setDiskLatency(slow, FAST_DISK);
    cluster.runFor(ofSeconds(33));
    assertThat(getNodeState(slow)).isEqualTo(AdminResponse.NodeState.UP);
  }

  @Test
  void outgoingVoterDoesNotGetLeadershipBackFromDegradedNodes() {
    SimulatedNode outgoing = cluster.waitForLeader(SOURCE);
    List<SimulatedNode> slowNodes =
        cluster.listVoters(SOURCE).stream().filter(node -> !node.equals(outgoing)).toList();
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    client.startLoad();
    slowNodes.forEach(node -> setDiskLatency(node, new Latency(30_000_000, 40_000_000)));
    cluster.runFor(ofSeconds(7));
    assertThat(slowNodes).allMatch(node -> getNodeState(node) == AdminResponse.NodeState.DEGRADED);
    long electionCount = cluster.getEventCount("Leading");

    cluster.waitForSuccess(cluster.submitReplacement(outgoing, spare));

    assertThat(cluster.getEventCount("Leading") - electionCount).isBetween(1L, 8L);
    slowNodes.forEach(node -> setDiskLatency(node, FAST_DISK));
  }

  /** A new controller has no report, and here gets none from the successor for 600 ms. */
  @Test
  void outgoingVoterDoesNotGetLeadershipBackBeforeItsSuccessorReports() {
    SimulatedNode outgoing = cluster.waitForLeader(Topology.CATALOG_GROUP_ID);
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    List<SimulatedNode> slowNodes =
        cluster.listVoters(Topology.CATALOG_GROUP_ID).stream()
            .filter(node -> !node.equals(outgoing))
            .toList();
    ScenarioClient load = selectClients(cluster.createTopic("other", 3), 1).getFirst();
    load.startLoad();
    slowNodes.forEach(node -> setDiskLatency(node, new Latency(30_000_000, 40_000_000)));
    cluster.runFor(ofSeconds(7));
    assertThat(slowNodes).allMatch(node -> getNodeState(node) == AdminResponse.NodeState.DEGRADED);
    Map<Long, Long> startNanosByElection = new HashMap<>();
    frames.dropFrames(
        frame -> {
          long nowNanos = cluster.getSimulation().getNanoTime();
          long startNanos =
              startNanosByElection.computeIfAbsent(cluster.getEventCount("Leading"), _ -> nowNanos);
          return frame.hasEndpoint("report")
              && frame.senderAddress().equals(spare.getMachine().getAddress())
              && nowNanos - startNanos < ofMillis(600).toNanos();
        });
    long electionCount = cluster.getEventCount("Leading");

    cluster.waitForSuccess(cluster.submitReplacement(outgoing, spare));

    assertThat(cluster.getEventCount("Leading") - electionCount).isBetween(1L, 8L);
    frames.stopDropping();
    load.stopLoad();
    slowNodes.forEach(node -> setDiskLatency(node, FAST_DISK));
  }

  @Test
  void retiredNodeWithEmptyDiskStaysRetiredUntilItIsReinstated() {
    SimulatedNode node = cluster.waitForLeader(SOURCE);
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    cluster.waitForSuccess(cluster.submitReplacement(node, spare));
    node.getMachine().crashProcess();
    node.getMachine().getDataDisk().erase();
    cluster.startNode(node);
    cluster.runFor(ofSeconds(5));
    assertThat(getNodeState(node)).isEqualTo(AdminResponse.NodeState.RETIRED);

    cluster.executeAdminRequest(
        new AdminRequest.ReinstateNodes(List.of(node.getNodeId())), AdminResponse.Status.class);
    assertThat(getNodeState(node)).isEqualTo(AdminResponse.NodeState.UP);
    cluster.waitForSuccess(cluster.submitReplacement(spare, node));
  }

  @Test
  void ignoresEquallySlowDisksAndShortStalls() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    client.startLoad();
    setDiskLatency(voters.getLast(), SLOW_DISK);
    cluster.runFor(ofMillis(1500));
    voters.forEach(node -> setDiskLatency(node, SLOW_DISK));
    cluster.runFor(ofSeconds(10));
    assertThat(voters).allMatch(node -> getNodeState(node) == AdminResponse.NodeState.UP);
    voters.forEach(node -> setDiskLatency(node, FAST_DISK));
  }

  @Test
  void appliesSlowDiskThreshold() {
    setSetting(ClusterSetting.SLOW_DISK_THRESHOLD, 5000L);
    SimulatedNode slow = cluster.listVoters(SOURCE).getLast();
    client.startLoad();
    setDiskLatency(slow, SLOW_DISK);
    cluster.runFor(ofSeconds(8));
    assertThat(getNodeState(slow)).isEqualTo(AdminResponse.NodeState.UP);
    setSetting(ClusterSetting.SLOW_DISK_THRESHOLD, null);
    cluster.runFor(ofSeconds(5));
    assertThat(getNodeState(slow)).isEqualTo(AdminResponse.NodeState.DEGRADED);
  }

  @Test
  void keepsReplicasOfNodeInMaintenanceAndAppliesDeadNodeDelay() {
    SimulatedNode node = cluster.waitForLeader(SOURCE);
    setSetting(ClusterSetting.DEAD_NODE_DELAY, 3000L);
    setMaintenance(node, true, AdminResponse.Maintenance.class);
    cluster.runFor(ofSeconds(1));
    assertThat(cluster.waitForLeader(SOURCE)).isNotEqualTo(node);
    assertThat(setMaintenance(node, true, AdminResponse.Maintenance.class).pendingReason())
        .isNull();
    assertThat(
            setMaintenance(cluster.waitForLeader(SOURCE), true, AdminResponse.Failure.class)
                .message())
        .contains("group " + SOURCE, "flotilla node maintenance stop " + node.getNodeId());

    node.getMachine().crashProcess();
    cluster.runFor(ofSeconds(15));
    assertThat(cluster.listVoterNodeIds(SOURCE)).contains(node.getNodeId());
    assertThat(getNodeState(node)).isEqualTo(AdminResponse.NodeState.MAINTENANCE);

    assertThat(setMaintenance(node, false, AdminResponse.Maintenance.class).pendingReason())
        .contains("is down");
    cluster.runFor(ofSeconds(8));
    assertThat(cluster.listVoterNodeIds(SOURCE)).doesNotContain(node.getNodeId());
  }

  @Test
  void takesOneZoneIntoMaintenanceAtATime() {
    for (int groupId : List.of(CATALOG, SOURCE, DESTINATION)) {
      List<SimulatedNode> voters = cluster.listVoters(groupId);
      voters.getFirst().setZone("a");
      voters.getLast().setZone("b");
    }
    List<SimulatedNode> zoneNodes =
        Stream.of(CATALOG, SOURCE, DESTINATION).map(cluster::waitForLeader).toList();
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.runFor(ofSeconds(5));
    assertThat(setZoneMaintenance("c", true, AdminResponse.Failure.class).message())
        .contains("No node is in zone 'c'");

    cluster.transferLeadership(SOURCE, zoneNodes.get(1));
    cluster.runFor(ofSeconds(1));
    assertThat(setZoneMaintenance("a", true, AdminResponse.Maintenance.class).nodes())
        .containsExactlyInAnyOrderElementsOf(
            zoneNodes.stream().map(SimulatedNode::getNodeId).toList());
    cluster.runFor(ofSeconds(3));
    assertThat(setZoneMaintenance("a", true, AdminResponse.Maintenance.class).pendingReason())
        .isNull();
    assertThat(cluster.waitForLeader(SOURCE)).isNotIn(zoneNodes);
    assertThat(setZoneMaintenance("b", true, AdminResponse.Failure.class).message())
        .contains("another member is in maintenance");

    zoneNodes.forEach(node -> node.getMachine().crashProcess());
    client.appendBatches(5);
    zoneNodes.forEach(cluster::startNode);
    setZoneMaintenance("a", false, AdminResponse.Maintenance.class);
    cluster.runFor(ofSeconds(5));
    setZoneMaintenance("b", true, AdminResponse.Maintenance.class);
    cluster.runFor(ofSeconds(3));
  }

  @Test
  void refusesMaintenanceWhileAnotherMemberIsDown() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    voters.getLast().getMachine().crashProcess();
    cluster.runFor(ofSeconds(3));
    assertThat(setMaintenance(voters.getFirst(), true, AdminResponse.Failure.class).message())
        .contains("down or behind");
    assertThat(listProblems())
        .singleElement()
        .satisfies(
            problem -> {
              assertThat(problem.kind()).isEqualTo(AdminResponse.ProblemKind.NODE_DOWN);
              assertThat(problem.partitions()).hasSize(1);
            });
    setMaintenance(voters.getLast(), true, AdminResponse.Maintenance.class);
  }

  @Test
  void reportsNodeThatIsDownInMaintenance() {
    SimulatedNode node = cluster.listVoters(SOURCE).getLast();
    setMaintenance(node, true, AdminResponse.Maintenance.class);
    assertThat(listProblemKinds()).containsExactly(AdminResponse.ProblemKind.MAINTENANCE);

    node.getMachine().crashProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(listProblemKinds())
        .containsExactly(
            AdminResponse.ProblemKind.NODE_DOWN, AdminResponse.ProblemKind.MAINTENANCE);
  }

  @Test
  void reportsOnlyGroupWithMajorityInOneOfSeveralZones() {
    assignZones(List.of("a", "a", "a"), CATALOG, SOURCE, DESTINATION);
    assertThat(listProblems()).isEmpty();

    assignZones(List.of("a", "b", "c"), CATALOG, DESTINATION);
    assignZones(List.of("a", "a", "b"), SOURCE);

    assertThat(listProblems())
        .singleElement()
        .satisfies(
            problem -> {
              assertThat(problem.cause()).contains("zone 'a'", "groups " + SOURCE + ".");
              assertThat(problem.partitions()).hasSize(1);
            });
  }

  @Test
  void appliesTransferRateToRunningCopy() {
    client.appendBytes(200_000);
    setSetting(ClusterSetting.MAX_TRANSFER_RATE, 4096L);
    cluster.runFor(ofSeconds(1));
    long operationId = activateMove(DESTINATION);
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.getOperation(operationId).bytesCopied()).isLessThan(100_000);
    setSetting(ClusterSetting.MAX_TRANSFER_RATE, ClusterSetting.UNLIMITED);
    assertThat(cluster.measureDuration(() -> cluster.waitForSuccess(operationId)))
        .isLessThan(ofSeconds(15));
  }

  @Test
  void refusesShrinkThatDoesNotFitDisks() {
    client.appendBytes(1_500_000);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    int nodeId = cluster.listVoterNodeIds(1).getFirst();
    cluster.getNode(nodeId).setAvailableBytes(1_400_000);
    cluster.runFor(ofSeconds(2));
    var shrink =
        new AdminRequest.SubmitOperation("shrink", new OperationSpec.Resize(1, List.of()), false);
    assertThat(cluster.executeAdminRequest(shrink, AdminResponse.Failure.class).message())
        .contains("overfill the disk of node " + nodeId, "add nodes or disk space");
  }

  @Test
  void scrubFindsAndRepairsDamage() throws IOException {
    client.appendBytes(4L * cluster.getTuning().segmentBytes());
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    SimulatedDisk disk = follower.getMachine().getDataDisk();
    follower.getMachine().crashProcess();
    String path =
        disk.listAllFiles().stream()
            .filter(name -> name.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    disk.flipBit(path, disk.getSizeWithoutPadding(path) / 2, 0);
    // Repairs are held back, so that the periodic scrubber cannot remove the damage first.
    frames.dropFrames(frame -> frame.lane() == Lane.BULK && frame.isAddressedTo(follower));
    cluster.startNode(follower);
    cluster.runFor(ofSeconds(1));
    assertThat(scrubNode(follower, "first").damagedSegmentCount()).isEqualTo(1);
    frames.stopDropping();
    cluster.runFor(ofSeconds(5));
    AdminResponse.Scrub scrub = scrubNode(follower, "second");
    assertThat(scrub.damagedSegmentCount()).isZero();
    assertThat(scrub.bytesChecked()).isEqualTo(scrub.bytesTotal()).isPositive();
  }

  @Test
  void refusesQueuedMoveToDeletedGroup() {
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));
    long resizeId = cluster.submitOperation(new OperationSpec.Resize(3, List.of()));
    cluster.executeAdminRequest(
        new AdminRequest.ControlOperation(resizeId, AdminRequest.Action.PAUSE),
        AdminResponse.Operation.class);
    var move = new OperationSpec.Move(List.of(ScenarioCluster.TOPIC_NAME + ":0"), DESTINATION);
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.SubmitOperation("move", move, false),
                    AdminResponse.Failure.class)
                .message())
        .contains("Group 3 is not a data group");
  }

  @Test
  void namesNoLeaderWithoutMajorityInStaleStatus() {
    List<SimulatedNode> stopped = new ArrayList<>(cluster.listVoters(SOURCE).subList(1, 3));
    stopped.addAll(cluster.listVoters(CATALOG).subList(1, 3));
    stopped.forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(2));
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    cluster
        .waitForLeader(DESTINATION)
        .findNode()
        .getAdminClient()
        .execute(new AdminRequest.GetStatus(), response::complete);
    var status = (AdminResponse.Status) cluster.waitForResult(response);
    assertThat(status.stale()).isTrue();
    assertThat(status.groups())
        .filteredOn(group -> group.leader() != null)
        .extracting(AdminResponse.GroupStatus::id)
        .containsExactly(DESTINATION);
    assertThat(listProblems().getFirst().nextCommand())
        .startsWith("flotilla group recover catalog");
    stopped.forEach(cluster::startNode);
  }

  @Test
  void listsBusiestPartitionFirst() {
    client.startLoad();
    cluster.runFor(ofSeconds(5));
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ListBusiestPartitions(1),
                    AdminResponse.PartitionLoadList.class)
                .partitions())
        .singleElement()
        .matches(load -> load.group() == SOURCE && load.appendsPerSecond() > 0);
  }

  private void assignZones(List<String> zones, int... groupIds) {
    for (int groupId : groupIds) {
      List<SimulatedNode> voters = cluster.listVoters(groupId);
      for (SimulatedNode voter : voters) {
        voter.setZone(zones.get(voters.indexOf(voter)));
      }
      cluster.restartAfterPowerLoss(voters);
    }
    cluster.runFor(ofSeconds(8));
  }

  private AdminResponse.Scrub scrubNode(SimulatedNode node, String requestId) {
    var request = new AdminRequest.ScrubNode(requestId, node.getNodeId());
    while (!cluster.executeAdminRequest(request, AdminResponse.Scrub.class).finished()) {
      cluster.runFor(ofMillis(100));
    }
    return cluster.executeAdminRequest(request, AdminResponse.Scrub.class);
  }

  private static void setDiskLatency(SimulatedNode node, Latency latency) {
    node.getMachine().findProcess().setIoLatency(latency);
  }

  private void setSetting(ClusterSetting key, Long value) {
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(key, value), AdminResponse.SettingList.class);
  }

  private <R extends AdminResponse> R setZoneMaintenance(
      String zone, boolean enabled, Class<R> expectedType) {
    return cluster.executeAdminRequest(
        new AdminRequest.SetMaintenance(List.of(), zone, enabled), expectedType);
  }

  private AdminResponse.NodeState getNodeState(SimulatedNode node) {
    return cluster
        .executeAdminRequest(new AdminRequest.GetStatus(), AdminResponse.Status.class)
        .nodes()
        .get(node.getNodeId() - 1)
        .state();
  }

  private List<AdminResponse.Problem> listProblems() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems();
  }

  private List<AdminResponse.ProblemKind> listProblemKinds() {
    return listProblems().stream().map(AdminResponse.Problem::kind).toList();
  }
}
