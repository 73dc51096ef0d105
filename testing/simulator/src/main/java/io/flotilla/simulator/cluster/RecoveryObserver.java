package io.flotilla.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupRecoveryState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/** Follows the recoveries of a run on the replicas themselves. */
public final class RecoveryObserver implements SendListener {
  private final SimulatedCluster cluster;
  private final Map<Integer, Long> generationsByGroup = new HashMap<>();
  private final Map<Member, Long> inspectedIndexes = new HashMap<>();
  private final Set<Member> suspendedMembers = new HashSet<>();
  private final Set<Member> closedMembers = new HashSet<>();
  private final BitSet readOnlyPartitionIds = new BitSet();
  private BiConsumer<SimulatedNode, Replica> survivorListener = (_, _) -> {};

  RecoveryObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * {@code listener} gets each replica in a state whose records the recovery must keep: a survivor
   * before and after it applies the rest of its log, and every replica once its moves are closed.
   */
  public void start(BiConsumer<SimulatedNode, Replica> listener) {
    survivorListener = listener;
    cluster.addSendListener(this);
    cluster
        .getLog()
        .setEventListener(
            "Recovering a group",
            arguments ->
                handleSubstitution(
                    (Integer) requireNonNull(arguments.getFirst()),
                    (Configuration) requireNonNull(arguments.get(1))));
  }

  /** Returns whether any replica has ever made the partition read-only. */
  public boolean mayHaveLostAppends(int partitionId) {
    if (!generationsByGroup.isEmpty()) {
      cluster
          .listNodes()
          .forEach(node -> node.listReplicas().forEach(this::recordReadOnlyPartitions));
    }
    return readOnlyPartitionIds.get(partitionId);
  }

  /**
   * Returns whether {@code node} has a replica of a replaced generation that can still find a
   * quorum. Such members are not bound by the promises.
   */
  public boolean isInLostMajority(SimulatedNode node) {
    return !generationsByGroup.isEmpty()
        && node.listReplicas().stream()
            .anyMatch(
                replica ->
                    isOutdated(replica)
                        && replica.getStatus().configuration().hasQuorum(this::mayExist));
  }

  /** Returns whether a running node has a replica of a replaced generation. */
  public boolean hasUnfencedMember() {
    return cluster.listNodes().stream()
        .flatMap(node -> node.listReplicas().stream())
        .anyMatch(this::isOutdated);
  }

  @Override
  public void handleSend(SimulatedNode sender, List<SentMessage> messages) {
    for (Replica replica : sender.listReplicas()) {
      if (replica.getGroup() instanceof DataGroup group) {
        recordReadOnlyPartitions(replica);
        GroupRecoveryState recovery = group.getState().getRecovery();
        if ((recovery.isSuspended() && suspendedMembers.add(replica.getMember()))
            || (recovery.getClosedEpoch() > 0 && closedMembers.add(replica.getMember()))) {
          survivorListener.accept(sender, replica);
        }
      }
    }
  }

  private void handleSubstitution(int groupId, Configuration configuration) {
    generationsByGroup.merge(groupId, Recovery.getGeneration(configuration.index()), Math::max);
    SimulatedNode node = cluster.getNode(configuration.voters().getFirst().nodeId());
    node.listReplicas().stream()
        .filter(replica -> replica.getGroupId() == groupId)
        .forEach(replica -> survivorListener.accept(node, replica));
  }

  private void recordReadOnlyPartitions(Replica replica) {
    if (replica.getGroup() instanceof DataGroup group
        && !Objects.equals(
            inspectedIndexes.put(replica.getMember(), replica.getAppliedIndex()),
            replica.getAppliedIndex())) {
      group.getState().getPartitions().stream()
          .mapToInt(OwnedPartition::getPartitionId)
          .filter(group.getState().getRecovery()::isReadOnly)
          .forEach(readOnlyPartitionIds::set);
    }
  }

  private boolean isOutdated(Replica replica) {
    return replica.getAppliedIndex() > 0
        && Recovery.getGeneration(replica.getAppliedIndex())
            < generationsByGroup.getOrDefault(replica.getGroupId(), 0L);
  }

  private boolean mayExist(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return node.findNode() == null ? !node.isDecommissioned() : node.findReplica(member) != null;
  }
}
