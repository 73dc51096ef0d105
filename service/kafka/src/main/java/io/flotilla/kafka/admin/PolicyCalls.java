package io.flotilla.kafka.admin;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.TopicService;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PolicyResult;
import io.flotilla.common.security.UserEdit;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Reads and changes the {@link AccessPolicy} for one request. */
record PolicyCalls(Backend backend, Request request) {
  static final ApiError NO_OPERATOR =
      new ApiError(Errors.CLUSTER_AUTHORIZATION_FAILED, "The role 'operator' is required");

  static ApiError createError(Errors error, String message) {
    return new ApiError(error, TopicChangeBatch.truncateMessage(message));
  }

  /** {@code continuation} gets a policy that has every change from before the request. */
  void readPolicy(Consumer<AccessPolicy> continuation, Consumer<ApiError> failureHandler) {
    request.<Boolean>callNode(
        backend.topicService()::refreshTopics,
        isCurrent -> {
          if (isCurrent) {
            continuation.accept(
                requireNonNullElse(backend.getView().findAccessPolicy(), AccessPolicy.EMPTY));
          } else {
            failureHandler.accept(
                createError(Errors.REQUEST_TIMED_OUT, "The catalog did not answer"));
          }
        });
  }

  /** Without {@code edits}, a removal only waits for the nodes, because it can be a repetition. */
  void editUsers(List<UserEdit> edits, boolean isRemoval, Consumer<ApiError> continuation) {
    if (edits.isEmpty() && !isRemoval) {
      continuation.accept(ApiError.NONE);
    } else {
      changePolicy(
          (service, callback) -> service.editUsers(edits, callback), isRemoval, continuation);
    }
  }

  /** A removal succeeds only if every node enforces it. */
  void changePolicy(
      BiConsumer<TopicService, Consumer<PolicyResult>> change,
      boolean isRemoval,
      Consumer<ApiError> continuation) {
    var sender = request.createChangeSender(/* timeoutMillis= */ 0);
    request.<PolicyResult>callNode(
        callback -> change.accept(backend.topicService().bindSender(sender), callback),
        result ->
            continuation.accept(
                switch (result.outcome()) {
                  case APPLIED -> ApiError.NONE;
                  case UNCONFIRMED ->
                      isRemoval
                          ? createError(Errors.REQUEST_TIMED_OUT, result.message())
                          : ApiError.NONE;
                  case REFUSED -> createError(Errors.INVALID_REQUEST, result.message());
                  case UNAVAILABLE -> createError(sender.getUnavailableError(), result.message());
                }));
  }

  /** Returns whether the principal is an operator, and then audits each entry on its own line. */
  static boolean authorizeEntries(Request request, Collection<?> entries) {
    return request.isOperatorCallAllowed(/* call= */ null)
        && entries.stream().allMatch(entry -> request.isOperatorCallAllowed(entry.toString()));
  }
}
