package io.flotilla.kafka.fetch;

import static java.util.Objects.requireNonNull;

import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.FetchedRanges;
import io.flotilla.kafka.api.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * OffsetForLeaderEpoch, with which a consumer checks for truncation after a leader change: it
 * rewinds if its position is above the end of the epoch of its last record. An epoch that the
 * partition has not reached belongs to a deleted topic. It gets the answer -1, on which the
 * consumer resets its position.
 */
public final class OffsetForLeaderEpochHandler implements ApiHandler {
  private final OffsetLookup offsetLookup;

  public OffsetForLeaderEpochHandler(OffsetLookup offsetLookup) {
    this.offsetLookup = offsetLookup;
  }

  @Override
  public void handleRequest(Request request) {
    OffsetForLeaderEpochRequestData body = request.parseBody(OffsetForLeaderEpochRequestData::new);
    var response = new OffsetForLeaderEpochResponseData();
    List<OffsetLookup.Query> queries = new ArrayList<>();
    Set<TopicPartition> queriedPartitions = new HashSet<>();
    for (OffsetForLeaderTopic topic : body.topics()) {
      var topicResult = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      response.topics().add(topicResult);
      for (OffsetForLeaderPartition partition : topic.partitions()) {
        var result = new EpochEndOffset().setPartition(partition.partition());
        topicResult.partitions().add(result);
        // A query reads batches, so a request may make only one for each partition.
        if (queriedPartitions.add(new TopicPartition(topic.topic(), partition.partition()))) {
          queries.add(
              createQuery(topic.topic(), partition, request.client().fetchedRanges, result));
        } else {
          result.setErrorCode(Errors.INVALID_REQUEST.code());
        }
      }
    }
    offsetLookup.answerQueries(
        request,
        queries,
        /* offsetNotAvailableKnown= */ false,
        () -> request.sendResponse(response));
  }

  private static OffsetLookup.Query createQuery(
      String topicName,
      OffsetForLeaderPartition partition,
      FetchedRanges fetchedRanges,
      EpochEndOffset result) {
    return new OffsetLookup.Query(
        topicName,
        partition.partition(),
        partition.currentLeaderEpoch(),
        OptionalInt.of(partition.leaderEpoch()),
        (error, offsets) -> {
          if (error != Errors.NONE) {
            result.setErrorCode(error.code());
          } else if (partition.leaderEpoch() >= 0
              && partition.leaderEpoch() <= requireNonNull(offsets.route()).leaderEpoch()) {
            result
                .setLeaderEpoch(partition.leaderEpoch())
                .setEndOffset(
                    fetchedRanges.extendEpochEnd(
                        requireNonNull(offsets.route()), offsets.endOffset()));
          }
        });
  }
}
