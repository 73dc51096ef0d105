package io.flotilla.node.context;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.GroupClient;
import io.flotilla.cluster.MajorityClock;
import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import io.flotilla.storage.reserve.ReservingRuntime;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.wal.Wal;
import io.flotilla.transfer.SegmentTransfer;

/**
 * The services of one node, used on the node thread. Only the classes that assemble other
 * components, and the two that report on all services, get this object; {@code ArchitectureTest}
 * lists them. Every other class gets the services that it uses.
 */
public final class NodeContext {
  private final NodeTuning tuning;
  private final ReservingRuntime runtime;
  private final Messenger messenger;
  private final Cluster cluster;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final DiskSpaceMonitor diskMonitor;
  private final ClusterInfo clusterInfo;
  private final AgeClock ageClock;
  private final SteadyClock steadyClock;
  private final NodeMetrics metrics = new NodeMetrics();
  private final ProducerBudget producerBudget;
  private final NodeSettings settings = new NodeSettings();
  private long catchUpBytesPerSecond;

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
    diskMonitor = new DiskSpaceMonitor(runtime, tuning.reservedDiskBytes());
    clusterInfo = new ClusterInfo(cluster);
    transfer =
        new SegmentTransfer(
            runtime,
            messenger,
            store,
            tuning.transfer(),
            wal::getCurrentSyncLatencyNanos,
            () -> catchUpBytesPerSecond);
    transfer.setDiskSpaceCheck(diskMonitor::hasSpaceForDownload);
    steadyClock = new SteadyClock(runtime.getScheduler());
    ageClock =
        MajorityClock.start(
            runtime.getScheduler(),
            messenger,
            cluster.getProcessId(),
            () -> cluster.getView().getVoterNodeIds(Topology.CATALOG_GROUP_ID),
            tuning.retentionIntervalNanos());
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

  public SteadyClock getSteadyClock() {
    return steadyClock;
  }

  public DiskSpaceMonitor getDiskMonitor() {
    return diskMonitor;
  }

  public ClusterInfo getClusterInfo() {
    return clusterInfo;
  }

  public NodeSettings getSettings() {
    return settings;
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

  public ProducerBudget getProducerBudget() {
    return producerBudget;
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
}
