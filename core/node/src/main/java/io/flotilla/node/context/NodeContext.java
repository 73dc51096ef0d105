package io.flotilla.node.context;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.GroupClient;
import io.flotilla.cluster.MajorityClock;
import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import io.flotilla.raft.RaftStatus;
import io.flotilla.storage.reserve.ReservingRuntime;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.wal.Wal;
import io.flotilla.transfer.Priority;
import io.flotilla.transfer.SegmentTransfer;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The services of one node, used on the node thread. */
public final class NodeContext {
  private static final long DISK_SPACE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /**
   * With less than {@link #LOW_SPACE_RESERVES} free, one second of appends could overrun the
   * reserve.
   */
  private static final long LOW_SPACE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final int LOW_SPACE_RESERVES = 16;

  /** A recent measurement of the data disk. */
  public record DiskSpace(long freeBytes, long totalBytes) {}

  private final NodeTuning tuning;
  private final ReservingRuntime runtime;
  private final Messenger messenger;
  private final Cluster cluster;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final RemoteReadQueue remoteReads;
  private final AgeClock ageClock;
  private final long steadyClockOriginMillis;
  private final NodeMetrics metrics = new NodeMetrics();
  private final ProducerBudget producerBudget;
  private Map<ClusterSetting, Long> settings = Map.of();
  private long catchUpBytesPerSecond;
  private DiskSpace diskSpace = new DiskSpace(0, 0);

  public NodeContext(
      NodeTuning tuning,
      ReservingRuntime runtime,
      Messenger messenger,
      Cluster cluster,
      SegmentStore store,
      Wal wal) {
    this.tuning = tuning;
    this.runtime = runtime;
    this.messenger = messenger;
    this.cluster = cluster;
    this.store = store;
    producerBudget = new ProducerBudget(tuning.maxProducerRows());
    remoteReads = new RemoteReadQueue(runtime.getScheduler());
    transfer =
        new SegmentTransfer(
            runtime,
            messenger,
            store,
            tuning.transfer(),
            wal::getCurrentSyncLatencyNanos,
            () -> catchUpBytesPerSecond);
    steadyClockOriginMillis =
        runtime.getScheduler().getWallClockMillis()
            - NANOSECONDS.toMillis(runtime.getScheduler().getNanoTime());
    ageClock =
        MajorityClock.start(
            runtime.getScheduler(),
            messenger,
            cluster.getProcessId(),
            () -> cluster.getView().getVoterNodeIds(Topology.CATALOG_GROUP_ID),
            tuning.retentionIntervalNanos());
  }

  /** Measures the data disk now, which blocks, and then periodically. */
  public void monitorDiskSpace() throws IOException {
    Disk disk = runtime.getDataDisk();
    IoExecutor.IoTask<DiskSpace> measurement =
        () -> new DiskSpace(disk.getFreeBytes(), disk.getTotalBytes());
    diskSpace = measurement.run();
    transfer.setDiskSpaceCheck(this::hasSpaceForDownload);
    scheduleMeasurement(runtime.createIoExecutor("disk-space"), measurement);
  }

  /** See {@link Cluster#monitorHealth}. */
  public void monitorHealth(Supplier<Map<Integer, RaftStatus>> voterStatuses) {
    cluster.monitorHealth(voterStatuses);
  }

  /** Returns the settings that differ from their defaults. */
  public Map<ClusterSetting, Long> getSettings() {
    return settings;
  }

  public void setSettings(Map<ClusterSetting, Long> newSettings) {
    settings = newSettings;
  }

  public NodeTuning getTuning() {
    return tuning;
  }

  public NodeRuntime getRuntime() {
    return runtime;
  }

  public Scheduler getScheduler() {
    return runtime.getScheduler();
  }

  public long getNanoTime() {
    return runtime.getScheduler().getNanoTime();
  }

  /** Returns the wall clock of the start of the process plus the monotonic time since then. */
  public long getSteadyClockMillis() {
    return steadyClockOriginMillis + NANOSECONDS.toMillis(getNanoTime());
  }

  public AgeClock getAgeClock() {
    return ageClock;
  }

  public Messenger getMessenger() {
    return messenger;
  }

  public GroupClient getGroupClient() {
    return cluster.getGroupClient();
  }

  public RouteTable getRoutes() {
    return cluster.getRouteTable();
  }

  public SegmentStore getStore() {
    return store;
  }

  public NodeMetrics getMetrics() {
    return metrics;
  }

  public Topology getTopology() {
    return cluster.getTopology();
  }

  public ProducerBudget getProducerBudget() {
    return producerBudget;
  }

  public RemoteReadQueue getRemoteReads() {
    return remoteReads;
  }

  public SegmentTransfer getTransfer() {
    return transfer;
  }

  /** Sets the append rate that the running catch-ups, and so the transfers, must outrun. */
  public void setCatchUpBytesPerSecond(long bytesPerSecond) {
    catchUpBytesPerSecond = bytesPerSecond;
  }

  public int getNodeId() {
    return messenger.getLocalNodeId();
  }

  public NodeInfo getNodeInfo() {
    return cluster.getLocalNode();
  }

  /** Returns the ID that files carry. A node has it before its messenger has joined the cluster. */
  public long getClusterId() {
    return cluster.getClusterId();
  }

  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  /** Returns whether even half of the reserve is used, so that no appends should be stored. */
  public boolean isReserveExhausted() {
    return runtime.getLastFreeDataBytes() < tuning.reservedDiskBytes() / 2;
  }

  /** The last eighth of the reserve is for the catalog, for checkpoints and for a start. */
  public boolean hasSpaceForControlEntries() {
    return runtime.getLastFreeDataBytes() >= tuning.reservedDiskBytes() / 8;
  }

  /** Returns whether only the reserve is left, which is not for appends or copies. */
  public boolean isDiskFull() {
    return runtime.getLastFreeDataBytes() < tuning.reservedDiskBytes();
  }

  /** A voter may use as much of the reserve for a repair or catch-up as for log entries. */
  public boolean hasSpaceForDownload(Priority priority) {
    return priority == Priority.REPAIR ? !isReserveExhausted() : !isDiskFull();
  }

  public List<Integer> listDataGroupIds() {
    return cluster.getTopology().groups().stream()
        .map(Topology.Group::groupId)
        .filter(groupId -> groupId != Topology.CATALOG_GROUP_ID)
        .toList();
  }

  public List<Topic> listTopics() {
    return cluster.getTopology().topics();
  }

  public boolean isGroupDeleted(int groupId) {
    return groupId < cluster.getTopology().nextGroupId() && !listDataGroupIds().contains(groupId);
  }

  /** Returns the nodes of a group, with its last known leader at the end. */
  public List<Integer> listSourceNodes(int groupId) {
    int leaderNodeId = getGroupClient().getLeaderHint(groupId);
    return cluster.getTopology().groups().stream()
        .filter(group -> group.groupId() == groupId)
        .flatMap(group -> Topologies.listMemberNodeIds(group).stream())
        .sorted(Comparator.comparing(nodeId -> nodeId == leaderNodeId))
        .toList();
  }

  private void scheduleMeasurement(IoExecutor executor, IoExecutor.IoTask<DiskSpace> measurement) {
    getScheduler()
        .schedule(
            diskSpace.freeBytes < LOW_SPACE_RESERVES * tuning.reservedDiskBytes()
                ? LOW_SPACE_INTERVAL_NANOS
                : DISK_SPACE_INTERVAL_NANOS,
            () ->
                executor.submit(
                    measurement,
                    measured -> {
                      diskSpace = measured;
                      scheduleMeasurement(executor, measurement);
                    }));
  }
}
