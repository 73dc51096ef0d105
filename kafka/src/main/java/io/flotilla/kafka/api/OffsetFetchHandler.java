package io.flotilla.kafka.api;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.Permission;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * OffsetFetch. An offset of -1 makes a consumer apply {@code auto.offset.reset}, so it is reported
 * without an error only if the offset certainly does not exist.
 */
record OffsetFetchHandler(GroupDispatcher dispatcher, TopicResolver topicResolver)
    implements ApiHandler {
  private static final int FIRST_VERSION_WITH_GROUP_ERROR = 2;
  private static final int FIRST_BATCHED_VERSION = 8;
  private static final CommittedOffset NO_OFFSET = new CommittedOffset(-1, -1, "");

  /** The distinct partitions that a request names for one group, unless it asks for all. */
  private record Selection(boolean all, Map<String, Set<Integer>> indexesByTopicName) {
    Selection(boolean all) {
      this(all, new LinkedHashMap<>());
    }

    void addPartitions(String topicName, List<Integer> indexes) {
      indexesByTopicName.computeIfAbsent(topicName, _ -> new LinkedHashSet<>()).addAll(indexes);
    }

    @Nullable List<PartitionKey> listKeys(TopicLookup lookup) {
      List<PartitionKey> keys = new ArrayList<>();
      indexesByTopicName.forEach(
          (topicName, indexes) -> {
            Topic topic = lookup.findTopic(topicName);
            if (topic != null) {
              indexes.forEach(index -> keys.add(new PartitionKey(topic.topicId(), index)));
            }
          });
      return all ? null : keys;
    }
  }

  @Override
  public void handleRequest(Request request) {
    Map<String, Selection> selections = parseSelections(request);
    // An outdated view could map a name to the ID, and so to the offsets, of a deleted topic.
    topicResolver.resolveTopics(
        request, _ -> false, lookup -> fetchOffsets(request, selections, lookup));
  }

  private static Map<String, Selection> parseSelections(Request request) {
    OffsetFetchRequestData body = request.parseBody(OffsetFetchRequestData::new);
    Map<String, Selection> selections = new LinkedHashMap<>();
    if (request.version() < FIRST_BATCHED_VERSION) {
      var selection = new Selection(body.topics() == null);
      if (!selection.all) {
        body.topics().forEach(t -> selection.addPartitions(t.name(), t.partitionIndexes()));
      }
      selections.put(body.groupId(), selection);
    }
    for (var group : body.groups()) {
      var selection = new Selection(group.topics() == null);
      if (!selection.all) {
        group.topics().forEach(t -> selection.addPartitions(t.name(), t.partitionIndexes()));
      }
      selections.put(group.groupId(), selection);
    }
    return selections;
  }

  private void fetchOffsets(
      Request request, Map<String, Selection> selections, TopicLookup lookup) {
    dispatcher.<Map<PartitionKey, CommittedOffset>>callGroups(
        request,
        Permission.DESCRIBE,
        selections.keySet(),
        (service, groupId, callback) ->
            service.fetchOffsets(
                groupId, requireNonNull(selections.get(groupId)).listKeys(lookup), callback),
        results -> {
          List<OffsetFetchResponseGroup> groups = new ArrayList<>();
          results.forEach(
              (groupId, result) ->
                  groups.add(
                      createGroup(request, requireNonNull(selections.get(groupId)), lookup, result)
                          .setGroupId(groupId)));
          request.sendResponse(
              request.version() < FIRST_BATCHED_VERSION
                  ? createUnbatchedResponse(groups.getFirst())
                  : new OffsetFetchResponseData().setGroups(groups));
        });
  }

  private static OffsetFetchResponseGroup createGroup(
      Request request,
      Selection selection,
      TopicLookup lookup,
      GroupResult<Map<PartitionKey, CommittedOffset>> result) {
    Map<PartitionKey, CommittedOffset> offsets = result.value() == null ? Map.of() : result.value();
    short groupErrorCode = GroupDispatcher.getErrorCode(result.error());
    Selection reported = selection.all ? selectStoredOffsets(request, lookup, offsets) : selection;
    if (result.value() != null
        && !lookup.confirmed()
        && reported.indexesByTopicName.keySet().stream()
            .anyMatch(topicName -> lookup.findTopic(topicName) == null)) {
      groupErrorCode = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
    }
    var group = new OffsetFetchResponseGroup().setErrorCode(groupErrorCode);
    if (groupErrorCode != Errors.NONE.code()
        && request.version() >= FIRST_VERSION_WITH_GROUP_ERROR) {
      return group;
    }
    for (Map.Entry<String, Set<Integer>> entry : reported.indexesByTopicName.entrySet()) {
      Topic topic = lookup.findTopic(entry.getKey());
      short errorCode =
          request.isTopicAllowed(Permission.DESCRIBE, entry.getKey())
              ? groupErrorCode
              : Errors.TOPIC_AUTHORIZATION_FAILED.code();
      var topicResponse = new OffsetFetchResponseTopics().setName(entry.getKey());
      for (int index : entry.getValue()) {
        CommittedOffset offset =
            topic == null || errorCode != Errors.NONE.code()
                ? NO_OFFSET
                : offsets.getOrDefault(new PartitionKey(topic.topicId(), index), NO_OFFSET);
        topicResponse
            .partitions()
            .add(
                new OffsetFetchResponsePartitions()
                    .setPartitionIndex(index)
                    .setCommittedOffset(offset.offset())
                    .setCommittedLeaderEpoch(offset.leaderEpoch())
                    .setMetadata(offset.metadata())
                    .setErrorCode(errorCode));
      }
      group.topics().add(topicResponse);
    }
    return group;
  }

  private static Selection selectStoredOffsets(
      Request request, TopicLookup lookup, Map<PartitionKey, CommittedOffset> offsets) {
    var selection = new Selection(/* all= */ false);
    for (PartitionKey key : offsets.keySet()) {
      Topic topic = lookup.view().findTopic(key.topicId());
      if (topic != null && request.isTopicAllowed(Permission.DESCRIBE, topic.name())) {
        selection.addPartitions(topic.name(), List.of(key.partitionIndex()));
      }
    }
    return selection;
  }

  private static OffsetFetchResponseData createUnbatchedResponse(OffsetFetchResponseGroup group) {
    var response = new OffsetFetchResponseData().setErrorCode(group.errorCode());
    for (OffsetFetchResponseTopics topic : group.topics()) {
      List<OffsetFetchResponsePartition> partitions =
          topic.partitions().stream()
              .map(
                  partition ->
                      new OffsetFetchResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setCommittedOffset(partition.committedOffset())
                          .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
                          .setMetadata(partition.metadata())
                          .setErrorCode(partition.errorCode()))
              .toList();
      response
          .topics()
          .add(new OffsetFetchResponseTopic().setName(topic.name()).setPartitions(partitions));
    }
    return response;
  }
}
