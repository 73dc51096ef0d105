package io.flotilla.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Waits until no node gives producers the partition counts of an earlier topology. Nodes that are
 * cut off with the majority of any group keep giving those of all topics, so every such majority
 * must include a node with the new topology. The views of the other nodes must have expired, which
 * needs no wait if those have long called no node that confirms.
 *
 * <p>A callback gets an empty list, or at the deadline the IDs of the nodes that have not
 * confirmed.
 */
final class TopologyBarrier {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Exceeds the time after which cut-off nodes without any group's majority count as isolated. */
  private static final long ISOLATION_NANOS = SECONDS.toNanos(5);

  /** A node is cut off at most one heartbeat interval after its last call. */
  private static final long SILENCE_NANOS = ISOLATION_NANOS + SECONDS.toNanos(1);

  /** What a call waits for. The confirmations of all nodes end each call. */
  private enum Condition {
    MAJORITIES,
    MAJORITIES_AND_EXPIRY,
    ALL_NODES
  }

  /**
   * @param callerIds the nodes that have called within {@link #SILENCE_NANOS}, or null if unknown
   */
  private record Progress(long topologyVersion, @Nullable List<Integer> callerIds) {}

  private static final Endpoint<Endpoint.Empty, Progress> PROGRESS =
      Endpoint.create("topology-progress", Lane.CONTROL, Endpoint.Empty.class, Progress.class);

  private final Cluster cluster;
  private final Messenger messenger;
  private final Scheduler scheduler;
  private final long startNanos;
  private long confirmedVersion = -1;

  private TopologyBarrier(Cluster cluster, Messenger messenger, Scheduler scheduler) {
    this.cluster = cluster;
    this.messenger = messenger;
    this.scheduler = scheduler;
    startNanos = scheduler.getNanoTime();
  }

  static TopologyBarrier start(Cluster cluster, Messenger messenger, Scheduler scheduler) {
    var barrier = new TopologyBarrier(cluster, messenger, scheduler);
    messenger.serve(PROGRESS, (_, _, responder) -> responder.accept(barrier.getLocalProgress()));
    return barrier;
  }

  /** An earlier process can have answered calls of which this one does not know. */
  private Progress getLocalProgress() {
    return new Progress(
        cluster.getServedTopologyVersion(),
        scheduler.getNanoTime() - startNanos >= SILENCE_NANOS
            ? messenger.listCallerIds(SILENCE_NANOS)
            : null);
  }

  private void fetchProgress(int nodeId, Messenger.Callback<Progress> callback) {
    if (messenger.getFormatVersion() >= 4) {
      messenger.call(nodeId, PROGRESS, new Endpoint.Empty(), CALL_TIMEOUT_NANOS, callback);
      return;
    }
    messenger.call(
        nodeId,
        Recovery.INSPECT,
        new Recovery.InspectReplica(Topology.CATALOG_GROUP_ID),
        CALL_TIMEOUT_NANOS,
        inspection ->
            callback.handleResponse(
                inspection == null ? null : new Progress(inspection.topologyVersion(), null)));
  }

  /** Waits until enough nodes answer for {@link #waitForVersion} to succeed. */
  void waitForContact(long deadlineNanos, Consumer<List<Integer>> callback) {
    new Call(/* version= */ 0, Condition.MAJORITIES, deadlineNanos, callback).checkNodes();
  }

  void waitForVersion(long version, long deadlineNanos, Consumer<List<Integer>> callback) {
    if (version <= confirmedVersion) {
      callback.accept(List.of());
      return;
    }
    Consumer<List<Integer>> completion =
        missingNodeIds -> {
          if (missingNodeIds.isEmpty()) {
            confirmedVersion = Math.max(confirmedVersion, version);
          }
          callback.accept(missingNodeIds);
        };
    new Call(version, Condition.MAJORITIES_AND_EXPIRY, deadlineNanos, completion).checkNodes();
  }

  /** Waits until every node has {@code version}. A retired node can still answer Metadata. */
  void waitForAllNodes(long version, long deadlineNanos, Consumer<List<Integer>> callback) {
    new Call(version, Condition.ALL_NODES, deadlineNanos, callback).checkNodes();
  }

  /** Returns how long that many nodes can keep serving their view without any other node. */
  private static long getExpiryNanos(int missingNodeCount) {
    return missingNodeCount == 1 ? ClusterView.RECENCY_NANOS : ISOLATION_NANOS;
  }

  private final class Call {
    private final long version;
    private final Condition condition;
    private final long deadlineNanos;
    private final Consumer<List<Integer>> callback;
    private final Set<Integer> queriedNodeIds = new HashSet<>();
    private final Set<Integer> confirmedNodeIds = new HashSet<>();
    private final Set<Integer> callerIds = new HashSet<>();
    private boolean callersKnown = true;
    private long lastConfirmationNanos = scheduler.getNanoTime();

    Call(long version, Condition condition, long deadlineNanos, Consumer<List<Integer>> callback) {
      this.version = version;
      this.condition = condition;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    void checkNodes() {
      Topology topology = cluster.getTopology();
      List<Integer> missingNodeIds =
          streamNodeIds(topology)
              .distinct()
              .filter(nodeId -> !confirmedNodeIds.contains(nodeId))
              .toList();
      long nowNanos = scheduler.getNanoTime();
      boolean delayElapsed =
          switch (condition) {
            case MAJORITIES -> true;
            case MAJORITIES_AND_EXPIRY ->
                nowNanos - lastConfirmationNanos >= getExpiryNanos(missingNodeIds.size());
            case ALL_NODES -> false;
          };
      boolean longSilent = callersKnown && missingNodeIds.stream().noneMatch(callerIds::contains);
      if (missingNodeIds.isEmpty()
          || ((delayElapsed || longSilent)
              && topology.groups().stream().noneMatch(this::hasUnconfirmedMajority))) {
        callback.accept(List.of());
      } else if (nowNanos - deadlineNanos >= 0) {
        callback.accept(missingNodeIds);
      } else {
        missingNodeIds.forEach(this::queryNode);
        scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkNodes);
      }
    }

    private Stream<Integer> streamNodeIds(Topology topology) {
      if (condition == Condition.ALL_NODES) {
        return topology.nodes().stream().map(NodeInfo::nodeId);
      }
      // A retired node can still be a voter.
      return Stream.concat(
          Topologies.listUnretiredNodeIds(topology).stream(),
          topology.groups().stream().flatMap(group -> group.voterNodeIds().stream()));
    }

    private boolean hasUnconfirmedMajority(Topology.Group group) {
      List<Integer> nodeIds = group.voterNodeIds();
      return 2 * nodeIds.stream().filter(confirmedNodeIds::contains).count() < nodeIds.size();
    }

    private void queryNode(int nodeId) {
      if (!queriedNodeIds.add(nodeId)) {
        return;
      }
      fetchProgress(
          nodeId,
          progress -> {
            if (progress != null && progress.topologyVersion() >= version) {
              confirmedNodeIds.add(nodeId);
              if (progress.callerIds() == null) {
                callersKnown = false;
              } else {
                callerIds.addAll(progress.callerIds());
              }
              lastConfirmationNanos = scheduler.getNanoTime();
            } else {
              scheduler.schedule(RETRY_INTERVAL_NANOS, () -> queriedNodeIds.remove(nodeId));
            }
          });
    }
  }
}
