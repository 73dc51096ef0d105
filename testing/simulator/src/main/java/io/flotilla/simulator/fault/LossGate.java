package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the loss of synced data within the failure model: a loss begins only after the previous one
 * is repaired, and hits a minority of each group. At that time any number of nodes can be down,
 * isolated or lagging.
 */
final class LossGate {
  /** Longer than an election timeout, so that leaders have noticed the previous loss. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final SimulatedCluster cluster;

  /** For each node that can lack synced writes, the start count from which it can notice that. */
  private final Map<SimulatedNode, Integer> outdatedNodes = new HashMap<>();

  /** The start counts at the latest step of a loss. */
  private final Map<SimulatedNode, Integer> startCountsAtLoss = new HashMap<>();

  /** The replicas on outdated nodes that have caught up in a later process. */
  private final Set<Member> repairedMembers = new HashSet<>();

  private IntSupplier voterCountBound = () -> Integer.MAX_VALUE;
  private long earliestRepairNanos;
  private boolean repaired;
  private boolean lossesForbidden;

  /**
   * The groups at the end of the repair, while a restored node has not reached the catalog. Its
   * replica of any later group is of unknown age, so such a group has a loss to repair.
   */
  private @Nullable Set<Integer> repairedGroupIds;

  private LossGate(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static LossGate install(SimulatedCluster cluster) {
    var gate = new LossGate(cluster);
    gate.pollRepair();
    return gate;
  }

  /** Returns whether {@code node} may lose synced data now. If so, the caller injects the loss. */
  boolean tryBeginLoss(SimulatedNode node) {
    boolean permitted = tryBeginDetectableLoss(node);
    if (permitted) {
      markOutdated(node);
    }
    return permitted;
  }

  void setVoterCountBound(IntSupplier bound) {
    voterCountBound = bound;
  }

  /** Returns how many nodes are a minority of every present or requested membership. */
  int getToleratedLossCount() {
    int minVoterCount =
        cluster.getGroupStatuses().values().stream()
            .map(RaftStatus::configuration)
            .flatMap(
                configuration -> Stream.of(configuration.voters(), configuration.outgoingVoters()))
            .filter(voters -> !voters.isEmpty())
            .mapToInt(List::size)
            .reduce(voterCountBound.getAsInt(), Math::min);
    return (minVoterCount - 1) / 2;
  }

  void markOutdated(SimulatedNode node) {
    outdatedNodes.put(node, node.getStartCount());
    extendLoss();
  }

  /**
   * Like {@link #tryBeginLoss}, for a flipped bit. Only the next start can take it for the end of a
   * log. Nothing shows when a segment has been repaired, so no further loss is permitted.
   */
  boolean tryBeginLatentLoss(SimulatedNode node) {
    boolean permitted = tryBeginDetectableLoss(node);
    if (permitted) {
      outdatedNodes.put(node, node.getStartCount() + 1);
      forbidLosses();
    }
    return permitted;
  }

  /**
   * Returns whether the log of {@code node} can lack synced writes, so that nobody may confirm it.
   */
  boolean canBeOutdated(SimulatedNode node) {
    return outdatedNodes.containsKey(node);
  }

  /** Returns whether {@code member}, which is on an outdated node, lacks no write any more. */
  boolean isRepaired(Member member) {
    return repairedMembers.contains(member);
  }

  /** Like {@link #tryBeginLoss}, for damage that cannot look like an older log. */
  boolean tryBeginDetectableLoss(SimulatedNode node) {
    if (lossesForbidden
        || !repaired
        || hasUnrepairedGroup()
        || node.isDecommissioned()
        || getToleratedLossCount() == 0) {
      return false;
    }
    if (!cluster.isFullyReplicated()) {
      cluster.getLog().recordEvent("Rare state - loss while a voter is down or lagging");
    }
    extendLoss();
    return true;
  }

  /** Reports a further step of the current loss, within 2 s of the previous one. */
  void extendLoss() {
    repaired = false;
    repairedMembers.clear();
    cluster.listNodes().forEach(node -> startCountsAtLoss.put(node, node.getStartCount()));
    earliestRepairNanos = cluster.getNanoTime() + MIN_INTERVAL_NANOS;
  }

  void forbidLosses() {
    lossesForbidden = true;
  }

  boolean areLossesForbidden() {
    return lossesForbidden;
  }

  /** Ignores the machines that are switched off. */
  boolean hasOutdatedNode() {
    return cluster.listNodes().stream().anyMatch(this::canBeOutdated);
  }

  private boolean hasUnrepairedGroup() {
    Set<Integer> groupIds = repairedGroupIds;
    return groupIds != null
        && cluster.getGroupStatuses().entrySet().stream()
            .filter(group -> !groupIds.contains(group.getKey()))
            .flatMap(group -> group.getValue().configuration().listVoters().stream())
            .anyMatch(voter -> cluster.getNode(voter.nodeId()).hasDamagedDisk());
  }

  private void pollRepair() {
    cluster.listNodes().stream()
        .filter(this::canBeOutdated)
        .filter(node -> node.getStartCount() > startCountsAtLoss.getOrDefault(node, 0))
        .flatMap(node -> node.listReplicas().stream())
        .filter(replica -> replica.getRaft().isCaughtUpSinceStart())
        .forEach(replica -> repairedMembers.add(replica.getMember()));
    if ((!repaired || repairedGroupIds != null || hasOutdatedNode())
        && cluster.getNanoTime() >= earliestRepairNanos
        && cluster.listNodes().stream().allMatch(SimulatedNode::isRunningOnConfirmedDisk)
        && cluster.isFullyReplicated()) {
      repaired = true;
      // A lost machine can return with its restored disk.
      cluster.listNodes().stream()
          .filter(node -> node.getStartCount() >= outdatedNodes.getOrDefault(node, 0))
          .forEach(outdatedNodes::remove);
      boolean awaitsCatalog =
          cluster.listNodes().stream()
              .anyMatch(
                  node -> requireNonNull(node.findNode()).getDiskVerifier().awaitsGroupIdLimit());
      repairedGroupIds = awaitsCatalog ? cluster.getGroupStatuses().keySet() : null;
    }
    cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::pollRepair);
  }
}
