package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.controller.RequestFence;
import io.flotilla.catalog.controller.RequestFences;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.GroupClient;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.security.Authorization;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the catalog's leader for one request that changes state. Each attempt gets a {@link
 * RequestFence} first, and then checks that the sender still waits. So whatever the sender does
 * after giving up is later than the fence, wherever the attempt is delayed.
 *
 * <p>The sender was admitted by this node's policy, which can be outdated. So the catalog's leader
 * authorizes each attempt again. Where it cannot, this node does, after fetching the catalog's
 * policy.
 */
final class FencedCaller {

  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  /** Until then, the catalog's leader can have a release that issues no fences. */
  private static final int FENCED_FORMAT_VERSION = 3;

  /** Until then, a fenced request carries no {@link Authorization}. */
  private static final int AUTHORIZED_FORMAT_VERSION = 5;

  private final Cluster cluster;
  private final TopicClient topics;
  private final GroupClient groupClient;
  private final Messenger messenger;
  private final Scheduler scheduler;
  private final RequestSender sender;
  private final long arrivalNanos;
  private @Nullable String stopReason;

  FencedCaller(
      Cluster cluster,
      TopicClient topics,
      Messenger messenger,
      Scheduler scheduler,
      RequestSender sender) {
    this.cluster = cluster;
    this.topics = topics;
    this.groupClient = cluster.getGroupClient();
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.sender = sender;
    arrivalNanos = scheduler.getNanoTime() - sender.getQueuedNanos();
  }

  /** Returns why the request must not be attempted again, or null. */
  @Nullable String findStopReason() {
    return stopReason;
  }

  /**
   * Runs {@code action} if the sender still waits and has its access, and otherwise fails {@code
   * callback}. The action needs no catalog, so without one the local policy decides.
   */
  void runIfSenderWaits(Runnable action, Consumer<AdminResponse> callback) {
    Consumer<String> onStopped =
        reason ->
            callback.accept(
                new AdminResponse.Failure(AdminResponse.FailureKind.UNAVAILABLE, reason));
    checkAccess(_ -> checkSender(action, onStopped), onStopped);
  }

  /** {@code onGranted} gets false if the policy that has decided can be older than the call. */
  void checkAccess(Consumer<Boolean> onGranted, Consumer<String> onStopped) {
    Authorization authorization = sender.findAuthorization();
    if (authorization == null || !cluster.isJoined()) {
      onGranted.accept(true);
      return;
    }
    topics.refreshTopics(
        current -> {
          if (authorization.isGrantedBy(cluster.getTopology().accessPolicy())) {
            onGranted.accept(current);
          } else {
            stopReason = authorization.formatRefusal();
            onStopped.accept(stopReason);
          }
        });
  }

  /** {@code callback} gets null after {@code timeoutNanos}, or with a {@link #findStopReason}. */
  <Q, R> void callLeader(
      CatalogEndpoints.LeaderEndpoint<Q, R> endpoint,
      Q request,
      long timeoutNanos,
      Messenger.Callback<R> callback) {
    new Call<>(endpoint, request, scheduler.getNanoTime() + timeoutNanos, callback).startAttempt();
  }

  private void checkSender(Runnable onWaiting, Consumer<String> onStopped) {
    sender.checkWaiting(
        waiting -> {
          if (waiting) {
            onWaiting.run();
          } else {
            stopReason =
                "Node %d stopped the request, because it was delayed and its sender can have given it up; send it again"
                    .formatted(messenger.getLocalNodeId());
            onStopped.accept(stopReason);
          }
        });
  }

  private final class Call<Q, R> {
    private final CatalogEndpoints.LeaderEndpoint<Q, R> endpoint;
    private final Q request;
    private final long deadlineNanos;
    private final Messenger.Callback<R> callback;

    Call(
        CatalogEndpoints.LeaderEndpoint<Q, R> endpoint,
        Q request,
        long deadlineNanos,
        Messenger.Callback<R> callback) {
      this.endpoint = endpoint;
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    void startAttempt() {
      if (messenger.getFormatVersion() >= FENCED_FORMAT_VERSION) {
        prepareAttempt(CatalogEndpoints.ISSUE_FENCE, this::sendFenced);
      } else {
        prepareAttempt(
            CatalogEndpoints.TOPOLOGY_VERSION,
            _ -> endpoint.callLeader(groupClient, request, getRemainingNanos(), callback));
      }
    }

    private <T> void prepareAttempt(
        CatalogEndpoints.LeaderEndpoint<Endpoint.Empty, T> firstEndpoint, Consumer<T> send) {
      firstEndpoint.callLeader(
          groupClient,
          new Endpoint.Empty(),
          getRemainingNanos(),
          result -> {
            if (result == null) {
              callback.handleResponse(null);
            } else if (leaderAuthorizes()) {
              sendIfSenderWaits(() -> send.accept(result));
            } else {
              checkAccess(
                  current ->
                      sendIfSenderWaits(current ? () -> send.accept(result) : this::retryAttempt),
                  _ -> callback.handleResponse(null));
            }
          });
    }

    private boolean leaderAuthorizes() {
      return messenger.getFormatVersion() >= AUTHORIZED_FORMAT_VERSION;
    }

    private void retryAttempt() {
      scheduler.schedule(RETRY_INTERVAL_NANOS, this::startAttempt);
    }

    private void sendIfSenderWaits(Runnable send) {
      checkSender(
          () -> {
            if (getRemainingNanos() > 0) {
              send.run();
            } else {
              callback.handleResponse(null);
            }
          },
          _ -> callback.handleResponse(null));
    }

    private void sendFenced(RequestFence fence) {
      Authorization authorization = leaderAuthorizes() ? sender.findAuthorization() : null;
      long excessNanos = scheduler.getNanoTime() - arrivalNanos - RequestSender.MIN_TIMEOUT_NANOS;
      long overdueNanos = Math.max(0, excessNanos);
      long abandonedNanos =
          leaderAuthorizes() && sender.getHeldNanos() > 0
              ? Math.max(0, excessNanos + sender.getHeldNanos())
              : 0;
      groupClient.call(
          CATALOG_GROUP_ID,
          endpoint.fencedEndpoint(),
          new CatalogEndpoints.FencedRequest(
              fence.backdateSender(overdueNanos),
              endpoint.endpoint().requestCodec().encode(request),
              authorization,
              abandonedNanos),
          getRemainingNanos(),
          response -> {
            if (!(response instanceof GroupResponse.Refused refusal)) {
              callback.handleResponse(endpoint.decodeResult(response));
            } else if (authorization != null && refusal.equals(RequestFences.UNAUTHORIZED)) {
              stopReason = authorization.formatRefusal();
              callback.handleResponse(null);
            } else if (refusal.equals(RequestFences.DESTRUCTIVE)) {
              sender.handleConflict();
              stopReason =
                  "The topic was deleted and created again since the previous response on this connection; check the topic, and send it again";
              callback.handleResponse(null);
            } else if (overdueNanos == 0 || refusal.equals(RequestFences.EXPIRED)) {
              retryAttempt();
            } else {
              sender.handleConflict();
              stopReason =
                  "Another request can have changed %s while this one was delayed; check the result, and send it again"
                      .formatted(refusal.reason());
              callback.handleResponse(null);
            }
          });
    }

    private long getRemainingNanos() {
      return Math.max(0, deadlineNanos - scheduler.getNanoTime());
    }
  }
}
