package io.flotilla.cli.local;

import io.flotilla.cli.admin.AdminConnection;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.console.Progress;
import io.flotilla.server.Server;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The node processes of one directory. All state is in files, so separate commands can manage the
 * same cluster; a file lock orders those that start processes.
 */
public final class LocalCluster {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** A node in its own session outlives the command and its terminal. */
  private static final List<String> DETACHED_PREFIX = List.of("setsid");

  /** Ctrl-C reaches only the caller, which then ends the nodes. */
  private static final List<String> ATTACHED_PREFIX =
      List.of("bash", "-c", "trap '' INT; exec \"$@\"", "bash");

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final String SETTINGS_FILE_NAME = "cluster.json";
  private static final int SEED_COUNT = 5;

  private final Path directory;
  private final List<String> commandPrefix;
  private final List<String> extraJavaOptions;
  private volatile LocalSettings settings;
  private boolean terminated;

  LocalCluster(Path directory, LocalSettings settings) {
    this(directory, settings, DETACHED_PREFIX, List.of());
  }

  /**
   * Touches no file. Returns a cluster whose nodes stay in the caller's session. Linux divides the
   * CPU by session, so a load generator in the caller would otherwise get the share of one node.
   */
  public static LocalCluster createAttached(
      Path directory, LocalSettings settings, List<String> extraJavaOptions) {
    return new LocalCluster(directory, settings, ATTACHED_PREFIX, extraJavaOptions);
  }

  private LocalCluster(
      Path directory,
      LocalSettings settings,
      List<String> commandPrefix,
      List<String> extraJavaOptions) {
    this.commandPrefix = commandPrefix;
    this.extraJavaOptions = extraJavaOptions;
    this.directory = directory.toAbsolutePath().normalize();
    this.settings = settings;
  }

  public static Optional<LocalSettings> readSettings(Path directory) throws IOException {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new CommandException("--directory %s is not a directory".formatted(directory));
    }
    return LocalFiles.readJson(directory.resolve(SETTINGS_FILE_NAME), LocalSettings.class);
  }

  public static LocalCluster openExisting(Path directory) throws IOException {
    return new LocalCluster(
        directory,
        readSettings(directory)
            .orElseThrow(
                () ->
                    new CommandException(
                        "--directory %s holds no local cluster. Create one with 'flotilla local start'."
                            .formatted(directory))));
  }

  public List<LocalNode> getNodes() {
    return createNodes(1, settings.nodeCount());
  }

  public LocalNode getNode(int nodeId) {
    if (nodeId < 1 || nodeId > settings.nodeCount()) {
      throw new CommandException(
          "--node %d does not exist: the nodes of %s are 1 to %d"
              .formatted(nodeId, directory, settings.nodeCount()));
    }
    return new LocalNode(directory, settings.basePort(), nodeId);
  }

  /** Omits the stopped nodes whose data directory is deleted, unless no other node is left. */
  public List<LocalNode> listPresentNodes() {
    List<LocalNode> nodes = new ArrayList<>();
    for (LocalNode node : getNodes()) {
      if (node.isRunning() || Files.exists(node.getDataDirectory())) {
        nodes.add(node);
      }
    }
    return nodes.isEmpty() ? getNodes() : nodes;
  }

  public AdminConnection createAdminConnection() {
    return new AdminConnection(
        listPresentNodes().stream().map(LocalNode::getAdminAddress).toList(),
        getSecurity().getOperatorCredentials());
  }

  public LocalSecurity getSecurity() {
    return LocalSecurity.createFor(directory);
  }

  /** Creates or restarts the cluster, and returns when it takes appends. */
  public void start(Progress progress) throws IOException, InterruptedException {
    List<LocalNode> nodes = settings.initialized() ? listPresentNodes() : getNodes();
    try (FileChannel _ = lockDirectory()) {
      List<LocalNode> stoppedNodes = selectStartableNodes(nodes);
      saveSettings(settings);
      startProcesses(stoppedNodes);
    }
    waitUntilListening(nodes, progress);
    var readiness = new ClusterReadiness(this, progress);
    if (!settings.initialized()) {
      readiness.initializeCluster(settings);
      if (getSecurity().isEnabled()) {
        getSecurity().grantOperatorAllAccess(createAdminConnection());
      }
      saveSettings(settings.markInitialized());
    }
    // A missing data directory belongs to a retired node or to a lost disk. The catalog knows.
    List<Integer> retiredNodeIds = readiness.fetchRetiredNodeIds();
    List<LocalNode> activeNodes =
        getNodes().stream().filter(node -> !retiredNodeIds.contains(node.id())).toList();
    startNodes(activeNodes, progress);
    readiness.waitUntilJoined(activeNodes);
    readiness.waitUntilWritable();
  }

  /** Starts {@code count} new nodes, and returns them once the catalog lists them as up. */
  public List<LocalNode> addNodes(int count, Progress progress)
      throws IOException, InterruptedException {
    List<LocalNode> newNodes;
    try (FileChannel _ = lockDirectory()) {
      settings = readSettings(directory).orElse(settings);
      int nodeCount = settings.nodeCount();
      CommandException.checkRange("--count", count, 1, LocalSettings.MAX_NODE_COUNT - nodeCount);
      newNodes = selectStartableNodes(createNodes(nodeCount + 1, nodeCount + count));
      saveSettings(settings.withNodeCount(nodeCount + count));
      startProcesses(newNodes);
    }
    waitUntilListening(newNodes, progress);
    new ClusterReadiness(this, progress).waitUntilJoined(newNodes);
    return newNodes;
  }

  /** Starts those of {@code nodes} that are stopped, and returns when all of them listen. */
  public void startNodes(List<LocalNode> nodes, Progress progress)
      throws IOException, InterruptedException {
    try (FileChannel _ = lockDirectory()) {
      startProcesses(selectStartableNodes(nodes));
    }
    waitUntilListening(nodes, progress);
  }

  /** Kills all nodes, and keeps the other threads of this process from starting more. */
  public synchronized void terminateCluster() throws InterruptedException {
    terminated = true;
    killNodes(getNodes());
  }

  /** Sends SIGTERM, and SIGKILL to a process that ignores it. Returns when all have exited. */
  public static void stopNodes(List<LocalNode> nodes) throws InterruptedException {
    for (LocalNode node : nodes) {
      node.findProcess().ifPresent(ProcessHandle::destroy);
    }
    Deadline deadline = Deadline.createAfter(STOP_TIMEOUT);
    for (LocalNode node : nodes) {
      if (!node.waitUntilExited(deadline)) {
        System.err.printf(
            "Node %d did not exit within %d s of SIGTERM; sending SIGKILL.%n",
            node.id(), STOP_TIMEOUT.toSeconds());
        killNodes(List.of(node));
      }
    }
  }

  /** Sends SIGKILL, and returns when all processes have exited. */
  public static void killNodes(List<LocalNode> nodes) throws InterruptedException {
    for (LocalNode node : nodes) {
      node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
    }
    Deadline deadline = Deadline.createAfter(STOP_TIMEOUT);
    for (LocalNode node : nodes) {
      if (!node.waitUntilExited(deadline)) {
        throw new CommandException("node %d did not exit after SIGKILL".formatted(node.id()));
      }
    }
  }

  /** Returns the stopped nodes, after checking that their ports are free. */
  private List<LocalNode> selectStartableNodes(List<LocalNode> nodes) throws InterruptedException {
    List<LocalNode> stoppedNodes = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (node.isRunning()) {
        continue;
      }
      node.waitUntilExited(Deadline.createAfter(STOP_TIMEOUT));
      Optional<HostAndPort> portInUse = node.findPortInUse();
      if (portInUse.isPresent()) {
        throw new CommandException(
            "node %d cannot listen on %s, which is in use. Stop the process that uses it, or create the cluster with a --base-port other than %d."
                .formatted(node.id(), portInUse.get(), settings.basePort()));
      }
      stoppedNodes.add(node);
    }
    return stoppedNodes;
  }

  private synchronized void startProcesses(List<LocalNode> nodes) throws IOException {
    if (terminated) {
      throw new CommandException("the cluster in %s is terminated".formatted(directory));
    }
    List<LocalNode> runningFirst = new ArrayList<>();
    int runningCount = 0;
    for (LocalNode node : listPresentNodes()) {
      runningFirst.add(node.isRunning() ? runningCount++ : runningFirst.size(), node);
    }
    List<LocalNode> seeds = runningFirst.stream().limit(SEED_COUNT).toList();
    // Compiling at start-up takes about 5 s of CPU per node (journal/experiments/jvm-warm-up.md).
    boolean compilesEagerly = settings.nodeCount() < Runtime.getRuntime().availableProcessors();
    String javaOptions =
        "-Xmx%dm -XX:ActiveProcessorCount=%d -XX:%sAOTCompileEagerly -D%s=true %s"
            .formatted(
                settings.nodeHeapMegabytes(),
                settings.nodeProcessorCount(),
                compilesEagerly ? "+" : "-",
                Server.CONFIRM_REBOOT_PROPERTY,
                String.join(" ", extraJavaOptions));
    for (LocalNode node : nodes) {
      node.startProcess(commandPrefix, javaOptions, seeds);
    }
  }

  private static void waitUntilListening(List<LocalNode> nodes, Progress progress)
      throws InterruptedException {
    Deadline deadline = Deadline.createAfter(START_TIMEOUT);
    for (int index = 0; index < nodes.size(); index++) {
      progress.showStatus("Starting nodes: %d of %d listen".formatted(index, nodes.size()));
      nodes.get(index).waitUntilListening(deadline);
    }
  }

  private List<LocalNode> createNodes(int firstId, int lastId) {
    return IntStream.rangeClosed(firstId, lastId)
        .mapToObj(id -> new LocalNode(directory, settings.basePort(), id))
        .toList();
  }

  private void saveSettings(LocalSettings newSettings) throws IOException {
    LocalFiles.writeJson(directory.resolve(SETTINGS_FILE_NAME), newSettings);
    settings = newSettings;
  }

  /** Closing the returned channel releases the lock. */
  private FileChannel lockDirectory() throws IOException {
    Files.createDirectories(directory);
    FileChannel channel =
        FileChannel.open(
            directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }
}
