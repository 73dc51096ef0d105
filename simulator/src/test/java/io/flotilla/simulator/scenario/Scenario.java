package io.flotilla.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import io.flotilla.node.Node;
import io.flotilla.raft.Member;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulated.SyntheticBatches;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulationLog;
import io.flotilla.simulator.workload.AdminCaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A simulated cluster with one topic, driven step by step. Partitions are named by their index. */
final class Scenario {
  static final String TOPIC_NAME = "events";
  static final long TIMEOUT_NANOS = SECONDS.toNanos(300);

  final Simulation simulation;
  final SimulatedCluster cluster;
  final AdminCaller admin;
  private final SimulationLog log;
  private int[] partitionIds = new int[0];

  private Scenario(long seed) {
    simulation = new Simulation(seed);
    log =
        new SimulationLog(
            simulation, Boolean.getBoolean("flotilla.test.log") ? System.out::println : null);
    cluster = new SimulatedCluster(simulation, log);
    admin = new AdminCaller(cluster);
  }

  /** Runs {@code steps} on a new cluster in which the partition at index i is in group i + 1. */
  static void runScenario(long seed, int nodeCount, int groupCount, Consumer<Scenario> steps) {
    Scenario scenario = new Scenario(seed);
    scenario.log.captureNodeLogs(
        () -> {
          scenario.initializeCluster(nodeCount, groupCount);
          steps.accept(scenario);
        });
  }

  /** Returns how often the nodes have logged a message that has {@code name} before its colon. */
  long getEventCount(String name) {
    return log.getCounters().getOrDefault(name, 0L);
  }

  void runForSeconds(int seconds) {
    simulation.runFor(SECONDS.toNanos(seconds));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = simulation.getNanoTime() + TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new AssertionError("Timeout: " + description + cluster.describeReplicas());
      }
      simulation.runFor(MILLISECONDS.toNanos(20));
    }
  }

  void waitUntilReplicated() {
    runForSeconds(1);
    waitUntil("full replication", cluster::isFullyReplicated);
  }

  List<Member> listVoters(int groupId) {
    return requireNonNull(cluster.getGroupStatuses().get(groupId)).configuration().listVoters();
  }

  List<Integer> listVoterNodeIds(int groupId) {
    return listVoters(groupId).stream().map(Member::nodeId).toList();
  }

  void submitOperation(OperationSpec spec) {
    admin.executeAndWait(
        new AdminRequest.SubmitOperation(spec.toString(), spec, false),
        AdminResponse.Submitted.class);
  }

  void setRetentionBytes(long maxBytes) {
    admin.executeAndWait(
        new AdminRequest.AlterTopic(TOPIC_NAME, null, maxBytes),
        AdminResponse.TopicDescription.class);
  }

  Member findFollower(int groupId) {
    Member leader = requireNonNull(cluster.getGroupStatuses().get(groupId)).leader();
    return listVoters(groupId).stream()
        .filter(voter -> !voter.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  SimulatedDisk getDisk(int nodeId) {
    return cluster.getNode(nodeId).getMachine().getDataDisk();
  }

  List<String> listSegmentFiles(int nodeId, int partitionIndex) {
    return getDisk(nodeId).listAllFiles().stream()
        .filter(path -> path.startsWith("segments/" + partitionIds[partitionIndex] + "-"))
        .toList();
  }

  /** Cuts the power of a node and applies {@code damage} to its data disk. */
  void damageDisk(int nodeId, DiskAction damage) {
    cluster.getNode(nodeId).getMachine().losePower();
    changeDisk(nodeId, damage);
  }

  void changeDisk(int nodeId, DiskAction action) {
    try {
      action.apply(getDisk(nodeId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Appends batches of about 1 KB, each until it is acknowledged. */
  void appendBatches(int partitionIndex, int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      waitUntil("acknowledgment", () -> tryAppend(partitionIndex) == LogError.NONE);
    }
  }

  LogError tryAppend(int partitionIndex) {
    int partitionId = partitionIds[partitionIndex];
    byte[] batch =
        SyntheticBatches.createBatches(cluster.getRandom().nextLong(), 1, 2000).getFirst();
    List<LogError> results = new ArrayList<>();
    new ClientConnection(cluster, findLeaderNode(partitionId))
        .<LogError>call(
            10_000,
            (node, responder) ->
                node.getLogService()
                    .append(partitionId, batch, (error, _, _, _) -> responder.accept(error)),
            results::add,
            () -> results.add(LogError.OUTCOME_UNKNOWN));
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_NANOS);
    return results.getFirst();
  }

  private SimulatedNode findLeaderNode(int partitionId) {
    Node node = cluster.pickNode().findNode();
    Route route = node == null ? null : node.getClusterView().findRoute(partitionId);
    return route == null ? cluster.pickNode() : cluster.getNode(route.leaderNodeId());
  }

  private void initializeCluster(int nodeCount, int groupCount) {
    cluster.addNodes(nodeCount);
    admin.executeAndWait(
        new AdminRequest.Init(groupCount, nodeCount, 3), AdminResponse.Initialized.class);
    admin.executeAndWait(
        new AdminRequest.CreateTopics("setup", List.of(TOPIC_NAME), groupCount),
        AdminResponse.TopicList.class);
    waitUntilReplicated();
    ClusterView view = requireNonNull(cluster.getNode(1).findNode()).getClusterView();
    partitionIds = requireNonNull(view.getTopics().get(TOPIC_NAME)).partitionIds();
  }

  interface DiskAction {
    void apply(SimulatedDisk disk) throws IOException;
  }
}
