package io.flotilla.cli.server;

import io.flotilla.cli.console.CommandException;
import io.flotilla.kafka.floor.NoOpCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code flotilla floor-server}, which {@code scripts/compare} runs. */
@Command(
    name = "floor-server",
    hidden = true,
    description = "Acknowledge appends WITHOUT STORING THEM, as the lower bound of a benchmark.")
public final class NoOpServerCommand implements Callable<Integer> {
  private static final int MAX_NODE_COUNT = 100;

  @Option(names = "--nodes", required = true, paramLabel = "N", description = "Listener count.")
  int nodeCount;

  @Option(
      names = "--base-port",
      required = true,
      paramLabel = "PORT",
      description = "The first of N consecutive ports on 127.0.0.1.")
  int basePort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandException.checkRange("--nodes", nodeCount, 1, MAX_NODE_COUNT);
    CommandException.checkRange("--base-port", basePort, 1, 65536 - nodeCount);
    try (var _ = NoOpCluster.start(nodeCount, basePort)) {
      Thread.sleep(Long.MAX_VALUE);
    }
    return 0;
  }
}
