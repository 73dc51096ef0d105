package io.flotilla.simulator.fault;

import io.flotilla.node.Node;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Crashes, power losses, pauses, slow or failing disks, and clock jumps. Any number of nodes can be
 * hit.
 */
final class ProcessFaults {
  private static final long MAX_CLOCK_JUMP_MILLIS = TimeUnit.HOURS.toMillis(2);

  private final SimulatedCluster cluster;
  private final Targets targets;

  ProcessFaults(SimulatedCluster cluster, Targets targets) {
    this.cluster = cluster;
    this.targets = targets;
  }

  List<Fault> listFaults() {
    return List.of(
        () -> stopNodes("Fault crash", SimulatedMachine::crashProcess),
        () -> stopNodes("Fault power loss", SimulatedMachine::losePower),
        this::armPowerLoss,
        this::interruptRecovery,
        this::stallThenLosePower,
        () ->
            armDiskError(
                "Fault I/O error", disk -> disk.armIoError(cluster.getRandom().nextInt(1, 100))),
        () -> armDiskError("Fault failed fsync", SimulatedDisk::armSyncError),
        this::shutDownGracefully,
        () -> changeProcesses("Fault pause", SimulatedProcess::pause, SimulatedProcess::resume),
        () ->
            changeProcesses(
                "Fault disk stall", p -> p.setIoStalled(true), p -> p.setIoStalled(false)),
        () ->
            changeProcesses(
                "Fault slow disk",
                p -> p.setIoLatency(new Latency(0, 50_000_000)),
                p -> p.setIoLatency(new Latency(20_000, 500_000))),
        () -> changeProcesses("Fault clock jump", this::shiftClock, _ -> {}));
  }

  private Runnable stopNodes(String name, Consumer<SimulatedMachine> stop) {
    List<SimulatedNode> nodes = targets.pickNodes();
    cluster.getLog().recordEvent(name + ": nodeIds={}", Targets.listIds(nodes));
    nodes.stream()
        .filter(node -> !node.isDecommissioned())
        .forEach(node -> stop.accept(node.getMachine()));
    return () -> nodes.forEach(SimulatedNode::start);
  }

  private Runnable armPowerLoss() {
    return armPowerLoss(targets.pickNode());
  }

  private Runnable armPowerLoss(SimulatedNode node) {
    SimulatedMachine machine = node.getMachine();
    SimulatedDisk disk =
        cluster.getRandom().nextInt(5) == 0 ? machine.getStateDisk() : machine.getDataDisk();
    int operationNumber = cluster.getRandom().nextInt(1, 4 << cluster.getRandom().nextInt(8));
    cluster
        .getLog()
        .recordEvent(
            "Fault power loss at a file operation: nodeId={} operationNumber={}",
            node.getNodeId(),
            operationNumber);
    disk.armPowerLoss(operationNumber);
    return () -> {
      disk.disarmFaults();
      node.start();
    };
  }

  /** The stall widens the time in which an acknowledgment without an fsync would be lost. */
  private Runnable stallThenLosePower() {
    List<SimulatedNode> nodes =
        cluster.getRandom().nextBoolean() ? cluster.listNodes() : targets.pickNodes();
    cluster
        .getLog()
        .recordEvent("Fault disk stall and power loss: nodeIds={}", Targets.listIds(nodes));
    listProcesses(nodes).forEach(process -> process.setIoStalled(true));
    return () -> {
      nodes.forEach(node -> node.getMachine().losePower());
      nodes.forEach(SimulatedNode::start);
    };
  }

  private static List<SimulatedProcess> listProcesses(List<SimulatedNode> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.getMachine().findProcess()))
        .toList();
  }

  private Runnable armDiskError(String name, Consumer<SimulatedDisk> armAction) {
    SimulatedNode node = targets.pickNode();
    cluster.getLog().recordEvent(name + ": nodeId={}", node.getNodeId());
    SimulatedDisk disk = node.getMachine().getDataDisk();
    armAction.accept(disk);
    return () -> {
      disk.disarmFaults();
      node.start();
    };
  }

  private Runnable interruptRecovery() {
    SimulatedNode node = targets.pickNode();
    cluster
        .getLog()
        .recordEvent("Fault crash and interrupted recovery: nodeId={}", node.getNodeId());
    node.getMachine().crashProcess();
    Runnable end = armPowerLoss(node);
    node.start();
    return end;
  }

  private Runnable shutDownGracefully() {
    SimulatedNode target = targets.pickNode();
    SimulatedProcess process = target.getMachine().findProcess();
    Node node = target.findNode();
    if (process == null || node == null) {
      return () -> {};
    }
    cluster.getLog().recordEvent("Fault graceful shutdown: nodeId={}", target.getNodeId());
    process.execute(() -> node.shutDown(() -> process.execute(target.getMachine()::crashProcess)));
    return () -> {
      if (process.isAlive()) {
        target.getMachine().crashProcess();
      }
      target.start();
    };
  }

  private Runnable changeProcesses(
      String name, Consumer<SimulatedProcess> begin, Consumer<SimulatedProcess> end) {
    List<SimulatedNode> nodes = targets.pickNodes();
    cluster.getLog().recordEvent(name + ": nodeIds={}", Targets.listIds(nodes));
    List<SimulatedProcess> processes = listProcesses(nodes);
    processes.forEach(begin);
    return () -> processes.forEach(end);
  }

  private void shiftClock(SimulatedProcess process) {
    process.shiftWallClock(
        cluster.getRandom().nextLong(-MAX_CLOCK_JUMP_MILLIS, MAX_CLOCK_JUMP_MILLIS));
  }
}
