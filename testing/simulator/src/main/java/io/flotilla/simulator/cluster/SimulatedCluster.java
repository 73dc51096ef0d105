package io.flotilla.simulator.cluster;

import io.flotilla.common.log.Route;
import io.flotilla.node.Node;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** All machines of one run. */
public final class SimulatedCluster {
  private final Simulation simulation;
  private final SimulationLog log;
  private final int initialFormatVersion;
  private final NodeTuning tuning;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SendListener> sendListeners = new ArrayList<>();
  private final List<BiConsumer<SimulatedNode, byte[]>> frameListeners = new ArrayList<>();
  private final BitSet deletedPartitionIds = new BitSet();
  private final BitSet lostNodeIds = new BitSet();
  private final RecoveryObserver recoveries = new RecoveryObserver(this);
  private double clientLossProbability;
  private boolean machineDestroyed;

  public SimulatedCluster(Simulation simulation, SimulationLog log) {
    this(simulation, log, FormatVersion.LATEST);
  }

  public SimulatedCluster(Simulation simulation, SimulationLog log, int initialFormatVersion) {
    this(simulation, log, NodeTuning.createSmall(simulation.getRandom(), initialFormatVersion));
  }

  public SimulatedCluster(Simulation simulation, SimulationLog log, NodeTuning tuning) {
    this.simulation = simulation;
    this.log = log;
    this.initialFormatVersion = tuning.cluster().initialFormatVersion();
    this.tuning = tuning;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public int getInitialFormatVersion() {
    return initialFormatVersion;
  }

  public SimulationLog getLog() {
    return log;
  }

  public RandomGenerator getRandom() {
    return simulation.getRandom();
  }

  public long getNanoTime() {
    return simulation.getNanoTime();
  }

  /** Runs {@code task} after a random delay in {@code [minMillis, maxMillis)}. */
  public void scheduleWithin(long minMillis, long maxMillis, Runnable task) {
    simulation.schedule(getRandom().nextLong(minMillis * 1_000_000, maxMillis * 1_000_000), task);
  }

  public <T> T pickElement(List<T> elements) {
    return elements.get(getRandom().nextInt(elements.size()));
  }

  /** Adds {@code count} machines, and then starts their nodes. */
  public List<SimulatedNode> addNodes(int count) {
    List<SimulatedNode> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      added.add(new SimulatedNode(this, nodes.size() + 1));
      nodes.add(added.getLast());
    }
    added.forEach(SimulatedNode::start);
    return added;
  }

  /** Switches {@code node} off permanently without telling the cluster, and adds a spare. */
  public void destroyNode(SimulatedNode node) {
    machineDestroyed = true;
    node.decommission();
    addNodes(1);
  }

  /** Like {@link #destroyNode}, but the machines can return. */
  public void loseNodes(List<SimulatedNode> lostNodes) {
    machineDestroyed = true;
    for (SimulatedNode node : lostNodes) {
      node.setLost(true);
      lostNodeIds.set(node.getNodeId());
    }
    addNodes(lostNodes.size());
  }

  /** Returns whether {@link #loseNodes} has included the node, even if it has returned. */
  public boolean wasNodeLost(int nodeId) {
    return lostNodeIds.get(nodeId);
  }

  public RecoveryObserver getRecoveries() {
    return recoveries;
  }

  public boolean hasDestroyedNode() {
    return machineDestroyed;
  }

  /** Notes that the deletion of a partition is about to be requested. */
  public void markPartitionDeleted(int partitionId) {
    deletedPartitionIds.set(partitionId);
  }

  public boolean isPartitionDeleted(int partitionId) {
    return deletedPartitionIds.get(partitionId);
  }

  public SimulatedNode getNode(String address) {
    return nodes.stream()
        .filter(node -> node.getMachine().getAddress().equals(address))
        .findFirst()
        .orElseThrow();
  }

  public SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  public List<Integer> listDecommissionedNodeIds() {
    return nodes.stream()
        .filter(SimulatedNode::isDecommissioned)
        .map(SimulatedNode::getNodeId)
        .toList();
  }

  /** Returns the machines that are not decommissioned. */
  public List<SimulatedNode> listNodes() {
    return nodes.stream().filter(node -> !node.isDecommissioned()).toList();
  }

  public SimulatedNode pickNode() {
    return pickElement(listNodes());
  }

  /** Returns, for each group with a running replica, the leader's status or else a follower's. */
  public Map<Integer, RaftStatus> getGroupStatuses() {
    Comparator<RaftStatus> authority =
        Comparator.comparingLong(RaftStatus::term)
            .thenComparing(status -> status.role() == Role.LEADER);
    Map<Integer, RaftStatus> statuses = new TreeMap<>();
    for (SimulatedNode node : nodes) {
      node.getReplicaStatuses()
          .forEach(
              (groupId, status) ->
                  statuses.merge(groupId, status, (a, b) -> authority.compare(a, b) >= 0 ? a : b));
    }
    return statuses;
  }

  /** Returns whether every group has a leader and a committed set of voters that all keep up. */
  public boolean isFullyReplicated() {
    Collection<RaftStatus> statuses = getGroupStatuses().values();
    return !statuses.isEmpty()
        && statuses.stream()
            .allMatch(
                status ->
                    status.role() == Role.LEADER
                        && status.configurationCommitted()
                        && !status.configuration().isJoint()
                        && status.members().stream()
                            .filter(member -> status.configuration().isVoter(member.member()))
                            .allMatch(this::isKeepingUp));
  }

  /** Describes every replica, for the report of a failure. */
  public String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (SimulatedNode node : listNodes()) {
      node.getReplicaStatuses()
          .forEach(
              (groupId, status) ->
                  text.append(
                      "\nnodeId=%d groupId=%d %s".formatted(node.getNodeId(), groupId, status)));
    }
    return text.toString();
  }

  /** Sets the probability that a message breaks its client connection. */
  public void setClientLossProbability(double probability) {
    clientLossProbability = probability;
  }

  public void addSendListener(SendListener listener) {
    sendListeners.add(listener);
  }

  public void removeSendListener(SendListener listener) {
    sendListeners.remove(listener);
  }

  /** {@code listener} gets the bytes of each frame, with its sender. */
  public void addFrameListener(BiConsumer<SimulatedNode, byte[]> listener) {
    frameListeners.add(listener);
  }

  void handleSend(SimulatedNode sender, byte[] frame) {
    frameListeners.forEach(listener -> listener.accept(sender, frame));
    List<SentMessage> messages = SentMessage.parseFrame(frame);
    sendListeners.forEach(listener -> listener.handleSend(sender, messages));
  }

  double getClientLossProbability() {
    return clientLossProbability;
  }

  public NodeTuning getTuning() {
    return tuning;
  }

  List<String> listSeedAddresses() {
    return listNodes().stream().limit(3).map(node -> node.getMachine().getAddress()).toList();
  }

  private boolean isKeepingUp(MemberStatus member) {
    // The status of a paused leader is outdated, and can name a replica whose disk is lost.
    return getNode(member.member().nodeId()).findReplica(member.member()) != null
        && member.responsive()
        && member.matchIndex() > 0
        && !member.snapshotNeeded()
        && member.lagNanos() < tuning.raft().maxPromotionLagNanos();
  }

  /** Follows the route of a random node, which can be outdated. */
  public SimulatedNode pickLeader(int partitionId) {
    SimulatedNode source = pickNode();
    Node node = source.findNode();
    Route route = node == null ? null : node.getClusterView().findRoute(partitionId);
    return route == null ? source : getNode(route.leaderNodeId());
  }
}
