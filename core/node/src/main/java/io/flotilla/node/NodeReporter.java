package io.flotilla.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.common.log.LogService;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.coordinator.Coordinator;
import io.flotilla.node.cleaner.LogCleaner;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.forward.Forwarder;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.recovery.SupersededEntries;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import io.flotilla.raft.StallCause;
import io.flotilla.schema.Release;
import io.flotilla.storage.wal.Wal;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the node's state to the catalog's leader, periodically and after each change. */
final class NodeReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeReporter.class);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long STATE_DISK_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long UNKNOWN_LAG_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final NodeContext context;
  private final ReplicaHost host;
  private final Cluster cluster;
  private final Wal wal;
  private final Coordinator coordinator;
  private final Forwarder forwarder;
  private final LogCleaner cleaner;
  private final CpuStealMonitor stealMonitor;
  private long syncLatencyNanos;
  private long sequence;
  private boolean scheduled;
  private boolean repetitionScheduled;
  private boolean stopping;
  private @Nullable StallCause stallCause;
  private @Nullable TopologySummary topologySummary;

  NodeReporter(
      NodeContext context,
      Cluster cluster,
      ReplicaHost host,
      Wal wal,
      Coordinator coordinator,
      Forwarder forwarder,
      LogCleaner cleaner) {
    this.cleaner = cleaner;
    this.forwarder = forwarder;
    this.wal = wal;
    this.context = context;
    this.host = host;
    this.cluster = cluster;
    this.coordinator = coordinator;
    stealMonitor = new CpuStealMonitor(context.getRuntime().readCpuTimes());
  }

  void start() {
    context.getScheduler().scheduleRepeatedly(INTERVAL_NANOS, this::finishInterval);
    cluster.monitorHealth(this::getVoterStatuses);
    context
        .getMessenger()
        .serve(
            ControlEndpoints.LIST_LEADERSHIPS,
            (_, _, responder) -> responder.accept(listLeaderships()));
    requestReport();
  }

  private ControlEndpoints.Leaderships listLeaderships() {
    return new ControlEndpoints.Leaderships(
        host.listReplicas().stream().filter(Replica::isLeading).map(Replica::getGroupId).toList());
  }

  private Map<Integer, RaftStatus> getVoterStatuses() {
    Map<Integer, RaftStatus> statuses = new TreeMap<>();
    host.listReplicas().stream()
        .filter(Replica::isVoter)
        .forEach(replica -> statuses.put(replica.getGroupId(), replica.getStatus()));
    return statuses;
  }

  private void finishInterval() {
    // A stalled write has not ended, so only its age shows it.
    long pendingNanos = wal.getPendingBytes() > 0 ? wal.getSyncLatencyNanos() : 0;
    syncLatencyNanos =
        Math.max(wal.takeStepLatencyNanos(), pendingNanos >= INTERVAL_NANOS ? pendingNanos : 0);
    stealMonitor.recordInterval(
        context.getRuntime().readCpuTimes(), context.getMetrics().takeAppendLatencyNanos());
    updateStallCause();
    requestReport();
  }

  private void updateStallCause() {
    StallCause cause =
        host.listReplicas().stream()
            .flatMap(replica -> Stream.ofNullable(replica.findStallCause()))
            .min(Comparator.naturalOrder())
            .orElse(null);
    if (cause != null && cause != stallCause) {
      LOGGER.warn("A replica is stalled: nodeId={} cause={}", context.getNodeId(), cause);
    }
    stallCause = cause;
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
            context.getClusterInfo().getNodeInfo(),
            cluster.getProcessId(),
            ++sequence,
            stopping,
            context.getDiskMonitor().getDiskSpace().freeBytes(),
            context.getDiskMonitor().getDiskSpace().totalBytes(),
            context.getTuning().reservedDiskBytes(),
            syncLatencyNanos,
            Release.CURRENT,
            coordinator.findNearlyFullPartitions(),
            host.listReplicas().stream().map(this::describeReplica).toList(),
            host.getDivergedReplicas().listReplicas(),
            context.getProducerBudget().isExhausted(),
            summarizeTopology(),
            context.getTuning().catalog().maxHeapBytes(),
            wal.getMarkerSyncAgeNanos() >= STATE_DISK_TIMEOUT_NANOS,
            stallCause,
            context.getMessenger().getFormatVersion() >= LogService.FORWARDING_FORMAT_VERSION
                && (hasForwardedClients() || forwarder.getDrain().hasIdleConnections()),
            cleaner.listStalls(),
            context.getMessenger().getFormatVersion() >= 5 ? stealMonitor.findSteal() : null);
    context
        .getGroupClient()
        .callFromEveryNode(
            Topology.CATALOG_GROUP_ID,
            ControlEndpoints.REPORT,
            report,
            2 * INTERVAL_NANOS,
            this::applySettings);
  }

  private boolean hasForwardedClients() {
    return forwarder.hasMigratingClients() || forwarder.getDrain().hasClients();
  }

  private TopologySummary summarizeTopology() {
    Topology topology = context.getClusterInfo().getTopology();
    if (topologySummary == null || topologySummary.version() != topology.version()) {
      topologySummary = TopologySummary.create(topology);
    }
    return topologySummary;
  }

  private void applySettings(@Nullable GroupResponse response) {
    if (response instanceof GroupResponse.Encoded(byte[] bytes)) {
      ControlEndpoints.Settings settings = ControlEndpoints.Settings.CODEC.decode(bytes);
      forwarder.getDrain().setDraining(settings.draining());
      if (!hasForwardedClients() && host.listReplicas().stream().noneMatch(Replica::isLeading)) {
        forwarder.getDrain().closeIdleConnections();
      }
      host.listReplicas()
          .forEach(
              replica -> replica.getRaft().setDeferringElections(settings.deferringElections()));
      Map<ClusterSetting, Long> values = settings.values();
      context.getSettings().setValues(values);
      context.getProducerBudget().applySettings(values);
      context
          .getTransfer()
          .setMaxBytesPerSecond(
              values.getOrDefault(
                  ClusterSetting.MAX_TRANSFER_RATE,
                  context.getTuning().transfer().maxBytesPerSecond()));
      host.getDiskVerifier()
          .setAutoConfirmReboots(values.getOrDefault(ClusterSetting.AUTO_CONFIRM_REBOOTS, 0L) == 1);
    }
  }

  private NodeReport.Replica describeReplica(Replica replica) {
    return new NodeReport.Replica(
        replica.getGroupId(),
        replica.getMember().replicaId(),
        replica.getTerm(),
        getRemainingCopyBytes(replica),
        replica.isLeading() ? describeLeadership(replica) : null);
  }

  /** A catch-up counts the segments of a later state, which include the present ones. */
  private long getRemainingCopyBytes(Replica replica) {
    long remainingBytes = host.getRemainingCopyBytes(replica.getGroupId());
    return remainingBytes > 0 ? remainingBytes : replica.getIncompleteBytes();
  }

  private NodeReport.@Nullable Leadership describeLeadership(Replica replica) {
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
                        reportLag(member),
                        member.regressed()))
            .toList(),
        usage.partitionCount(),
        usage.storedBytes(),
        usage.remoteBytes(),
        usage.appendsPerSecond(),
        SupersededEntries.listCommittedEntries(replica),
        context.getMessenger().getFormatVersion() < Recovery.MIN_FORMAT_VERSION
            ? 0
            : usage.maxEndOffset());
  }

  /** An unknown lag does not count as current, so the report is repeated soon. */
  private long reportLag(MemberStatus member) {
    long lagMillis = NANOSECONDS.toMillis(member.lagNanos());
    if (member.lagMeasured() || lagMillis > GroupHealth.MAX_LAG_MILLIS) {
      return lagMillis;
    }
    if (member.responsive() && !member.snapshotNeeded() && !repetitionScheduled) {
      repetitionScheduled = true;
      context
          .getScheduler()
          .schedule(
              UNKNOWN_LAG_INTERVAL_NANOS,
              () -> {
                repetitionScheduled = false;
                requestReport();
              });
    }
    return NodeReport.MemberStatus.UNKNOWN_LAG;
  }
}
