package io.flotilla.kafka.fetch;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.ErrorMapping;
import io.flotilla.kafka.api.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;

/** ListOffsets, for the earliest and the latest offset, the highest timestamp or a given one. */
public final class ListOffsetsHandler implements ApiHandler {
  private static final long LATEST_TIMESTAMP = -1;
  private static final long EARLIEST_TIMESTAMP = -2;
  private static final int FIRST_VERSION_WITH_LEADER_EPOCH = 4;
  private static final int FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE = 5;

  private static final int FIRST_VERSION_WITH_MAX_TIMESTAMP = 7;

  private final OffsetLookup offsetLookup;
  private final TimestampLookup timestampLookup;

  public ListOffsetsHandler(OffsetLookup offsetLookup, TimestampLookup timestampLookup) {
    this.offsetLookup = offsetLookup;
    this.timestampLookup = timestampLookup;
  }

  @Override
  public void handleRequest(Request request) {
    boolean isGlobalConsumer = request.client().profile.isGlobalConsumer(request);
    ListOffsetsRequestData body = request.parseBody(ListOffsetsRequestData::new);
    request.client().profile.recordListOffsetsRequest(request);
    var response = new ListOffsetsResponseData();
    List<OffsetLookup.Query> queries = new ArrayList<>();
    List<TimestampLookup.Query> timestampQueries = new ArrayList<>();
    Set<TopicPartition> repeatedPartitions = findRepeatedPartitions(body);
    for (ListOffsetsTopic topic : body.topics()) {
      var topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResponse);
      for (ListOffsetsPartition partition : topic.partitions()) {
        partition.setCurrentLeaderEpoch(
            request.client().policy.getExpectedLeaderEpoch(partition.currentLeaderEpoch()));
        var result =
            new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResponse.partitions().add(result);
        if (repeatedPartitions.contains(
            new TopicPartition(topic.name(), partition.partitionIndex()))) {
          result.setErrorCode(Errors.INVALID_REQUEST.code());
        } else if (partition.timestamp()
            >= (request.version() >= FIRST_VERSION_WITH_MAX_TIMESTAMP
                ? LogService.MAX_TIMESTAMP
                : EARLIEST_TIMESTAMP)) {
          queries.add(
              createQuery(
                  topic.name(),
                  partition,
                  request.version(),
                  isGlobalConsumer,
                  result,
                  timestampQueries));
        } else {
          result.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        }
      }
    }
    offsetLookup.answerQueries(
        request,
        queries,
        request.version() >= FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE,
        () ->
            timestampLookup.answerQueries(
                request, timestampQueries, () -> request.sendResponse(response)));
  }

  /**
   * Refusing these, as Kafka does, bounds the batches that a request reads by the partition count.
   */
  private static Set<TopicPartition> findRepeatedPartitions(ListOffsetsRequestData body) {
    Set<TopicPartition> namedPartitions = new HashSet<>();
    Set<TopicPartition> repeatedPartitions = new HashSet<>();
    for (ListOffsetsTopic topic : body.topics()) {
      for (ListOffsetsPartition partition : topic.partitions()) {
        var key = new TopicPartition(topic.name(), partition.partitionIndex());
        if (!namedPartitions.add(key)) {
          repeatedPartitions.add(key);
        }
      }
    }
    return repeatedPartitions;
  }

  /** A lookup by timestamp is added to {@code timestampQueries} once its partition is found. */
  private static OffsetLookup.Query createQuery(
      String topicName,
      ListOffsetsPartition partition,
      short version,
      boolean isGlobalConsumer,
      ListOffsetsPartitionResponse result,
      List<TimestampLookup.Query> timestampQueries) {
    return new OffsetLookup.Query(
        topicName,
        partition.partitionIndex(),
        partition.currentLeaderEpoch(),
        (error, offsets) -> {
          result.setErrorCode(error.code());
          if (error != Errors.NONE) {
            return;
          }
          Route route = requireNonNull(offsets.route());
          if (partition.timestamp() == LATEST_TIMESTAMP) {
            setOffset(
                result,
                selectLatestOffset(offsets, isGlobalConsumer),
                route.leaderEpoch(),
                version);
          } else if (partition.timestamp() == EARLIEST_TIMESTAMP) {
            setOffset(result, offsets.startOffset(), route.leaderEpoch(), version);
          } else {
            timestampQueries.add(
                createTimestampQuery(
                    route.partitionId(), offsets.startOffset(), partition, version, result));
          }
        });
  }

  /**
   * A global consumer reads up to the latest offset, and its position stays 0 in a recreated
   * partition without records. See {@link LogReader#rejectPredecessorPositions}.
   */
  static long selectLatestOffset(LogService.Offsets offsets, boolean isGlobalConsumer) {
    return isGlobalConsumer && offsets.startOffset() == 0 && offsets.countOffsetsFrom(0) == 0
        ? 0
        : offsets.endOffset();
  }

  private static TimestampLookup.Query createTimestampQuery(
      int partitionId,
      long startOffset,
      ListOffsetsPartition partition,
      short version,
      ListOffsetsPartitionResponse result) {
    return new TimestampLookup.Query(
        partitionId,
        partition.currentLeaderEpoch(),
        startOffset,
        partition.timestamp(),
        (error, match) -> {
          result.setErrorCode(
              ErrorMapping.mapReadError(error, version >= FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE)
                  .code());
          if (match != null) {
            setOffset(
                result.setTimestamp(match.timestamp()),
                match.offset(),
                match.leaderEpoch(),
                version);
          }
        });
  }

  private static void setOffset(
      ListOffsetsPartitionResponse result, long offset, int leaderEpoch, short version) {
    result.setOffset(offset);
    if (version >= FIRST_VERSION_WITH_LEADER_EPOCH) {
      result.setLeaderEpoch(leaderEpoch);
    }
  }
}
