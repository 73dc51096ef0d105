package io.flotilla.kafka.fetch;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ErrorMapping;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/** Reads the bounds of the partitions in a ListOffsets or OffsetForLeaderEpoch request. */
public final class OffsetLookup {
  /** Receives the bounds of a partition on the event loop. They are -1 after an error. */
  interface ResultConsumer {
    void acceptResult(Errors error, LogService.Offsets offsets);
  }

  /** One partition to look up. With {@code lastLeaderEpoch}, the bounds exclude later epochs. */
  record Query(
      String topicName,
      int partitionIndex,
      int currentLeaderEpoch,
      OptionalInt lastLeaderEpoch,
      ResultConsumer consumer) {
    Query(String topicName, int partitionIndex, int currentLeaderEpoch, ResultConsumer consumer) {
      this(topicName, partitionIndex, currentLeaderEpoch, OptionalInt.empty(), consumer);
    }

    void readOffsets(
        LogService logService,
        PartitionService service,
        int partitionId,
        Consumer<LogService.Offsets> callback) {
      int expectedEpoch = Math.max(LogService.ANY_LEADER_EPOCH, currentLeaderEpoch);
      if (lastLeaderEpoch.isPresent()) {
        logService.findEpochEnd(partitionId, expectedEpoch, lastLeaderEpoch.getAsInt(), callback);
      } else {
        service.getOffsets(partitionId, expectedEpoch, callback);
      }
    }

    int findPartitionId(TopicLookup lookup) {
      return TopicLookup.findPartitionId(lookup.findTopic(topicName), partitionIndex);
    }
  }

  private record ResolvedQuery(int partitionId, Query query) {}

  private static final LogService.Offsets NO_OFFSETS =
      new LogService.Offsets(LogError.NOT_LEADER, -1, -1, null);

  private final Backend backend;
  private final TopicResolver topicResolver;

  public OffsetLookup(Backend backend, TopicResolver topicResolver) {
    this.backend = backend;
    this.topicResolver = topicResolver;
  }

  /** Passes each query its result, and then runs {@code onComplete}. */
  void answerQueries(
      Request request, List<Query> queries, boolean offsetNotAvailableKnown, Runnable onComplete) {
    topicResolver.resolveTopics(
        request,
        lookup ->
            queries.stream()
                .allMatch(query -> query.findPartitionId(lookup) != TopicLookup.NO_PARTITION),
        lookup -> {
          List<ResolvedQuery> resolved = resolveQueries(request, queries, lookup);
          Supplier<PartitionService> service = request.selectReadService();
          request.<List<LogService.Offsets>>callNode(
              callback -> readOffsets(service.get(), resolved, callback),
              results -> {
                for (int i = 0; i < resolved.size(); i++) {
                  LogService.Offsets offsets = results.get(i);
                  Errors error =
                      ErrorMapping.mapReadError(offsets.error(), offsetNotAvailableKnown);
                  resolved.get(i).query().consumer().acceptResult(error, offsets);
                }
                request.client().memory.recordRead(request.api(), /* recordBytes= */ 0);
                onComplete.run();
              });
        });
  }

  /** Answers the queries of denied topics and missing partitions, and returns the others. */
  private static List<ResolvedQuery> resolveQueries(
      Request request, List<Query> queries, TopicLookup lookup) {
    List<ResolvedQuery> resolved = new ArrayList<>();
    for (Query query : queries) {
      int partitionId = query.findPartitionId(lookup);
      if (!request.isTopicAllowed(Permission.DESCRIBE, query.topicName())) {
        query.consumer().acceptResult(Errors.TOPIC_AUTHORIZATION_FAILED, NO_OFFSETS);
      } else if (partitionId == TopicLookup.NO_PARTITION) {
        query.consumer().acceptResult(lookup.getMissingPartitionError(), NO_OFFSETS);
      } else {
        resolved.add(new ResolvedQuery(partitionId, query));
      }
    }
    return resolved;
  }

  /** Called on the node thread. */
  private void readOffsets(
      PartitionService service,
      List<ResolvedQuery> queries,
      Consumer<List<LogService.Offsets>> callback) {
    if (queries.isEmpty()) {
      callback.accept(List.of());
      return;
    }
    var results = new LogService.Offsets[queries.size()];
    var pendingCount = new AtomicInteger(queries.size());
    for (int i = 0; i < queries.size(); i++) {
      int index = i;
      ResolvedQuery resolved = queries.get(i);
      resolved
          .query()
          .readOffsets(
              backend.logService(),
              service,
              resolved.partitionId(),
              offsets -> {
                results[index] = offsets;
                if (pendingCount.decrementAndGet() == 0) {
                  callback.accept(Arrays.asList(results));
                }
              });
    }
  }
}
