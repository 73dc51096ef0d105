package io.flotilla.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The names, JSON fields and exit codes of the commands, on one cluster that all tests share. */
class CommandContractIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory);
    cluster.startCluster(3, 2);
  }

  @Test
  void reportsStatusAndIgnoresSecondInit() throws Exception {
    assertThat(
            cluster
                .startCommand("init --groups 5 --expected-nodes 3")
                .assertExitCode(1)
                .readErrors())
        .contains("already initialized");

    JsonNode status = cluster.runJson("status");
    assertThat(status.get("catalog").propertyNames())
        .contains("leader", "term", "voters", "learners");
    assertThat(status.at("/nodes/0/state").asString()).isEqualTo("up");
    assertThat(status.get("groups")).hasSize(2);
    assertThat(status.at("/groups/0").propertyNames())
        .contains(
            "id", "leader", "term", "voters", "outgoing_voters", "learners", "partition_count");
  }

  @Test
  void appendsAndReadsLines() throws Exception {
    cluster.runJson("topic create lines");
    TestProcess follower = cluster.startCommand("read lines --follow");

    TestProcess append = cluster.startCommand("append lines").writeInput("first\r\n");
    await().atMost(TIMEOUT).until(() -> append.readOutput().equals("0\n"));
    assertThat(append.writeInput("\nthird é").assertExitCode(0).readOutput())
        .isEqualTo("0\n1\n2\n");

    assertThat(cluster.startCommand("read lines:0 --from 1").assertExitCode(0).readOutput())
        .isEqualTo("\nthird é\n");
    await().atMost(TIMEOUT).until(() -> follower.readOutput().equals("first\n\nthird é\n"));
    follower.close();
    assertThat(cluster.runJson("topic describe lines").at("/partitions/0/end_offset").asLong())
        .isEqualTo(3);
    assertFailure("read lines --from 4", "--from 4");
  }

  @Test
  void readsEveryFieldAndByteAsJson() throws Exception {
    cluster.runJson("topic create binary");
    byte[] invalidText = {(byte) 0xff, 0};
    var first = new ProducerRecord<>("binary", 0, 7L, "é".getBytes(UTF_8), invalidText);
    first.headers().add("trace", invalidText).add("trace", new byte[0]).add("flag", null);
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.send(first).get();
      producer.send(new ProducerRecord<>("binary", 0, 8L, invalidText, (byte[]) null)).get();
    }

    assertThat(cluster.runJson("read binary").toString())
        .isEqualToIgnoringWhitespace(
            """
        {"records": [
          {"offset": 0, "timestamp": 7, "key": "é", "value_base64": "/wA=", "headers": [
            {"key": "trace", "value_base64": "/wA="},
            {"key": "trace", "value": ""},
            {"key": "flag", "value": null}]},
          {"offset": 1, "timestamp": 8, "key_base64": "/wA=", "value": null, "headers": []}]}
        """);
  }

  @Test
  void namesCauseOfRefusal() throws Exception {
    cluster.runJson("topic create wide --partitions 4");

    assertThat(cluster.runJson("topic list").get("topics").toString())
        .contains("{\"name\":\"wide\",\"partition_count\":4}");
    assertFailure("topic create wide", "wide");
    assertFailure("append wide", "wide:3");
    assertFailure("read unknown", "unknown");
    assertFailure("move wide:0 --to-group 99", "99");
    assertFailure("node retire 1 --yes", "host");
    assertFailure("operation wait 12345", "12345");
  }

  @Test
  void movesPartitionOnlyWithoutDryRun() throws Exception {
    cluster.runJson("topic create moved");
    cluster.startCommand("append moved").writeInput("before\n").assertExitCode(0);
    int sourceGroup = fetchGroup("moved");
    String move = "move moved --to-group " + (3 - sourceGroup);

    JsonNode plan = cluster.runJson(move + " --dry-run");
    assertThat(plan.get("partition_count").asInt()).isEqualTo(1);
    assertThat(plan.propertyNames()).contains("bytes_total", "estimated_ms");
    assertThat(fetchGroup("moved")).isEqualTo(sourceGroup);

    JsonNode operation =
        cluster.runJson("operation wait " + cluster.runJson(move).get("operation_id"));
    assertThat(operation.get("state").asString()).isEqualTo("succeeded");
    assertThat(operation.propertyNames())
        .contains("bytes_total", "bytes_copied", "blocked_reason", "handoff_ms", "duration_ms");
    assertThat(fetchGroup("moved")).isEqualTo(3 - sourceGroup);
    assertThat(cluster.runJson("read moved").at("/records/0/value").asString()).isEqualTo("before");
  }

  @Test
  void stopsNodeAndRestartsItWithEmptyDataDirectory() throws Exception {
    assertThat(cluster.runLocal("stop-node --node 1").at("/nodes/0/running").asBoolean()).isFalse();
    await().atMost(TIMEOUT).until(() -> !cluster.runJson("status").get("healthy").asBoolean());
    assertFailure("status --check", "not healthy");

    cluster.killAndDeleteNodes(List.of(1));
    assertThat(cluster.runLocal("start-node --node 1").at("/nodes/0/running").asBoolean()).isTrue();
    await().atMost(TIMEOUT).until(() -> cluster.runJson("status").get("healthy").asBoolean());
  }

  private static int fetchGroup(String topic) throws Exception {
    return cluster.runJson("topic describe " + topic).at("/partitions/0/group").asInt();
  }

  private static void assertFailure(String arguments, String expectedText) throws Exception {
    assertThat(cluster.startCommand(arguments).assertExitCode(1).readErrors())
        .contains(expectedText);
  }
}
