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
import java.util.function.Consumer;

/**
 * The first admin request of a JVM loads Jackson on the event loop. On a saturated machine that
 * counts as a stall, after which the server refuses the request. A node preloads those classes.
 */
public final class AdminWarmUp {
  private AdminWarmUp() {}

  /** Sends one request to a temporary server. */
  public static void loadClasses() throws IOException {
    var backend =
        new AdminServer.Backend() {
          @Override
          public void executeRequest(
              AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback) {
            callback.accept(new AdminResponse.Submitted(1));
          }

          @Override
          public boolean isReady() {
            return true;
          }
        };
    InetAddress host = InetAddress.getLoopbackAddress();
    String body = "{\"groups\": 1, \"expected_nodes\": 3}";
    String request =
        "POST /v1/init HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(body.length(), body);
    try (var server = AdminServer.start(new InetSocketAddress(host, 0), backend);
        var socket = new Socket(host, server.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200");
    }
  }
}
