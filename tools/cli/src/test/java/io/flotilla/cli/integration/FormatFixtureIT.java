package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.cli.local.LocalNode;
import io.flotilla.schema.FormatVersion;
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

/** The directories that each released format version left after kill -9 open whole. */
class FormatFixtureIT {
  /** A fixture stores its addresses. No temporary cluster gets a port in this range. */
  private static final int BASE_PORT = 11_100;

  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;
  private StoredState checkpointed;
  private StoredState logged;

  @BeforeEach
  void createCluster() {
    cluster = new TestCluster(directory, BASE_PORT);
    checkpointed = new StoredState(cluster, "checkpointed");
    logged = new StoredState(cluster, "logged");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void opensFixture(int version) throws Exception {
    runTar("--extract", version);
    checkpointed.setFormatVersion(version);
    logged.setFormatVersion(version);
    cluster.hideVolatileMarkers();
    TestProcess start = cluster.startCommand("local start --directory cluster");
    // Extracted files have new change times, so the nodes treat them as possible copies.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> cluster.runJson("node confirm-disk 1 2 3 4 --yes"));
    start.assertExitCode(0);
    cluster.startCluster(NODE_IDS.size(), 2);
    assertState(Math.max(version, FormatVersion.MIN_RUNNING));
    cluster.killNodes(List.of(4));
    cluster.runJson("upgrade finish --without-nodes 4 --yes");
    cluster.runLocal("start-node --node 4");
    checkpointed.movePartition();
    cluster.killNodes(NODE_IDS);
    cluster.startCluster(NODE_IDS.size(), 2);
    assertState(FormatVersion.LATEST);
    for (LocalNode node : cluster.openCluster().getNodes()) {
      assertThat(cluster.runJson("node scrub " + node.id()).get("damaged_segment_count").asInt())
          .isZero();
    }
    cluster.assertNoReplicaWasRebuilt();
  }

  /** With {@code flotilla.fixture.launcher}, only saves that release's state as its fixture. */
  @Test
  void opensOwnState() throws Exception {
    String launcher = System.getProperty("flotilla.fixture.launcher");
    if (launcher != null) {
      cluster.setLauncher(launcher);
    }
    cluster.runLocal(
        "start --nodes %d --groups 2 --node-heap-mb 128 --base-port %d"
            .formatted(NODE_IDS.size(), BASE_PORT));
    int version = cluster.runJson("status").path("format_version").asInt(FormatVersion.FIRST);
    checkpointed.writeState();
    // With this heap, 40 MB in each group cause a checkpoint on every node.
    cluster.runJson("topic create padding --partitions 2");
    for (int index = 0; index < 2; index++) {
      cluster
          .startCommand("append padding:" + index)
          .writeInput(("x".repeat(99_999) + "\n").repeat(400))
          .assertExitCode(0);
    }
    logged.writeState();
    checkpointed.assertState();
    logged.assertState();
    cluster.killNodes(NODE_IDS);
    if (launcher != null) {
      runTar("--create", version);
      return;
    }
    cluster.startCluster(NODE_IDS.size(), 2);
    assertState(version);
    cluster.assertNoReplicaWasRebuilt();
  }

  private void assertState(int expectedVersion) throws Exception {
    assertThat(cluster.runJson("status").get("format_version").asInt()).isEqualTo(expectedVersion);
    checkpointed.assertState();
    logged.assertState();
  }

  private void runTar(String mode, int version) throws Exception {
    Path archive = Path.of("src/test/resources/formats/version-%d.tar.xz".formatted(version));
    cluster
        .startProcess(
            List.of(
                "tar",
                mode,
                "--xz",
                "--no-same-owner",
                "--exclude=logs",
                "--exclude=*.pid",
                "--exclude=reserve",
                "--file=" + archive.toAbsolutePath(),
                "cluster"))
        .assertExitCode(0);
  }
}
