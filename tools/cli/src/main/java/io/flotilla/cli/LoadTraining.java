package io.flotilla.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import io.flotilla.bench.load.BenchOptions;
import io.flotilla.bench.load.BenchRun;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.local.FreePorts;
import io.flotilla.cli.local.LocalNode;
import io.flotilla.client.ClientException;
import io.flotilla.client.ClientOptions;
import io.flotilla.client.Credentials;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.security.Passwords;
import io.flotilla.security.TlsFiles;
import io.flotilla.server.Server;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The training run for one of the server's two ahead-of-time caches: a cluster in one JVM that
 * moves partitions and leaders under load, with or without TLS. The cache keeps the method profiles
 * of this run, so a node compiles these paths early, and its compiled code survives its first
 * election, move or certificate rotation (journal/experiments/jvm-warm-up.md).
 */
public final class LoadTraining {
  /** More than the replication factor, so that a move copies between nodes. */
  private static final int INITIAL_NODE_COUNT = 4;

  /** The last node replaces the one before it. */
  private static final int NODE_COUNT = INITIAL_NODE_COUNT + 1;

  private static final int RESTARTED_NODE_COUNT = INITIAL_NODE_COUNT - 1;
  private static final int PARTITION_COUNT = 450;
  private static final int MOVE_COUNT = 100;
  private static final Duration LOAD_DURATION = Duration.ofSeconds(8);
  private static final Duration RESTART_INTERVAL = Duration.ofMillis(1500);
  private static final int CONNECTING_CLIENT_COUNT = 4000;
  private static final int CONNECTION_BURST_SIZE = 250;
  private static final String TOPIC = "training";
  private static final String USER_NAME = "training";

  private final List<LocalNode> nodes;
  private final List<Server> servers = new ArrayList<>();

  /** Holds the files of {@link TrainingCertificates}. Null for a cluster without TLS. */
  private final @Nullable Path tlsDirectory;

  private LoadTraining(Path directory) {
    int basePort = FreePorts.findBasePort(NODE_COUNT);
    nodes =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(id -> new LocalNode(directory, basePort, id))
            .toList();
    Path certificates = directory.resolve(TrainingCertificates.DIRECTORY_NAME);
    tlsDirectory = Files.exists(certificates) ? certificates : null;
  }

  /** The only argument is the directory for the nodes, which is empty or has the certificates. */
  public static void main(String[] arguments) {
    try {
      new LoadTraining(Path.of(arguments[0])).runCluster();
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println("warning: the training ended early: " + e);
    }
    System.exit(0);
  }

  private void runCluster() throws IOException, InterruptedException {
    for (LocalNode node : nodes.subList(0, INITIAL_NODE_COUNT)) {
      servers.add(startServer(node));
    }
    runAdminCommand("init --groups 2 --expected-nodes " + INITIAL_NODE_COUNT);
    servers.add(startServer(nodes.getLast()));
    Credentials credentials = tlsDirectory == null ? Credentials.NONE : createUser(tlsDirectory);
    List<BenchRun> loads =
        List.of(
            startLoad("light", 3000, tlsDirectory == null ? 60 : 200, credentials),
            startLoad("stock", 200, 1, credentials));
    Deadline end = Deadline.createAfter(LOAD_DURATION);
    runAdminCommand("node replace %d --with %d --yes".formatted(INITIAL_NODE_COUNT, NODE_COUNT));
    Thread.ofPlatform().daemon().start(() -> movePartitions(end));
    Thread.ofPlatform().daemon().start(() -> openConnections(credentials, end));
    for (int round = 0; !end.isExpired(); round++) {
      Thread.sleep(RESTART_INTERVAL);
      int nodeIndex = round % RESTARTED_NODE_COUNT;
      servers.get(nodeIndex).close();
      servers.set(nodeIndex, startServer(nodes.get(nodeIndex)));
      if (round == 0 && tlsDirectory != null) {
        rotateCertificate(tlsDirectory);
      }
    }
    loads.forEach(BenchRun::stop);
  }

  private Credentials createUser(Path directory) throws IOException {
    String password = Passwords.generatePassword();
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    runAdminCommand("user create " + USER_NAME, "--new-password-file=" + passwordFile);
    runAdminCommand("acl grant %s read,write,manage --topic %s".formatted(USER_NAME, TOPIC));
    return Credentials.createForPassword(
        TlsFiles.locateFiles(directory, TrainingCertificates.OPERATOR_NAME).caFile(),
        USER_NAME,
        password);
  }

  private static void rotateCertificate(Path directory) throws IOException {
    TlsFiles renewed = TlsFiles.locateFiles(directory, TrainingCertificates.RENEWED_NODE_NAME);
    TlsFiles current = TlsFiles.locateFiles(directory, TrainingCertificates.NODE_NAME);
    Files.move(renewed.certificateFile(), current.certificateFile(), ATOMIC_MOVE);
    Files.move(renewed.keyFile(), current.keyFile(), ATOMIC_MOVE);
  }

  private void movePartitions(Deadline end) {
    for (int round = 0; !end.isExpired(); round++) {
      runAdminCommand(
          IntStream.range(0, MOVE_COUNT)
              .mapToObj(index -> TOPIC + ":" + (1 + 3 * index))
              .collect(
                  joining(" ", "move --yes --wait --to-group %d ".formatted(1 + round % 2), "")));
    }
  }

  /** Makes the code of a new connection as hot as it is on the successor of a failed leader. */
  private void openConnections(Credentials credentials, Deadline end) {
    ClientOptions options =
        ClientOptions.createDefault(listAddresses(LocalNode::getKafkaAddress))
            .withCredentials(credentials);
    for (int count = 0;
        count < CONNECTING_CLIENT_COUNT && !end.isExpired();
        count += CONNECTION_BURST_SIZE) {
      try (var client = new FlotillaClient(options)) {
        List<Partition> partitions =
            ClientException.awaitResult(client.listPartitions(List.of(TOPIC)));
        var connections = new CompletableFuture<?>[CONNECTION_BURST_SIZE];
        Arrays.setAll(connections, _ -> client.createProducer().openConnections(partitions));
        ClientException.awaitResult(CompletableFuture.allOf(connections));
      }
    }
  }

  private Server startServer(LocalNode node) throws IOException {
    return Server.start(
        ServerOptions.createBuilder(node.id(), node.getDataDirectory())
            .setPorts(
                node.getKafkaAddress().port(),
                node.getPeerAddress().port(),
                node.getAdminAddress().port())
            .setTlsFiles(
                tlsDirectory == null
                    ? null
                    : TlsFiles.locateFiles(tlsDirectory, TrainingCertificates.NODE_NAME))
            .setHost("node-" + node.id())
            .setJoinAddresses(nodes.stream().map(seed -> seed.getPeerAddress().toString()).toList())
            .build(),
        cause -> System.err.println("warning: a node of the training failed: " + cause));
  }

  private BenchRun startLoad(String clientKind, int rate, int clientCount, Credentials credentials)
      throws IOException {
    var options = new BenchOptions();
    options.topic = TOPIC;
    options.credentials = credentials;
    options.partitionCount = PARTITION_COUNT;
    options.clientKind = clientKind;
    options.rate = rate;
    options.clientCount = clientCount;
    options.tailReaderCount = 1;
    options.warmup = Duration.ofSeconds(1);
    return BenchRun.start(listAddresses(LocalNode::getKafkaAddress), options);
  }

  /** Splits {@code words} at spaces. {@code pathArguments} can contain spaces. */
  private void runAdminCommand(String words, String... pathArguments) {
    List<String> command = new ArrayList<>(List.of(words.split(" ")));
    command.addAll(List.of(pathArguments));
    command.add("--admin=" + listAddresses(LocalNode::getAdminAddress));
    if (tlsDirectory != null) {
      TlsFiles files = TlsFiles.locateFiles(tlsDirectory, TrainingCertificates.OPERATOR_NAME);
      command.add("--tls-ca=" + files.caFile());
      command.add("--tls-cert=" + files.certificateFile());
      command.add("--tls-key=" + files.keyFile());
    }
    if (Main.executeCommand(command.toArray(String[]::new)) != 0) {
      throw new CommandException("the command failed: " + command);
    }
  }

  private String listAddresses(Function<LocalNode, Object> getAddress) {
    return nodes.stream().map(getAddress).map(Object::toString).collect(joining(","));
  }
}
