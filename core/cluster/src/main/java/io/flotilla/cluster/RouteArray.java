package io.flotilla.cluster;

import io.flotilla.common.log.Route;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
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

  static final RouteArray EMPTY = new RouteArray(List.of());

  private final List<@Nullable Route[]> chunks;

  private RouteArray(List<@Nullable Route[]> chunks) {
    this.chunks = chunks;
  }

  @Nullable Route findRoute(int partitionId) {
    return partitionId < 0 || partitionId >= getIdLimit()
        ? null
        : chunks.get(partitionId / CHUNK_SIZE)[partitionId % CHUNK_SIZE];
  }

  /** Returns an exclusive upper bound of the partition IDs that have a route. */
  int getIdLimit() {
    return chunks.size() * CHUNK_SIZE;
  }

  RouteArray withRoutes(Collection<Route> routes) {
    List<@Nullable Route[]> newChunks = new ArrayList<>(chunks);
    IntSet copiedChunkIndexes = new IntOpenHashSet();
    for (Route route : routes) {
      int chunkIndex = route.partitionId() / CHUNK_SIZE;
      while (newChunks.size() <= chunkIndex) {
        newChunks.add(EMPTY_CHUNK);
      }
      if (copiedChunkIndexes.add(chunkIndex)) {
        newChunks.set(chunkIndex, newChunks.get(chunkIndex).clone());
      }
      newChunks.get(chunkIndex)[route.partitionId() % CHUNK_SIZE] = route;
    }
    return new RouteArray(newChunks);
  }
}
