package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.OpenMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The data groups that have no leader and cannot elect one soon. Work on the other groups does not
 * wait for them.
 */
final class StoppedGroups {
  /** Earlier versions apply overlapping operations and new topics without regard to such groups. */
  private static final int MIN_FORMAT_VERSION = 4;

  /** A group whose majority runs can still wait for a disk, or for a link. */
  private static final int ELECTION_TIMEOUT_FACTOR = 3;

  private final CatalogState state;
  private final ControllerEnvironment environment;
  private final NodeMonitor nodes;
  private Map<Integer, Long> leaderlessSinceNanos = Map.of();
  private List<Integer> groupIds = List.of();

  StoppedGroups(CatalogState state, ControllerEnvironment environment, NodeMonitor nodes) {
    this.state = state;
    this.environment = environment;
    this.nodes = nodes;
  }

  void reconcile() {
    if (environment.messenger().getFormatVersion() < MIN_FORMAT_VERSION) {
      return;
    }
    long nowNanos = environment.scheduler().getNanoTime();
    long timeoutNanos = ELECTION_TIMEOUT_FACTOR * environment.tuning().downTimeoutNanos();
    Map<Integer, Long> leaderless = new HashMap<>();
    List<Integer> stoppedIds = new ArrayList<>();
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      if (nodes.findLeader(group.groupId()) == null) {
        long sinceNanos = leaderlessSinceNanos.getOrDefault(group.groupId(), nowNanos);
        leaderless.put(group.groupId(), sinceNanos);
        if (nowNanos - sinceNanos >= timeoutNanos
            || !group.configuration().hasQuorum(voter -> !nodes.isDown(voter.nodeId()))) {
          stoppedIds.add(group.groupId());
        }
      }
    }
    leaderlessSinceNanos = leaderless;
    groupIds = List.copyOf(stoppedIds);
  }

  List<Integer> listGroupIds() {
    return groupIds;
  }

  boolean isStopped(int groupId) {
    return groupIds.contains(groupId);
  }

  /** Returns whether {@code move} has no outcome until one of the groups returns. */
  boolean blocksMove(OpenMove move) {
    return isStopped(move.sourceGroupId()) || isStopped(move.destinationGroupId());
  }
}
