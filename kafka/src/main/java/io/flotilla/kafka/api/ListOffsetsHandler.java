package io.flotilla.kafka.api;

import io.flotilla.common.log.Route;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;

/** ListOffsets, for the earliest and the latest offset. */
final class ListOffsetsHandler implements ApiHandler {
  private static final long LATEST_TIMESTAMP = -1;
  private static final long EARLIEST_TIMESTAMP = -2;
  private static final int FIRST_VERSION_WITH_LEADER_EPOCH = 4;
  private static final int FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE = 5;

  /**
   * Not UNSUPPORTED_FOR_MESSAGE_FORMAT, which the Java consumer reports as "no such record": a
   * wrong answer instead of an error.
   */
  private static final Errors TIMESTAMP_LOOKUP_ERROR = Errors.UNSUPPORTED_VERSION;

  private final OffsetLookup offsetLookup;

  ListOffsetsHandler(OffsetLookup offsetLookup) {
    this.offsetLookup = offsetLookup;
  }

  @Override
  public void handleRequest(Request request) {
    ListOffsetsRequestData body = request.parseBody(ListOffsetsRequestData::new);
    var response = new ListOffsetsResponseData();
    List<OffsetLookup.Query> queries = new ArrayList<>();
    for (ListOffsetsTopic topic : body.topics()) {
      var topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResponse);
      for (ListOffsetsPartition partition : topic.partitions()) {
        var result =
            new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResponse.partitions().add(result);
        if (partition.timestamp() == LATEST_TIMESTAMP
            || partition.timestamp() == EARLIEST_TIMESTAMP) {
          queries.add(createQuery(topic.name(), partition, request.version(), result));
        } else {
          result.setErrorCode(TIMESTAMP_LOOKUP_ERROR.code());
        }
      }
    }
    offsetLookup.answerQueries(
        request, queries, request.version() >= FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE, response);
  }

  private static OffsetLookup.Query createQuery(
      String topicName,
      ListOffsetsPartition partition,
      short version,
      ListOffsetsPartitionResponse result) {
    return new OffsetLookup.Query(
        topicName,
        partition.partitionIndex(),
        partition.currentLeaderEpoch(),
        (error, offsets) -> {
          result.setErrorCode(error.code());
          if (error != Errors.NONE) {
            return;
          }
          result.setOffset(
              partition.timestamp() == LATEST_TIMESTAMP
                  ? offsets.endOffset()
                  : offsets.startOffset());
          Route route = offsets.route();
          if (route != null && version >= FIRST_VERSION_WITH_LEADER_EPOCH) {
            result.setLeaderEpoch(route.leaderEpoch());
          }
        });
  }
}
