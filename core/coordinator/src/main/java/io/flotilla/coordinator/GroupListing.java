package io.flotilla.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists the groups of one node. A client asks each node once, and a partition's new leader can have
 * answered before it took over. So its former leader still includes it, by asking the new one.
 */
final class GroupListing {

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Longer than a client takes to reach a node that has started again. */
  private static final long STARTUP_NANOS = SECONDS.toNanos(30);

  private record Request(int partitionId) {}

  /** {@code groups} is null if the node could not list them. */
  private record Response(@Nullable List<GroupSummary> groups) {}

  private static final Endpoint<Request, Response> LIST =
      Endpoint.create("list-consumer-groups", Lane.BULK, Request.class, Response.class);

  /** The recipient passes the request to the partition's leader as {@link #LIST}. */
  private static final Endpoint<Request, Response> FORWARD =
      Endpoint.create("forward-group-listing", Lane.BULK, Request.class, Response.class);

  private final CoordinatorContext context;
  private final Supplier<List<PartitionCoordinator>> partitions;
  private final long startNanos;
  private @Nullable Messenger messenger;
  private int forwarderIndex;

  GroupListing(CoordinatorContext context, Supplier<List<PartitionCoordinator>> partitions) {
    this.context = context;
    this.partitions = partitions;
    startNanos = context.scheduler().getNanoTime();
  }

  void connectPeers(Messenger newMessenger) {
    messenger = newMessenger;
    newMessenger.serve(
        LIST,
        (_, request, responder) ->
            partitions.get().stream()
                .filter(partition -> partition.getPartitionId() == request.partitionId)
                .findAny()
                .ifPresent(partition -> listLocalGroups(partition, responder)));
    newMessenger.serve(
        FORWARD,
        (_, request, responder) -> {
          Route route = context.clusterViews().get().findRoute(request.partitionId);
          if (route == null) {
            responder.accept(new Response(null));
          } else {
            callLeader(
                newMessenger,
                route,
                response -> responder.accept(response == null ? new Response(null) : response));
          }
        });
  }

  void listGroups(
      boolean duplicatesAllowed,
      IntPredicate omittedNodeIds,
      Consumer<GroupResult<List<GroupSummary>>> callback) {
    if (context.clusterViews().get().getClusterId() == 0) {
      callback.accept(GroupResult.createFailure(GroupError.COORDINATOR_LOAD_IN_PROGRESS));
      return;
    }
    boolean coversDelay = duplicatesAllowed && messenger != null;
    // A listing can have waited for this node, which has forgotten what it led before its start.
    boolean listsAll =
        coversDelay && context.scheduler().getNanoTime() - startNanos < STARTUP_NANOS;
    List<PartitionCoordinator> listedPartitions =
        partitions.get().stream()
            .filter(
                partition ->
                    listsAll
                        || partition.isInHandover()
                        || (coversDelay && partition.wasRoutedHereWithinListingTimeout())
                        || partition.isRoutedHere()
                        || hasUnknownLeader(partition, omittedNodeIds))
            .toList();
    collectGroups(listedPartitions, coversDelay, 0, new ArrayList<>(), new HashSet<>(), callback);
  }

  private static boolean hasUnknownLeader(
      PartitionCoordinator partition, IntPredicate omittedNodeIds) {
    Route route = partition.findRoute();
    return route == null || omittedNodeIds.test(route.leaderNodeId());
  }

  /** Forwarding follows a timeout, so it outlasts the handover that most clients depend on. */
  private void collectGroups(
      List<PartitionCoordinator> listedPartitions,
      boolean forwardingAllowed,
      int index,
      List<GroupSummary> groups,
      Set<Integer> unreachableNodeIds,
      Consumer<GroupResult<List<GroupSummary>>> callback) {
    if (index == listedPartitions.size()) {
      callback.accept(GroupResult.createSuccess(groups));
      return;
    }
    PartitionCoordinator partition = listedPartitions.get(index);
    Messenger.Callback<Response> collector =
        response -> {
          if (response == null || response.groups == null) {
            // The client repeats only this node's request, which must cover the same partitions.
            listedPartitions.forEach(PartitionCoordinator::extendHandover);
            callback.accept(GroupResult.createFailure(GroupError.COORDINATOR_LOAD_IN_PROGRESS));
          } else {
            groups.addAll(response.groups);
            collectGroups(
                listedPartitions,
                forwardingAllowed,
                index + 1,
                groups,
                unreachableNodeIds,
                callback);
          }
        };
    Route route = partition.findRoute();
    if (route == null) {
      collector.handleResponse(null);
    } else if (partition.isRoutedHere()) {
      listLocalGroups(partition, collector::handleResponse);
    } else if (messenger == null) {
      callback.accept(GroupResult.createFailure(GroupError.NOT_COORDINATOR));
    } else if (forwardingAllowed) {
      callOrForward(messenger, route, unreachableNodeIds, collector);
    } else {
      callLeader(messenger, route, collector);
    }
  }

  private static void callLeader(
      Messenger messenger, Route route, Messenger.Callback<Response> callback) {
    messenger.call(
        route.leaderNodeId(), LIST, new Request(route.partitionId()), CALL_TIMEOUT_NANOS, callback);
  }

  /** {@code unreachableNodeIds} limits a listing to one timeout for each leader. */
  private void callOrForward(
      Messenger peers,
      Route route,
      Set<Integer> unreachableNodeIds,
      Messenger.Callback<Response> callback) {
    if (unreachableNodeIds.contains(route.leaderNodeId())) {
      forwardRequest(peers, route, callback);
      return;
    }
    callLeader(
        peers,
        route,
        response -> {
          if (response == null) {
            unreachableNodeIds.add(route.leaderNodeId());
            forwardRequest(peers, route, callback);
          } else {
            callback.handleResponse(response);
          }
        });
  }

  /** Tries one third node. After a failure, the client's retry gets the next one. */
  private void forwardRequest(Messenger peers, Route route, Messenger.Callback<Response> callback) {
    List<Integer> nodeIds =
        context.clusterViews().get().getBrokers().stream()
            .map(ClusterView.Broker::nodeId)
            .filter(nodeId -> nodeId != context.nodeId() && nodeId != route.leaderNodeId())
            .toList();
    if (nodeIds.isEmpty()) {
      callback.handleResponse(null);
      return;
    }
    int index = forwarderIndex % nodeIds.size();
    peers.call(
        nodeIds.get(index),
        FORWARD,
        new Request(route.partitionId()),
        CALL_TIMEOUT_NANOS,
        response -> {
          if (response == null || response.groups == null) {
            forwarderIndex = index + 1;
          }
          callback.handleResponse(response);
        });
  }

  private static void listLocalGroups(PartitionCoordinator partition, Consumer<Response> callback) {
    partition.<List<GroupSummary>>executeRequest(
        (loaded, responder) ->
            responder.accept(
                GroupResult.createSuccess(
                    loaded.store().getTable().getGroups().stream()
                        .map(StoredGroup::getSummary)
                        .toList())),
        result -> callback.accept(new Response(result.value())));
  }
}
