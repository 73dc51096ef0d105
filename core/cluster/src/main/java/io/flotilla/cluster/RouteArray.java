package io.flotilla.cluster;

import io.flotilla.common.log.Route;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from partition ID to route. An update copies the chunk index and the chunks that
 * it touches: about 650 references for one route of 100,000.
 */
final class RouteArray {
  private static final int CHUNK_SIZE = 256;
  private static final @Nullable Route[] EMPTY_CHUNK = new Route[CHUNK_SIZE];

  static final RouteArray EMPTY = new RouteArray(List.of(), new BitSet());

  private final List<@Nullable Route[]> chunks;

  /** The IDs of the partitions whose route has been replaced by one with another leader. */
  private final BitSet changedLeaderIds;

  private RouteArray(List<@Nullable Route[]> chunks, BitSet changedLeaderIds) {
    this.chunks = chunks;
    this.changedLeaderIds = changedLeaderIds;
  }

  @Nullable Route findRoute(int partitionId) {
    return partitionId < 0 || partitionId >= getIdLimit()
        ? null
        : chunks.get(partitionId / CHUNK_SIZE)[partitionId % CHUNK_SIZE];
  }

  boolean hasChangedLeader(int partitionId) {
    return changedLeaderIds.get(partitionId);
  }

  /** Returns an exclusive upper bound of the partition IDs that have a route. */
  int getIdLimit() {
    return chunks.size() * CHUNK_SIZE;
  }

  RouteArray withRoutes(Collection<Route> routes) {
    List<@Nullable Route[]> newChunks = new ArrayList<>(chunks);
    IntSet copiedChunkIndexes = new IntOpenHashSet();
    BitSet newChangedLeaderIds = new BitSet();
    for (Route route : routes) {
      Route previous = findRoute(route.partitionId());
      if (previous != null
          && previous.leaderNodeId() != route.leaderNodeId()
          && !hasChangedLeader(route.partitionId())) {
        newChangedLeaderIds.set(route.partitionId());
      }
      int chunkIndex = route.partitionId() / CHUNK_SIZE;
      while (newChunks.size() <= chunkIndex) {
        newChunks.add(EMPTY_CHUNK);
      }
      if (copiedChunkIndexes.add(chunkIndex)) {
        newChunks.set(chunkIndex, newChunks.get(chunkIndex).clone());
      }
      newChunks.get(chunkIndex)[route.partitionId() % CHUNK_SIZE] = route;
    }
    if (newChangedLeaderIds.isEmpty()) {
      return new RouteArray(newChunks, changedLeaderIds);
    }
    newChangedLeaderIds.or(changedLeaderIds);
    return new RouteArray(newChunks, newChangedLeaderIds);
  }
}
