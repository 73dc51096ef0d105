package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The season with our client, and with the stock Java producer and consumer. */
class DemoIT {
  private static final TestSize SIZE = TestSize.SELECTED;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new TestCluster(directory);
  }

  @ParameterizedTest(name = "{0} client")
  @ValueSource(strings = {"light", "stock"})
  void seasonPassesVerification(String client) throws Exception {
    int rate = client.equals("light") ? SIZE.rate() : SIZE.thirdPartyClientRate();

    JsonNode report =
        cluster.runJson(
            "demo --directory cluster --client %s --rate %d --nodes %d --groups %d --partitions %d --move-count %d --phase-duration %ds --warmup 1s --base-port %d"
                .formatted(
                    client,
                    rate,
                    SIZE.nodeCount(),
                    SIZE.groupCount(),
                    SIZE.partitionCount(),
                    SIZE.moveCount(),
                    SIZE.phaseSeconds(),
                    cluster.basePort));

    assertThat(report.at("/verification/passed").asBoolean()).isTrue();
    assertThat(report.at("/verification/read_record_count").asLong()).isPositive();
    assertThat(report.at("/bench/phases").valueStream())
        .allMatch(phase -> phase.get("acknowledged_count").asLong() > 0)
        .map(phase -> phase.get("name").asString())
        .containsExactly("steady", "grow", "replace", "move", "shrink", "final");
    assertThat(report.at("/operations/2/partition_count").asInt()).isEqualTo(SIZE.moveCount());
    assertThat(cluster.openCluster().getNodes()).noneMatch(LocalNode::isRunning);
    assertThat(cluster.openCluster().listPresentNodes()).hasSize(SIZE.nodeCount());
  }

  @Test
  void seasonWithPreloadAndKilledLeaderPassesVerification() throws Exception {
    JsonNode report =
        cluster.runJson(
            "demo --directory cluster --rate 200 --nodes 3 --partitions 12 --preload-mb 10 --kill-leader --phase-duration 1s --warmup 1s --base-port "
                + cluster.basePort);

    assertThat(report.at("/verification/passed").asBoolean()).isTrue();
    assertThat(report.at("/bench/phases").valueStream())
        .map(phase -> phase.get("name").asString())
        .containsSequence("grow", "kill", "restart");
    assertThat(report.at("/operations/0/bytes_copied").asLong()).isGreaterThan(3_000_000);
    assertThat(report.at("/bench/overall/send_delay_p99_ms").asDouble())
        .isStrictlyBetween(0.0, report.at("/bench/overall/max_ms").asDouble());
  }

  @Test
  void signalStopsNodesAndDeletesTemporaryDirectory() throws Exception {
    TestProcess demo = cluster.startCommand("demo --nodes 3 --base-port " + cluster.basePort);
    await().atMost(Duration.ofMinutes(5)).until(() -> demo.readErrors().contains("Warming up"));
    Path demoDirectory =
        Path.of(demo.readErrors().replaceFirst("(?s).* cores, in ([^\\n]+).*", "$1"));
    List<LocalNode> nodes = LocalCluster.openExisting(demoDirectory).getNodes();

    demo.requestTermination().assertExitCode(128 + 15);

    assertThat(nodes).allMatch(node -> node.findPortInUse().isEmpty());
    assertThat(demoDirectory).doesNotExist();
  }
}
