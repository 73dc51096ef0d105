package io.flotilla.cluster;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.Route;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The latest changes of a route table, and the table itself, in packed pages. Pages are cached,
 * because most subscribers ask for the same ones.
 */
final class RouteLog {
  /** The changes up to {@code endIndex}, exclusive. */
  record Page(long endIndex, PackedRoutes routes) {}

  private static final int MAX_CHANGE_PAGE_COUNT = 64;

  private final RouteTable table;
  private final int pageSize;

  /** A ring of the partition IDs of the latest changes. */
  private final int[] partitionIds;

  private final SequencedMap<Long, Page> changePagesByStartIndex = new LinkedHashMap<>();
  private final Int2ObjectMap<PackedRoutes> tablePages = new Int2ObjectOpenHashMap<>();
  private long endIndex;

  RouteLog(RouteTable table, ClusterTuning tuning) {
    this.table = table;
    this.pageSize = tuning.routePageSize();
    this.partitionIds = new int[tuning.routeLogCapacity()];
  }

  long getStartIndex() {
    return Math.max(0, endIndex - partitionIds.length);
  }

  long getEndIndex() {
    return endIndex;
  }

  void appendChanges(List<Route> changes) {
    for (Route route : changes) {
      partitionIds[(int) (endIndex++ % partitionIds.length)] = route.partitionId();
      tablePages.remove(route.partitionId() / pageSize);
    }
  }

  /** A route that has changed since its page was packed is in the log again after that page. */
  Page readChanges(long startIndex) {
    if (startIndex == endIndex) {
      return new Page(endIndex, PackedRoutes.EMPTY);
    }
    long pageEndIndex = Math.min(endIndex, startIndex + pageSize);
    Page page = changePagesByStartIndex.get(startIndex);
    if (page == null || page.endIndex != pageEndIndex) {
      List<Route> routes = new ArrayList<>();
      for (long index = startIndex; index < pageEndIndex; index++) {
        routes.add(
            requireNonNull(table.findRoute(partitionIds[(int) (index % partitionIds.length)])));
      }
      page = new Page(pageEndIndex, PackedRoutes.pack(routes));
      changePagesByStartIndex.put(startIndex, page);
      if (changePagesByStartIndex.size() > MAX_CHANGE_PAGE_COUNT) {
        changePagesByStartIndex.pollFirstEntry();
      }
    }
    return page;
  }

  /** Returns the routes of the page of the table that contains {@code partitionId}. */
  PackedRoutes readTablePage(int partitionId) {
    return tablePages.computeIfAbsent(partitionId / pageSize, this::packTablePage);
  }

  /** Returns the lowest ID with a route after the page of {@code partitionId}, or -1. */
  int findNextTablePage(int partitionId) {
    for (int id = (partitionId / pageSize + 1) * pageSize; id < table.getIdLimit(); id++) {
      if (table.findRoute(id) != null) {
        return id;
      }
    }
    return -1;
  }

  private PackedRoutes packTablePage(int pageIndex) {
    List<Route> routes = new ArrayList<>();
    for (int offset = 0; offset < pageSize; offset++) {
      Route route = table.findRoute(pageIndex * pageSize + offset);
      if (route != null) {
        routes.add(route);
      }
    }
    return PackedRoutes.pack(routes);
  }
}
