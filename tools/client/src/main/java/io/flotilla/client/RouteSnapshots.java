package io.flotilla.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a client by partition ID, from which producers take immutable copies. A copy after
 * a change costs one array copy, without a visit to each partition. Thread-safe.
 */
final class RouteSnapshots {
  private Partition.@Nullable Route[] routes = {};

  /** Whether a caller holds {@link #routes}, which then must not change. */
  private boolean published;

  /** Extends the table to the partition IDs below {@code partitionCount}. */
  synchronized void extendTable(int partitionCount) {
    if (partitionCount > routes.length) {
      routes = Arrays.copyOf(routes, Math.max(partitionCount, routes.length * 3 / 2));
      published = false;
    }
  }

  synchronized void recordRoute(int partitionId, Partition.@Nullable Route route) {
    if (published) {
      routes = routes.clone();
      published = false;
    }
    routes[partitionId] = route;
  }

  synchronized Partition.@Nullable Route[] getSnapshot() {
    published = true;
    return routes;
  }
}
