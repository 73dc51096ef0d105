package io.flotilla.kafka.group;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.protocol.InvalidRequestException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** Authorizes every request that names a consumer group, and passes it to the coordinator. */
public record GroupDispatcher(Backend backend) {
  static final int MAX_GROUP_COUNT = 10_000;

  /** Runs on the node thread, and reports one result. */
  interface GroupCall<R> {
    void startCall(ConsumerGroupService service, String groupId, Consumer<R> callback);
  }

  static short getErrorCode(GroupError error) {
    return Errors.valueOf(error.name()).code();
  }

  /** Runs {@code continuation} on the event loop, unless the connection has closed. */
  <T> void callGroup(
      Request request,
      Permission permission,
      String groupId,
      GroupCall<GroupResult<T>> call,
      Consumer<GroupResult<T>> continuation) {
    if (request.isGroupAllowed(permission, groupId)) {
      ConsumerGroupService service = backend.requireConsumerGroups();
      request.callNode(callback -> call.startCall(service, groupId, callback), continuation);
    } else {
      continuation.accept(GroupResult.createFailure(GroupError.GROUP_AUTHORIZATION_FAILED));
    }
  }

  /** Calls each distinct group, and passes the results in request order. */
  <T> void callGroups(
      Request request,
      Permission permission,
      Collection<String> groupIds,
      GroupCall<GroupResult<T>> call,
      Consumer<Map<String, GroupResult<T>>> continuation) {
    InvalidRequestException.checkRange("groupCount", groupIds.size(), MAX_GROUP_COUNT);
    Set<String> pendingIds = new LinkedHashSet<>(groupIds);
    Map<String, GroupResult<T>> results = new LinkedHashMap<>();
    pendingIds.forEach(
        id -> results.put(id, GroupResult.createFailure(GroupError.NOT_COORDINATOR)));
    if (pendingIds.isEmpty()) {
      continuation.accept(results);
    }
    for (String groupId : new LinkedHashSet<>(pendingIds)) {
      callGroup(
          request,
          permission,
          groupId,
          call,
          result -> {
            results.put(groupId, result);
            pendingIds.remove(groupId);
            if (pendingIds.isEmpty()) {
              continuation.accept(results);
            }
          });
    }
  }

  /** Returns a call that fails with a retriable error if {@code sender} can have given it up. */
  static <T> GroupCall<GroupResult<T>> requireSender(
      RequestSender sender, GroupCall<GroupResult<T>> call) {
    return (service, groupId, callback) ->
        sender.checkWaiting(
            waiting -> {
              if (waiting) {
                call.startCall(service, groupId, callback);
              } else {
                callback.accept(GroupResult.createFailure(GroupError.COORDINATOR_LOAD_IN_PROGRESS));
              }
            });
  }

  /** Adapts a call whose only result is its outcome. */
  static GroupCall<GroupResult<Boolean>> wrapCommand(GroupCall<GroupError> command) {
    return (service, groupId, callback) ->
        command.startCall(
            service, groupId, error -> callback.accept(new GroupResult<>(error, true)));
  }
}
