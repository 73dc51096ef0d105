package io.flotilla.simulator.checker;

import io.flotilla.common.log.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each leader epoch of a partition belongs to one leader of one group, and epochs follow each other
 * in the log. With dense offsets, this shows that no two groups accepted appends at the same time.
 */
final class SingleOwner implements Checker {
  private record Epoch(int partitionId, int leaderEpoch) {}

  private final Map<Epoch, Route> routesByEpoch = new HashMap<>();

  @Override
  public void handleRoute(Route route) {
    Route earlier = routesByEpoch.put(new Epoch(route.partitionId(), route.leaderEpoch()), route);
    if (earlier != null && !earlier.equals(route)) {
      throw new PromiseViolation(
          "Epoch has two owners", "first=%s second=%s".formatted(earlier, route));
    }
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> log) {
    List<StoredBatch> batches = log.stream().filter(batch -> !batch.isGap()).toList();
    for (int i = 1; i < batches.size(); i++) {
      if (batches.get(i).getLeaderEpoch() < batches.get(i - 1).getLeaderEpoch()) {
        throw new PromiseViolation(
            "Leader epoch decreases",
            "partitionId=%d baseOffset=%d".formatted(partitionId, batches.get(i).getBaseOffset()));
      }
    }
  }
}
