package io.flotilla.cli;

import static java.util.stream.Collectors.joining;

import io.flotilla.bench.load.BenchOptions;
import io.flotilla.bench.load.BenchRun;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.local.FreePorts;
import io.flotilla.cli.local.LocalNode;
import io.flotilla.server.Server;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The training run for the server's ahead-of-time cache: a cluster in one JVM that moves partitions
 * and leaders under load. The cache keeps the method profiles of this run, so a node compiles these
 * paths early, and its compiled code survives its first election or move
 * (journal/experiments/jvm-warm-up.md).
 */
public final class LoadTraining {
  private static final int NODE_COUNT = 3;
  private static final int PARTITION_COUNT = 450;
  private static final int MOVE_COUNT = 100;
  private static final Duration LOAD_DURATION = Duration.ofSeconds(8);
  private static final Duration RESTART_INTERVAL = Duration.ofMillis(1500);

  private final List<LocalNode> nodes;
  private final List<Server> servers = new ArrayList<>();

  private LoadTraining(Path directory) {
    int basePort = FreePorts.findBasePort(NODE_COUNT);
    nodes =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(id -> new LocalNode(directory, basePort, id))
            .toList();
  }

  /** The only argument is an empty directory for the nodes. */
  public static void main(String[] arguments) {
    try {
      new LoadTraining(Path.of(arguments[0])).runCluster();
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println("warning: the training ended early: " + e);
    }
    System.exit(0);
  }

  private void runCluster() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      servers.add(startServer(node));
    }
    runAdminCommand("init --groups 2 --expected-nodes " + NODE_COUNT);
    List<BenchRun> loads = List.of(startLoad("light", 3000, 60), startLoad("stock", 200, 1));
    Deadline end = Deadline.createAfter(LOAD_DURATION);
    Thread.ofPlatform().daemon().start(() -> movePartitions(end));
    for (int round = 0; !end.isExpired(); round++) {
      Thread.sleep(RESTART_INTERVAL);
      int nodeIndex = round % NODE_COUNT;
      servers.get(nodeIndex).close();
      servers.set(nodeIndex, startServer(nodes.get(nodeIndex)));
    }
    loads.forEach(BenchRun::stop);
  }

  private void movePartitions(Deadline end) {
    for (int round = 0; !end.isExpired(); round++) {
      runAdminCommand(
          IntStream.range(0, MOVE_COUNT)
              .mapToObj(index -> "training:" + (1 + 3 * index))
              .collect(
                  joining(" ", "move --yes --wait --to-group %d ".formatted(1 + round % 2), "")));
    }
  }

  private Server startServer(LocalNode node) throws IOException {
    return Server.start(
        ServerOptions.createBuilder(node.id(), node.getDataDirectory())
            .setPorts(
                node.getKafkaAddress().port(),
                node.getPeerAddress().port(),
                node.getAdminAddress().port())
            .setHost("node-" + node.id())
            .setJoinAddresses(nodes.stream().map(seed -> seed.getPeerAddress().toString()).toList())
            .build(),
        cause -> System.err.println("warning: a node of the training failed: " + cause));
  }

  private BenchRun startLoad(String clientKind, int rate, int clientCount) throws IOException {
    var options = new BenchOptions();
    options.topic = "training";
    options.partitionCount = PARTITION_COUNT;
    options.clientKind = clientKind;
    options.rate = rate;
    options.clientCount = clientCount;
    options.tailReaderCount = 1;
    options.warmup = Duration.ofSeconds(1);
    return BenchRun.start(listAddresses(LocalNode::getKafkaAddress), options);
  }

  private void runAdminCommand(String arguments) {
    String command = arguments + " --admin " + listAddresses(LocalNode::getAdminAddress);
    if (Main.executeCommand(command.split(" ")) != 0) {
      throw new CommandException("the command failed: " + command);
    }
  }

  private String listAddresses(Function<LocalNode, Object> getAddress) {
    return nodes.stream().map(getAddress).map(Object::toString).collect(joining(","));
  }
}
