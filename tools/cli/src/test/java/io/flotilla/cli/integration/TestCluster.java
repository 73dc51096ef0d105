package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cli.local.FreePorts;
import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalFiles;
import io.flotilla.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** Runs bin/flotilla as a user does, against a local cluster in a test's directory. */
final class TestCluster implements AutoCloseable {
  static final String LAUNCHER = System.getProperty("flotilla.launcher");

  /** By default a cluster takes a third of the memory, and several run at once. */
  static final String HEAP_OPTION =
      " --node-heap-mb " + (Boolean.getBoolean("flotilla.test.full") ? 2048 : 512);

  private static final int MAX_NODE_COUNT = 20;

  final int basePort;
  private final Path directory;
  private final Map<String, String> environment = new HashMap<>();
  private final List<TestProcess> processes = new ArrayList<>();

  private String launcher = LAUNCHER;

  TestCluster(Path directory) {
    this(
        directory,
        Objects.requireNonNullElseGet(
            Integer.getInteger("flotilla.test.port"),
            () ->
                FreePorts.findBasePort(
                    MAX_NODE_COUNT,
                    Integer.getInteger("flotilla.test.forkNumber", 1) - 1,
                    Integer.getInteger("flotilla.test.forkCount", 1))));
  }

  TestCluster(Path directory, int basePort) {
    this.directory = directory;
    this.basePort = basePort;
    environment.put("FLOTILLA_BOOTSTRAP", "127.0.0.1:" + basePort);
    environment.put("FLOTILLA_ADMIN", "127.0.0.1:" + (basePort + 548));
    if (Runtime.getRuntime().availableProcessors() < 16) {
      // The optimizing compilers of several new JVMs would take most of a small machine.
      environment.put("FLOTILLA_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
    }
  }

  /** Creates the cluster, or restarts it. */
  void startCluster(int nodeCount, int groupCount) throws IOException, InterruptedException {
    String heapOption = Files.exists(directory.resolve("cluster")) ? "" : HEAP_OPTION;
    JsonNode status =
        runLocal(
            "start --nodes %d --groups %d --base-port %d%s"
                .formatted(nodeCount, groupCount, basePort, heapOption));
    environment.put("FLOTILLA_BOOTSTRAP", status.get("bootstrap_servers").asString());
    environment.put("FLOTILLA_ADMIN", status.get("admin").asString());
  }

  /** Runs later commands, and the nodes that they start, with the release of {@code path}. */
  void setLauncher(String path) {
    launcher = path;
  }

  /**
   * Runs later nodes as on a new machine. The markers of an earlier run of the same directories
   * would prove a rollback, and their file names depend on the user name.
   */
  void hideVolatileMarkers() {
    addJavaOptions("-Duser.name=" + UUID.randomUUID());
  }

  /** Applies to later commands, and overrides earlier options. */
  void addJavaOptions(String options) {
    environment.merge("FLOTILLA_JAVA_OPTIONS", options, (first, second) -> first + " " + second);
  }

  /** A rebuild from peers would hide that a node could not read its own files. */
  void assertNoReplicaWasRebuilt() throws IOException {
    for (LocalNode node : openCluster().getNodes()) {
      assertThat(node.getLogFile()).content().doesNotContain("BeginReplacement", " ERROR ");
    }
  }

  String getBootstrapServers() {
    return environment.get("FLOTILLA_BOOTSTRAP");
  }

  /** Starts bin/flotilla in the test's directory. Spaces separate the {@code arguments}. */
  TestProcess startCommand(String arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(arguments.split(" ")));
    if (arguments.startsWith("server ")) {
      // The default heap is a quarter of the memory.
      String options = environment.getOrDefault("FLOTILLA_JAVA_OPTIONS", "");
      command.addAll(0, List.of("env", "FLOTILLA_JAVA_OPTIONS=-Xmx256m " + options));
    }
    return startProcess(command);
  }

  TestProcess startProcess(List<String> command) throws IOException {
    var process = new TestProcess(directory, environment, command);
    processes.add(process);
    return process;
  }

  JsonNode runJson(String arguments) throws IOException, InterruptedException {
    return startCommand(arguments + " --json").assertExitCode(0).readJson();
  }

  JsonNode runLocal(String arguments) throws IOException, InterruptedException {
    return runJson("local " + arguments + " --directory cluster");
  }

  JsonNode runOperation(String arguments) throws IOException, InterruptedException {
    JsonNode operation = runJson(arguments + " --wait --yes");
    assertThat(operation.get("state").asString()).isEqualTo("succeeded");
    return operation;
  }

  void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    LocalCluster cluster = openCluster();
    LocalCluster.killNodes(nodeIds.stream().map(cluster::getNode).toList());
  }

  void killAndDeleteNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    killNodes(nodeIds);
    for (int nodeId : nodeIds) {
      LocalFiles.deleteRecursively(openCluster().getNode(nodeId).getDataDirectory());
    }
  }

  LocalCluster openCluster() throws IOException {
    return LocalCluster.openExisting(directory.resolve("cluster"));
  }

  @Override
  public void close() throws IOException {
    processes.forEach(TestProcess::close);
    if (Files.exists(directory.resolve("cluster/cluster.json"))) {
      try {
        LocalCluster.killNodes(openCluster().getNodes());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
