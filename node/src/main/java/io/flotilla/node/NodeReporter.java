package io.flotilla.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaHost;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import org.jspecify.annotations.Nullable;

/** Sends the node's state to the catalog's leader, periodically and after each change. */
final class NodeReporter {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private final ReplicaHost host;
  private final long processId;
  private long sequence;
  private boolean scheduled;
  private boolean stopping;

  NodeReporter(NodeContext context, ReplicaHost host, long processId) {
    this.context = context;
    this.host = host;
    this.processId = processId;
  }

  void start() {
    context.getScheduler().scheduleRepeatedly(INTERVAL_NANOS, this::requestReport);
    requestReport();
  }

  void reportStopping() {
    stopping = true;
    requestReport();
  }

  void requestReport() {
    if (!scheduled) {
      scheduled = true;
      context.getScheduler().execute(this::sendReport);
    }
  }

  private void sendReport() {
    scheduled = false;
    if (context.getMessenger().getClusterId() == Messenger.NO_CLUSTER) {
      return;
    }
    NodeReport report =
        new NodeReport(
            context.getNodeInfo(),
            processId,
            ++sequence,
            stopping,
            context.getDiskSpace().freeBytes(),
            context.getDiskSpace().totalBytes(),
            context.getTuning().reservedDiskBytes(),
            host.listReplicas().stream().map(this::describeReplica).toList());
    context
        .getGroupClient()
        .call(
            Topology.CATALOG_GROUP_ID,
            ControlEndpoints.REPORT,
            report,
            2 * INTERVAL_NANOS,
            _ -> {});
  }

  private NodeReport.Replica describeReplica(Replica replica) {
    return new NodeReport.Replica(
        replica.getGroupId(),
        replica.getMember().replicaId(),
        replica.getTerm(),
        host.getRemainingCopyBytes(replica.getGroupId()),
        replica.isLeading() ? describeLeadership(replica) : null);
  }

  private static NodeReport.@Nullable Leadership describeLeadership(Replica replica) {
    RaftStatus status = replica.getStatus();
    if (status.role() != Role.LEADER || status.term() != replica.getTerm()) {
      return null;
    }
    HostedGroup.Usage usage = replica.getGroup().getUsage();
    return new NodeReport.Leadership(
        status.configuration(),
        status.configurationCommitted(),
        status.members().stream()
            .map(
                member ->
                    new NodeReport.MemberStatus(
                        member.member(),
                        member.responsive(),
                        NANOSECONDS.toMillis(member.lagNanos()),
                        member.regressed()))
            .toList(),
        usage.partitionCount(),
        usage.storedBytes(),
        usage.remoteBytes(),
        usage.appendsPerSecond());
  }
}
