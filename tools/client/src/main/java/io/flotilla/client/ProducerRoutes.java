package io.flotilla.client;

import org.jspecify.annotations.Nullable;

/** The routes that one producer uses. Owned by the producer's event loop. */
final class ProducerRoutes {
  private final MetadataCache metadata;
  private final boolean shared;

  /** By partition ID. Stays empty if the routes are shared. */
  private Partition.@Nullable Route[] snapshot = {};

  /** Unless {@code shared}, a route changes only in {@link #refreshRoutes}. */
  ProducerRoutes(MetadataCache metadata, boolean shared) {
    this.metadata = metadata;
    this.shared = shared;
  }

  Partition.@Nullable Route getRoute(Partition partition) {
    if (shared) {
      return partition.getRoute();
    }
    if (partition.id >= snapshot.length || snapshot[partition.id] == null) {
      refreshRoutes();
    }
    return snapshot[partition.id];
  }

  /** Returns whether the leader or its epoch changed since {@code previous} was read. */
  @SuppressWarnings("ReferenceEquality") // A partition replaces the instance only on a change.
  boolean hasRouteChanged(Partition partition, Partition.@Nullable Route previous) {
    return getRoute(partition) != previous;
  }

  /** Takes the client's routes of all partitions, as a Metadata response would bring them. */
  void refreshRoutes() {
    if (!shared) {
      snapshot = metadata.routeSnapshots.getSnapshot();
    }
  }
}
