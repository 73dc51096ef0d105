package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.Failure;
import io.flotilla.catalog.admin.AdminResponse.FailureKind;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.console.Progress;
import io.flotilla.client.Credentials;
import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.admin.AdminJson;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A client of the admin API that fails over between addresses. It closes the connection of an
 * attempt before it starts the next one, so that a node runs no abandoned attempt later. Not
 * thread-safe.
 */
public final class AdminConnection {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final long MAX_POLL_INTERVAL_MILLIS = 1_000;
  private static final long FIRST_LIVENESS_CHECK_MILLIS = 400;

  private final AdminCredentials credentials;
  private final long firstLivenessCheckMillis;

  /** The address that answered last is first. */
  private final List<HostAndPort> addresses;

  /** Each one doubles the liveness check's interval, so that nodes that are all slow can answer. */
  private int abandonedAttemptCount;

  private final AddressSelector selector = new AddressSelector();

  /** Of the running request. */
  private RetryTimer retryTimer = new RetryTimer();

  public AdminConnection(Collection<HostAndPort> addresses, Credentials credentials) {
    this(addresses, credentials, FIRST_LIVENESS_CHECK_MILLIS);
  }

  AdminConnection(
      Collection<HostAndPort> addresses, Credentials credentials, long firstLivenessCheckMillis) {
    this.firstLivenessCheckMillis = firstLivenessCheckMillis;
    this.credentials = new AdminCredentials(credentials);
    this.addresses = new ArrayList<>(addresses);
  }

  /** Returns null until a node has named its cluster, which those of release 0.4 do not. */
  @Nullable String findClusterId() {
    return selector.findClusterId();
  }

  /** Adds the admin ports of all nodes, so that a long wait outlives the nodes that were named. */
  public void discoverAddresses(AdminResponse.Status status) {
    for (AdminResponse.NodeStatus node : status.nodes()) {
      HostAndPort.parseAddress(node.adminAddress())
          .filter(_ -> node.state() != AdminResponse.NodeState.RETIRED)
          .filter(address -> !addresses.contains(address))
          .ifPresent(addresses::add);
    }
  }

  /**
   * Retries while the catalog is unavailable, but fails at once if no address is reachable.
   *
   * @throws CommandException if the response is a failure
   */
  public <T extends AdminResponse> T execute(AdminRequest request, Class<T> responseType)
      throws InterruptedException {
    try (var progress = new Progress()) {
      return retryRequest(request, responseType, REQUEST_TIMEOUT, false, progress);
    }
  }

  /** Also retries, until {@code timeout}, while no node is reachable or has joined the cluster. */
  public <T extends AdminResponse> T executeUntilTimeout(
      AdminRequest request, Class<T> responseType, Duration timeout, Progress progress)
      throws InterruptedException {
    return retryRequest(request, responseType, timeout, true, progress);
  }

  /**
   * Repeats {@code request}, and shows what {@code findPendingWork} returns, until that is null.
   */
  <T extends AdminResponse> T executeUntilSettled(
      AdminRequest request, Class<T> responseType, Function<T, @Nullable String> findPendingWork)
      throws InterruptedException {
    T response = execute(request, responseType);
    long intervalMillis = RETRY_DELAY.toMillis();
    try (var progress = new Progress()) {
      for (String work = findPendingWork.apply(response);
          work != null;
          work = findPendingWork.apply(response)) {
        progress.showStatus("Waiting: " + work);
        Thread.sleep(intervalMillis);
        intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL_MILLIS);
        response = executeUntilTimeout(request, responseType, REQUEST_TIMEOUT, progress);
      }
    }
    return response;
  }

  <T extends AdminResponse> T retryRequest(
      AdminRequest request,
      Class<T> responseType,
      Duration timeout,
      boolean waitForNodes,
      Progress progress)
      throws InterruptedException {
    Deadline deadline = Deadline.createAfter(timeout);
    abandonedAttemptCount = 0;
    retryTimer = new RetryTimer();
    while (true) {
      String problem;
      boolean retriable;
      try {
        AdminResponse response = tryAllAddresses(request, responseType, deadline);
        if (!(response instanceof Failure failure)) {
          return responseType.cast(response);
        }
        if (failure.kind() == FailureKind.UNAUTHENTICATED) {
          throw new CredentialsRefusedException(failure.message());
        }
        problem = failure.message();
        retriable =
            failure.kind() == FailureKind.UNAVAILABLE
                || (waitForNodes && failure.kind() == FailureKind.NOT_INITIALIZED);
      } catch (IOException e) {
        problem =
            "no node answers (%s). Start the cluster, or name its admin ports with --admin."
                .formatted(e.getMessage());
        retriable = waitForNodes;
      }
      if (!retriable || deadline.isExpired()) {
        throw new CommandException(problem);
      }
      progress.showStatus("Waiting: " + problem);
      Thread.sleep(RETRY_DELAY);
    }
  }

  /**
   * Returns the first conclusive response, or else the most informative failure.
   *
   * @throws IOException if no address answers a probe
   */
  private AdminResponse tryAllAddresses(
      AdminRequest request, Class<? extends AdminResponse> responseType, Deadline deadline)
      throws IOException, InterruptedException {
    List<HostAndPort> candidates = new ArrayList<>(addresses);
    Failure bestFailure = null;
    do {
      HostAndPort address;
      try {
        address = selector.selectAddress(candidates);
      } catch (IOException e) {
        if (bestFailure == null) {
          throw e;
        }
        break;
      }
      candidates.remove(address);
      int earlierAbandonedCount = abandonedAttemptCount;
      AdminResponse response = sendRequest(address, request, responseType);
      if (!(response instanceof Failure failure) || isConclusive(request, failure)) {
        addresses.remove(address);
        addresses.addFirst(address);
        return response;
      }
      if (bestFailure == null || failure.kind() == FailureKind.UNAVAILABLE) {
        bestFailure = failure;
      }
      if (abandonedAttemptCount > earlierAbandonedCount && deadline.isExpired()) {
        // No later round follows, and one late probe does not show that this node has failed.
        candidates.add(address);
      }
      // A node that is cut off can hold a request for the whole timeout, so a second one is tried.
    } while (!candidates.isEmpty()
        && (!deadline.isExpired() || candidates.size() >= addresses.size() - 1));
    return bestFailure;
  }

  private AdminResponse sendRequest(
      HostAndPort address, AdminRequest request, Class<? extends AdminResponse> responseType)
      throws InterruptedException {
    if (hasRequestId(request)) {
      retryTimer = new RetryTimer();
    }
    try {
      AdminHttp.Reply reply = waitForReply(address, AdminCall.encodeRequest(request));
      if (reply.hasNoEffect()) {
        retryTimer.discardLastAttempt();
      }
      AdminResponse response = decodeReply(reply, responseType);
      return response instanceof Failure failure
          ? ReleaseMismatch.explainFailure(address, failure)
          : response;
    } catch (IOException e) {
      String refusal = AdminCredentials.findTlsRefusal(e);
      return refusal != null
          ? new Failure(FailureKind.UNAUTHENTICATED, address + ": " + refusal)
          : new Failure(FailureKind.UNAVAILABLE, address + ": " + e.getMessage());
    }
  }

  /** Returns whether the catalog recognizes a repetition, which then has no effect. */
  private static boolean hasRequestId(AdminRequest request) {
    return request instanceof AdminRequest.Init
        || request instanceof AdminRequest.CreateTopics
        || request instanceof AdminRequest.SubmitOperation
        || request instanceof AdminRequest.RecoverGroup;
  }

  /** Init stays with one node for as long as it answers, because that node coordinates it. */
  private static boolean isConclusive(AdminRequest request, Failure failure) {
    return request instanceof AdminRequest.Init
        || (failure.kind() != FailureKind.UNAVAILABLE
            && failure.kind() != FailureKind.NOT_INITIALIZED);
  }

  /** Waits for as long as {@code address} answers probes sooner than the other addresses. */
  private AdminHttp.Reply waitForReply(HostAndPort address, AdminCall call)
      throws IOException, InterruptedException {
    var reply =
        new FutureTask<>(
            () -> AdminHttp.sendCall(address, call, credentials, REPLY_TIMEOUT, retryTimer));
    // Interrupting a virtual thread closes the socket that it waits for.
    Thread thread = Thread.startVirtualThread(reply);
    try {
      return waitWhileLive(address, reply);
    } finally {
      thread.interrupt();
      thread.join();
    }
  }

  private AdminHttp.Reply waitWhileLive(HostAndPort address, Future<AdminHttp.Reply> reply)
      throws IOException, InterruptedException {
    List<HostAndPort> probeOrder = new ArrayList<>(addresses);
    probeOrder.remove(address);
    probeOrder.addFirst(address);
    while (true) {
      try {
        return reply.get(firstLivenessCheckMillis << abandonedAttemptCount, TimeUnit.MILLISECONDS);
      } catch (ExecutionException e) {
        throw new IOException(e.getMessage(), e);
      } catch (TimeoutException e) {
        if (!selector.selectAddress(probeOrder).equals(address) && !reply.isDone()) {
          abandonedAttemptCount++;
          throw new IOException("stopped answering", e);
        }
      }
    }
  }

  private static AdminResponse decodeReply(
      AdminHttp.Reply reply, Class<? extends AdminResponse> responseType) throws IOException {
    // A node of release 0.2 sends no failure in this case.
    if (reply.statusCode() == HttpURLConnection.HTTP_ENTITY_TOO_LARGE) {
      return new Failure(FailureKind.INVALID_REQUEST, "the request is too large; split it");
    }
    try {
      return reply.statusCode() == HttpURLConnection.HTTP_OK
          ? AdminJson.MAPPER.readValue(reply.body(), responseType)
          : AdminJson.MAPPER.readValue(reply.body(), Failure.class);
    } catch (JacksonException e) {
      throw new IOException(
          "HTTP status %d with a body that is not from the admin API".formatted(reply.statusCode()),
          e);
    }
  }
}
