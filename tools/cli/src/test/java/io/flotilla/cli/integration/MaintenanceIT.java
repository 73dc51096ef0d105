package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The maintenance commands, and the mistakes that they refuse, on one cluster of three nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MaintenanceIT {
  @TempDir static Path directory;
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory);
    cluster.startCluster(3, 1);
    cluster.runJson("topic create events");
    cluster.startCommand("append events").writeInput("first\n").assertExitCode(0);
  }

  @Test
  void refusesMistakesAndNamesRemedies() throws Exception {
    assertRefusal("node maintenance start 1 2", "name fewer nodes");
    assertRefusal("node retire 1 --yes", "add a node first");
    assertRefusal("group recover 1 --accept-data-loss", "flotilla node replace");
    String server =
        "server --node-id 1 --kafka-port %d --peer-port %d --admin-port %d --join 127.0.0.1:%d --data-directory "
            .formatted(
                cluster.basePort + 10,
                cluster.basePort + 358,
                cluster.basePort + 558,
                cluster.basePort + 349);
    assertRefusal(server + "second", "Choose another ID, or stop that node");
    assertRefusal(
        server + cluster.openCluster().getNode(1).getDataDirectory(),
        "Stop that server or use another directory");
    assertThat(
            cluster
                .startCommand("init --groups 5 --expected-nodes 3")
                .assertExitCode(1)
                .readErrors())
        .contains("already initialized", "flotilla resize");
  }

  @Test
  void keepsOneMemberOfGroupInMaintenance() throws Exception {
    // The start is refused while a loaded machine keeps another member behind.
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> cluster.runJson("node maintenance start 1 --wait"));
    assertThat(cluster.runJson("status").at("/nodes/0/state").asString()).isEqualTo("maintenance");
    assertRefusal("node maintenance start 2", "flotilla node maintenance stop 1");
    assertThat(cluster.startCommand("status --problems").assertExitCode(0).readOutput())
        .contains("events:0", "Next: flotilla node maintenance stop 1");
    cluster.runJson("node maintenance stop 1");
  }

  @Test
  void scrubsRanksAndChangesSettings() throws Exception {
    assertThat(cluster.runJson("node scrub 1 --wait").get("finished").asBoolean()).isTrue();
    cluster.runJson("config set dead_node_delay 1h");
    assertThat(cluster.runJson("config get dead_node_delay").get("value").asLong())
        .isEqualTo(3_600_000);
    assertRefusal("config set max_transfer_rate 0", "at least 1024");
    assertThat(cluster.startCommand("partition top").assertExitCode(0).readOutput())
        .startsWith("PARTITION");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void recoversCatalogAndGroupFromOneNode() throws Exception {
    cluster.runJson("node maintenance stop 1 --wait");
    cluster.killAndDeleteNodes(List.of(2, 3));
    cluster.startCommand("group recover catalog").assertExitCode(2);
    assertThat(
            cluster
                .runJson("group recover catalog --accept-data-loss")
                .get("awaited_groups")
                .toString())
        .isEqualTo("[1]");
    JsonNode outcome = cluster.runJson("group recover 1 --accept-data-loss");
    assertThat(outcome.get("read_only_partitions").toString()).isEqualTo("[\"events:0\"]");
    cluster.runJson("partition resume events:0");
    cluster.startCommand("append events").writeInput("second\n").assertExitCode(0);
    assertThat(cluster.startCommand("read events").assertExitCode(0).readOutput())
        .isEqualTo("first\nsecond\n");
  }

  private static void assertRefusal(String arguments, String expectedRemedy) throws Exception {
    assertThat(cluster.startCommand(arguments).assertExitCode(1).readErrors())
        .contains(expectedRemedy);
  }
}
