package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.RequestSender;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the admin port tells the node about the sender of a request. */
@Timeout(60)
class AdminSenderTest {
  private record Call(RequestSender sender, Consumer<AdminResponse> callback) {
    boolean checkWaiting() {
      var result = new CompletableFuture<Boolean>();
      sender.checkWaiting(result::complete);
      return result.join();
    }
  }

  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final Semaphore eventLoopPermits = new Semaphore(0);
  private AdminServer server;

  @BeforeAll
  static void loadAdminClasses() throws IOException {
    AdminWarmUp.loadClasses();
  }

  @BeforeEach
  void startServer() throws IOException {
    server =
        AdminServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new AdminServer.Backend() {
              @Override
              public void executeRequest(
                  AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback) {
                calls.add(new Call(sender, callback));
                eventLoopPermits.acquireUninterruptibly();
              }

              @Override
              public boolean isReady() {
                return true;
              }
            });
  }

  @AfterEach
  void stopServer() {
    eventLoopPermits.release(10);
    server.close();
  }

  @Test
  void probesOpenConnectionOnceAndSendsIntactResponse() throws Exception {
    eventLoopPermits.release();
    try (Socket socket = sendRequest()) {
      Call call = calls.take();

      assertThat(call.checkWaiting()).isTrue();
      assertThat(call.checkWaiting()).isTrue();

      assertThat(socket.getInputStream().available()).isEqualTo(1);
      call.callback().accept(new AdminResponse.Submitted(7));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200")
          .endsWith("{\"operation_id\":7}");
    }
  }

  @Test
  void senderOfClosedConnectionDoesNotWait() throws Exception {
    sendRequest().close();
    eventLoopPermits.release();

    assertThat(calls.take().checkWaiting()).isFalse();
  }

  @Test
  void senderOfRequestThatWasUnreadDuringStallDoesNotWait() throws Exception {
    try (var _ = sendRequest()) {
      Call blockingCall = calls.take();
      try (var _ = sendRequest()) {
        Thread.sleep(Duration.ofMillis(3200));
        eventLoopPermits.release(3);
        Call unreadCall = calls.take();

        assertThat(unreadCall.sender().getQueuedNanos()).isGreaterThan(3_200_000_000L);
        assertThat(unreadCall.checkWaiting()).isFalse();
        assertThat(blockingCall.checkWaiting()).isFalse();
      }
    }
  }

  private Socket sendRequest() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.getOutputStream().write("POST /v1/operations/1/pause HTTP/1.1\r\n\r\n".getBytes(UTF_8));
    return socket;
  }
}
