package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.schema.Since;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
   * @param subscriber null in an update
   */
  record Cursor(
      long processId,
      long logIndex,
      int scanPartitionId,
      long topologyVersion,
      @Since(4) @Nullable Subscriber subscriber) {
    static final Cursor INITIAL = new Cursor(0, 0, 0, -1, null);

    Cursor withSubscriber(Subscriber newSubscriber) {
      return new Cursor(processId, logIndex, scanPartitionId, topologyVersion, newSubscriber);
    }
  }

  /**
   * What a subscriber has from all sources.
   *
   * @param standby it gets changes at once from other relays, and from this one only at the end of
   *     each watch
   */
  record Subscriber(long routeDigest, long topologyVersion, boolean standby) {}

  record Update(Cursor cursor, PackedRoutes routes) {}

  record Receipt(long processId) {}

  private record HeldWatch(Cursor cursor, Consumer<Update> responder, Scheduler.Timer timer) {}

  static final Endpoint<Cursor, Update> WATCH =
      Endpoint.create("watch-routes", Lane.REPLICATION, Cursor.class, Update.class);
  static final Endpoint<PackedRoutes, Receipt> PUBLISH =
      Endpoint.create("publish-routes", Lane.REPLICATION, PackedRoutes.class, Receipt.class);

  private static final int SCAN_COMPLETE = Integer.MAX_VALUE;

  /**
   * A relay shares its thread and its link with replicas. So constant change gets 5,000 answers or
   * 50 MB per second, after a burst of 100 ms of those.
   */
  private static final long COST_NANOS_PER_ANSWER = 200_000;

  private static final long COST_NANOS_PER_BYTE = 20;
  private static final long BURST_NANOS = MILLISECONDS.toNanos(100);

  /** Bounds the duration of a task. */
  private static final int MAX_ANSWERS_PER_FLUSH = 32;

  private static final long FLUSH_INTERVAL_NANOS = MICROSECONDS.toNanos(500);

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final RouteLog log;
  private final Int2ObjectMap<HeldWatch> watchesByNode = new Int2ObjectOpenHashMap<>();

  /** The subscribers that are not on standby, and have everything. */
  private final IntLinkedOpenHashSet currentNodeIds = new IntLinkedOpenHashSet();

  /** The other subscribers that are not on standby, in the order of their answers. */
  private final IntLinkedOpenHashSet behindNodeIds = new IntLinkedOpenHashSet();

  private long nextAnswerNanos;
  private boolean flushScheduled;

  private RouteRelay(ClusterContext context, RouteTable table, TopologyStore topologies) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    this.log = new RouteLog(table, context.tuning());
    this.nextAnswerNanos = context.scheduler().getNanoTime() - BURST_NANOS;
  }

  /** {@code publicationListener} gets the routes that a publication of another node has changed. */
  static void serve(
      ClusterContext context,
      RouteTable table,
      TopologyStore topologies,
      Consumer<List<Route>> publicationListener) {
    RouteRelay relay = new RouteRelay(context, table, topologies);
    table.addListener(
        changes -> {
          relay.log.appendChanges(changes);
          relay.notifySubscribers();
        });
    topologies.addEncodingListener(relay::notifySubscribers);
    context.messenger().serve(WATCH, relay::handleWatch);
    context
        .messenger()
        .serve(
            PUBLISH,
            (_, routes, responder) -> {
              publicationListener.accept(table.mergeAndListChanges(routes.unpack()));
              responder.accept(new Receipt(context.processId()));
            });
  }

  private void notifySubscribers() {
    while (!currentNodeIds.isEmpty()) {
      behindNodeIds.add(currentNodeIds.removeFirstInt());
    }
    scheduleFlush(0);
  }

  private void handleWatch(int nodeId, Cursor request, Consumer<Update> responder) {
    // Either of two watches of one node can be the duplicate, so the earlier one is answered too.
    answerWatch(nodeId);
    Cursor cursor = skipKnownChanges(request);
    Subscriber subscriber = request.subscriber;
    Scheduler.Timer timer =
        context.scheduler().schedule(context.tuning().watchHoldNanos(), () -> answerWatch(nodeId));
    watchesByNode.put(nodeId, new HeldWatch(cursor, responder, timer));
    if (subscriber != null) {
      // A substitute has no catalog replica, so a subscriber can have a later topology.
      if (!Topologies.listRelayNodeIds(topologies.getTopology()).contains(context.getNodeId())) {
        topologies.offerVersion(nodeId, subscriber.topologyVersion);
      }
      if (subscriber.standby) {
        return;
      }
    }
    // The first answer tells the subscriber that this process needs its routes.
    if (request.processId != context.processId() || isBehind(cursor)) {
      behindNodeIds.add(nodeId);
      scheduleFlush(0);
    } else {
      currentNodeIds.add(nodeId);
    }
  }

  private Cursor skipKnownChanges(Cursor cursor) {
    return cursor.subscriber == null || cursor.subscriber.routeDigest != table.getDigest()
        ? cursor
        : new Cursor(
            context.processId(), log.getEndIndex(), SCAN_COMPLETE, cursor.topologyVersion, null);
  }

  private boolean isBehind(Cursor cursor) {
    return cursor.scanPartitionId != SCAN_COMPLETE
        || cursor.logIndex < log.getEndIndex()
        || cursor.topologyVersion < topologies.getEncoded().version();
  }

  private void scheduleFlush(long minDelayNanos) {
    if (!flushScheduled && !behindNodeIds.isEmpty()) {
      flushScheduled = true;
      long delayNanos = nextAnswerNanos - context.scheduler().getNanoTime();
      context
          .scheduler()
          .schedule(Math.clamp(delayNanos, minDelayNanos, BURST_NANOS), this::flushWatches);
    }
  }

  private void flushWatches() {
    flushScheduled = false;
    long nowNanos = context.scheduler().getNanoTime();
    long creditNanos = Math.clamp(nowNanos - nextAnswerNanos, 0, BURST_NANOS);
    int answerCount = 0;
    while (answerCount++ < MAX_ANSWERS_PER_FLUSH && creditNanos >= 0 && !behindNodeIds.isEmpty()) {
      int byteCount = answerWatch(behindNodeIds.firstInt());
      creditNanos -= COST_NANOS_PER_ANSWER + COST_NANOS_PER_BYTE * byteCount;
    }
    nextAnswerNanos = nowNanos - creditNanos;
    scheduleFlush(FLUSH_INTERVAL_NANOS);
  }

  /** Returns the size of the routes in the answer. */
  private int answerWatch(int nodeId) {
    HeldWatch watch = watchesByNode.remove(nodeId);
    if (watch == null) {
      return 0;
    }
    currentNodeIds.remove(nodeId);
    behindNodeIds.remove(nodeId);
    watch.timer.cancel();
    Update update = createUpdate(watch.cursor);
    watch.responder.accept(update);
    return update.routes.getByteCount();
  }

  /** Has a page of changes beside each page of the table, so that a copy delays no new route. */
  private Update createUpdate(Cursor cursor) {
    boolean valid =
        cursor.processId == context.processId() && cursor.logIndex >= log.getStartIndex();
    RouteLog.Page changes =
        log.readChanges(
            valid
                ? cursor.logIndex
                : Math.max(
                    log.getStartIndex(), log.getEndIndex() - context.tuning().routePageSize() / 2));
    PackedRoutes routes = changes.routes();
    int scanPartitionId = valid ? cursor.scanPartitionId : 0;
    if (scanPartitionId != SCAN_COMPLETE) {
      routes = routes.concat(log.readTablePage(scanPartitionId));
      int nextPartitionId = log.findNextTablePage(scanPartitionId);
      scanPartitionId = nextPartitionId < 0 ? SCAN_COMPLETE : nextPartitionId;
    }
    return new Update(
        new Cursor(
            context.processId(),
            changes.endIndex(),
            scanPartitionId,
            topologies.getEncoded().version(),
            null),
        routes);
  }
}
