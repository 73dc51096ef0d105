package io.flotilla.simulator.workload;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.simulator.checker.Checker;
import io.flotilla.simulator.checker.ReadResult;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the recent leaders of a partition for its end offset, long after they have been replaced.
 */
public final class StaleRouteWorkload implements Workload {
  private static final int MAX_LEADER_COUNT = 3;
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;

  private final SimulatedCluster cluster;
  private final Checker checker;
  private final int partitionId;
  private final List<SimulatedNode> recentLeaders = new ArrayList<>();
  private boolean stopped;

  public StaleRouteWorkload(SimulatedCluster cluster, Checker checker, int partitionId) {
    this.cluster = cluster;
    this.checker = checker;
    this.partitionId = partitionId;
  }

  @Override
  public void start() {
    if (!stopped) {
      boolean explore = recentLeaders.isEmpty() || cluster.getRandom().nextInt(4) == 0;
      requestOffsets(explore ? cluster.pickNode() : cluster.pickElement(recentLeaders));
      cluster.scheduleWithin(0, 150, this::start);
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return null;
  }

  private void requestOffsets(SimulatedNode target) {
    long startNanos = cluster.getNanoTime();
    new ClientConnection(cluster, target)
        .<LogService.Offsets>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getLogService()
                    .getOffsets(partitionId, LogService.ANY_LEADER_EPOCH, responder),
            offsets -> {
              if (offsets.error() == LogError.NONE) {
                checker.handleRead(
                    new ReadResult(partitionId, startNanos, 0, offsets.endOffset(), List.of()));
                recordLeader(target);
              }
            },
            () -> {});
  }

  private void recordLeader(SimulatedNode leader) {
    recentLeaders.remove(leader);
    recentLeaders.addLast(leader);
    if (recentLeaders.size() > MAX_LEADER_COUNT) {
      recentLeaders.removeFirst();
    }
  }
}
