package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.cli.local.LocalNode;
import io.flotilla.schema.FormatVersion;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Upgrades from each earlier release. system-tests/compatibility/build-previous builds the earlier
 * releases.
 */
class UpgradeIT {
  private static final String CURRENT = TestCluster.LAUNCHER;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @ParameterizedTest(name = "formatVersion={0} runningRelease={1}")
  @CsvSource({"1,1", "2,2", "2,3"})
  void upgradesEarlierFormatOnlyAfterFullStop(int formatVersion, int runningRelease)
      throws Exception {
    cluster = new TestCluster(directory);
    cluster.setLauncher(buildRelease(formatVersion));
    cluster.startCluster(4, 2);
    var before = new StoredState(cluster, "before");
    before.writeState();
    String previousLauncher = buildRelease(runningRelease);
    cluster.killNodes(List.of(1, 2, 3, 4));
    cluster.setLauncher(previousLauncher);
    cluster.startCluster(4, 2);

    cluster.killNodes(List.of(1));
    cluster.setLauncher(CURRENT);
    TestProcess start = cluster.startCommand("local start-node --directory cluster --node 1");
    Path logFile = cluster.openCluster().getNode(1).getLogFile();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(logFile)
                    .content()
                    .contains(
                        "has format version %d, whose upgrade needs a full stop"
                            .formatted(formatVersion)));
    cluster.killNodes(List.of(1));
    start.assertExitCode(1);
    cluster.setLauncher(previousLauncher);
    cluster.runLocal("start-node --node 1");
    var rolledBack = new StoredState(cluster, "rolled-back");
    rolledBack.writeState();

    cluster.killNodes(List.of(1, 2, 3, 4));
    cluster.setLauncher(CURRENT);
    cluster.startCluster(4, 2);
    assertVersions(FormatVersion.MIN_RUNNING, Collections.nCopies(4, FormatVersion.LATEST));
    before.assertState();
    rolledBack.assertState();
    cluster.assertNoReplicaWasRebuilt();
  }

  @ParameterizedTest(name = "previousVersion={0}")
  @ValueSource(ints = {3, 4})
  void upgradesNodeByNodeWithRollbacks(int previousVersion) throws Exception {
    String previousLauncher = buildRelease(previousVersion);
    cluster = new TestCluster(directory);
    cluster.setLauncher(previousLauncher);
    cluster.startCluster(4, 2);
    var before = new StoredState(cluster, "before");
    before.writeState();
    cluster.setLauncher(CURRENT);
    TestProcess load =
        cluster.startCommand(
            "bench --json --rate 2000 --partitions 40 --clients 20 --warmup 0s --duration 30m --history history");

    restartNode(1, CURRENT);
    restartNode(2, CURRENT);
    assertVersions(
        previousVersion,
        List.of(FormatVersion.LATEST, FormatVersion.LATEST, previousVersion, previousVersion));
    assertThat(
            cluster
                .startCommand("upgrade finish --yes" + getAdminFlag())
                .assertExitCode(1)
                .readErrors())
        .contains("Nodes 3 4 ");
    var mixed = new StoredState(cluster, "mixed");
    mixed.writeState();
    restartNode(3, CURRENT);
    restartNode(4, CURRENT);
    var upgraded = new StoredState(cluster, "upgraded");
    upgraded.writeState();
    before.movePartition();

    // The previous release now opens what only nodes of the current one have written.
    cluster.killNodes(List.of(2));
    startNode(2, previousLauncher);
    mixed.movePartition();
    assertThat(
            cluster
                .startCommand("upgrade finish --yes" + getAdminFlag())
                .assertExitCode(1)
                .readErrors())
        .contains("Nodes 2 ");
    restartNode(2, CURRENT);

    assertThat(cluster.runJson("status --problems").toString()).contains("upgrade_pending");
    cluster.runJson("upgrade finish --yes");
    assertThat(cluster.runJson("status --problems").toString()).doesNotContain("upgrade_pending");
    upgraded.movePartition();
    assertPreviousReleaseIsRefused(3, previousLauncher, previousVersion);
    assertVersions(FormatVersion.LATEST, Collections.nCopies(4, FormatVersion.LATEST));

    assertThat(load.isRunning()).isTrue();
    System.out.println(load.requestTermination().assertExitCode(0).readJson());
    System.out.println(cluster.runJson("verify history"));
    for (StoredState state : List.of(before, mixed, upgraded)) {
      state.assertState();
    }
    cluster.assertNoReplicaWasRebuilt();
    for (LocalNode node : cluster.openCluster().getNodes()) {
      assertThat(node.getLogFile()).content().doesNotContain("malformed frame");
    }
  }

  private static String buildRelease(int formatVersion) throws Exception {
    Process build =
        new ProcessBuilder(
                "../../system-tests/compatibility/build-previous", String.valueOf(formatVersion))
            .redirectError(Redirect.INHERIT)
            .start();
    String launcher = build.inputReader().readLine();
    assertThat(build.waitFor())
        .as("exit status of system-tests/compatibility/build-previous")
        .isZero();
    return launcher;
  }

  private void restartNode(int nodeId, String launcher) throws Exception {
    assertThat(cluster.openCluster().getNodes()).allMatch(LocalNode::isRunning);
    cluster.runLocal("stop-node --node " + nodeId);
    startNode(nodeId, launcher);
  }

  private void startNode(int nodeId, String launcher) throws Exception {
    cluster.setLauncher(launcher);
    cluster.runLocal("start-node --node " + nodeId);
    cluster.setLauncher(CURRENT);
    await()
        .atMost(Duration.ofMinutes(2))
        .during(Duration.ofSeconds(2))
        .until(() -> cluster.runJson("status").get("healthy").asBoolean());
  }

  private void assertPreviousReleaseIsRefused(
      int nodeId, String previousLauncher, int previousVersion) throws Exception {
    cluster.runLocal("stop-node --node " + nodeId);
    cluster.setLauncher(previousLauncher);
    assertThat(
            cluster
                .startCommand("local start-node --directory cluster --node " + nodeId)
                .assertExitCode(1)
                .readErrors())
        .contains("format version " + FormatVersion.LATEST, "up to " + previousVersion);
    startNode(nodeId, CURRENT);
  }

  /** A node that reports no release counts as version 0. */
  private void assertVersions(int expectedClusterVersion, List<Integer> expectedNodeVersions) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> {
              JsonNode status = cluster.runJson("status" + getAdminFlag());
              assertThat(status.get("format_version").asInt()).isEqualTo(expectedClusterVersion);
              assertThat(
                      status
                          .get("nodes")
                          .valueStream()
                          .map(node -> node.at("/release/format_version").asInt(0)))
                  .isEqualTo(expectedNodeVersions);
            });
  }

  private String getAdminFlag() throws Exception {
    return " --admin " + cluster.openCluster().getNode(1).getAdminAddress();
  }
}
