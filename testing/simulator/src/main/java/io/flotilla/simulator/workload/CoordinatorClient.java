package io.flotilla.simulator.workload;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetService;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.log.Topic;
import io.flotilla.node.Node;
import io.flotilla.simulator.checker.Checker;
import io.flotilla.simulator.checker.FetchesSeeCommits;
import io.flotilla.simulator.checker.MembershipIsConsistent;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One consumer's connection to the coordinator of its group. It checks the offsets that it gets.
 */
final class CoordinatorClient {
  static final MemberIdentity NO_MEMBER = new MemberIdentity("", null);

  /** Longer than a join waits for the other members. */
  private static final long REQUEST_TIMEOUT_MILLIS = MembershipIsConsistent.TIMEOUT_MILLIS + 1_000;

  private final SimulatedCluster cluster;
  private final FetchesSeeCommits checker;
  private final String groupId;
  private final PartitionClient routing;

  CoordinatorClient(
      SimulatedCluster cluster, FetchesSeeCommits checker, Topic offsetsTopic, String groupId) {
    this.cluster = cluster;
    this.checker = checker;
    this.groupId = groupId;
    int partitionId = offsetsTopic.partitionIds()[OffsetsTopic.getPartitionIndex(groupId)];
    this.routing = new PartitionClient(cluster, new Checker() {}, partitionId);
  }

  String getGroupId() {
    return groupId;
  }

  /** Commits a new, random offset for {@code partition}. */
  void commitOffset(
      MemberIdentity member,
      int generation,
      PartitionName partition,
      Consumer<GroupError> callback) {
    long offset = cluster.getRandom().nextLong(Long.MAX_VALUE);
    var offsets = Map.of(partition, new CommittedOffset(offset, -1, ""));
    sendRequest(
        "commit",
        (node, responder) ->
            createService(node).commitOffsets(groupId, member, generation, offsets, responder),
        startWrite(partition, offset, callback));
  }

  void deleteOffset(PartitionName partition, Consumer<GroupError> callback) {
    sendRequest(
        "offset deletion",
        (node, responder) ->
            createService(node).deleteOffsets(groupId, List.of(partition), responder),
        startWrite(partition, FetchesSeeCommits.NO_OFFSET, callback));
  }

  /** Fetches and checks the offsets of {@code partitions}, by name or with all others. */
  void fetchOffsets(List<PartitionName> partitions, Consumer<GroupError> callback) {
    long startNanos = cluster.getNanoTime();
    boolean fetchesAll = cluster.getRandom().nextInt(4) == 0;
    this.<Map<PartitionName, CommittedOffset>>sendRequest(
        "fetch",
        fetchesAll
            ? (node, responder) -> createService(node).fetchAllOffsets(groupId, responder)
            : (node, responder) -> createService(node).fetchOffsets(groupId, partitions, responder),
        result -> {
          if (result.error() == GroupError.NONE) {
            for (PartitionName partition : partitions) {
              CommittedOffset fetched = requireNonNull(result.value()).get(partition);
              checker.checkFetch(groupId, partition, startNanos, fetched);
            }
          }
          callback.accept(result.error());
        });
  }

  /** Sends {@code request} once. A missing response counts as NOT_COORDINATOR. */
  <T> void sendRequest(
      String requestName,
      BiConsumer<Node, Consumer<GroupResult<T>>> request,
      Consumer<GroupResult<T>> callback) {
    Consumer<GroupResult<T>> handler =
        result -> {
          cluster
              .getLog()
              .recordEvent(
                  "Consumer " + requestName + " " + result.error() + ": groupId={}", groupId);
          // A restarted consumer finds a new coordinator without an error from the previous one.
          if (result.error() != GroupError.NONE || cluster.getRandom().nextInt(4) == 0) {
            routing.reconnect(/* hint= */ null, () -> callback.accept(result));
          } else {
            callback.accept(result);
          }
        };
    routing
        .getConnection()
        .call(
            REQUEST_TIMEOUT_MILLIS,
            request,
            handler,
            () -> handler.accept(GroupResult.createFailure(GroupError.NOT_COORDINATOR)));
  }

  /** Returns the handler of the response to a request that writes {@code offset}. */
  private Consumer<GroupResult<Map<PartitionName, GroupError>>> startWrite(
      PartitionName partition, long offset, Consumer<GroupError> callback) {
    Runnable acknowledgment = checker.startWrite(groupId, partition, offset);
    return result -> {
      Map<PartitionName, GroupError> errors = requireNonNullElse(result.value(), Map.of());
      GroupError error = errors.getOrDefault(partition, result.error());
      cluster
          .getLog()
          .recordEvent(
              "Offset write " + error + ": groupId={} partition={} offset={}",
              groupId,
              partition,
              offset);
      if (error == GroupError.NONE) {
        acknowledgment.run();
      }
      callback.accept(error);
    };
  }

  private static OffsetService createService(Node node) {
    return new OffsetService(
        node.getConsumerGroups(), node.getTopicService(), node::getClusterView);
  }
}
