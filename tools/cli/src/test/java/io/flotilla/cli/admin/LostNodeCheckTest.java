package io.flotilla.cli.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.client.Credentials;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostNodeCheckTest {
  @Test
  void refusesPausedNodeUntilItIsKilled() throws Exception {
    int port;
    try (var listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      port = listener.getLocalPort();
      assertThatThrownBy(() -> checkLostNode(port)).hasMessageContaining("paused");
    }
    assertThatCode(() -> checkLostNode(port)).doesNotThrowAnyException();
  }

  private static void checkLostNode(int adminPort) throws InterruptedException {
    var node =
        new AdminResponse.NodeStatus(
            4,
            AdminResponse.NodeState.DOWN,
            "",
            "",
            "",
            "",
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
        address -> new AdminConnection(List.of(address), Credentials.NONE));
  }
}
