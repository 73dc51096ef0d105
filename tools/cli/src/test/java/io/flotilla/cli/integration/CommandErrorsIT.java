package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher, and errors that need no running cluster. */
class CommandErrorsIT {
  @TempDir Path directory;
  @AutoClose TestCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new TestCluster(directory);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stats                                              | 2 | flotilla status
          resize --groups many                               | 2 | many
          status --admin localhost                           | 2 | HOST:PORT
          append auth:first                                  | 2 | auth:first
          local start --directory c --nodes 0 --groups 1     | 2 | --nodes
          server --node-id 1 --data-directory d --listen-host 0.0.0.0 | 2 | --insecure
          server --config missing.properties                 | 2 | missing.properties
          local status --directory missing                   | 1 | missing
          status                                             | 1 | --admin
          """)
  void reportsErrorOnStandardError(String arguments, int expectedCode, String expectedText)
      throws Exception {
    TestProcess process = cluster.startCommand(arguments).assertExitCode(expectedCode);

    assertThat(process.readErrors()).contains("error: ", expectedText);
    assertThat(process.readOutput()).isEmpty();
  }

  @Test
  void refusesShortPassword() throws Exception {
    Files.writeString(directory.resolve("password"), "a\n");

    TestProcess process = cluster.startCommand("user create alice --new-password-file password");

    assertThat(process.assertExitCode(2).readErrors()).contains("at least 12 characters");
  }

  @Test
  void reportsPortConflictAndStartsNothing() throws Exception {
    try (var socket = new ServerSocket(cluster.basePort + 1, 1, InetAddress.getLoopbackAddress())) {
      TestProcess process =
          cluster
              .startCommand(
                  "local start --directory cluster --nodes 3 --groups 1 --base-port "
                      + cluster.basePort)
              .assertExitCode(1);

      assertThat(process.readErrors()).contains(":" + socket.getLocalPort(), "--base-port");
      assertThat(directory.resolve("cluster/logs")).doesNotExist();
    }
  }

  @Test
  void runsThroughSymbolicLinkWithoutWarnings() throws Exception {
    cluster.startCommand("--help").assertExitCode(0);
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of(TestCluster.LAUNCHER));

    TestProcess process =
        cluster.startProcess(List.of(link.toString(), "--version")).assertExitCode(0);

    assertThat(process.readOutput()).matches("flotilla \\d+\\.\\d+\\.\\d+.*\\R");
    assertThat(process.readErrors()).isEmpty();
  }
}
