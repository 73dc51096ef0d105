package io.flotilla.node.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitingReplica;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.group.IncomingMove;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.storage.wal.Wal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies state for monitoring, on the node thread and only on request. Merging and formatting are
 * left to the caller's thread.
 */
public final class NodeObserver {
  private static final long SURVEY_TIMEOUT_NANOS = MILLISECONDS.toNanos(700);
  private static final Endpoint<ActivityRequest, NodeActivity> ACTIVITY =
      Endpoint.create("node-activity", Lane.BULK, ActivityRequest.class, NodeActivity.class);

  private record ActivityRequest(long firstEpochSecond) {}

  private final NodeContext context;
  private final Cluster cluster;
  private final ReplicaHost host;
  private final Wal wal;

  /** Registers the endpoint that answers the surveys of other nodes. */
  public NodeObserver(NodeContext context, Cluster cluster, ReplicaHost host, Wal wal) {
    this.context = context;
    this.cluster = cluster;
    this.host = host;
    this.wal = wal;
    context
        .getMessenger()
        .serve(ACTIVITY, (_, request, responder) -> responder.accept(describeActivity(request)));
  }

  public NodeSample takeSample() {
    return new NodeSample(
        context.getMessenger().getFormatVersion(),
        context.getMetrics().copyTotals(),
        wal.copySyncLatencies(),
        wal.getPendingBytes(),
        wal.getRetainedBytes(),
        context.getTransfer().getStatus(),
        context.getDiskMonitor().getDiskSpace(),
        context.getTuning().reservedDiskBytes(),
        context.getProducerBudget().getRowCount(),
        context.getProducerBudget().getSharedRowCount(),
        (int)
            host.getDiskVerifier().listWaitingReplicas().stream()
                .filter(WaitingReplica::isConfirmable)
                .count(),
        host.listReplicas().stream().map(this::sampleReplica).toList());
  }

  /** Asks every node that is not retired, and passes the answers that arrive within a timeout. */
  public void surveyActivity(long firstEpochSecond, Consumer<List<NodeActivity>> callback) {
    context
        .getMessenger()
        .callAll(
            cluster.isJoined() ? Topologies.listUnretiredNodeIds(cluster.getTopology()) : List.of(),
            ACTIVITY,
            new ActivityRequest(firstEpochSecond),
            SURVEY_TIMEOUT_NANOS,
            responses -> callback.accept(List.copyOf(responses.values())));
  }

  private NodeSample.ReplicaSample sampleReplica(Replica replica) {
    return new NodeSample.ReplicaSample(
        replica.getGroupId(),
        replica.isVoter(),
        replica.isLeading(),
        replica.getStatus(),
        replica.getGroup().getUsage(),
        host.getRemainingCopyBytes(replica.getGroupId()));
  }

  private NodeActivity describeActivity(ActivityRequest request) {
    List<NodeActivity.Group> groups = new ArrayList<>();
    List<IncomingMove> moves = new ArrayList<>();
    for (Replica replica : host.listReplicas()) {
      if (replica.isLeading() && replica.getGroup() instanceof DataGroup group) {
        List<IncomingMove> groupMoves = IncomingMove.listMoves(group);
        HostedGroup.Usage usage = group.getUsage();
        groups.add(
            new NodeActivity.Group(
                replica.getGroupId(),
                usage.storedBytes(),
                usage.appendsPerSecond(),
                groupMoves.size()));
        moves.addAll(groupMoves);
      }
    }
    return new NodeActivity(
        context.getMetrics().listAppendSeconds(request.firstEpochSecond),
        groups,
        moves.stream()
            .sorted(Comparator.comparingLong(IncomingMove::bytesRemaining).reversed())
            .limit(NodeActivity.MAX_MOVE_COUNT)
            .toList(),
        context.getMessenger().getFormatVersion() < 4
            ? null
            : new NodeActivity.Disk(
                context.getNodeId(),
                context.getDiskMonitor().getDiskSpace().totalBytes(),
                context.getDiskMonitor().getDiskSpace().freeBytes()));
  }
}
