package io.flotilla.simulator.fault;

import io.flotilla.node.group.DataGroup;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.NetworkConditions;
import io.flotilla.simulated.SimulatedNetwork;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Partitions, and a network that loses, delays, duplicates and reorders messages. */
final class NetworkFaults {
  private record Cut(List<String> senders, List<String> recipients) {}

  private final SimulatedCluster cluster;
  private final Targets targets;
  private final SimulatedNetwork network;
  private final List<Cut> cuts = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster, Targets targets) {
    this.cluster = cluster;
    this.targets = targets;
    this.network = cluster.getSimulation().getNetwork();
  }

  List<Fault> listFaults() {
    return List.of(
        () -> isolateNodes(targets.pickNodes()),
        () -> suspendMachine(targets.pickNode()),
        this::suspendLeader,
        this::partitionOneWay,
        this::cutLink,
        this::degradeNetwork);
  }

  Runnable isolateNodes(List<SimulatedNode> side) {
    cluster.getLog().recordEvent("Fault two-way partition: nodeIds={}", Targets.listIds(side));
    return addCuts(createCut(side, listOtherNodes(side)), createCut(listOtherNodes(side), side));
  }

  Runnable blockOutgoingFrames(SimulatedNode node) {
    return addCuts(createCut(List.of(node), listOtherNodes(List.of(node))));
  }

  private Runnable partitionOneWay() {
    List<SimulatedNode> side = targets.pickNodes();
    boolean outgoing = cluster.getRandom().nextBoolean();
    cluster
        .getLog()
        .recordEvent(
            "Fault one-way partition: nodeIds={} outgoing={}", Targets.listIds(side), outgoing);
    return addCuts(
        outgoing ? createCut(side, listOtherNodes(side)) : createCut(listOtherNodes(side), side));
  }

  /** Lasts until a successor can have committed entries, whatever the run's other faults do. */
  private Runnable suspendLeader() {
    List<SimulatedNode> leaders =
        cluster.listNodes().stream().filter(NetworkFaults::leadsDataGroup).toList();
    if (!leaders.isEmpty()) {
      cluster.scheduleWithin(700, 2_000, suspendMachine(cluster.pickElement(leaders)));
    }
    return () -> {};
  }

  private static boolean leadsDataGroup(SimulatedNode node) {
    return node.listReplicas().stream()
        .anyMatch(replica -> replica.isLeading() && replica.getGroup() instanceof DataGroup);
  }

  /** Like a suspended virtual machine, whose process resumes before its network does. */
  private Runnable suspendMachine(SimulatedNode node) {
    SimulatedProcess process = node.getMachine().findProcess();
    if (process == null) {
      return () -> {};
    }
    cluster.getLog().recordEvent("Fault suspended machine: nodeId={}", node.getNodeId());
    process.pause();
    Runnable heal = isolateNodes(List.of(node));
    return () -> {
      process.resume();
      cluster.scheduleWithin(0, 300, heal);
    };
  }

  private Runnable cutLink() {
    List<SimulatedNode> ends = List.of(targets.pickNode(), targets.pickNode());
    cluster.getLog().recordEvent("Fault link cut: nodeIds={}", Targets.listIds(ends));
    return addCuts(createCut(ends, ends));
  }

  private Runnable degradeNetwork() {
    RandomGenerator random = cluster.getRandom();
    NetworkConditions conditions =
        NetworkConditions.HEALTHY
            .withLatency(new Latency(50_000, 500_000L << random.nextInt(7)))
            .withLoss(random.nextDouble(0.15))
            .withDuplication(random.nextDouble(0.1))
            .withReordering(random.nextDouble(0.1), 10_000_000L << random.nextInt(10));
    cluster.getLog().recordEvent("Fault degraded network: {}", conditions);
    network.setConditions(conditions);
    cluster.setClientLossProbability(random.nextDouble(0.05));
    return () -> {
      network.setConditions(NetworkConditions.HEALTHY);
      cluster.setClientLossProbability(0);
    };
  }

  private Runnable addCuts(Cut... added) {
    cuts.addAll(List.of(added));
    applyCuts();
    return () -> {
      List.of(added).forEach(cuts::remove);
      applyCuts();
    };
  }

  private void applyCuts() {
    network.heal();
    cuts.forEach(cut -> network.partitionOneWay(cut.senders, cut.recipients));
  }

  private List<SimulatedNode> listOtherNodes(List<SimulatedNode> side) {
    return cluster.listNodes().stream().filter(node -> !side.contains(node)).toList();
  }

  private static Cut createCut(List<SimulatedNode> senders, List<SimulatedNode> recipients) {
    return new Cut(listAddresses(senders), listAddresses(recipients));
  }

  private static List<String> listAddresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.getMachine().getAddress()).toList();
  }
}
