package io.flotilla.common.consumer;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The offset requests of clients, which name topics, over {@link ConsumerGroupService}, which has
 * topic IDs. The local view can be arbitrarily old, so every name is confirmed during the request.
 * Called, and calling back, on the node thread.
 */
public record OffsetService(
    ConsumerGroupService groups, TopicService topics, Supplier<ClusterView> clusterViews) {
  /** Retriable. The request had no effect on the partitions of the unconfirmed topic. */
  private static final GroupError UNCONFIRMED = GroupError.COORDINATOR_LOAD_IN_PROGRESS;

  /** Each requested partition is in one of the two maps. */
  private record Resolution(
      Map<PartitionName, PartitionKey> keys, Map<PartitionName, GroupError> errors) {
    <T> GroupResult<T> createResult(T value) {
      return errors.containsValue(UNCONFIRMED)
          ? GroupResult.createFailure(UNCONFIRMED)
          : GroupResult.createSuccess(value);
    }
  }

  /**
   * Returns the errors of the partitions that do not exist. An unconfirmed name fails the whole
   * request, although the other offsets are stored: librdkafka takes a partial failure for a
   * success.
   */
  public void commitOffsets(
      String groupId,
      MemberIdentity identity,
      int generation,
      long connectionOrdinal,
      Map<PartitionName, CommittedOffset> offsets,
      Consumer<GroupResult<Map<PartitionName, GroupError>>> callback) {
    resolvePartitions(
        offsets.keySet(),
        resolution -> {
          Map<PartitionKey, CommittedOffset> offsetsByKey = new LinkedHashMap<>();
          resolution.keys.forEach((name, key) -> offsetsByKey.put(key, offsets.get(name)));
          groups.commitOffsets(
              groupId,
              identity,
              generation,
              connectionOrdinal,
              offsetsByKey,
              error ->
                  callback.accept(
                      error == GroupError.NONE
                          ? resolution.createResult(resolution.errors)
                          : GroupResult.createFailure(error)));
        });
  }

  /** Commits for a caller that has no connection. */
  public void commitOffsets(
      String groupId,
      MemberIdentity identity,
      int generation,
      Map<PartitionName, CommittedOffset> offsets,
      Consumer<GroupResult<Map<PartitionName, GroupError>>> callback) {
    commitOffsets(groupId, identity, generation, /* connectionOrdinal= */ 0, offsets, callback);
  }

  /** Returns the errors of the partitions whose offsets were not deleted. */
  public void deleteOffsets(
      String groupId,
      Collection<PartitionName> partitions,
      Consumer<GroupResult<Map<PartitionName, GroupError>>> callback) {
    resolvePartitions(
        partitions, resolution -> deleteResolvedOffsets(groupId, resolution, callback));
  }

  /** Returns the offsets that exist for {@code partitions}. */
  public void fetchOffsets(
      String groupId,
      Collection<PartitionName> partitions,
      Consumer<GroupResult<Map<PartitionName, CommittedOffset>>> callback) {
    resolvePartitions(
        partitions, resolution -> fetchResolvedOffsets(groupId, resolution, callback));
  }

  /** Returns the group's offsets in all existing topics. */
  public void fetchAllOffsets(
      String groupId, Consumer<GroupResult<Map<PartitionName, CommittedOffset>>> callback) {
    groups.fetchOffsets(
        groupId,
        /* partitions= */ null,
        forwardFailure(
            callback,
            offsets ->
                resolveTopicIds(
                    offsets.keySet(),
                    resolved -> callback.accept(convertKeys(offsets, resolved)))));
  }

  private void deleteResolvedOffsets(
      String groupId,
      Resolution resolution,
      Consumer<GroupResult<Map<PartitionName, GroupError>>> callback) {
    Map<String, List<PartitionKey>> keysByTopicName = new LinkedHashMap<>();
    resolution.keys.forEach(
        (name, key) ->
            keysByTopicName.computeIfAbsent(name.topicName(), _ -> new ArrayList<>()).add(key));
    groups.deleteOffsets(
        groupId,
        keysByTopicName,
        forwardFailure(
            callback,
            subscribedNames -> {
              resolution.keys.keySet().stream()
                  .filter(name -> subscribedNames.contains(name.topicName()))
                  .forEach(
                      name -> resolution.errors.put(name, GroupError.GROUP_SUBSCRIBED_TO_TOPIC));
              callback.accept(GroupResult.createSuccess(resolution.errors));
            }));
  }

  /** Also calls the group if a name is unconfirmed, so that a client learns of NOT_COORDINATOR. */
  private void fetchResolvedOffsets(
      String groupId,
      Resolution resolution,
      Consumer<GroupResult<Map<PartitionName, CommittedOffset>>> callback) {
    groups.fetchOffsets(
        groupId,
        List.copyOf(resolution.keys.values()),
        forwardFailure(
            callback,
            offsets -> {
              Map<PartitionName, CommittedOffset> offsetsByName = new LinkedHashMap<>();
              resolution.keys.forEach(
                  (name, key) -> offsetsByName.compute(name, (_, _) -> offsets.get(key)));
              callback.accept(resolution.createResult(offsetsByName));
            }));
  }

  private void resolvePartitions(
      Collection<PartitionName> partitions, Consumer<Resolution> callback) {
    Map<String, Integer> maxIndexesByName = new LinkedHashMap<>();
    partitions.forEach(
        name -> maxIndexesByName.merge(name.topicName(), name.partitionIndex(), Math::max));
    topics.resolveNames(
        maxIndexesByName, resolved -> callback.accept(convertNames(partitions, resolved)));
  }

  private static Resolution convertNames(
      Collection<PartitionName> partitions, ResolvedTopics resolved) {
    var resolution = new Resolution(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (PartitionName name : partitions) {
      Topic topic = resolved.topics().get(name.topicName());
      int index = name.partitionIndex();
      if (topic != null && index >= 0 && index < topic.partitionIds().length) {
        resolution.keys.put(name, new PartitionKey(topic.topicId(), index));
      } else {
        resolution.errors.put(
            name, resolved.complete() ? GroupError.UNKNOWN_TOPIC_OR_PARTITION : UNCONFIRMED);
      }
    }
    return resolution;
  }

  private void resolveTopicIds(Collection<PartitionKey> keys, Consumer<ResolvedTopics> callback) {
    ClusterView view = clusterViews.get();
    Map<String, Integer> maxIndexesByName = new LinkedHashMap<>();
    for (PartitionKey key : keys) {
      Topic topic = view.findTopic(key.topicId());
      if (topic == null) {
        // Only the catalog knows whether the topic is deleted, or newer than the view.
        topics.refreshTopics(
            current ->
                callback.accept(
                    new ResolvedTopics(
                        current ? clusterViews.get().getTopics() : Map.of(), current)));
        return;
      }
      maxIndexesByName.put(topic.name(), 0);
    }
    topics.resolveNames(maxIndexesByName, callback);
  }

  private static GroupResult<Map<PartitionName, CommittedOffset>> convertKeys(
      Map<PartitionKey, CommittedOffset> offsets, ResolvedTopics resolved) {
    Map<UUID, String> namesById = new HashMap<>();
    resolved.topics().forEach((name, topic) -> namesById.put(topic.topicId(), name));
    Map<PartitionName, CommittedOffset> offsetsByName = new LinkedHashMap<>();
    offsets.forEach(
        (key, offset) -> {
          String topicName = namesById.get(key.topicId());
          if (topicName != null) {
            offsetsByName.put(new PartitionName(topicName, key.partitionIndex()), offset);
          }
        });
    return resolved.complete() || offsetsByName.size() == offsets.size()
        ? GroupResult.createSuccess(offsetsByName)
        : GroupResult.createFailure(UNCONFIRMED);
  }

  /** Passes a failure to {@code callback}, and the value of a success to {@code continuation}. */
  private static <T, R> Consumer<GroupResult<T>> forwardFailure(
      Consumer<GroupResult<R>> callback, Consumer<T> continuation) {
    return result -> {
      if (result.error() == GroupError.NONE) {
        continuation.accept(requireNonNull(result.value()));
      } else {
        callback.accept(GroupResult.createFailure(result.error()));
      }
    };
  }
}
