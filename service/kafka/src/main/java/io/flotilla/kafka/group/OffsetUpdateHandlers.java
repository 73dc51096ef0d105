package io.flotilla.kafka.group;

import static io.flotilla.kafka.group.GroupDispatcher.getErrorCode;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetService;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** OffsetCommit and OffsetDelete. */
public record OffsetUpdateHandlers(GroupDispatcher dispatcher) {
  public void commitOffsets(Request request) {
    OffsetCommitRequestData body = request.parseBody(OffsetCommitRequestData::new);
    var response = new OffsetCommitResponseData();
    Map<PartitionName, CommittedOffset> offsets = new LinkedHashMap<>();
    for (var topic : body.topics()) {
      var topicResponse = new OffsetCommitResponseTopic().setName(topic.name());
      response.topics().add(topicResponse);
      Errors topicError = authorizeTopic(request, topic.name());
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        String metadata = requireNonNullElse(partition.committedMetadata(), "");
        Errors error =
            metadata.length() > ConsumerGroupService.MAX_OFFSET_METADATA_CHARACTERS
                ? Errors.OFFSET_METADATA_TOO_LARGE
                : topicError;
        topicResponse
            .partitions()
            .add(
                new OffsetCommitResponsePartition()
                    .setPartitionIndex(index)
                    .setErrorCode(error.code()));
        if (error == Errors.NONE) {
          offsets.put(
              new PartitionName(topic.name(), index),
              new CommittedOffset(
                  partition.committedOffset(), partition.committedLeaderEpoch(), metadata));
        }
      }
    }
    var identity = new MemberIdentity(body.memberId(), body.groupInstanceId());
    int generation = body.generationIdOrMemberEpoch();
    OffsetService service = dispatcher.backend().createOffsetService();
    dispatcher.<Map<PartitionName, GroupError>>callGroup(
        request,
        Permission.READ,
        body.groupId(),
        GroupDispatcher.requireSender(
            request.getConnection().createFrequentSender(),
            (_, groupId, callback) ->
                service.commitOffsets(
                    groupId, identity, generation, request.client().ordinal, offsets, callback)),
        result -> {
          request.sendResponse(addCommitErrors(response, result));
          if (result.error() == GroupError.COORDINATOR_NOT_AVAILABLE) {
            request.getConnection().closeAfterResponses();
          }
        });
  }

  public void deleteOffsets(Request request) {
    if (request.tryForceRepetition()) {
      return;
    }
    OffsetDeleteRequestData body = request.parseBody(OffsetDeleteRequestData::new);
    var response = new OffsetDeleteResponseData();
    List<PartitionName> partitions = new ArrayList<>();
    for (var topic : body.topics()) {
      var topicResponse = new OffsetDeleteResponseTopic().setName(topic.name());
      response.topics().add(topicResponse);
      Errors error = authorizeTopic(request, topic.name());
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        topicResponse
            .partitions()
            .add(
                new OffsetDeleteResponsePartition()
                    .setPartitionIndex(index)
                    .setErrorCode(error.code()));
        if (error == Errors.NONE) {
          partitions.add(new PartitionName(topic.name(), index));
        }
      }
    }
    OffsetService service = dispatcher.backend().createOffsetService();
    dispatcher.<Map<PartitionName, GroupError>>callGroup(
        request,
        Permission.MANAGE,
        body.groupId(),
        GroupDispatcher.requireSender(
            request.getConnection().createSender(/* timeoutMillis= */ 0),
            (_, groupId, callback) -> service.deleteOffsets(groupId, partitions, callback)),
        result -> request.sendResponse(addDeleteErrors(response, result)));
  }

  private static OffsetCommitResponseData addCommitErrors(
      OffsetCommitResponseData response, GroupResult<Map<PartitionName, GroupError>> result) {
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        copyError(result, topic.name(), partition.partitionIndex(), partition::setErrorCode);
      }
    }
    return response;
  }

  private static OffsetDeleteResponseData addDeleteErrors(
      OffsetDeleteResponseData response, GroupResult<Map<PartitionName, GroupError>> result) {
    if (result.error() != GroupError.NONE) {
      return new OffsetDeleteResponseData().setErrorCode(getErrorCode(result.error()));
    }
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        copyError(result, topic.name(), partition.partitionIndex(), partition::setErrorCode);
      }
    }
    return response;
  }

  /** Passes the error code of one partition to {@code errorCodeSetter}, if it has an error. */
  private static void copyError(
      GroupResult<Map<PartitionName, GroupError>> result,
      String topicName,
      int partitionIndex,
      Consumer<Short> errorCodeSetter) {
    Map<PartitionName, GroupError> errors = requireNonNullElse(result.value(), Map.of());
    GroupError error =
        errors.getOrDefault(new PartitionName(topicName, partitionIndex), result.error());
    if (error != GroupError.NONE) {
      errorCodeSetter.accept(getErrorCode(error));
    }
  }

  private static Errors authorizeTopic(Request request, String topicName) {
    return request.isTopicAllowed(Permission.READ, topicName)
        ? Errors.NONE
        : Errors.TOPIC_AUTHORIZATION_FAILED;
  }
}
