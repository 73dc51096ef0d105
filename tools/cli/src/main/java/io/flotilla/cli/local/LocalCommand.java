package io.flotilla.cli.local;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Progress;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla local}. Every subcommand ends by printing the status of the processes. */
@Command(name = "local", description = "Run a cluster of processes on this machine.")
public final class LocalCommand {
  /** The flags of all subcommands. */
  static final class Target {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        required = true,
        description = "Holds the data and the logs of all nodes.")
    Path directory = Path.of("");

    @Option(names = "--yes", hidden = true) // Accepted for scripts; these commands never ask.
    boolean confirmed;

    @Mixin final OutputOptions output = new OutputOptions();

    void printStatus(LocalCluster cluster) {
      LocalStatus status = LocalStatus.readStatus(cluster);
      output.printResult(status, status.formatText());
    }
  }

  /** The flags that define a new cluster. */
  static final class ClusterShape {
    @Option(names = "--nodes", paramLabel = "N", description = "Nodes of a new cluster.")
    @Nullable Integer nodeCount;

    @Option(names = "--groups", paramLabel = "G", description = "Data groups of a new cluster.")
    @Nullable Integer groupCount;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "All ports are from P to P + 999 (default: 9092).")
    @Nullable Integer basePort;

    @Option(names = "--secure", description = "Turn on TLS, authentication and ACLs.")
    boolean secure;

    LocalSettings resolveSettings(Path directory) throws IOException {
      LocalSettings existing = LocalCluster.readSettings(directory).orElse(null);
      if (existing != null) {
        if (basePort != null && basePort != existing.basePort()) {
          throw new CommandException(
              "--base-port %d differs from %d, with which %s was created. Omit the flag."
                  .formatted(basePort, existing.basePort(), directory));
        }
        if (secure && !LocalSecurity.createFor(directory).isEnabled()) {
          throw new CommandException(
              "--secure applies to a new cluster, but %s was created without it"
                  .formatted(directory));
        }
        System.err.printf("Starting the existing cluster in %s, at its current size.%n", directory);
        return existing;
      }
      if (nodeCount == null || groupCount == null) {
        throw CommandException.createUsageError(
            "--nodes and --groups are required, because %s holds no cluster yet"
                .formatted(directory));
      }
      return LocalSettings.createDefault(
          requireNonNullElse(basePort, ServerOptions.DEFAULT_KAFKA_PORT), nodeCount, groupCount);
    }
  }

  @Command(
      name = "start",
      description = "Create or restart a cluster. Returns when it is writable.")
  void startCluster(
      @Mixin Target target, @Mixin ClusterShape shape, @Mixin ResourceOptions resources)
      throws IOException, InterruptedException {
    var cluster =
        new LocalCluster(
            target.directory, resources.applyOverrides(shape.resolveSettings(target.directory)));
    if (shape.secure) {
      cluster.getSecurity().enable();
    }
    try (var progress = new Progress()) {
      cluster.start(progress);
    }
    target.printStatus(cluster);
  }

  @Command(name = "add-nodes", description = "Start nodes that join and hold nothing yet.")
  void addNodes(
      @Mixin Target target,
      @Option(names = "--count", paramLabel = "N", required = true, description = "Nodes to add.")
          int count)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.openExisting(target.directory);
    try (var progress = new Progress()) {
      cluster.addNodes(count, progress);
    }
    target.printStatus(cluster);
  }

  @Command(name = "start-node", description = "Start a stopped node. Returns when it listens.")
  void startNode(
      @Mixin Target target,
      @Option(names = "--node", paramLabel = "ID", required = true) int nodeId)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.openExisting(target.directory);
    try (var progress = new Progress()) {
      cluster.startNodes(List.of(cluster.getNode(nodeId)), progress);
    }
    target.printStatus(cluster);
  }

  @Command(
      name = "stop-node",
      description = "Stop a node after it has transferred its leaderships.")
  void stopNode(
      @Mixin Target target,
      @Option(names = "--node", paramLabel = "ID", required = true) int nodeId)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.openExisting(target.directory);
    LocalCluster.stopNodes(List.of(cluster.getNode(nodeId)));
    target.printStatus(cluster);
  }

  @Command(name = "status", description = "Show the processes and their addresses.")
  void showStatus(@Mixin Target target) throws IOException {
    target.printStatus(LocalCluster.openExisting(target.directory));
  }

  @Command(name = "stop", description = "Stop all nodes. The data stays.")
  void stopCluster(@Mixin Target target) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.openExisting(target.directory);
    LocalCluster.stopNodes(cluster.getNodes());
    target.printStatus(cluster);
  }
}
