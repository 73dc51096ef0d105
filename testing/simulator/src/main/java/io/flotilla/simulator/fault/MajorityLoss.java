package io.flotilla.simulator.fault;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Loses the machines of a data group's majority during a chain of moves through that group. The
 * survivor misses a random part of the chain, and some nodes get no history. The lost machines can
 * return, also from backups. {@link #loseMajority} runs the simulation.
 */
public final class MajorityLoss {
  private static final String SEGMENT_COPY_ENDPOINT = "transfer.ranges";

  private static final String GROUP_REQUEST_ENDPOINT = "group";

  private record Target(int groupId, SimulatedNode survivor) {}

  private final SimulatedCluster cluster;
  private final MessageFaults messages;
  private final MajorityRestore restore;
  private final RandomGenerator random;
  private final List<SimulatedNode> lostNodes = new ArrayList<>();

  /** Groups on one node share its segments, which hides the loss of a group's copy. */
  private final boolean avoidsSharedNodes;

  private Runnable resumeCopies = () -> {};

  MajorityLoss(SimulatedCluster cluster, MessageFaults messages, MajorityRestore restore) {
    this.restore = restore;
    this.cluster = cluster;
    this.messages = messages;
    this.random = cluster.getRandom();
    this.avoidsSharedNodes = random.nextInt(4) > 0;
  }

  /**
   * {@code startMove} gets the ID of each destination group. Other groups can lose their majority
   * too.
   */
  public void loseMajority(boolean mayLoseCatalog, IntConsumer startMove) {
    List<Integer> groupIds = new ArrayList<>(cluster.getGroupStatuses().keySet());
    groupIds.removeIf(groupId -> groupId == CATALOG_GROUP_ID);
    Collections.shuffle(groupIds, random);
    groupIds.stream()
        .flatMap(groupId -> listVoterNodes(groupId).stream().map(node -> new Target(groupId, node)))
        .filter(
            target ->
                isLossPermitted(
                    listOtherVoterNodes(target.groupId, target.survivor), mayLoseCatalog))
        .min(Comparator.comparingLong(target -> countSharedReplicas(target.groupId, groupIds)))
        .ifPresent(
            target -> {
              restore.takeBackups(listVoterNodes(target.groupId));
              stallCopies(target.survivor);
              Runnable restoreSurvivor =
                  runMoves(drawChain(target.groupId, groupIds), target.survivor, startMove);
              loseNodes(
                  target.groupId,
                  random.nextInt(10) == 0
                      ? listVoterNodes(target.groupId)
                      : listOtherVoterNodes(target.groupId, target.survivor),
                  mayLoseCatalog);
              restoreSurvivor.run();
              // A voter can need a copy before its group has a quorum again.
              cluster.scheduleWithin(15_000, 20_000, resumeCopies);
            });
  }

  /** In most runs, keeps a group that is recovered next suspended for a while. */
  public void delayReconciliation() {
    if (random.nextInt(4) > 0) {
      cluster.getLog().recordEvent("Fault delayed reconciliation");
      cluster.scheduleWithin(
          300,
          1_500,
          messages.dropFrames(
              (_, _, _, bytes) -> MessageFaults.isResponseOf(GROUP_REQUEST_ENDPOINT, bytes)));
    }
  }

  /** Ends the stall of the history copies. */
  public void resumeCopies() {
    resumeCopies.run();
  }

  /** Starts some of the lost machines. Half of them do not reach the catalog at first. */
  public void returnLostNodes() {
    for (SimulatedNode node : lostNodes) {
      if (random.nextInt(3) > 0) {
        cluster.getLog().recordEvent("Lost machine returns: nodeId={}", node.getNodeId());
        if (random.nextBoolean()) {
          cluster.scheduleWithin(1_000, 8_000, cutLinks(node, listVoterNodes(CATALOG_GROUP_ID)));
        }
        node.setLost(false);
        node.start();
      }
    }
    lostNodes.clear();
  }

  private long countSharedReplicas(int groupId, List<Integer> otherGroupIds) {
    return avoidsSharedNodes
        ? otherGroupIds.stream()
            .flatMap(otherId -> listVoterNodes(otherId).stream())
            .filter(listVoterNodes(groupId)::contains)
            .count()
        : 0;
  }

  private List<Integer> drawChain(int groupId, List<Integer> groupIds) {
    List<Integer> chain = new ArrayList<>(List.of(groupId));
    groupIds.stream()
        .filter(otherId -> otherId != groupId)
        .sorted(Comparator.comparingLong(otherId -> countSharedReplicas(groupId, List.of(otherId))))
        .limit(random.nextInt(6) == 0 ? 0 : random.nextInt(1, 3))
        .forEach(chain::add);
    if (random.nextInt(5) == 0) {
      chain.add(groupId);
    }
    return chain;
  }

  /** Stops {@code survivor} before or during one of the moves, and returns the end of that. */
  private Runnable runMoves(List<Integer> chain, SimulatedNode survivor, IntConsumer startMove) {
    int stopIndex = random.nextInt(3) > 0 ? 1 : random.nextInt(chain.size() + 1);
    chain.subList(0, stopIndex).forEach(groupId -> runMove(groupId, startMove));
    cluster.getLog().recordEvent("Fault outdated survivor: nodeId={}", survivor.getNodeId());
    Runnable restoreSurvivor = survivor::start;
    if (random.nextBoolean()) {
      survivor.getMachine().losePower();
    } else {
      restoreSurvivor = cutLinks(survivor, cluster.listNodes());
    }
    runForRandomDuration();
    chain.subList(stopIndex, chain.size()).forEach(groupId -> runMove(groupId, startMove));
    return restoreSurvivor;
  }

  private void runMove(int groupId, IntConsumer startMove) {
    startMove.accept(groupId);
    runForRandomDuration();
  }

  /** A short duration ends between the steps of a handoff. */
  private void runForRandomDuration() {
    cluster
        .getSimulation()
        .runFor(
            MILLISECONDS.toNanos(
                random.nextInt(4) == 0 ? random.nextInt(30) : random.nextInt(300, 2_000)));
  }

  private void stallCopies(SimulatedNode survivor) {
    double probability = random.nextDouble(0.5, 2);
    List<SimulatedNode> nodes =
        cluster.listNodes().stream()
            .filter(node -> random.nextDouble() < (node.equals(survivor) ? 0.1 : probability))
            .toList();
    cluster.getLog().recordEvent("Fault stalled copies: nodeIds={}", Targets.listIds(nodes));
    resumeCopies =
        messages.dropFrames(
            (_, recipientAddress, _, bytes) ->
                MessageFaults.isResponseOf(SEGMENT_COPY_ENDPOINT, bytes)
                    && nodes.contains(cluster.getNode(recipientAddress)));
  }

  private Runnable cutLinks(SimulatedNode node, List<SimulatedNode> peers) {
    return messages.dropFrames(
        (senderAddress, recipientAddress, _, _) -> {
          SimulatedNode sender = cluster.getNode(senderAddress);
          SimulatedNode recipient = cluster.getNode(recipientAddress);
          return sender.equals(node)
              ? peers.contains(recipient)
              : recipient.equals(node) && peers.contains(sender);
        });
  }

  private void loseNodes(int groupId, List<SimulatedNode> nodes, boolean mayLoseCatalog) {
    if (isLossPermitted(nodes, mayLoseCatalog)) {
      if (random.nextInt(3) == 0
          && !nodes.isEmpty()
          && restore.hasBackups(listVoterNodes(groupId))) {
        restore.restoreNodes(groupId, nodes);
        if (random.nextInt(3) > 0) {
          return;
        }
      }
      cluster.getLog().recordEvent("Fault lost majority: nodeIds={}", Targets.listIds(nodes));
      lostNodes.addAll(nodes);
      cluster.loseNodes(nodes);
    }
  }

  /** No recovery is possible without a replica of the catalog. */
  private boolean isLossPermitted(List<SimulatedNode> nodes, boolean mayLoseCatalog) {
    Predicate<Member> remains =
        member -> {
          SimulatedNode node = cluster.getNode(member.nodeId());
          return !node.isDecommissioned() && !nodes.contains(node);
        };
    RaftStatus catalog = cluster.getGroupStatuses().get(CATALOG_GROUP_ID);
    if (catalog == null) {
      return false;
    }
    return mayLoseCatalog
        ? catalog.configuration().voters().stream().anyMatch(remains)
        : catalog.configuration().listMembers().stream().filter(remains.negate()).count() <= 1;
  }

  private List<SimulatedNode> listOtherVoterNodes(int groupId, SimulatedNode survivor) {
    return listVoterNodes(groupId).stream().filter(node -> !node.equals(survivor)).toList();
  }

  private List<SimulatedNode> listVoterNodes(int groupId) {
    RaftStatus status = cluster.getGroupStatuses().get(groupId);
    return status == null
        ? List.of()
        : status.configuration().voters().stream()
            .map(voter -> cluster.getNode(voter.nodeId()))
            .toList();
  }
}
