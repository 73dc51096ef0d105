package io.flotilla.kafka.group;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetService;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Request;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;

/**
 * OffsetFetch. An offset of -1 makes a consumer apply {@code auto.offset.reset}, so it is reported
 * without an error only if the offset certainly does not exist.
 */
public record OffsetFetchHandler(GroupDispatcher dispatcher) implements ApiHandler {
  private static final int FIRST_VERSION_WITH_GROUP_ERROR = 2;
  private static final int FIRST_VERSION_WITH_UNSTABLE_OFFSETS = 7;
  private static final int FIRST_BATCHED_VERSION = 8;

  /** The heap for all copies of one offset between the coordinator and the response. */
  private static final int OFFSET_BYTES = 400;

  private static final CommittedOffset NO_OFFSET = new CommittedOffset(-1, -1, "");

  /** The distinct partitions that a request names for one group, unless it asks for all. */
  private record Selection(
      boolean all,
      Map<String, Set<Integer>> indexesByTopicName,
      Set<PartitionName> allowedPartitions) {
    Selection(boolean all) {
      this(all, new LinkedHashMap<>(), new LinkedHashSet<>());
    }

    void addPartitions(Request request, String topicName, List<Integer> indexes) {
      indexesByTopicName.computeIfAbsent(topicName, _ -> new LinkedHashSet<>()).addAll(indexes);
      if (request.isTopicAllowed(Permission.DESCRIBE, topicName)) {
        indexes.forEach(index -> allowedPartitions.add(new PartitionName(topicName, index)));
      }
    }

    void fetchOffsets(
        OffsetService service,
        String groupId,
        Consumer<GroupResult<Map<PartitionName, CommittedOffset>>> callback) {
      if (all) {
        service.fetchAllOffsets(groupId, callback);
      } else {
        service.fetchOffsets(groupId, allowedPartitions, callback);
      }
    }
  }

  @Override
  public void handleRequest(Request request) {
    Map<String, Selection> selections = parseSelections(request);
    fetchOffsets(request, selections);
  }

  private static Map<String, Selection> parseSelections(Request request) {
    OffsetFetchRequestData body = request.parseBody(OffsetFetchRequestData::new);
    Map<String, Selection> selections = new LinkedHashMap<>();
    if (request.version() < FIRST_BATCHED_VERSION) {
      var selection = new Selection(body.topics() == null);
      if (!selection.all) {
        body.topics()
            .forEach(t -> selection.addPartitions(request, t.name(), t.partitionIndexes()));
      }
      selections.put(body.groupId(), selection);
    }
    for (var group : body.groups()) {
      var selection = new Selection(group.topics() == null);
      if (!selection.all) {
        group
            .topics()
            .forEach(t -> selection.addPartitions(request, t.name(), t.partitionIndexes()));
      }
      selections.put(group.groupId(), selection);
    }
    return selections;
  }

  private void fetchOffsets(Request request, Map<String, Selection> selections) {
    OffsetService service = dispatcher.backend().createOffsetService();
    boolean fetchesAll = selections.values().stream().anyMatch(Selection::all);
    new GroupQuery<Map<PartitionName, CommittedOffset>, OffsetFetchResponseGroup>(
            dispatcher,
            request,
            (_, groupId, callback) ->
                requireNonNull(selections.get(groupId)).fetchOffsets(service, groupId, callback),
            (groupId, result) ->
                createGroup(request, requireNonNull(selections.get(groupId)), result)
                    .setGroupId(groupId),
            groups ->
                request.sendResponse(
                    request.version() < FIRST_BATCHED_VERSION
                        ? createUnbatchedResponse(groups.getFirst())
                        : new OffsetFetchResponseData().setGroups(groups)))
        .readGroups(
            selections.keySet(),
            fetchesAll ? dispatcher.backend().countPartitions() * OFFSET_BYTES : 0);
  }

  private static OffsetFetchResponseGroup createGroup(
      Request request,
      Selection selection,
      GroupResult<Map<PartitionName, CommittedOffset>> result) {
    Map<PartitionName, CommittedOffset> offsets =
        result.value() == null ? Map.of() : result.value();
    short groupErrorCode = GroupDispatcher.getErrorCode(result.error());
    Selection reported = selection.all ? selectStoredOffsets(request, offsets) : selection;
    var group = new OffsetFetchResponseGroup().setErrorCode(groupErrorCode);
    short partitionErrorCode = groupErrorCode;
    if (request.version() >= FIRST_VERSION_WITH_UNSTABLE_OFFSETS
        && Errors.forCode(groupErrorCode).exception() instanceof RetriableException) {
      // Only this code makes librdkafka ask again for the offsets of its assignment.
      partitionErrorCode = Errors.UNSTABLE_OFFSET_COMMIT.code();
    } else if (groupErrorCode != Errors.NONE.code()
        && request.version() >= FIRST_VERSION_WITH_GROUP_ERROR) {
      return group;
    }
    for (Map.Entry<String, Set<Integer>> entry : reported.indexesByTopicName.entrySet()) {

      var topicResponse = new OffsetFetchResponseTopics().setName(entry.getKey());
      for (int index : entry.getValue()) {
        var partition = new PartitionName(entry.getKey(), index);
        CommittedOffset offset = offsets.getOrDefault(partition, NO_OFFSET);
        short errorCode =
            reported.allowedPartitions.contains(partition)
                ? partitionErrorCode
                : Errors.TOPIC_AUTHORIZATION_FAILED.code();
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
      Request request, Map<PartitionName, CommittedOffset> offsets) {
    var selection = new Selection(/* all= */ false);
    for (PartitionName partition : offsets.keySet()) {
      if (request.isTopicAllowed(Permission.DESCRIBE, partition.topicName())) {
        selection.addPartitions(
            request, partition.topicName(), List.of(partition.partitionIndex()));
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
