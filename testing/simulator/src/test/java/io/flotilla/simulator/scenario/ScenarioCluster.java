package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedNetwork;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulationLog;
import io.flotilla.simulator.invariant.RollbackIsPossible;
import io.flotilla.simulator.workload.AdminCaller;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Drives a {@link SimulatedCluster} step by step. All durations are in simulated time. */
final class ScenarioCluster {
  static final String TOPIC_NAME = "events";

  /** Exceeds twice the longest checkpoint interval of a simulated node. */
  static final Duration CHECKPOINT_DURATION = ofSeconds(20);

  private static final Duration WAIT_TIMEOUT = ofSeconds(60);
  private static final int CONTROL_NODE_ID = 1000;

  private final Simulation simulation;
  private final SimulationLog log;
  private final SimulatedCluster cluster;
  private List<ScenarioClient> clients = List.of();
  private AdminCaller adminCaller;
  private RollbackIsPossible rollbackInvariant;

  /** Sends the requests that otherwise only the controller sends. */
  private final Messenger controlMessenger;

  ScenarioCluster(long seed) {
    this(seed, FormatVersion.LATEST);
  }

  ScenarioCluster(long seed, int formatVersion) {
    this(seed, formatVersion, random -> NodeTuning.createSmall(random, formatVersion));
  }

  ScenarioCluster(
      long seed, int formatVersion, Function<RandomGenerator, NodeTuning> tuningFactory) {
    simulation = new Simulation(seed);
    log =
        new SimulationLog(
            simulation, Boolean.getBoolean("scenario.printLog") ? System.out::println : null);
    cluster = new SimulatedCluster(simulation, log, tuningFactory.apply(simulation.getRandom()));
    if (formatVersion < FormatVersion.LATEST) {
      rollbackInvariant = RollbackIsPossible.install(cluster);
    }
    adminCaller = new AdminCaller(cluster);
    SimulatedMachine machine = simulation.createMachine("control:9440");
    controlMessenger =
        Messenger.create(CONTROL_NODE_ID, machine.getAddress(), machine.startProcess());
    controlMessenger.raiseFormatVersion(formatVersion);
  }

  /** Creates a cluster in which the partition at index i of the topic is in group i + 1. */
  static ScenarioCluster createWithTopic(long seed, int nodeCount, int groupCount) {
    ScenarioCluster cluster = new ScenarioCluster(seed);
    cluster.initializeNodes(nodeCount, groupCount);
    cluster.clients = cluster.createTopic(TOPIC_NAME, groupCount);
    cluster.waitForFullReplication();
    return cluster;
  }

  /** Returns the replica of {@code groupId} in the live process of {@code node}, or null. */
  static Replica findReplica(SimulatedNode node, int groupId) {
    return Stream.ofNullable(node.findNode())
        .flatMap(running -> running.listReplicas().stream())
        .filter(replica -> replica.getGroupId() == groupId)
        .findFirst()
        .orElse(null);
  }

  static GroupState getState(SimulatedNode node, int groupId) {
    return ((DataGroup) findReplica(node, groupId).getGroup()).getState();
  }

  Simulation getSimulation() {
    return simulation;
  }

  SimulatedNetwork getNetwork() {
    return simulation.getNetwork();
  }

  NodeTuning getTuning() {
    return cluster.getTuning();
  }

  /** Returns how often the nodes have logged a message that has {@code name} before its colon. */
  long getEventCount(String name) {
    return log.getCounters().getOrDefault(name, 0L);
  }

  /** Returns the client of a partition of the topic of {@link #createWithTopic}. */
  ScenarioClient getClient(int partitionIndex) {
    return clients.get(partitionIndex);
  }

  SimulatedNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  SimulatedDisk getDisk(int nodeId) {
    return getNode(nodeId).getMachine().getDataDisk();
  }

  List<SimulatedNode> listNodes() {
    return cluster.listNodes();
  }

  List<SimulatedNode> startNewNodes(int count) {
    return cluster.addNodes(count);
  }

  /** Starts {@code count} nodes, and gives them time to register. */
  List<SimulatedNode> addNodes(int count) {
    List<SimulatedNode> nodes = cluster.addNodes(count);
    runFor(ofMillis(1500));
    return nodes;
  }

  /** Starts the first {@code nodeCount} nodes, and creates groups of three replicas on them. */
  void initializeNodes(int nodeCount, int groupCount) {
    addNodes(nodeCount);
    executeAdminRequest(
        new AdminRequest.Init(groupCount, nodeCount, 3), AdminResponse.Initialized.class);
  }

  /** Creates a topic, and returns a client for each of its partitions, by partition index. */
  List<ScenarioClient> createTopic(String name, int partitionCount) {
    executeAdminRequest(
        new AdminRequest.CreateTopics(
            "at-" + simulation.getNanoTime(), List.of(name), partitionCount),
        AdminResponse.TopicList.class);
    runFor(ofMillis(500));
    Topic topic = getNode(1).findNode().getClusterView().getTopics().get(name);
    return Arrays.stream(topic.partitionIds())
        .mapToObj(partitionId -> new ScenarioClient(this, partitionId))
        .toList();
  }

  void deleteTopic(String name) {
    Topic topic = getNode(1).findNode().getClusterView().getTopics().get(name);
    executeAdminRequest(
        new AdminRequest.DeleteTopic(name, topic.topicId()), AdminResponse.TopicDeleted.class);
  }

  void setRetentionBytes(String topicName, long maxBytes) {
    executeAdminRequest(
        new AdminRequest.AlterTopic(topicName, null, maxBytes),
        AdminResponse.TopicDescription.class);
  }

  void setTopicSettings(String topicName, Map<String, String> settings) {
    executeAdminRequest(
        new AdminRequest.AlterTopic(topicName, null, null, settings),
        AdminResponse.TopicDescription.class);
  }

  /** Sends the later admin requests to {@code node} instead of a random one. */
  void setAdminNode(SimulatedNode node) {
    adminCaller = new AdminCaller(cluster, () -> node);
  }

  void startNode(SimulatedNode node) {
    log.captureNodeLogs(node::start);
  }

  void isolateNode(SimulatedNode node) {
    getNetwork().isolate(node.getMachine().getAddress());
  }

  void restartAfterPowerLoss(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.getMachine().losePower());
    nodes.forEach(this::startNode);
  }

  /** Sends {@code node confirm-disk} for {@code nodes} to a random node. */
  AdminResponse.DisksConfirmed confirmDisks(List<SimulatedNode> nodes) {
    return executeAdminRequest(
        new AdminRequest.ConfirmDisks(nodes.stream().map(SimulatedNode::getNodeId).toList()),
        AdminResponse.DisksConfirmed.class);
  }

  /** Null restores the default. Returns when the running nodes have stored the value. */
  void setAutoConfirmReboots(Long value) {
    executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.AUTO_CONFIRM_REBOOTS, value),
        AdminResponse.SettingList.class);
    runFor(ofSeconds(2));
  }

  void runFor(Duration duration) {
    log.captureNodeLogs(() -> simulation.runFor(duration.toNanos()));
  }

  void waitUntil(BooleanSupplier condition) {
    log.captureNodeLogs(
        () -> {
          if (!simulation.tryRunUntil(condition, WAIT_TIMEOUT.toNanos())) {
            throw new AssertionError(
                "Condition not reached: timeout=" + WAIT_TIMEOUT + cluster.describeReplicas());
          }
        });
  }

  <T> T waitForResult(CompletableFuture<T> result) {
    waitUntil(result::isDone);
    return result.join();
  }

  Duration measureDuration(Runnable steps) {
    long startNanos = simulation.getNanoTime();
    steps.run();
    return Duration.ofNanos(simulation.getNanoTime() - startNanos);
  }

  /** Returns the node that leads {@code groupId} in the highest term, or null. */
  SimulatedNode findLeader(int groupId) {
    return listNodes().stream()
        .map(node -> findReplica(node, groupId))
        .filter(replica -> replica != null && replica.isLeading())
        .max(Comparator.comparingLong(Replica::getTerm))
        .map(replica -> cluster.getNode(replica.getMember().nodeId()))
        .orElse(null);
  }

  SimulatedNode waitForLeader(int groupId) {
    waitUntil(() -> findLeader(groupId) != null);
    return findLeader(groupId);
  }

  Configuration getConfiguration(int groupId) {
    return findReplica(waitForLeader(groupId), groupId).getStatus().configuration();
  }

  /** Returns the nodes of the voters, the leader first. */
  List<SimulatedNode> listVoters(int groupId) {
    SimulatedNode leader = waitForLeader(groupId);
    return getConfiguration(groupId).voters().stream()
        .map(voter -> cluster.getNode(voter.nodeId()))
        .sorted(Comparator.comparing(node -> !node.equals(leader)))
        .toList();
  }

  /** Returns the voters, also of a joint configuration. Does not wait for a leader. */
  List<Member> listVoterMembers(int groupId) {
    return cluster.getGroupStatuses().get(groupId).configuration().listVoters();
  }

  List<Integer> listVoterNodeIds(int groupId) {
    return listVoterMembers(groupId).stream().map(Member::nodeId).toList();
  }

  /** Returns the one of groups 1 and 2 whose nodes include no majority of the catalog. */
  int findGroupWithoutCatalogMajority() {
    List<Integer> catalogNodeIds = listVoterNodeIds(Topology.CATALOG_GROUP_ID);
    return listVoterNodeIds(1).stream().filter(catalogNodeIds::contains).count() < 2 ? 1 : 2;
  }

  boolean isFullyReplicated() {
    return cluster.isFullyReplicated();
  }

  /** Returns whether the replica on {@code node} has applied all that the leader has applied. */
  boolean isCaughtUp(SimulatedNode node, int groupId) {
    SimulatedNode leader = findLeader(groupId);
    Replica replica = findReplica(node, groupId);
    return leader != null
        && replica != null
        && !replica.isFrozen()
        && replica.getAppliedIndex() == findReplica(leader, groupId).getAppliedIndex();
  }

  void waitForFullReplication() {
    runFor(ofSeconds(1));
    waitUntil(cluster::isFullyReplicated);
  }

  void transferLeadership(int groupId, SimulatedNode target) {
    waitUntil(() -> isCaughtUp(target, groupId));
    runFor(ofMillis(500));
    long replicaId = findReplica(target, groupId).getMember().replicaId();
    callNode(
        waitForLeader(groupId),
        ControlEndpoints.GROUP,
        new GroupRequest.TransferLeadership(groupId, replicaId));
    waitUntil(() -> target.equals(findLeader(groupId)));
  }

  <Q, R> R callNode(SimulatedNode node, Endpoint<Q, R> endpoint, Q request) {
    CompletableFuture<R> response = new CompletableFuture<>();
    controlMessenger.setClusterId(node.findNode().getClusterView().getClusterId());
    controlMessenger.callAddress(
        node.getMachine().getAddress(),
        endpoint,
        request,
        WAIT_TIMEOUT.toNanos(),
        response::complete);
    return waitForResult(response);
  }

  /** Does not wait for the response. */
  CompletableFuture<AdminResponse> sendAdminRequest(AdminRequest request) {
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    adminCaller.execute(request, response::complete);
    return response;
  }

  <R extends AdminResponse> R executeAdminRequest(AdminRequest request, Class<R> expectedType) {
    CompletableFuture<AdminResponse> response = sendAdminRequest(request);
    assertThat(waitForResult(response)).isInstanceOf(expectedType);
    return expectedType.cast(response.join());
  }

  void finishUpgrade(List<Integer> lostNodeIds) {
    rollbackInvariant.finishChecks();
    executeAdminRequest(
        new AdminRequest.FinishUpgrade(lostNodeIds), AdminResponse.UpgradeFinished.class);
  }

  long submitOperation(OperationSpec spec) {
    var request = new AdminRequest.SubmitOperation("at-" + simulation.getNanoTime(), spec, false);
    return executeAdminRequest(request, AdminResponse.Submitted.class).operationId();
  }

  long submitReplacement(SimulatedNode node, SimulatedNode spare) {
    return submitOperation(new OperationSpec.ReplaceNode(node.getNodeId(), spare.getNodeId()));
  }

  /** The request is refused if the operation has finished. */
  void cancelOperation(long operationId) {
    executeAdminRequest(
        new AdminRequest.ControlOperation(operationId, AdminRequest.Action.CANCEL),
        AdminResponse.class);
  }

  AdminResponse.Operation getOperation(long operationId) {
    return executeAdminRequest(
        new AdminRequest.GetOperation(operationId), AdminResponse.Operation.class);
  }

  void waitForSuccess(long operationId) {
    long deadlineNanos = simulation.getNanoTime() + WAIT_TIMEOUT.toNanos();
    while (!getOperation(operationId).state().isFinished()
        && simulation.getNanoTime() < deadlineNanos) {
      runFor(ofMillis(100));
    }
    AdminResponse.Operation operation = getOperation(operationId);
    assertThat(operation.state()).as("%s", operation).isEqualTo(OperationState.SUCCEEDED);
  }
}
