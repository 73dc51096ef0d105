package io.flotilla.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.coordinator.PartitionCoordinator.LoadedPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Passes each consumer group request to the partition of the offsets topic that has its group. */
public final class Coordinator implements ConsumerGroupService {
  private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int NEARLY_FULL_PERCENT = 75;

  private final CoordinatorContext context;
  private final CoordinatorMemory memory;
  private final GroupListing listing;
  private final List<Runnable> creationWaiters = new ArrayList<>();

  /** By partition index. Empty until this node knows the topic. */
  private List<PartitionCoordinator> partitions = List.of();

  private Coordinator(CoordinatorContext context) {
    this.context = context;
    memory = new CoordinatorMemory(context.limits().maxNodeBytes());
    listing = new GroupListing(context, this::getPartitions);
  }

  /** Callable from any thread; the result is confined to the node thread. */
  public static Coordinator start(CoordinatorContext context) {
    var coordinator = new Coordinator(context);
    context
        .scheduler()
        .scheduleRepeatedly(
            MAINTENANCE_INTERVAL_NANOS,
            () -> coordinator.getPartitions().forEach(PartitionCoordinator::runMaintenance));
    return coordinator;
  }

  /** Returns the used percentage of each partition that is near its limit, by partition ID. */
  public Map<Integer, Integer> findNearlyFullPartitions() {
    Map<Integer, Integer> usedPercents = new TreeMap<>();
    for (PartitionCoordinator partition : partitions) {
      if (partition.getUsedPercent() >= NEARLY_FULL_PERCENT) {
        usedPercents.put(partition.getPartitionId(), partition.getUsedPercent());
      }
    }
    return usedPercents;
  }

  /**
   * Returns the stored size of the offsets of {@code groupId}, or {@link Long#MAX_VALUE} if its
   * partition is not loaded. The result is not linearizable.
   */
  public long estimateOffsetBytes(String groupId) {
    return partitions.isEmpty()
        ? Long.MAX_VALUE
        : partitions.get(OffsetsTopic.getPartitionIndex(groupId)).estimateOffsetBytes(groupId);
  }

  @Override
  public void createOffsetsTopic(Runnable callback) {
    creationWaiters.add(callback);
    if (creationWaiters.size() > 1) {
      return;
    }
    context
        .topicService()
        .createTopics(
            List.of(new TopicService.NewTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT)),
            /* validateOnly= */ false,
            _ -> {
              List<Runnable> waiters = List.copyOf(creationWaiters);
              creationWaiters.clear();
              waiters.forEach(Runnable::run);
            });
  }

  @Override
  public void joinGroup(
      String groupId, JoinRequest request, Consumer<GroupResult<JoinResponse>> callback) {
    executeRequest(
        groupId,
        (partition, responder) -> partition.members().joinGroup(groupId, request, responder),
        callback);
  }

  @Override
  public void syncGroup(
      String groupId,
      MemberIdentity identity,
      int generation,
      Map<String, byte[]> assignments,
      Consumer<GroupResult<SyncResponse>> callback) {
    executeRequest(
        groupId,
        (partition, responder) ->
            partition.members().syncGroup(groupId, identity, generation, assignments, responder),
        callback);
  }

  @Override
  public void renewSession(
      String groupId, MemberIdentity identity, int generation, Consumer<GroupError> callback) {
    executeCommand(
        groupId,
        partition ->
            partition
                .members()
                .renewSession(groupId, identity, generation, GroupPhase.PREPARING_REBALANCE),
        callback);
  }

  @Override
  public void removeMembers(
      String groupId,
      List<MemberIdentity> identities,
      Consumer<GroupResult<List<GroupError>>> callback) {
    executeRequest(
        groupId,
        (partition, responder) ->
            responder.accept(
                GroupResult.createSuccess(
                    identities.stream()
                        .map(identity -> partition.members().leaveGroup(groupId, identity))
                        .toList())),
        callback);
  }

  @Override
  public void commitOffsets(
      String groupId,
      MemberIdentity identity,
      int generation,
      long connectionOrdinal,
      Map<PartitionKey, CommittedOffset> offsets,
      Consumer<GroupError> callback) {
    executeCommand(
        groupId,
        partition ->
            partition
                .offsets()
                .commitOffsets(groupId, identity, generation, connectionOrdinal, offsets),
        callback);
  }

  @Override
  public void fetchOffsets(
      String groupId,
      @Nullable List<PartitionKey> keys,
      Consumer<GroupResult<Map<PartitionKey, CommittedOffset>>> callback) {
    executeRequest(
        groupId,
        (partition, responder) ->
            responder.accept(
                GroupResult.createSuccess(partition.offsets().fetchOffsets(groupId, keys))),
        callback);
  }

  @Override
  public void deleteOffsets(
      String groupId,
      Map<String, List<PartitionKey>> partitionsByTopicName,
      Consumer<GroupResult<Set<String>>> callback) {
    executeRequest(
        groupId,
        (partition, responder) -> {
          partition.members().checkTimeouts(groupId);
          responder.accept(partition.offsets().deleteOffsets(groupId, partitionsByTopicName));
        },
        callback);
  }

  @Override
  public void describeGroup(String groupId, Consumer<GroupResult<GroupDescription>> callback) {
    executeRequest(
        groupId,
        (partition, responder) -> {
          partition.members().checkTimeouts(groupId);
          StoredGroup group = partition.store().getTable().findGroup(groupId);
          responder.accept(
              group == null
                  ? GroupResult.createFailure(GroupError.GROUP_ID_NOT_FOUND)
                  : GroupResult.createSuccess(group.describeGroup()));
        },
        callback);
  }

  @Override
  public void deleteGroup(String groupId, Consumer<GroupError> callback) {
    executeCommand(
        groupId,
        partition -> {
          partition.members().checkTimeouts(groupId);
          return partition.offsets().deleteGroup(groupId);
        },
        callback);
  }

  @Override
  public void listGroups(
      boolean duplicatesAllowed,
      IntPredicate omittedNodeIds,
      Consumer<GroupResult<List<GroupSummary>>> callback) {
    listing.listGroups(duplicatesAllowed, omittedNodeIds, callback);
  }

  @Override
  public void listGroupIds(int partitionIndex, Consumer<GroupResult<List<String>>> callback) {
    if (getPartitions().isEmpty()) {
      callback.accept(GroupResult.createFailure(GroupError.NOT_COORDINATOR));
      return;
    }
    partitions
        .get(partitionIndex)
        .executeRequest(
            (partition, responder) ->
                responder.accept(
                    GroupResult.createSuccess(
                        List.copyOf(partition.store().getTable().getGroupIds()))),
            callback);
  }

  @Override
  public void importOffsets(
      String groupId, Map<PartitionKey, CommittedOffset> offsets, Consumer<GroupError> callback) {
    executeCommand(
        groupId, partition -> partition.offsets().importOffsets(groupId, offsets), callback);
  }

  @Override
  public void mirrorOffsets(
      String groupId,
      Map<PartitionKey, CommittedOffset> expectedOffsets,
      Map<PartitionKey, CommittedOffset> offsets,
      Consumer<GroupResult<Map<PartitionKey, CommittedOffset>>> callback) {
    executeRequest(
        groupId,
        (partition, responder) ->
            responder.accept(partition.offsets().mirrorOffsets(groupId, expectedOffsets, offsets)),
        callback);
  }

  /** Lets this node and its peers list the groups of the partitions that they have handed over. */
  public void connectPeers(Messenger messenger) {
    listing.connectPeers(messenger);
  }

  private void executeCommand(
      String groupId,
      Function<LoadedPartition, GroupError> command,
      Consumer<GroupError> callback) {
    this.<Boolean>executeRequest(
        groupId,
        (partition, responder) ->
            responder.accept(new GroupResult<>(command.apply(partition), true)),
        result -> callback.accept(result.error()));
  }

  private <T> void executeRequest(
      String groupId,
      BiConsumer<LoadedPartition, Consumer<GroupResult<T>>> handler,
      Consumer<GroupResult<T>> callback) {
    if (!OffsetsTopic.isValidGroupId(groupId)) {
      callback.accept(GroupResult.createFailure(GroupError.INVALID_GROUP_ID));
    } else if (getPartitions().isEmpty()) {
      callback.accept(GroupResult.createFailure(GroupError.NOT_COORDINATOR));
    } else {
      partitions.get(OffsetsTopic.getPartitionIndex(groupId)).executeRequest(handler, callback);
    }
  }

  private List<PartitionCoordinator> getPartitions() {
    if (partitions.isEmpty()) {
      Topic topic = context.clusterViews().get().getTopics().get(OffsetsTopic.NAME);
      if (topic != null) {
        partitions =
            Arrays.stream(topic.partitionIds())
                .mapToObj(partitionId -> new PartitionCoordinator(context, memory, partitionId))
                .toList();
      }
    }
    return partitions;
  }
}
