package io.flotilla.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists the groups of one node. A client asks each node once, and a partition's new leader can have
 * answered before it took over. So its former leader still includes it, by asking the new one.
 */
final class GroupListing {
  /** An earlier release does not answer {@link #LIST}. */
  private static final int MIN_FORMAT_VERSION = 3;

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Longer than a client takes to reach a node that has started again. */
  private static final long STARTUP_NANOS = SECONDS.toNanos(30);

  private record Request(int partitionId) {}

  /** {@code groups} is null if the node could not list them. */
  private record Response(@Nullable List<GroupSummary> groups) {}

  private static final Endpoint<Request, Response> LIST =
      Endpoint.create("list-consumer-groups", Lane.BULK, Request.class, Response.class);

  private final CoordinatorContext context;
  private final Supplier<List<PartitionCoordinator>> partitions;
  private final long startNanos;
  private @Nullable Messenger messenger;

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
  }

  void listGroups(boolean duplicatesAllowed, Consumer<GroupResult<List<GroupSummary>>> callback) {
    if (context.clusterViews().get().getClusterId() == 0) {
      callback.accept(GroupResult.createFailure(GroupError.COORDINATOR_LOAD_IN_PROGRESS));
      return;
    }
    boolean coversDelay =
        duplicatesAllowed && messenger != null && context.getFormatVersion() >= MIN_FORMAT_VERSION;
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
                        || partition.findRoute() == null)
            .toList();
    collectGroups(listedPartitions, 0, new ArrayList<>(), callback);
  }

  private void collectGroups(
      List<PartitionCoordinator> listedPartitions,
      int index,
      List<GroupSummary> groups,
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
            collectGroups(listedPartitions, index + 1, groups, callback);
          }
        };
    Route route = partition.findRoute();
    if (route == null) {
      collector.handleResponse(null);
    } else if (partition.isRoutedHere()) {
      listLocalGroups(partition, collector::handleResponse);
    } else if (messenger == null || context.getFormatVersion() < MIN_FORMAT_VERSION) {
      callback.accept(GroupResult.createFailure(GroupError.NOT_COORDINATOR));
    } else {
      var request = new Request(partition.getPartitionId());
      messenger.call(route.leaderNodeId(), LIST, request, CALL_TIMEOUT_NANOS, collector);
    }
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
