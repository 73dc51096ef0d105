package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class InitIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @Test
  void reportsFoundingAlthoughFirstResponseIsLost() throws Exception {
    cluster = new TestCluster(directory);
    int port = cluster.basePort;
    String serverArguments =
        "server --node-id 1 --data-directory data --kafka-port %d --peer-port %d --admin-port %d --join 127.0.0.1:%d"
            .formatted(port, port + 348, port + 548, port + 348);
    TestProcess server = cluster.startCommand(serverArguments);
    TestProcess init =
        cluster.startCommand("init --groups 1 --expected-nodes 1 --replication-factor 1 --json");

    // The response follows the first elections.
    await()
        .atMost(Duration.ofMinutes(10))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> server.readErrors().contains("Joined:"));
    server.killProcess();
    cluster.startCommand(serverArguments);

    assertThat(init.assertExitCode(0).readJson().get("already_initialized").asBoolean()).isFalse();
    assertThat(
            cluster
                .startCommand("init --groups 1 --expected-nodes 1 --replication-factor 1")
                .assertExitCode(0)
                .readOutput())
        .contains("already initialized");
  }
}
