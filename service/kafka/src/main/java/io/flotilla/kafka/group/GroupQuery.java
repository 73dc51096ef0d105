package io.flotilla.kafka.group;

import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.group.GroupDispatcher.GroupCall;
import io.flotilla.kafka.protocol.InvalidRequestException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/**
 * Reads the state of the groups in one request, a few at a time. The groups beyond the limit on the
 * response size or the duration get a retriable error, so every request makes progress.
 *
 * @param <T> the state of one group
 * @param <R> its part of the response
 */
final class GroupQuery<T, R extends Message> {
  /** The heap for one byte of an encoded response, while it consists of objects. */
  private static final int EXPANSION_FACTOR = 3;

  /** Other requests can be waiting for the reservation. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final GroupDispatcher dispatcher;
  private final Request request;
  private final GroupCall<GroupResult<T>> call;
  private final BiFunction<String, GroupResult<T>, R> converter;
  private final Consumer<List<R>> continuation;
  private final SharedBudget budget;
  private final List<R> parts = new ArrayList<>();
  private long responseBytes;

  GroupQuery(
      GroupDispatcher dispatcher,
      Request request,
      GroupCall<GroupResult<T>> call,
      BiFunction<String, GroupResult<T>, R> converter,
      Consumer<List<R>> continuation) {
    this.dispatcher = dispatcher;
    this.request = request;
    this.call = call;
    this.converter = converter;
    this.continuation = continuation;
    budget = request.getConnection().getSharedBudgets().copiedState();
  }

  /**
   * Passes the parts of the distinct groups to the continuation, in request order.
   *
   * @param groupBytes the heap for one group's state; 0 if the request's own size accounts for it
   */
  void readGroups(Collection<String> groupIds, long groupBytes) {
    InvalidRequestException.checkRange(
        "groupCount", groupIds.size(), GroupDispatcher.MAX_GROUP_COUNT);
    List<String> distinctIds = List.copyOf(new LinkedHashSet<>(groupIds));
    long capacityBytes = budget.getCapacityBytes();
    int stepGroupCount =
        Math.clamp(capacityBytes / Math.max(1, groupBytes), 1, GroupDispatcher.MAX_GROUP_COUNT);
    request.reserveCopiedState(
        Math.min(
            distinctIds.size() * groupBytes,
            stepGroupCount * groupBytes + EXPANSION_FACTOR * capacityBytes),
        () -> readNextGroups(distinctIds, stepGroupCount, System.nanoTime() + TIMEOUT_NANOS));
  }

  private void readNextGroups(List<String> groupIds, int stepGroupCount, long deadlineNanos) {
    // A denied group is answered at once, so a call for each would nest without a bound.
    while (parts.size() < groupIds.size()) {
      String groupId = groupIds.get(parts.size());
      if (!request.isGroupAllowed(Permission.DESCRIBE, groupId)) {
        addFailure(groupId, GroupError.GROUP_AUTHORIZATION_FAILED);
      } else if (isFull() || System.nanoTime() - deadlineNanos > 0) {
        addFailure(groupId, GroupError.COORDINATOR_LOAD_IN_PROGRESS);
      } else {
        dispatcher.callGroups(
            request,
            Permission.DESCRIBE,
            groupIds.subList(
                parts.size(), Math.min(groupIds.size(), parts.size() + stepGroupCount)),
            call,
            results -> {
              results.forEach((id, result) -> addResult(id, result, groupIds.size()));
              readNextGroups(groupIds, stepGroupCount, deadlineNanos);
            });
        return;
      }
    }
    continuation.accept(parts);
  }

  private void addResult(String groupId, GroupResult<T> result, int groupCount) {
    if (isFull() && result.error() == GroupError.NONE) {
      addFailure(groupId, GroupError.COORDINATOR_LOAD_IN_PROGRESS);
      return;
    }
    parts.add(converter.apply(groupId, result));
    // The versions of OffsetFetch that name one group cannot encode a part.
    if (groupCount > 1) {
      responseBytes += parts.getLast().size(new ObjectSerializationCache(), request.version());
    }
  }

  private void addFailure(String groupId, GroupError error) {
    parts.add(converter.apply(groupId, GroupResult.createFailure(error)));
  }

  private boolean isFull() {
    return responseBytes >= budget.getCapacityBytes();
  }
}
