package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.admin.LostVoterProbe;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds lost members that are only cut off from their peers. They need no catalog to acknowledge
 * appends, so nothing in the cluster can stop them, but their other ports can still be reachable.
 * Whatever answers there counts as the node, unless it names another cluster or is another node.
 */
final class LostNodeCheck {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** A proxy whose node is gone closes its client's connection within this time. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private LostNodeCheck() {}

  /** Throws if a node that is lost according to {@code plan} and {@code status} can be running. */
  static void checkLostNodes(
      AdminResponse.RecoveryPlan plan,
      AdminResponse.Status status,
      @Nullable String clusterId,
      Function<HostAndPort, AdminConnection> connectionFactory)
      throws InterruptedException {
    List<Integer> runningIds = new ArrayList<>();
    for (AdminResponse.NodeStatus node : status.nodes()) {
      if (!plan.lostNodes().contains(node.id())) {
        continue;
      }
      Optional<HostAndPort> adminAddress =
          HostAndPort.parseAddress(node.adminAddress())
              .filter(address -> answersLivenessCheck(node.id(), address));
      if (LostVoterProbe.isSilentToPeers(node)
          && (adminAddress.isPresent()
              ? !isForeign(node.id(), clusterId, connectionFactory.apply(adminAddress.get()))
              : HostAndPort.parseAddress(node.kafkaAddress())
                  .filter(LostNodeCheck::keepsConnectionOpen)
                  .isPresent())) {
        runningIds.add(node.id());
      }
    }
    if (!runningIds.isEmpty()) {
      throw new CommandException(
          "nodes %s are not lost: their admin or Kafka ports answer, but they do not reach the other nodes. They could acknowledge appends that the recovered group never gets. Repair their peer connections, or stop them."
              .formatted(Formats.formatValue(runningIds)));
    }
  }

  private static Socket openSocket(HostAndPort address) throws IOException {
    var socket = new Socket();
    socket.connect(
        new InetSocketAddress(address.host(), address.port()), (int) PROBE_TIMEOUT.toMillis());
    return socket;
  }

  /** A node waits for the client's first message. */
  private static boolean keepsConnectionOpen(HostAndPort address) {
    try (Socket socket = openSocket(address)) {
      socket.setSoTimeout((int) CLOSE_TIMEOUT.toMillis());
      try {
        var _ = socket.getInputStream().read();
        return false;
      } catch (SocketTimeoutException _) {
        return true;
      }
    } catch (IOException _) {
      return false;
    }
  }

  /** The kernel accepts connections for a paused process, whose disk can have a replica. */
  private static boolean answersLivenessCheck(int nodeId, HostAndPort address) {
    try {
      openSocket(address).close();
    } catch (IOException _) {
      return false;
    }
    try {
      AdminHttp.checkHealth(address, AdminCall.LIVENESS_PATH, PROBE_TIMEOUT);
      return true;
    } catch (SocketTimeoutException _) {
      throw new CommandException(
          "node %d is not lost: %s accepts connections but does not answer, so the process is paused or hangs. Resume or restart it. If its disk is lost, kill it."
              .formatted(nodeId, address));
    } catch (IOException _) {
      // Another program listens there, or a proxy whose node is gone.
      return false;
    }
  }

  /** A refused request proves nothing, and neither does a topology from before the failure. */
  private static boolean isForeign(
      int nodeId, @Nullable String clusterId, AdminConnection connection)
      throws InterruptedException {
    boolean isOtherNode;
    try {
      isOtherNode =
          connection
              .execute(new AdminRequest.GetStatus(), AdminResponse.Status.class)
              .nodes()
              .stream()
              .noneMatch(
                  node -> node.id() == nodeId && node.state() != AdminResponse.NodeState.DOWN);
    } catch (CommandException _) {
      isOtherNode = false;
    }
    String remoteClusterId = connection.findClusterId();
    return isOtherNode
        || (clusterId != null && remoteClusterId != null && !clusterId.equals(remoteClusterId));
  }
}
