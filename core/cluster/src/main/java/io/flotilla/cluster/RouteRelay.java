package io.flotilla.cluster;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Takes routes from leaders, and answers watches with changed routes and the topology version.
 * Every node serves both, so nodes need not agree on who the relays are. All state of a
 * subscription is in its cursor.
 */
final class RouteRelay {
  /**
   * What a subscriber has received from one relay.
   *
   * @param processId the relay's process, whose log {@code logIndex} refers to
   * @param logIndex the next change to send
   * @param scanPartitionId where the copy of the table, which covers the changes before the first
   *     {@code logIndex}, continues
   */
  record Cursor(long processId, long logIndex, int scanPartitionId, long topologyVersion) {
    static final Cursor INITIAL = new Cursor(0, 0, 0, -1);
  }

  record Update(Cursor cursor, PackedRoutes routes) {}

  record Receipt(long processId) {}

  private record HeldWatch(Cursor cursor, Consumer<Update> responder, Scheduler.Timer timer) {}

  static final Endpoint<Cursor, Update> WATCH =
      Endpoint.create("watch-routes", Lane.REPLICATION, Cursor.class, Update.class);
  static final Endpoint<PackedRoutes, Receipt> PUBLISH =
      Endpoint.create("publish-routes", Lane.REPLICATION, PackedRoutes.class, Receipt.class);

  private static final int MAX_LOG_PAGE_COUNT = 64;
  private static final int SCAN_COMPLETE = Integer.MAX_VALUE;

  /** Spaces the rounds of answers, so that constant change cannot occupy the node thread. */
  private static final long FLUSH_INTERVAL_NANOS_PER_WATCH = 50_000;

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final Int2ObjectMap<HeldWatch> watchesByNode = new Int2ObjectLinkedOpenHashMap<>();

  /** A ring of the partition IDs of the latest changes. */
  private final int[] changeLog;

  /** Recent pages by their first log index, because most subscribers ask for the same ones. */
  private final SequencedMap<Long, Update> logPages = new LinkedHashMap<>();

  private long nextLogIndex;
  private long earliestFlushNanos;
  private boolean flushScheduled;

  private RouteRelay(ClusterContext context, RouteTable table, TopologyStore topologies) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    this.changeLog = new int[context.tuning().routeLogCapacity()];
    this.earliestFlushNanos = context.scheduler().getNanoTime();
  }

  static void serve(ClusterContext context, RouteTable table, TopologyStore topologies) {
    RouteRelay relay = new RouteRelay(context, table, topologies);
    table.addListener(relay::logChanges);
    topologies.addEncodingListener(relay::scheduleFlush);
    context.messenger().serve(WATCH, relay::handleWatch);
    context
        .messenger()
        .serve(
            PUBLISH,
            (_, routes, responder) -> {
              table.mergeRoutes(routes.unpack());
              responder.accept(new Receipt(context.processId()));
            });
  }

  private void logChanges(List<Route> changes) {
    for (Route route : changes) {
      changeLog[(int) (nextLogIndex++ % changeLog.length)] = route.partitionId();
    }
    scheduleFlush();
  }

  private void handleWatch(int nodeId, Cursor cursor, Consumer<Update> responder) {
    // Either of two watches of one node can be the duplicate, so the earlier one is answered too.
    answerWatch(nodeId);
    if (cursor.processId != context.processId()
        || cursor.scanPartitionId != SCAN_COMPLETE
        || nextLogIndex - cursor.logIndex >= context.tuning().routePageSize()) {
      responder.accept(createUpdate(cursor));
      return;
    }
    Scheduler.Timer timer =
        context.scheduler().schedule(context.tuning().watchHoldNanos(), () -> answerWatch(nodeId));
    watchesByNode.put(nodeId, new HeldWatch(cursor, responder, timer));
    if (isBehind(cursor)) {
      scheduleFlush();
    }
  }

  private boolean isBehind(Cursor cursor) {
    return cursor.logIndex < nextLogIndex
        || cursor.topologyVersion < topologies.getEncoded().version();
  }

  private void scheduleFlush() {
    if (!flushScheduled && !watchesByNode.isEmpty()) {
      flushScheduled = true;
      context
          .scheduler()
          .schedule(
              Math.max(0, earliestFlushNanos - context.scheduler().getNanoTime()),
              this::flushWatches);
    }
  }

  private void flushWatches() {
    flushScheduled = false;
    earliestFlushNanos = context.scheduler().getNanoTime();
    for (int nodeId : watchesByNode.keySet().toIntArray()) {
      if (isBehind(watchesByNode.get(nodeId).cursor)) {
        answerWatch(nodeId);
        earliestFlushNanos += FLUSH_INTERVAL_NANOS_PER_WATCH;
      }
    }
  }

  private void answerWatch(int nodeId) {
    HeldWatch watch = watchesByNode.remove(nodeId);
    if (watch != null) {
      watch.timer.cancel();
      watch.responder.accept(createUpdate(watch.cursor));
    }
  }

  private Update createUpdate(Cursor cursor) {
    if (cursor.processId != context.processId()
        || cursor.scanPartitionId != SCAN_COMPLETE
        || cursor.logIndex == nextLogIndex
        || cursor.logIndex < nextLogIndex - changeLog.length) {
      return packUpdate(cursor);
    }
    // A route that has changed since a page was packed is in the log again after that page.
    long endIndex = Math.min(nextLogIndex, cursor.logIndex + context.tuning().routePageSize());
    Update page = logPages.get(cursor.logIndex);
    if (page == null || page.cursor.logIndex != endIndex) {
      page = packUpdate(cursor);
      logPages.put(cursor.logIndex, page);
      if (logPages.size() > MAX_LOG_PAGE_COUNT) {
        logPages.pollFirstEntry();
      }
    }
    return new Update(
        new Cursor(cursor.processId, endIndex, SCAN_COMPLETE, topologies.getEncoded().version()),
        page.routes);
  }

  /** Logged changes go first, so that a copy of the table never delays a new route. */
  private Update packUpdate(Cursor cursor) {
    int pageSize = context.tuning().routePageSize();
    long oldestLogIndex = Math.max(0, nextLogIndex - changeLog.length);
    boolean valid = cursor.processId == context.processId() && cursor.logIndex >= oldestLogIndex;
    long logIndex = valid ? cursor.logIndex : Math.max(oldestLogIndex, nextLogIndex - pageSize / 2);
    int partitionId = valid ? cursor.scanPartitionId : 0;
    List<Route> routes = new ArrayList<>();
    while (logIndex < nextLogIndex && routes.size() < pageSize) {
      routes.add(requireNonNull(table.findRoute(changeLog[(int) (logIndex++ % changeLog.length)])));
    }
    while (partitionId < table.getIdLimit() && routes.size() < pageSize) {
      Route route = table.findRoute(partitionId++);
      if (route != null) {
        routes.add(route);
      }
    }
    int scanPartitionId = partitionId < table.getIdLimit() ? partitionId : SCAN_COMPLETE;
    return new Update(
        new Cursor(
            context.processId(), logIndex, scanPartitionId, topologies.getEncoded().version()),
        PackedRoutes.pack(routes));
  }
}
