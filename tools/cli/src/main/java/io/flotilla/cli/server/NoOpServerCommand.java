package io.flotilla.cli.server;

import io.flotilla.bench.DurationConverter;
import io.flotilla.cli.console.CommandException;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import io.flotilla.kafka.floor.NoOpCluster;
import io.flotilla.security.CertificateAuthority;
import io.flotilla.security.CertificateKind;
import io.flotilla.security.NodeTls;
import io.flotilla.security.Passwords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code flotilla floor-server}, which {@code scripts/compare} runs. */
@Command(
    name = "floor-server",
    hidden = true,
    description = "Acknowledge appends WITHOUT STORING THEM, as the lower bound of a benchmark.")
public final class NoOpServerCommand implements Callable<Integer> {
  private static final int MAX_NODE_COUNT = 100;
  private static final String HOST = "127.0.0.1";
  private static final String USER = "bench";

  @Option(names = "--nodes", required = true, paramLabel = "N", description = "Listener count.")
  int nodeCount;

  @Option(
      names = "--base-port",
      required = true,
      paramLabel = "PORT",
      description = "The first of N consecutive ports on 127.0.0.1.")
  int basePort;

  @Option(
      names = "--tls-directory",
      paramLabel = "DIR",
      description = "Turns on TLS. Creates DIR with ca.crt, and the password of the user 'bench'.")
  @Nullable Path tlsDirectory;

  @Option(
      names = "--restart-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Restarts the first listener that often, so that its clients connect again.")
  Duration restartInterval = Duration.ofMillis(Long.MAX_VALUE);

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandException.checkRange("--nodes", nodeCount, 1, MAX_NODE_COUNT);
    CommandException.checkRange("--base-port", basePort, 1, 65536 - nodeCount);
    Path directory = tlsDirectory;
    try (NodeTls tls = directory == null ? null : startTls(directory);
        var cluster =
            NoOpCluster.start(
                nodeCount,
                basePort,
                tls,
                directory == null ? AccessPolicy.EMPTY : createPolicy(directory))) {
      while (true) {
        Thread.sleep(restartInterval);
        cluster.restartFirstListener();
      }
    }
  }

  private static NodeTls startTls(Path directory) throws IOException {
    return NodeTls.start(
        CertificateAuthority.create(directory)
            .issueCertificate(
                "node-1",
                CertificateKind.NODE,
                List.of(HOST),
                CertificateAuthority.DEFAULT_VALIDITY_DAYS),
        HOST);
  }

  private static AccessPolicy createPolicy(Path directory) throws IOException {
    String password = Passwords.generatePassword();
    Files.writeString(directory.resolve("password"), password);
    List<Grant> grants =
        Stream.of(Permission.MANAGE, Permission.WRITE, Permission.READ)
            .map(permission -> new Grant(ResourceType.TOPIC, Grant.WILDCARD, permission))
            .toList();
    return new AccessPolicy(
        Map.of(USER, new User(USER, Role.NONE, Passwords.createVerifiers(password), grants)));
  }
}
