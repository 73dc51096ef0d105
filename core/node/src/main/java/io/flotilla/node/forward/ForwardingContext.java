package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.append.AppendService;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.read.ReadService;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The parts of a node that forwarding uses. */
public record ForwardingContext(
    Scheduler scheduler,
    Messenger messenger,
    RandomGenerator random,
    NodeTuning tuning,
    NodeMetrics metrics,
    PartitionRouter router,
    AppendService appends,
    ReadService reads,
    RetiredSenders retiredSenders) {
  /**
   * How long a request looks for a leader, or waits for a silent one. Covers a move or an election.
   */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  int getNodeId() {
    return messenger.getLocalNodeId();
  }

  long getNanoTime() {
    return scheduler.getNanoTime();
  }

  boolean isUpgradePending() {
    return messenger.getFormatVersion() < LogService.FORWARDING_FORMAT_VERSION;
  }

  /** Returns the value for {@link AppendProtocol.Append#authorizingTopologyVersion}. */
  long getAuthorizingTopologyVersion(AppendAttempt attempt) {
    return messenger.getFormatVersion() < RetiredSenders.MIN_FORMAT_VERSION
        ? 0
        : attempt.getAuthorizingTopologyVersion();
  }

  /** Returns the value for {@link AppendProtocol.Append#traits}. */
  @Nullable ProducerTraits findProducerTraits(AppendAttempt attempt) {
    return messenger.getFormatVersion() < ProducerTraits.FORMAT_VERSION
        ? null
        : attempt.getProducerTraits();
  }

  /** A client's permission is checked again before it gets records, so the present users count. */
  long getPollTopologyVersion() {
    return messenger.getFormatVersion() < RetiredSenders.MIN_FORMAT_VERSION
        ? 0
        : retiredSenders.getTopologyVersion();
  }

  boolean isSilent(int nodeId) {
    return nodeId != getNodeId() && messenger.isSilentFor(nodeId, TIMEOUT_NANOS / 2);
  }

  /** Precedes the failure of a request that has timed out. */
  void reportSilentLeader(RedirectPolicy policy, int partitionId) {
    int nodeId = findTargetNodeId(partitionId);
    if (isSilent(nodeId)) {
      policy.recordUnreachableLeader(nodeId);
    }
  }

  /** Returns the leader's ID, or the local node's if no leader is known. */
  int findTargetNodeId(int partitionId) {
    Route route =
        router.findServingGroup(partitionId) == null ? router.findRemoteRoute(partitionId) : null;
    return route == null ? getNodeId() : route.leaderNodeId();
  }
}
