package io.flotilla.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.client.Credentials;
import io.flotilla.server.admin.AdminCall;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LostNodeCheckTest {
  /** No socket can listen on it. */
  private static final int CLOSED_PORT = 0;

  @Test
  void refusesPausedNodeUntilItIsKilled() throws Exception {
    int port;
    try (var listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      port = listener.getLocalPort();
      assertThatThrownBy(() -> checkLostNode(port, port)).hasMessageContaining("paused");
    }
    assertThatCode(() -> checkLostNode(port, port)).doesNotThrowAnyException();
  }

  @Test
  void refusesNodeWhoseKafkaPortAloneIsReachable() throws Exception {
    try (var listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> checkLostNode(CLOSED_PORT, listener.getLocalPort()))
          .hasMessageContaining("nodes 4 are not lost");
    }
  }

  @Test
  void acceptsProxyWhoseNodeIsGone() throws Exception {
    try (var listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      var proxy =
          new FutureTask<>(
              () -> {
                listener.accept().close();
                return true;
              });
      Thread.startVirtualThread(proxy);

      checkLostNode(CLOSED_PORT, listener.getLocalPort());

      assertThat(proxy.get()).isTrue();
    }
  }

  @Test
  void refusesNodeThatRefusesStatusRequest() {
    assertThatThrownBy(() -> checkRefusingNode("a")).hasMessageContaining("nodes 4 are not lost");
  }

  @Test
  void acceptsNodeOfAnotherCluster() {
    assertThatCode(() -> checkRefusingNode("b")).doesNotThrowAnyException();
  }

  private static void checkRefusingNode(String clusterId) throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
    server.createContext(
        "/",
        exchange -> {
          boolean isLivenessCheck =
              exchange.getRequestURI().getPath().equals(AdminCall.LIVENESS_PATH);
          exchange.getResponseHeaders().add(AdminCall.CLUSTER_ID_HEADER, clusterId);
          exchange.sendResponseHeaders(isLivenessCheck ? 200 : 401, -1);
          exchange.close();
        });
    server.start();
    try {
      checkLostNode(server.getAddress().getPort(), CLOSED_PORT);
    } finally {
      server.stop(0);
    }
  }

  private static void checkLostNode(int adminPort, int kafkaPort) throws InterruptedException {
    var node =
        new AdminResponse.NodeStatus(
            4,
            AdminResponse.NodeState.DOWN,
            "",
            "",
            "",
            "localhost:" + kafkaPort,
            "localhost:" + adminPort,
            1,
            null,
            /* running= */ null);
    LostNodeCheck.checkLostNodes(
        new AdminResponse.RecoveryPlan(
            2, 1, false, List.of(4), List.of(), null, null, null, null, null),
        new AdminResponse.Status(
            false,
            false,
            null,
            new AdminResponse.CatalogStatus(1, 1, List.of(1), List.of()),
            List.of(node),
            List.of()),
        /* clusterId= */ "a",
        address -> new AdminConnection(List.of(address), Credentials.NONE));
  }
}
