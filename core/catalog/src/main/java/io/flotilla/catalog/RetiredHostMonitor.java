package io.flotilla.catalog;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader, revokes the certificates of a host once all its nodes are retired and
 * have stopped. Until then they serve the clients that still have their addresses.
 */
final class RetiredHostMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetiredHostMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Longer than a restart. */
  private static final long STOP_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final int MIN_FORMAT_VERSION = 5;

  private final Cluster cluster;
  private final Messenger messenger;
  private final Scheduler scheduler;

  /** Gives null unless this node leads the catalog. */
  private final Supplier<@Nullable CatalogState> leaderState;

  /** The nodes that have called this leader while they were retired. */
  private final Set<Integer> retiredCallerIds = new HashSet<>();

  /** When this leader first saw each host retired. A certificate for its next node can be later. */
  private final Map<String, Long> retiredAtMsByHost = new HashMap<>();

  private long leadingSinceNanos;
  private long lastCheckNanos;
  private boolean requestPending;

  RetiredHostMonitor(
      Cluster cluster,
      Messenger messenger,
      Scheduler scheduler,
      Supplier<@Nullable CatalogState> leaderState) {
    this.cluster = cluster;
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.leaderState = leaderState;
  }

  void start(AdminClient admin) {
    leadingSinceNanos = scheduler.getNanoTime();
    lastCheckNanos = leadingSinceNanos;
    scheduler.scheduleRepeatedly(CHECK_INTERVAL_NANOS, () -> checkHosts(admin));
  }

  private void checkHosts(AdminClient admin) {
    long nowNanos = scheduler.getNanoTime();
    // A paused process has heard no node either.
    boolean wasPaused = nowNanos - lastCheckNanos > STOP_TIMEOUT_NANOS / 3;
    lastCheckNanos = nowNanos;
    CatalogState state = leaderState.get();
    if (wasPaused || state == null || messenger.getFormatVersion() < MIN_FORMAT_VERSION) {
      leadingSinceNanos = nowNanos;
      retiredAtMsByHost.clear();
      retiredCallerIds.clear();
      return;
    }
    Topology topology = cluster.getTopology();
    Map<String, Long> hosts =
        selectHosts(
            topology, nowNanos - leadingSinceNanos >= STOP_TIMEOUT_NANOS, hasRecoveredGroup(state));
    if (!requestPending && !hosts.equals(topology.accessPolicy().getRetiredHosts())) {
      requestPending = true;
      LOGGER.info("Refusing the node certificates of retired hosts: hosts={}", hosts.keySet());
      admin.forwardRequest(
          new AdminRequest.ChangeAccess(new AccessChange.SetRetiredHosts(hosts)),
          _ -> requestPending = false);
    }
  }

  private static boolean hasRecoveredGroup(CatalogState state) {
    return !state.getRecovery().listLostNodeIds().isEmpty()
        || state.getNodeGroupTable().listGroups().stream()
            .anyMatch(group -> Recovery.getGeneration(group.configuration().index()) > 0);
  }

  /**
   * A host is dropped when one of its nodes is reinstated, or a new one has joined there. After a
   * recovery, a node that was retired while it was down can return with a lost majority, which
   * would serve forever if it could not reach the catalog. So it is not selected.
   */
  private Map<String, Long> selectHosts(
      Topology topology, boolean detectsStops, boolean isRecovered) {
    Set<Integer> retiredIds = new HashSet<>(topology.retiredNodeIds());
    Set<Integer> callerIds = new HashSet<>(messenger.listCallerIds(STOP_TIMEOUT_NANOS));
    callerIds.add(messenger.getLocalNodeId());
    retiredCallerIds.addAll(messenger.listCallerIds(CHECK_INTERVAL_NANOS));
    retiredCallerIds.retainAll(retiredIds);
    Set<String> activeHosts = new HashSet<>();
    Set<String> runningHosts = new HashSet<>();
    for (NodeInfo node : topology.nodes()) {
      if (retiredIds.contains(node.nodeId())) {
        retiredAtMsByHost.putIfAbsent(node.kafkaHost(), scheduler.getWallClockMillis());
      } else {
        activeHosts.add(node.kafkaHost());
      }
      if (!detectsStops
          || callerIds.contains(node.nodeId())
          || (isRecovered && !retiredCallerIds.contains(node.nodeId()))) {
        runningHosts.add(node.kafkaHost());
      }
    }
    retiredAtMsByHost.keySet().removeAll(activeHosts);
    Map<String, Long> hosts = new TreeMap<>(retiredAtMsByHost);
    hosts.keySet().removeAll(runningHosts);
    hosts.putAll(topology.accessPolicy().getRetiredHosts());
    hosts.keySet().removeAll(activeHosts);
    return hosts;
  }
}
