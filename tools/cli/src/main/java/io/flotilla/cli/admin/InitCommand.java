package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.Initialized;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Progress;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla init}. */
@Command(
    name = "init",
    description = "Wait for the expected nodes and form a cluster. A second call changes nothing.")
public final class InitCommand implements Callable<Integer> {
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--groups", paramLabel = "G", required = true, description = "Data groups.")
  private int groupCount;

  @Option(
      names = "--expected-nodes",
      paramLabel = "N",
      required = true,
      description = "Nodes to wait for.")
  private int expectedNodeCount;

  @Option(
      names = "--replication-factor",
      paramLabel = "R",
      description = "Voters per group (default: ${DEFAULT-VALUE}).")
  private int replicationFactor = 3;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the nodes (default: 10m).")
  private Duration timeout = Duration.ofMinutes(10);

  @Override
  public Integer call() throws InterruptedException {
    CommandException.checkRange("--groups", groupCount, 1, Integer.MAX_VALUE);
    CommandException.checkRange("--expected-nodes", expectedNodeCount, 1, Integer.MAX_VALUE);
    CommandException.checkRange("--replication-factor", replicationFactor, 1, expectedNodeCount);
    var request =
        new AdminRequest.Init(
            groupCount, expectedNodeCount, replicationFactor, UUID.randomUUID().toString());
    Initialized result;
    try (var progress = new Progress()) {
      result =
          admin
              .createConnection()
              .executeUntilTimeout(request, Initialized.class, timeout, progress);
    }
    String size =
        Formats.formatCount(result.nodeCount(), "node")
            + " and "
            + Formats.formatCount(result.groupCount(), "group");
    output.printResult(
        result,
        result.alreadyInitialized()
            ? "The cluster is already initialized, with "
                + size
                + ". Nothing changed; 'flotilla resize' changes the number of groups."
            : "Initialized a cluster of " + size + ".");
    return ExitCode.OK;
  }
}
