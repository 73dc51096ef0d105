package io.flotilla.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.cli.admin.AdminHttp;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.server.ServerOptions;
import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.transport.HostAndPort;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The files, ports and process of one node of the local cluster in {@code clusterDirectory}. */
public record LocalNode(Path clusterDirectory, int basePort, int id) {
  /** Names the {@code bin/flotilla} of another build that runs the servers, for comparisons. */
  private static final String LAUNCHER_VARIABLE = "FLOTILLA_SERVER_LAUNCHER";

  private static final String HOST = ServerOptions.DEFAULT_LISTEN_HOST;
  private static final String JAVA_OPTIONS_VARIABLE = "FLOTILLA_JAVA_OPTIONS";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int LOG_TAIL_BYTES = 4096;
  private static final int LOG_TAIL_LINE_COUNT = 5;

  /** Returns the directory that holds the data directory and the state directory. */
  public Path getDirectory() {
    return clusterDirectory.resolve("node-" + id);
  }

  public Path getDataDirectory() {
    return getDirectory().resolve("data");
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve("node-" + id + ".log");
  }

  public HostAndPort getKafkaAddress() {
    return getAddress(0);
  }

  public HostAndPort getAdminAddress() {
    return getAddress(LocalSettings.ADMIN_PORT_OFFSET);
  }

  /** Returns the process if it runs. */
  public Optional<ProcessHandle> findProcess() {
    return readIdentity()
        .filter(identity -> identity.readState() == ProcessIdentity.State.RUNNING)
        .flatMap(identity -> ProcessHandle.of(identity.pid()));
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Returns the first of this node's ports that another process uses. */
  public Optional<HostAndPort> findPortInUse() {
    for (HostAndPort address : List.of(getKafkaAddress(), getPeerAddress(), getAdminAddress())) {
      try (var socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(address.host(), address.port()));
      } catch (IOException _) {
        return Optional.of(address);
      }
    }
    return Optional.empty();
  }

  /** {@code commandPrefix} is a program that replaces itself with the command after it. */
  void startProcess(List<String> commandPrefix, String javaOptions, List<LocalNode> seeds)
      throws IOException {
    Files.createDirectories(getDirectory());
    Files.createDirectories(clusterDirectory.resolve("logs"));
    var builder =
        new ProcessBuilder(createCommand(commandPrefix, seeds))
            .directory(clusterDirectory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true);
    boolean usesOwnBuild = System.getenv(LAUNCHER_VARIABLE) == null;
    builder
        .environment()
        .put("FLOTILLA_BUILD", usesOwnBuild ? System.getProperty("flotilla.build", "") : "");
    builder
        .environment()
        .merge(
            JAVA_OPTIONS_VARIABLE,
            javaOptions,
            (userOptions, nodeOptions) -> nodeOptions + " " + userOptions);
    // The prefix and the launcher both call exec, so the JVM keeps this PID.
    ProcessIdentity identity =
        ProcessIdentity.findProcess(builder.start().pid())
            .orElseThrow(() -> createProcessError("exited during start-up"));
    LocalFiles.writeJson(getPidFile(), identity);
  }

  void waitUntilListening(Deadline deadline) throws InterruptedException {
    while (!isListening()) {
      checkRunning();
      if (deadline.isExpired()) {
        throw createProcessError("does not listen yet");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Throws {@link CommandException} with the end of the log unless the process runs. */
  public void checkRunning() {
    if (!isRunning()) {
      throw createProcessError("has exited");
    }
  }

  /** Returns false if the process still exists at {@code deadline}. */
  boolean waitUntilExited(Deadline deadline) throws InterruptedException {
    ProcessIdentity identity = readIdentity().orElse(null);
    while (identity != null && identity.readState() != ProcessIdentity.State.EXITED) {
      if (deadline.isExpired()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private List<String> createCommand(List<String> commandPrefix, List<LocalNode> seeds)
      throws IOException {
    String launcher =
        System.getenv().getOrDefault(LAUNCHER_VARIABLE, System.getProperty("flotilla.launcher"));
    if (launcher == null) {
      throw new CommandException("local clusters must be started through bin/flotilla");
    }
    String joinAddresses =
        seeds.stream()
            .map(seed -> seed.getPeerAddress().toString())
            .collect(Collectors.joining(","));
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(List.of(launcher, "server"));
    command.addAll(List.of("--node-id", Integer.toString(id), "--host", "node-" + id));
    command.addAll(List.of("--data-directory", getDataDirectory().toString()));
    command.addAll(List.of("--state-directory", getDirectory().resolve("state").toString()));
    command.addAll(List.of("--kafka-port", Integer.toString(getKafkaAddress().port())));
    command.addAll(List.of("--peer-port", Integer.toString(getPeerAddress().port())));
    command.addAll(List.of("--admin-port", Integer.toString(getAdminAddress().port())));
    command.addAll(List.of("--join", joinAddresses));
    command.addAll(LocalSecurity.createFor(clusterDirectory).prepareServerFlags(this));
    return command;
  }

  private boolean isListening() {
    try (var socket = new Socket()) {
      AdminHttp.checkHealth(getAdminAddress(), AdminCall.LIVENESS_PATH, Duration.ofSeconds(5));
      socket.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), getKafkaAddress().port()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private CommandException createProcessError(String problem) {
    return new CommandException(
        "node %d %s. The end of %s:%n%s".formatted(id, problem, getLogFile(), readLogTail()));
  }

  private String readLogTail() {
    try (var file = new RandomAccessFile(getLogFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      List<String> lines =
          new String(tail, UTF_8).lines().filter(line -> !line.startsWith("\t")).toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      return e.toString();
    }
  }

  private Optional<ProcessIdentity> readIdentity() {
    try {
      return LocalFiles.readJson(getPidFile(), ProcessIdentity.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Outside the node's directory, so that deleting that directory cannot orphan a process. */
  private Path getPidFile() {
    return clusterDirectory.resolve("node-" + id + ".pid");
  }

  public HostAndPort getPeerAddress() {
    return getAddress(LocalSettings.PEER_PORT_OFFSET);
  }

  private HostAndPort getAddress(int portOffset) {
    return new HostAndPort(HOST, basePort + portOffset + id - 1);
  }
}
