package io.flotilla.cli.local;

import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.Table;
import io.flotilla.security.TlsFiles;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of {@code flotilla local status}. It needs no running node. */
public record LocalStatus(
    String bootstrapServers, String admin, List<NodeStatus> nodes, @Nullable OperatorFiles tls) {
  /** The credentials of the operator of a secure cluster. */
  public record OperatorFiles(String ca, String cert, String key) {}

  /** {@code pid} is null unless the node runs, because another process may reuse an old one. */
  public record NodeStatus(
      int id,
      @Nullable Long pid,
      boolean running,
      String dataDirectory,
      String kafkaAddress,
      String adminAddress,
      String logFile) {}

  public static LocalStatus readStatus(LocalCluster cluster) {
    List<NodeStatus> nodes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
      nodes.add(
          new NodeStatus(
              node.id(),
              pid,
              pid != null,
              node.getDataDirectory().toString(),
              node.getKafkaAddress().toString(),
              node.getAdminAddress().toString(),
              node.getLogFile().toString()));
    }
    List<LocalNode> presentNodes = cluster.listPresentNodes();
    TlsFiles files = cluster.getSecurity().getOperatorFiles();
    return new LocalStatus(
        Formats.formatValue(presentNodes.stream().map(LocalNode::getKafkaAddress).toList()),
        Formats.formatValue(presentNodes.stream().map(LocalNode::getAdminAddress).toList()),
        nodes,
        cluster.getSecurity().isEnabled()
            ? new OperatorFiles(
                files.caFile().toString(),
                files.certificateFile().toString(),
                files.keyFile().toString())
            : null);
  }

  String formatText() {
    var table = new Table().addRow("NODE", "STATE", "PID", "KAFKA", "ADMIN", "LOG");
    for (NodeStatus node : nodes) {
      table.addRow(
          node.id(),
          node.running() ? "running" : "stopped",
          node.pid(),
          node.kafkaAddress(),
          node.adminAddress(),
          node.logFile());
    }
    return "%s%n%nexport FLOTILLA_BOOTSTRAP=%s%nexport FLOTILLA_ADMIN=%s"
            .formatted(table, bootstrapServers, admin)
        + (tls == null
            ? ""
            : "%nexport FLOTILLA_TLS_CA=%s%nexport FLOTILLA_TLS_CERT=%s%nexport FLOTILLA_TLS_KEY=%s"
                .formatted(tls.ca(), tls.cert(), tls.key()));
  }
}
