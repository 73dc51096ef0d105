package io.flotilla.catalog.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.cluster.protocol.CpuSteal;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.raft.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects successors for the leaders whose appends are slow while their host withholds CPU time.
 * Load alone moves no leadership, because it would follow. See
 * journal/decisions/starved-leaders.md.
 */
final class StarvedLeaders {
  private static final Logger LOGGER = LoggerFactory.getLogger(StarvedLeaders.class);

  private static final int MIN_STEAL_PERCENT = 25;
  private static final long MIN_LATENCY_NANOS = MILLISECONDS.toNanos(50);

  /** With this steal, appends also wait in the sockets, which their latency omits. */
  private static final int HIGH_STEAL_PERCENT = 35;

  private static final long HIGH_STEAL_LATENCY_NANOS = MILLISECONDS.toNanos(20);
  private static final long HIGH_STEAL_DELAY_NANOS = SECONDS.toNanos(2);

  /** Steal rises with the demand, so a follower must have much less than its leader. */
  private static final int MIN_STEAL_RATIO = 2;

  /** The period of a {@link CpuSteal}, after which it shows the effect of a transfer. */
  private static final long NODE_INTERVAL_NANOS = SECONDS.toNanos(3);

  /** Each attempt can block appends, so a transfer that keeps failing gets half of the time. */
  private static final long RETRY_NANOS = NODE_INTERVAL_NANOS / 2;

  /** Longer than the migration of the clients, which slows the successor. */
  private static final long GROUP_INTERVAL_NANOS = SECONDS.toNanos(30);

  /** A node's steal falls when it stops leading, and then says little about its next leadership. */
  private static final long EXCLUSION_NANOS = MINUTES.toNanos(2);

  private record Transfer(int sourceNodeId, Member successor, long requestNanos) {}

  private final ControllerContext context;
  private final Map<Integer, CpuSteal> stealsByNode = new HashMap<>();
  private final Map<Integer, Long> highStealSinceNanos = new HashMap<>();
  private final Map<Integer, Long> transferNanosByNode = new HashMap<>();
  private final Map<Integer, Transfer> transfersByGroup = new HashMap<>();
  private final Set<Integer> deferringNodeIds = new HashSet<>();

  StarvedLeaders(ControllerContext context) {
    this.context = context;
  }

  void recordReport(NodeReport report) {
    int nodeId = report.node().nodeId();
    stealsByNode.compute(nodeId, (_, _) -> report.cpuSteal());
    if (hasReached(nodeId, HIGH_STEAL_PERCENT, HIGH_STEAL_LATENCY_NANOS)) {
      highStealSinceNanos.putIfAbsent(nodeId, getNanoTime());
    } else {
      highStealSinceNanos.remove(nodeId);
    }
  }

  /** Returns whether the node has recently been asked to hand over a leadership. */
  private boolean wasStarvedRecently(int nodeId) {
    return hasTransferWithin(nodeId, EXCLUSION_NANOS);
  }

  /** Returns whether balancing may give the node a leadership. */
  boolean mayTakeLoad(int nodeId) {
    CpuSteal steal = stealsByNode.get(nodeId);
    return !wasStarvedRecently(nodeId) && (steal == null || steal.percent() < MIN_STEAL_PERCENT);
  }

  /** Returns whether the other voters of a group are likely to be better leaders. */
  boolean shouldDeferElections(int nodeId) {
    return wasStarvedRecently(nodeId) || deferringNodeIds.contains(nodeId);
  }

  /** Compares within each group, so that no election waits if all its voters share a host. */
  void reconcile() {
    deferringNodeIds.clear();
    for (CatalogGroup group : context.getNodeGroupTable().listDataGroups()) {
      NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
      List<Member> voters = group.configuration().voters();
      for (Member voter : voters) {
        int nodeId = voter.nodeId();
        if (leader != null
            && stealsByNode.containsKey(nodeId)
            && getStealPercent(nodeId) >= MIN_STEAL_PERCENT
            && selectSuccessor(
                    nodeId, voters.stream().filter(other -> other.nodeId() != leader.nodeId()))
                .isPresent()) {
          deferringNodeIds.add(nodeId);
        }
      }
    }
  }

  /** Returns whether the leader is starved, and may hand over {@code group} now. */
  boolean isTransferDue(CatalogGroup group, int leaderNodeId) {
    if (!isStarved(leaderNodeId)) {
      return false;
    }
    Transfer last = transfersByGroup.get(group.groupId());
    return !hasTransferWithin(leaderNodeId, NODE_INTERVAL_NANOS)
        && (last == null
            || last.sourceNodeId() == leaderNodeId
            || getNanoTime() - last.requestNanos() >= GROUP_INTERVAL_NANOS);
  }

  /**
   * Returns whether a recent transfer to {@code voter} has not taken place yet. One attempt has a
   * timeout that a starved leader can miss.
   */
  boolean isTransferPending(CatalogGroup group, int leaderNodeId, Member voter) {
    Transfer last = transfersByGroup.get(group.groupId());
    return last != null
        && last.sourceNodeId() == leaderNodeId
        && last.successor().equals(voter)
        && getNanoTime() - last.requestNanos() < RETRY_NANOS;
  }

  Optional<Member> selectSuccessor(int leaderNodeId, Stream<Member> candidates) {
    return candidates
        .filter(
            voter ->
                MIN_STEAL_RATIO * getStealPercent(voter.nodeId()) <= getStealPercent(leaderNodeId)
                    && !wasStarvedRecently(voter.nodeId()))
        .min(Comparator.comparingInt(voter -> getStealPercent(voter.nodeId())));
  }

  void recordTransfer(CatalogGroup group, int leaderNodeId, Member successor) {
    long nowNanos = getNanoTime();
    transferNanosByNode.put(leaderNodeId, nowNanos);
    transfersByGroup.put(group.groupId(), new Transfer(leaderNodeId, successor, nowNanos));
    LOGGER.warn(
        "Moving a leadership whose host withholds CPU time: groupId={} nodeId={} stealPercent={} successorNodeId={} successorStealPercent={}",
        group.groupId(),
        leaderNodeId,
        getStealPercent(leaderNodeId),
        successor.nodeId(),
        getStealPercent(successor.nodeId()));
  }

  private boolean isStarved(int nodeId) {
    Long sinceNanos = highStealSinceNanos.get(nodeId);
    return hasReached(nodeId, MIN_STEAL_PERCENT, MIN_LATENCY_NANOS)
        || (sinceNanos != null && getNanoTime() - sinceNanos >= HIGH_STEAL_DELAY_NANOS);
  }

  private boolean hasReached(int nodeId, int stealPercent, long latencyNanos) {
    CpuSteal steal = stealsByNode.get(nodeId);
    return steal != null
        && steal.percent() >= stealPercent
        && steal.appendLatencyNanos() >= latencyNanos;
  }

  /** A node that reports no figure is no successor. */
  private int getStealPercent(int nodeId) {
    CpuSteal steal = stealsByNode.get(nodeId);
    return steal == null ? 100 : steal.percent();
  }

  private boolean hasTransferWithin(int nodeId, long durationNanos) {
    Long transferNanos = transferNanosByNode.get(nodeId);
    return transferNanos != null && getNanoTime() - transferNanos < durationNanos;
  }

  private long getNanoTime() {
    return context.scheduler().getNanoTime();
  }
}
