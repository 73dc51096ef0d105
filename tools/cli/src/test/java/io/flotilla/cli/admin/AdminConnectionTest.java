package io.flotilla.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.Failure;
import io.flotilla.catalog.admin.AdminResponse.FailureKind;
import io.flotilla.catalog.admin.AdminResponse.Submitted;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Progress;
import io.flotilla.client.Credentials;
import io.flotilla.common.log.RequestSender;
import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.admin.AdminServer;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AdminConnectionTest {
  private static final Submitted SUBMITTED = new Submitted(7);

  /** Two headers that date a request back are rounded to milliseconds. */
  private static final long ROUNDING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The node has read {@code queuedNanos} between {@code startNanos} and {@code endNanos}. */
  private record Arrival(long startNanos, long queuedNanos, long endNanos) {
    void assertNotDatedBefore(long boundNanos) {
      assertThat(queuedNanos).isLessThanOrEqualTo(endNanos - boundNanos + ROUNDING_NANOS);
    }

    void assertNotDatedAfter(long boundNanos) {
      assertThat(queuedNanos).isGreaterThanOrEqualTo(startNanos - boundNanos - ROUNDING_NANOS);
    }
  }

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<AdminRequest> receivedRequests = new CopyOnWriteArrayList<>();
  private final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
  private volatile boolean checksSender;

  /** Loading Jackson can block a node's event loop for longer than the timeout of a probe. */
  @BeforeEach
  void loadAdminClasses() throws IOException {
    var request = new AdminRequest.SubmitOperation("r", new OperationSpec.Rebalance(), false);
    var _ =
        AdminHttp.sendCall(
            startNode(() -> SUBMITTED),
            AdminCall.encodeRequest(request),
            AdminCredentials.NONE,
            Duration.ofSeconds(30));
    receivedRequests.clear();
    arrivals.clear();
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void skipsDeadAndFrozenAddresses() throws Exception {
    assertThat(
            submitOperation(createDeadAddress(), createFrozenAddress(), startNode(() -> SUBMITTED)))
        .isEqualTo(7);
    assertThat(receivedRequests).hasSize(1);
  }

  @Test
  void resendsSameRequestIdWhenNodeFreezesDuringRequest() throws Exception {
    var resumption = new Semaphore(0);
    HostAndPort freezingAddress =
        startNode(
            () -> {
              resumption.acquireUninterruptibly();
              return SUBMITTED;
            });
    HostAndPort healthyAddress = startNode(() -> SUBMITTED);
    resources.add(resumption::release);
    AdminHttp.checkHealth(freezingAddress, "/health/live", Duration.ofSeconds(30));

    assertThat(submitOperation(freezingAddress, healthyAddress)).isEqualTo(7);
    assertThat(receivedRequests).containsOnly(receivedRequests.getFirst());
  }

  @Test
  void closesConnectionOfAbandonedRequest() throws Exception {
    var freezingSocket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    resources.add(freezingSocket);
    var abandonedConnection =
        new FutureTask<>(
            () -> {
              // The liveness probe, and the request for the node's time.
              for (int index = 0; index < 2; index++) {
                try (Socket probe = freezingSocket.accept()) {
                  assertThat(probe.getInputStream().read(new byte[4096])).isPositive();
                  probe.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n".getBytes(UTF_8));
                }
              }
              return freezingSocket.accept();
            });
    Thread.ofPlatform().daemon().start(abandonedConnection);
    var admin =
        new AdminConnection(
            List.of(new HostAndPort("127.0.0.1", freezingSocket.getLocalPort())), Credentials.NONE);

    assertThatThrownBy(
            () ->
                admin.executeUntilTimeout(
                    new AdminRequest.ReinstateNodes(List.of(1)),
                    AdminResponse.Status.class,
                    Duration.ZERO,
                    new Progress()))
        .isInstanceOf(CommandException.class);

    try (Socket connection = abandonedConnection.get()) {
      connection.setSoTimeout(5_000);
      assertThat(new String(connection.getInputStream().readAllBytes(), UTF_8)).startsWith("POST");
    }
  }

  @Test
  void getsResponseAlthoughEveryNodeIsTooBusyForProbes() throws Exception {
    Supplier<AdminResponse> slowResponse =
        () ->
            new CompletableFuture<AdminResponse>()
                .completeOnTimeout(SUBMITTED, 1, TimeUnit.SECONDS)
                .join();

    assertThat(
            submitOperation(startNode(slowResponse), startNode(slowResponse), createDeadAddress()))
        .isEqualTo(7);
  }

  @Test
  void repeatsAbandonedAttemptAtSecondAddressAfterTimeout() throws Exception {
    HostAndPort cutOffAddress = startNode(() -> new Failure(FailureKind.UNAVAILABLE, "no leader"));
    var delayedResponse = new CompletableFuture<AdminResponse>();
    HostAndPort slowAddress =
        startNode(() -> delayedResponse.completeOnTimeout(SUBMITTED, 2, TimeUnit.SECONDS).join());
    AdminHttp.checkHealth(cutOffAddress, "/health/live", Duration.ofSeconds(30));

    assertThat(
            new AdminConnection(List.of(cutOffAddress, slowAddress), Credentials.NONE)
                .executeUntilTimeout(
                    new AdminRequest.ReinstateNodes(List.of(1)),
                    Submitted.class,
                    Duration.ZERO,
                    new Progress()))
        .isEqualTo(SUBMITTED);
  }

  @Test
  void retriesWhileCatalogIsUnavailable() throws Exception {
    HostAndPort address =
        startNode(
            () ->
                receivedRequests.size() < 3
                    ? new Failure(FailureKind.UNAVAILABLE, "no leader")
                    : SUBMITTED);

    assertThat(submitOperation(address)).isEqualTo(7);
    assertThat(receivedRequests).hasSize(3).containsOnly(receivedRequests.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void datesRetryBackOnlyToAttemptThatCanHaveTakenEffect(boolean isAttempted) throws Exception {
    long startNanos = System.nanoTime();
    HostAndPort address =
        startNode(
            () ->
                receivedRequests.size() < 2
                    ? new Failure(FailureKind.UNAVAILABLE, "no leader")
                    : SUBMITTED);
    checksSender = isAttempted;

    var _ =
        new AdminConnection(List.of(address), Credentials.NONE)
            .execute(new AdminRequest.ReinstateNodes(List.of(1)), Submitted.class);

    assertThat(arrivals).hasSize(2);
    arrivals.getFirst().assertNotDatedBefore(startNanos);
    if (isAttempted) {
      long presumedWaitNanos = TimeUnit.MILLISECONDS.toNanos(1500);
      arrivals.getLast().assertNotDatedAfter(arrivals.getFirst().startNanos() - presumedWaitNanos);
    } else {
      arrivals.getLast().assertNotDatedBefore(startNanos);
    }
  }

  @Test
  void skipsNodeThatHasNotJoined() throws Exception {
    HostAndPort emptyNode = startNode(() -> new Failure(FailureKind.NOT_INITIALIZED, "run init"));

    assertThat(submitOperation(emptyNode, startNode(() -> SUBMITTED))).isEqualTo(7);
    assertThatThrownBy(() -> submitOperation(emptyNode)).hasMessage("run init");
  }

  @Test
  void doesNotRetryRefusal() throws Exception {
    Supplier<AdminResponse> refusal = () -> new Failure(FailureKind.REFUSED, "too few hosts");
    // A liveness check would send the request to the other node if the first one is paused.
    var admin =
        new AdminConnection(
            List.of(startNode(refusal), startNode(refusal)),
            Credentials.NONE,
            /* firstLivenessCheckMillis= */ TimeUnit.HOURS.toMillis(1));

    assertThatThrownBy(() -> Operations.submitOperation(admin, new OperationSpec.Rebalance()))
        .hasMessage("too few hosts");
    assertThat(receivedRequests).hasSize(1);
  }

  @Test
  void namesAddressAndRemedyWhenNoNodeAnswers() throws Exception {
    HostAndPort address = createDeadAddress();

    assertThatThrownBy(() -> submitOperation(address))
        .hasMessageContainingAll(address.toString(), "--admin");
  }

  private static long submitOperation(HostAndPort... addresses) throws InterruptedException {
    return Operations.submitOperation(
        new AdminConnection(List.of(addresses), Credentials.NONE), new OperationSpec.Rebalance());
  }

  private HostAndPort startNode(Supplier<AdminResponse> responses) throws IOException {
    var backend =
        new AdminServer.Backend() {
          @Override
          public void executeRequest(
              AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback) {
            receivedRequests.add(request);
            arrivals.add(
                new Arrival(System.nanoTime(), sender.getQueuedNanos(), System.nanoTime()));
            if (checksSender) {
              sender.checkWaiting(_ -> callback.accept(responses.get()));
            } else {
              callback.accept(responses.get());
            }
          }

          @Override
          public boolean isReady() {
            return true;
          }
        };
    var server =
        AdminServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), backend);
    resources.add(server);
    return new HostAndPort("127.0.0.1", server.getPort());
  }

  /** The port is bound, so that no other process takes it, but it refuses connections. */
  private HostAndPort createDeadAddress() throws IOException {
    var socket = new Socket();
    resources.add(socket);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return new HostAndPort("127.0.0.1", socket.getLocalPort());
  }

  /** The kernel accepts connections and nothing reads them, as with a stopped process. */
  private HostAndPort createFrozenAddress() throws IOException {
    var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    resources.add(socket);
    return new HostAndPort("127.0.0.1", socket.getLocalPort());
  }
}
