package io.flotilla.cluster;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.Route;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The local node's exchange with one relay: a continuous watch, and the delivery of its routes. */
final class RelayLink {
  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final TopologyRecency recency;
  private final int relayNodeId;
  private final BooleanSupplier standby;
  private final IntLinkedOpenHashSet unsentPartitionIds = new IntLinkedOpenHashSet();
  private RouteRelay.Cursor cursor = RouteRelay.Cursor.INITIAL;
  private boolean reachable = true;
  private boolean publishing;
  private boolean closed;

  /** The relay's process that has all local routes except the unsent ones, or 0. */
  private long suppliedProcessId;

  RelayLink(
      ClusterContext context,
      RouteTable table,
      TopologyStore topologies,
      TopologyRecency recency,
      int relayNodeId,
      BooleanSupplier standby) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    this.recency = recency;
    this.relayNodeId = relayNodeId;
    this.standby = standby;
  }

  /** Returns false if the last watch has failed. */
  boolean isReachable() {
    return reachable;
  }

  /** Returns whether the last watch was answered. */
  boolean isConfirmed() {
    return reachable && cursor.processId() != 0;
  }

  void close() {
    closed = true;
  }

  void enqueueRoutes(List<Route> routes) {
    routes.forEach(route -> unsentPartitionIds.add(route.partitionId()));
    sendRoutes();
  }

  void sendWatch() {
    if (!closed) {
      long timeoutNanos = context.tuning().watchHoldNanos() + context.tuning().callTimeoutNanos();
      long requestNanos = context.scheduler().getNanoTime();
      context
          .messenger()
          .call(
              relayNodeId,
              RouteRelay.WATCH,
              createRequest(),
              timeoutNanos,
              update -> handleUpdate(update, requestNanos));
    }
  }

  private RouteRelay.Cursor createRequest() {
    return context.messenger().getFormatVersion() < 4
        ? cursor
        : cursor.withSubscriber(
            new RouteRelay.Subscriber(
                table.getDigest(), topologies.getEncoded().version(), standby.getAsBoolean()));
  }

  private void handleUpdate(RouteRelay.@Nullable Update update, long requestNanos) {
    reachable = update != null;
    if (update == null) {
      context.scheduler().schedule(context.tuning().discoveryIntervalNanos(), this::sendWatch);
      return;
    }
    cursor = update.cursor();
    table.mergeRoutes(update.routes().unpack());
    topologies.offerVersion(relayNodeId, cursor.topologyVersion());
    recency.recordVersion(cursor.topologyVersion(), requestNanos);
    supplyProcess(cursor.processId());
    sendWatch();
  }

  /** Routes are soft state, so each new process of the relay needs them again. */
  private void supplyProcess(long processId) {
    if (processId != suppliedProcessId) {
      suppliedProcessId = processId;
      enqueueRoutes(table.listRoutesOfLeader(context.getNodeId()));
    }
  }

  private void sendRoutes() {
    if (closed || publishing || unsentPartitionIds.isEmpty()) {
      return;
    }
    List<Route> page = new ArrayList<>();
    while (!unsentPartitionIds.isEmpty() && page.size() < context.tuning().routePageSize()) {
      page.add(requireNonNull(table.findRoute(unsentPartitionIds.removeFirstInt())));
    }
    publishing = true;
    context
        .messenger()
        .call(
            relayNodeId,
            RouteRelay.PUBLISH,
            PackedRoutes.pack(page),
            context.tuning().callTimeoutNanos(),
            receipt -> {
              if (receipt == null) {
                context
                    .scheduler()
                    .schedule(context.tuning().discoveryIntervalNanos(), () -> finishPage(page));
              } else {
                supplyProcess(receipt.processId());
                finishPage(List.of());
              }
            });
  }

  private void finishPage(List<Route> undeliveredRoutes) {
    publishing = false;
    enqueueRoutes(undeliveredRoutes);
  }
}
