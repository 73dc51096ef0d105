package io.flotilla.coordinator;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.ConsumerLag;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.LagSource;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of committed offsets with end offsets. It visits the groups in batches, and asks
 * for each partition's end once, so no task of the node thread grows with the group count.
 */
public final class LagMeasurement {
  private static final int PARTITIONS_PER_STEP = 256;

  /** The reads of a batch share the round trip that confirms the coordinator's leadership. */
  private static final int GROUPS_PER_BATCH = 64;

  /**
   * Limits the stored size of a batch with several groups, to about 5,000 offsets. Their copies
   * take eight times as much.
   */
  private static final long MAX_BATCH_BYTES = 64 << 10;

  /** Each active measurement holds a batch, and the bounds of all partitions that it has seen. */
  private static final int MAX_ACTIVE_COUNT = 4;

  /** After this, a step's remaining partitions no longer delay the others. */
  private static final long STEP_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

  private record GroupOffsets(String groupId, Map<PartitionKey, CommittedOffset> offsets) {}

  private final Scheduler scheduler;
  private final ConsumerGroupService groups;
  private final ToLongFunction<String> estimateOffsetBytes;
  private final PartitionService partitions;
  private final ClusterView view;
  private final LagSource.Request request;
  private final boolean sumsTopics;
  private final Consumer<LagSource.Report> callback;
  private final Deque<Integer> pendingIndexes = new ArrayDeque<>();
  private final Deque<String> pendingGroupIds = new ArrayDeque<>();
  private final Deque<GroupOffsets> fetchedGroups = new ArrayDeque<>();
  private final Set<PartitionKey> requestedKeys = new HashSet<>();
  private final Map<PartitionKey, LogService.Offsets> boundsByKey = new HashMap<>();
  private final PriorityQueue<ConsumerLag> rows =
      new PriorityQueue<>(ConsumerLag.LARGEST_FIRST.reversed());
  private Runnable onFinish = () -> {};
  private int awaitedGroupCount;
  private boolean complete = true;
  private boolean finished;

  private LagMeasurement(
      Scheduler scheduler,
      ConsumerGroupService groups,
      ToLongFunction<String> estimateOffsetBytes,
      PartitionService partitions,
      ClusterView view,
      LagSource.Request request,
      boolean sumsTopics,
      Consumer<LagSource.Report> callback) {
    this.scheduler = scheduler;
    this.groups = groups;
    this.estimateOffsetBytes = estimateOffsetBytes;
    this.partitions = partitions;
    this.view = view;
    this.request = request;
    this.sumsTopics = sumsTopics;
    this.callback = callback;
  }

  /**
   * With {@code sumsTopics}, a report of all groups has one row for each group, with an empty topic
   * name, and no limit of rows.
   *
   * @param estimateOffsetBytes returns the stored size of the offsets of a group ID
   */
  public static LagSource createSource(
      Scheduler scheduler,
      ConsumerGroupService groups,
      ToLongFunction<String> estimateOffsetBytes,
      LogService logService,
      Supplier<ClusterView> clusterViews,
      boolean sumsTopics) {
    // A request for one group does not wait for the longer measurements of all groups.
    var allGroupsLimiter = new TaskLimiter(MAX_ACTIVE_COUNT);
    var singleGroupLimiter = new TaskLimiter(MAX_ACTIVE_COUNT);
    return (request, callback) ->
        new LagMeasurement(
                scheduler,
                groups,
                estimateOffsetBytes,
                logService.createForwardingService(_ -> false),
                clusterViews.get(),
                request,
                sumsTopics,
                callback)
            .submitMeasurement(request.group() == null ? allGroupsLimiter : singleGroupLimiter);
  }

  /** The timeout includes the time in the queue of {@code limiter}. */
  private void submitMeasurement(TaskLimiter limiter) {
    if (request.group() == null) {
      pendingIndexes.addAll(request.partitionIndexes());
    } else {
      pendingGroupIds.add(request.group());
    }
    Scheduler.Timer timer =
        scheduler.schedule(
            request.timeoutNanos(), () -> finishMeasurement(/* isComplete= */ false));
    Runnable task = () -> scheduler.schedule(0, this::measureNextGroup);
    onFinish =
        () -> {
          timer.cancel();
          limiter.removeTask(task);
        };
    limiter.submitTask(task);
  }

  private void measureNextGroup() {
    if (finished) {
      return;
    }
    if (!fetchedGroups.isEmpty()) {
      GroupOffsets group = fetchedGroups.remove();
      fetchBounds(
          group.offsets().keySet().iterator(), () -> recordGroup(group.groupId(), group.offsets()));
    } else if (!pendingGroupIds.isEmpty()) {
      fetchNextBatch();
    } else if (!pendingIndexes.isEmpty()) {
      groups.listGroupIds(
          pendingIndexes.remove(),
          result -> {
            acceptResult(result, pendingGroupIds::addAll);
            scheduler.schedule(0, this::measureNextGroup);
          });
    } else {
      finishMeasurement(complete);
    }
  }

  private void fetchNextBatch() {
    int groupCount = countGroupsOfNextBatch();
    awaitedGroupCount = groupCount;
    for (int i = 0; i < groupCount; i++) {
      String groupId = pendingGroupIds.remove();
      groups.fetchOffsets(
          groupId,
          /* partitions= */ null,
          result -> {
            acceptResult(result, offsets -> fetchedGroups.add(new GroupOffsets(groupId, offsets)));
            if (--awaitedGroupCount == 0) {
              scheduler.schedule(0, this::measureNextGroup);
            }
          });
    }
  }

  private int countGroupsOfNextBatch() {
    int groupCount = 0;
    long remainingBytes = MAX_BATCH_BYTES;
    for (String groupId : pendingGroupIds) {
      long offsetBytes = estimateOffsetBytes.applyAsLong(groupId);
      if (groupCount == GROUPS_PER_BATCH || offsetBytes > remainingBytes) {
        break;
      }
      remainingBytes -= offsetBytes;
      groupCount++;
    }
    return Math.max(1, groupCount);
  }

  private <T> void acceptResult(GroupResult<T> result, Consumer<T> consumer) {
    T value = result.value();
    if (value != null) {
      consumer.accept(value);
    } else {
      complete = false;
    }
  }

  private void fetchBounds(Iterator<PartitionKey> keys, Runnable continuation) {
    if (finished) {
      return;
    }
    Set<PartitionKey> awaitedKeys = new HashSet<>();
    List<PartitionKey> stepKeys = new ArrayList<>();
    while (keys.hasNext() && stepKeys.size() < PARTITIONS_PER_STEP) {
      PartitionKey key = keys.next();
      if (findTopic(key) != null && requestedKeys.add(key)) {
        stepKeys.add(key);
      }
    }
    if (stepKeys.isEmpty()) {
      continuation.run();
      return;
    }
    awaitedKeys.addAll(stepKeys);
    Runnable nextStep =
        () -> {
          awaitedKeys.clear();
          scheduler.schedule(0, () -> fetchBounds(keys, continuation));
        };
    Scheduler.Timer timer = scheduler.schedule(STEP_TIMEOUT_NANOS, nextStep);
    for (PartitionKey key : stepKeys) {
      partitions.getOffsets(
          requireNonNull(findTopic(key)).partitionIds()[key.partitionIndex()],
          LogService.ANY_LEADER_EPOCH,
          bounds -> {
            if (bounds.error() == LogError.NONE) {
              boundsByKey.put(key, bounds);
            }
            if (awaitedKeys.remove(key) && awaitedKeys.isEmpty()) {
              timer.cancel();
              nextStep.run();
            }
          });
    }
  }

  /** Returns null if the partition is deleted. */
  private @Nullable Topic findTopic(PartitionKey key) {
    Topic topic = view.findTopic(key.topicId());
    return topic != null && key.partitionIndex() < topic.partitionIds().length ? topic : null;
  }

  private void recordGroup(String groupId, Map<PartitionKey, CommittedOffset> offsets) {
    Map<String, ConsumerLag> sumsByTopic = new TreeMap<>();
    offsets.forEach(
        (key, committed) -> {
          Topic topic = findTopic(key);
          if (topic == null) {
            return;
          }
          LogService.Offsets bounds = boundsByKey.get(key);
          Long lag = bounds == null ? null : bounds.countOffsetsFrom(committed.offset());
          if (request.group() != null) {
            Long endOffset = bounds == null ? null : bounds.endOffset();
            rows.add(
                new ConsumerLag(
                    groupId,
                    topic.name(),
                    key.partitionIndex(),
                    committed.offset(),
                    endOffset,
                    lag));
          } else {
            String topicName = sumsTopics ? "" : topic.name();
            sumsByTopic.merge(
                topicName,
                new ConsumerLag(groupId, topicName, null, null, null, lag),
                LagMeasurement::addLags);
          }
        });
    for (ConsumerLag sum : sumsByTopic.values()) {
      rows.add(sum);
      if (!sumsTopics && rows.size() > ConsumerLag.MAX_TOPIC_ROW_COUNT) {
        rows.remove();
        complete = false;
      }
    }
    scheduler.schedule(0, this::measureNextGroup);
  }

  private static ConsumerLag addLags(ConsumerLag first, ConsumerLag second) {
    Long lag = first.lag() == null || second.lag() == null ? null : first.lag() + second.lag();
    return new ConsumerLag(first.group(), first.topic(), null, null, null, lag);
  }

  private void finishMeasurement(boolean isComplete) {
    if (!finished) {
      finished = true;
      var report = new LagSource.Report(List.copyOf(rows), isComplete);
      // The callbacks of unanswered requests still reference this measurement.
      pendingGroupIds.clear();
      fetchedGroups.clear();
      requestedKeys.clear();
      boundsByKey.clear();
      rows.clear();
      onFinish.run();
      callback.accept(report);
    }
  }
}
