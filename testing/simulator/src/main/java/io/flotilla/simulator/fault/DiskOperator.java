package io.flotilla.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitCause;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitingReplica;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.raft.Member;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulatedSender;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs {@code node confirm-disk} through random nodes, and only for disks that lack no synced
 * write. Also checks that an undamaged disk waits only after a reboot.
 */
final class DiskOperator {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private final SimulatedCluster cluster;
  private final LossGate gate;

  /** One poll in this many confirms a waiting node. */
  private final int confirmationPeriod;

  private final Map<Member, String> verifiedBootIds = new HashMap<>();

  private DiskOperator(SimulatedCluster cluster, LossGate gate) {
    this.cluster = cluster;
    this.gate = gate;
    confirmationPeriod = 2 << cluster.getRandom().nextInt(5);
  }

  static void install(SimulatedCluster cluster, LossGate gate) {
    new DiskOperator(cluster, gate).pollNodes();
  }

  private void pollNodes() {
    for (SimulatedNode node : cluster.listNodes()) {
      List<WaitingReplica> waitingReplicas = node.listWaitingReplicas();
      if (gate.canBeOutdated(node)) {
        if (!waitingReplicas.isEmpty()
            && waitingReplicas.stream().allMatch(replica -> isRepaired(node, replica))) {
          confirmDisk(node);
        }
        continue;
      }
      waitingReplicas.forEach(replica -> checkWait(node, replica));
      if (node.isRunningOnConfirmedDisk()) {
        String bootId = node.getMachine().getBootId();
        node.listReplicas().forEach(replica -> verifiedBootIds.put(replica.getMember(), bootId));
      }
      if (!waitingReplicas.isEmpty() && cluster.getRandom().nextInt(confirmationPeriod) == 0) {
        confirmDisk(node);
      }
    }
    cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::pollNodes);
  }

  /** No loss follows a recovery, so its replica is current although the node was restored. */
  private boolean isRepaired(SimulatedNode node, WaitingReplica waiting) {
    return node.listReplicas().stream()
        .filter(replica -> replica.getGroupId() == waiting.groupId())
        .anyMatch(
            replica ->
                gate.isRepaired(replica.getMember())
                    || Recovery.getGeneration(replica.getRaft().getLastIndex()) > 0);
  }

  private void checkWait(SimulatedNode node, WaitingReplica waiting) {
    boolean verifiedSinceBoot =
        node.listReplicas().stream()
            .filter(replica -> replica.getGroupId() == waiting.groupId())
            .map(replica -> verifiedBootIds.get(replica.getMember()))
            .anyMatch(node.getMachine().getBootId()::equals);
    if (!node.hasDamagedDisk() && (waiting.cause() != WaitCause.REBOOT || verifiedSinceBoot)) {
      throw new PromiseViolation(
          "Intact disk waits without a reboot",
          "nodeId=%d replica=%s".formatted(node.getNodeId(), waiting));
    }
  }

  private void confirmDisk(SimulatedNode target) {
    var request = new AdminRequest.ConfirmDisks(List.of(target.getNodeId()));
    var sender = new SimulatedSender(cluster.getSimulation());
    // The operator ends the command before the next start, which can follow a restore.
    target.runBeforeNextStart(sender::closeConnection);
    new ClientConnection(cluster, cluster.pickNode())
        .<AdminResponse>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getAdminClient().bindSender(sender).execute(request, responder),
            response -> {
              if (response instanceof AdminResponse.DisksConfirmed) {
                cluster.getLog().recordEvent("Confirmation of a disk: {}", response);
              }
            },
            sender::closeConnection);
  }
}
