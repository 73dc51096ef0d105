package io.flotilla.kafka.api;

import io.flotilla.common.log.Route;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * OffsetForLeaderEpoch, with which a consumer checks for truncation after a leader change. Clients
 * only see committed records, which are never truncated, so the current end offset is a safe answer
 * for every epoch. The answer -1 is never given: it would reset the consumer's position.
 */
final class OffsetForLeaderEpochHandler implements ApiHandler {
  private final OffsetLookup offsetLookup;

  OffsetForLeaderEpochHandler(OffsetLookup offsetLookup) {
    this.offsetLookup = offsetLookup;
  }

  @Override
  public void handleRequest(Request request) {
    OffsetForLeaderEpochRequestData body = request.parseBody(OffsetForLeaderEpochRequestData::new);
    var response = new OffsetForLeaderEpochResponseData();
    List<OffsetLookup.Query> queries = new ArrayList<>();
    for (OffsetForLeaderTopic topic : body.topics()) {
      var topicResult = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      response.topics().add(topicResult);
      for (OffsetForLeaderPartition partition : topic.partitions()) {
        var result = new EpochEndOffset().setPartition(partition.partition());
        topicResult.partitions().add(result);
        queries.add(createQuery(topic.topic(), partition, result));
      }
    }
    offsetLookup.answerQueries(
        request,
        queries,
        /* offsetNotAvailableKnown= */ false,
        () -> request.sendResponse(response));
  }

  private static OffsetLookup.Query createQuery(
      String topicName, OffsetForLeaderPartition partition, EpochEndOffset result) {
    return new OffsetLookup.Query(
        topicName,
        partition.partition(),
        partition.currentLeaderEpoch(),
        (error, offsets) -> {
          Route route = offsets.route();
          if (error != Errors.NONE) {
            result.setErrorCode(error.code());
          } else if (route != null && partition.leaderEpoch() > route.leaderEpoch()) {
            result.setErrorCode(Errors.UNKNOWN_LEADER_EPOCH.code());
          } else {
            result
                .setLeaderEpoch(Math.max(0, partition.leaderEpoch()))
                .setEndOffset(offsets.endOffset());
          }
        });
  }
}
