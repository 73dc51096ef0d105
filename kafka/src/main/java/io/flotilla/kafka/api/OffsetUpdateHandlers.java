package io.flotilla.kafka.api;

import static io.flotilla.kafka.api.GroupDispatcher.getErrorCode;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.security.Permission;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
record OffsetUpdateHandlers(GroupDispatcher dispatcher, TopicResolver topicResolver) {
  void commitOffsets(Request request) {
    OffsetCommitRequestData body = request.parseBody(OffsetCommitRequestData::new);
    topicResolver.resolveTopics(
        request,
        lookup -> hasAllPartitions(lookup, body),
        lookup -> commitResolvedOffsets(request, body, lookup));
  }

  void deleteOffsets(Request request) {
    OffsetDeleteRequestData body = request.parseBody(OffsetDeleteRequestData::new);
    topicResolver.resolveTopics(
        request, _ -> false, lookup -> deleteResolvedOffsets(request, body, lookup));
  }

  private static boolean hasAllPartitions(TopicLookup lookup, OffsetCommitRequestData body) {
    return body.topics().stream()
        .allMatch(
            topic ->
                topic.partitions().stream()
                    .allMatch(
                        partition ->
                            hasPartition(lookup, topic.name(), partition.partitionIndex())));
  }

  private void commitResolvedOffsets(
      Request request, OffsetCommitRequestData body, TopicLookup lookup) {
    var response = new OffsetCommitResponseData();
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    for (var topic : body.topics()) {
      var topicResponse = new OffsetCommitResponseTopic().setName(topic.name());
      response.topics().add(topicResponse);
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        String metadata = requireNonNullElse(partition.committedMetadata(), "");
        Errors error =
            metadata.length() > ConsumerGroupService.MAX_OFFSET_METADATA_CHARACTERS
                ? Errors.OFFSET_METADATA_TOO_LARGE
                : checkPartition(request, lookup, topic.name(), index);
        topicResponse
            .partitions()
            .add(
                new OffsetCommitResponsePartition()
                    .setPartitionIndex(index)
                    .setErrorCode(error.code()));
        if (error == Errors.NONE) {
          offsets.put(
              createKey(lookup, topic.name(), index),
              new CommittedOffset(
                  partition.committedOffset(), partition.committedLeaderEpoch(), metadata));
        }
      }
    }
    var identity = new MemberIdentity(body.memberId(), body.groupInstanceId());
    int generation = body.generationIdOrMemberEpoch();
    dispatcher.callGroup(
        request,
        Permission.READ,
        body.groupId(),
        GroupDispatcher.wrapCommand(
            (service, groupId, callback) ->
                service.commitOffsets(groupId, identity, generation, offsets, callback)),
        result -> {
          if (result.error() != GroupError.NONE) {
            short errorCode = getErrorCode(result.error());
            response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .forEach(partition -> partition.setErrorCode(errorCode));
          }
          request.sendResponse(response);
        });
  }

  private void deleteResolvedOffsets(
      Request request, OffsetDeleteRequestData body, TopicLookup lookup) {
    var response = new OffsetDeleteResponseData();
    Map<String, List<PartitionKey>> keysByTopicName = new LinkedHashMap<>();
    for (var topic : body.topics()) {
      var topicResponse = new OffsetDeleteResponseTopic().setName(topic.name());
      response.topics().add(topicResponse);
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        Errors error = checkPartition(request, lookup, topic.name(), index);
        topicResponse
            .partitions()
            .add(
                new OffsetDeleteResponsePartition()
                    .setPartitionIndex(index)
                    .setErrorCode(error.code()));
        if (error == Errors.NONE) {
          keysByTopicName
              .computeIfAbsent(topic.name(), _ -> new ArrayList<>())
              .add(createKey(lookup, topic.name(), index));
        }
      }
    }
    dispatcher.<Set<String>>callGroup(
        request,
        Permission.MANAGE,
        body.groupId(),
        (service, groupId, callback) -> service.deleteOffsets(groupId, keysByTopicName, callback),
        result -> {
          Set<String> subscribedNames = result.value();
          if (subscribedNames == null) {
            request.sendResponse(
                new OffsetDeleteResponseData().setErrorCode(getErrorCode(result.error())));
            return;
          }
          response.topics().stream()
              .filter(topic -> subscribedNames.contains(topic.name()))
              .flatMap(topic -> topic.partitions().stream())
              .filter(partition -> partition.errorCode() == Errors.NONE.code())
              .forEach(
                  partition -> partition.setErrorCode(Errors.GROUP_SUBSCRIBED_TO_TOPIC.code()));
          request.sendResponse(response);
        });
  }

  private static Errors checkPartition(
      Request request, TopicLookup lookup, String topicName, int partitionIndex) {
    if (!request.isTopicAllowed(Permission.READ, topicName)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    if (hasPartition(lookup, topicName, partitionIndex)) {
      return Errors.NONE;
    }
    return lookup.confirmed()
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  private static boolean hasPartition(TopicLookup lookup, String topicName, int partitionIndex) {
    return TopicLookup.findPartitionId(lookup.findTopic(topicName), partitionIndex)
        != TopicLookup.NO_PARTITION;
  }

  private static PartitionKey createKey(TopicLookup lookup, String topicName, int partitionIndex) {
    return new PartitionKey(requireNonNull(lookup.findTopic(topicName)).topicId(), partitionIndex);
  }
}
