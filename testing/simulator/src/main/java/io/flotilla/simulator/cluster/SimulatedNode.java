package io.flotilla.simulator.cluster;

import io.flotilla.cluster.protocol.DiskConfirmation.WaitingReplica;
import io.flotilla.node.Node;
import io.flotilla.node.NodeOptions;
import io.flotilla.node.NodeRefusedException;
import io.flotilla.node.NodeStarter;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulated.DiskFaultException;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.storage.reserve.SpaceReserve;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine and the production {@link Node} that runs on it. */
public final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final int nodeId;
  private final SimulatedMachine machine;
  private final List<Runnable> startActions = new ArrayList<>();
  private @Nullable Node node;
  private @Nullable SimulatedProcess lastProcess;
  private long startNanos;
  private int startCount;
  private long lastSyncNanos;
  private boolean decommissioned;
  private boolean retired;
  private boolean lost;
  private String zone = "";

  SimulatedNode(SimulatedCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.machine = cluster.getSimulation().createMachine("node" + nodeId + ":9440");
    machine.getDataDisk().setSyncListener(() -> lastSyncNanos = cluster.getNanoTime());
  }

  public int getNodeId() {
    return nodeId;
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  /** Returns the node of the live process, which may be paused, or null. */
  public @Nullable Node findNode() {
    return machine.findProcess() == null ? null : node;
  }

  /** Returns whether the latest process has finished its start, even if it has stopped since. */
  public boolean hasFinishedStart() {
    return node != null;
  }

  /** Returns when the latest process started. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Also counts the starts that did not finish. */
  public int getStartCount() {
    return startCount;
  }

  /** Returns the time of the latest fsync in the data directory. */
  public long getLastSyncNanos() {
    return lastSyncNanos;
  }

  /** Returns the status of each local replica by group ID. */
  public Map<Integer, RaftStatus> getReplicaStatuses() {
    Map<Integer, RaftStatus> statuses = new TreeMap<>();
    listReplicas().forEach(replica -> statuses.put(replica.getGroupId(), replica.getStatus()));
    return statuses;
  }

  /** Returns the status of {@code member} of {@code groupId}, or null if it is not running here. */
  public @Nullable RaftStatus findStatus(int groupId, Member member) {
    Replica replica = findReplica(member);
    return replica == null || replica.getGroupId() != groupId ? null : replica.getStatus();
  }

  /** Returns the replicas of the live process. */
  public List<Replica> listReplicas() {
    Node running = findNode();
    return running == null ? List.of() : running.listReplicas();
  }

  public @Nullable Replica findReplica(Member member) {
    return listReplicas().stream()
        .filter(replica -> replica.getMember().equals(member))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a fault has ever changed synced data of this machine. */
  public boolean hasDamagedDisk() {
    return machine.getDataDisk().isDamaged() || machine.getStateDisk().isDamaged();
  }

  /** Returns false from a reboot or restore until all local replicas have durably caught up. */
  public boolean isRunningOnConfirmedDisk() {
    Node running = findNode();
    return running != null && running.getDiskVerifier().isDiskVerified();
  }

  /** Returns the replicas of the live process that wait because their disk is not verified. */
  public List<WaitingReplica> listWaitingReplicas() {
    Node running = findNode();
    return running == null ? List.of() : running.getDiskVerifier().listWaitingReplicas();
  }

  /** Returns the silent voters that the replica of {@code groupId} waits for without a timeout. */
  public List<Integer> listAwaitedNodeIds(int groupId) {
    return listWaitingReplicas().stream()
        .filter(replica -> replica.groupId() == groupId)
        .flatMap(replica -> replica.awaitedNodeIds().stream())
        .toList();
  }

  public void runBeforeNextStart(Runnable action) {
    startActions.add(action);
  }

  /** Returns the I/O error that has stopped the latest process, or null. */
  public @Nullable DiskFaultException findDiskFault() {
    return lastProcess == null ? null : lastProcess.findDiskFault();
  }

  /** Limits the data disk so that its free space and the node's reserve total {@code byteCount}. */
  public void setAvailableBytes(long byteCount) {
    SimulatedDisk disk = machine.getDataDisk();
    if (getReserveBytes() > byteCount) {
      try {
        disk.truncateFile(SpaceReserve.PATH, byteCount);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    disk.setCapacityBytes(disk.getUsedBytes() - getReserveBytes() + byteCount);
  }

  /** Returns the size of the reserve file in the data directory. */
  public long getReserveBytes() {
    try {
      return SpaceReserve.getAllocatedBytes(machine.getDataDisk());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isDecommissioned() {
    return decommissioned || lost;
  }

  /** A lost machine counts as decommissioned until it returns. */
  public void setLost(boolean newLost) {
    lost = newLost;
    if (lost) {
      machine.losePower();
    }
  }

  /** Takes effect at the next start. */
  public void setZone(String newZone) {
    zone = newZone;
  }

  /** Switches the machine off permanently. */
  public void decommission() {
    decommissioned = true;
    machine.losePower();
  }

  /** Like {@link #decommission}, after the cluster has retired the node. */
  public void retire() {
    retired = true;
    decommission();
  }

  public boolean isRetired() {
    return retired;
  }

  /** Starts a process unless one is running or the machine is decommissioned. */
  public void start() {
    if (!isDecommissioned() && machine.findProcess() == null) {
      startProcess();
    }
  }

  /** Requires that no process is running. */
  public void startProcess() {
    cluster.getLog().recordEvent("Node start: nodeId={}", nodeId);
    startActions.forEach(Runnable::run);
    startActions.clear();
    node = null;
    startCount++;
    startNanos = cluster.getSimulation().getNanoTime();
    SimulatedProcess process = machine.startProcess();
    lastProcess = process;
    String host = "node" + nodeId;
    var options =
        new NodeOptions(
            nodeId,
            machine.getAddress(),
            host,
            9092,
            host + ":9640",
            host,
            zone,
            cluster.listSeedAddresses(),
            cluster.getTuning());
    process.setExceptionHandler(this::handleException);
    process.setSendListener(frame -> cluster.handleSend(this, frame));

    node =
        process.runBlocking(
            () -> {
              Node started = new NodeStarter(options, process).startNode();
              started.getLogService().serveForwardedRequests(new OpaqueRecordParser());
              return started;
            });
  }

  /**
   * A refused node exits, and its service manager starts it again. Any other exception is a bug.
   */
  private void handleException(RuntimeException exception) {
    if (!(exception instanceof NodeRefusedException)) {
      throw exception;
    }
    cluster.getLog().recordEvent("Node refused: nodeId={} {}", nodeId, exception.getMessage());
    machine.crashProcess();
    cluster.scheduleWithin(500, 1_500, this::start);
  }
}
