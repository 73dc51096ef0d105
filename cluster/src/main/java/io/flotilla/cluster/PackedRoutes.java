package io.flotilla.cluster;

import io.flotilla.common.log.Route;
import java.util.ArrayList;
import java.util.List;

/** Routes on the wire, four ints each, which the codec copies in bulk. */
record PackedRoutes(int[] values) {
  private static final int VALUES_PER_ROUTE = 4;

  static final PackedRoutes EMPTY = new PackedRoutes(new int[0]);

  static PackedRoutes pack(List<Route> routes) {
    int[] values = new int[VALUES_PER_ROUTE * routes.size()];
    int index = 0;
    for (Route route : routes) {
      values[index++] = route.partitionId();
      values[index++] = route.leaderEpoch();
      values[index++] = route.groupId();
      values[index++] = route.leaderNodeId();
    }
    return new PackedRoutes(values);
  }

  List<Route> unpack() {
    List<Route> routes = new ArrayList<>(values.length / VALUES_PER_ROUTE);
    for (int i = 0; i < values.length; i += VALUES_PER_ROUTE) {
      routes.add(new Route(values[i], values[i + 1], values[i + 2], values[i + 3]));
    }
    return routes;
  }
}
