package io.flotilla.cluster;

import io.flotilla.common.log.Route;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Routes on the wire. A relay sends each route to every node, so neighbors with one leader, group
 * and epoch take about two bytes each (journal/decisions/route-distribution.md).
 *
 * @param runs four values per run of such neighbors: its length, epoch, group ID and leader
 * @param partitionIdDeltas for each route, the zigzag varint of its ID minus the previous one
 */
record PackedRoutes(int[] runs, byte[] partitionIdDeltas) {
  private static final int VALUES_PER_RUN = 4;
  private static final int MAX_VARINT_BYTES = 5;

  private static final Comparator<Route> ORDER =
      Comparator.comparingLong(
          route -> (long) route.groupId() << Integer.SIZE | route.partitionId());

  static final PackedRoutes EMPTY = pack(List.of());

  /** Does not keep the order, on which no merge depends. */
  static PackedRoutes pack(List<Route> unorderedRoutes) {
    List<Route> routes = new ArrayList<>(unorderedRoutes);
    routes.sort(ORDER);
    IntArrayList runs = new IntArrayList();
    ByteBuffer deltas = ByteBuffer.allocate(MAX_VARINT_BYTES * routes.size());
    int previousId = 0;
    for (int start = 0, end = 0; start < routes.size(); start = end) {
      Route first = routes.get(start);
      for (; end < routes.size() && hasSameLeadership(first, routes.get(end)); end++) {
        writeVarint(deltas, routes.get(end).partitionId() - previousId);
        previousId = routes.get(end).partitionId();
      }
      runs.addElements(
          runs.size(),
          new int[] {end - start, first.leaderEpoch(), first.groupId(), first.leaderNodeId()});
    }
    return new PackedRoutes(runs.toIntArray(), Arrays.copyOf(deltas.array(), deltas.position()));
  }

  List<Route> unpack() {
    List<Route> routes = new ArrayList<>();
    ByteBuffer deltas = ByteBuffer.wrap(partitionIdDeltas);
    int partitionId = 0;
    for (int run = 0; run < runs.length; run += VALUES_PER_RUN) {
      for (int index = 0; index < runs[run]; index++) {
        partitionId += readVarint(deltas);
        routes.add(new Route(partitionId, runs[run + 1], runs[run + 2], runs[run + 3]));
      }
    }
    return routes;
  }

  int getByteCount() {
    return Integer.BYTES * runs.length + partitionIdDeltas.length;
  }

  /** Returns these routes followed by {@code other}, without unpacking either. */
  PackedRoutes concat(PackedRoutes other) {
    if (runs.length == 0 || other.runs.length == 0) {
      return runs.length == 0 ? other : this;
    }
    int lastId = 0;
    for (ByteBuffer input = ByteBuffer.wrap(partitionIdDeltas); input.hasRemaining(); ) {
      lastId += readVarint(input);
    }
    ByteBuffer otherDeltas = ByteBuffer.wrap(other.partitionIdDeltas);
    ByteBuffer deltas =
        ByteBuffer.allocate(partitionIdDeltas.length + MAX_VARINT_BYTES + otherDeltas.remaining());
    writeVarint(deltas.put(partitionIdDeltas), readVarint(otherDeltas) - lastId);
    deltas.put(otherDeltas);
    int[] allRuns = Arrays.copyOf(runs, runs.length + other.runs.length);
    System.arraycopy(other.runs, 0, allRuns, runs.length, other.runs.length);
    return new PackedRoutes(allRuns, Arrays.copyOf(deltas.array(), deltas.position()));
  }

  private static boolean hasSameLeadership(Route first, Route second) {
    return first.leaderEpoch() == second.leaderEpoch()
        && first.groupId() == second.groupId()
        && first.leaderNodeId() == second.leaderNodeId();
  }

  private static void writeVarint(ByteBuffer output, int value) {
    int remaining = (value << 1) ^ (value >> 31);
    for (; (remaining & ~0x7F) != 0; remaining >>>= 7) {
      output.put((byte) (remaining | 0x80));
    }
    output.put((byte) remaining);
  }

  private static int readVarint(ByteBuffer input) {
    int zigzag = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      zigzag |= (next & 0x7F) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
  }
}
