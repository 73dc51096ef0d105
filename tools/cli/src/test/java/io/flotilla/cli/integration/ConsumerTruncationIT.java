package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The stock Java consumer detects that other records have taken the offsets that it has read. */
class ConsumerTruncationIT {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @Test
  void consumerRewindsToTruncationOffsetOfRecovery() throws Exception {
    startCluster(/* groupCount= */ 1);
    appendValues("kept", 50);
    cluster.runLocal("stop-node --node 3");
    appendValues("lost", 50);
    try (var running = createConsumer("latest")) {
      running.seek(PARTITION, 0);
      var savedOffset =
          new OffsetAndMetadata(
              100, pollUntilValue(running, "lost-49").getLast().leaderEpoch(), "");

      cluster.killAndDeleteNodes(List.of(1, 2));
      cluster.runLocal("start-node --node 3");
      cluster.runJson("group recover catalog --accept-data-loss");
      cluster.runJson("group recover 1 --accept-data-loss");
      cluster.runJson("partition resume events:0");
      List<String> expectedValues = appendValues("new", 100);

      assertThat(pollUntilValue(running, "new-99"))
          .extracting(ConsumerRecord::value)
          .hasSize(100)
          .isEqualTo(expectedValues);
      try (var restarted = createConsumer("none")) {
        restarted.seek(PARTITION, savedOffset);
        assertThatExceptionOfType(LogTruncationException.class)
            .isThrownBy(() -> pollUntilValue(restarted, "new-99"))
            .extracting(exception -> exception.divergentOffsets().get(PARTITION).offset())
            .isEqualTo(50L);
      }
    }
  }

  @Test
  void consumerResetsAfterMovedTopicIsRecreated() throws Exception {
    startCluster(/* groupCount= */ 2);
    cluster.runOperation("move events:0 --to-group 2");
    appendValues("old", 10);
    try (var consumer = createConsumer("earliest")) {
      assertThat(pollUntilValue(consumer, "old-9").getLast().leaderEpoch().orElseThrow())
          .isPositive();

      cluster.runJson("topic delete events --yes");
      cluster.runJson("topic create events");
      List<String> expectedValues = appendValues("new", 20);

      assertThat(pollUntilValue(consumer, "new-19"))
          .extracting(ConsumerRecord::value)
          .isEqualTo(expectedValues);
    }
  }

  @Test
  void consumerResetsAfterUnmovedTopicIsRecreated() throws Exception {
    startCluster(/* groupCount= */ 1);
    appendValues("old", 10);
    try (var consumer = createConsumer("earliest")) {
      assertThat(pollUntilValue(consumer, "old-9")).hasSize(10);

      cluster.runJson("topic delete events --yes");
      cluster.runJson("topic create events");
      List<String> expectedValues = appendValues("new", 20);

      assertThat(pollUntilValue(consumer, "new-19"))
          .extracting(ConsumerRecord::value)
          .isEqualTo(expectedValues);
    }
  }

  private void startCluster(int groupCount) throws Exception {
    cluster = new TestCluster(directory);
    cluster.startCluster(3, groupCount);
    cluster.runJson("topic create events");
  }

  private List<String> appendValues(String prefix, int valueCount) throws Exception {
    List<String> values =
        IntStream.range(0, valueCount).mapToObj(index -> prefix + "-" + index).toList();
    cluster
        .startCommand("append events")
        .writeInput(String.join("\n", values) + "\n")
        .assertExitCode(0);
    return values;
  }

  private KafkaConsumer<String, String> createConsumer(String resetPolicy) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", cluster.getBootstrapServers(), "auto.offset.reset", resetPolicy);
    var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(PARTITION));
    return consumer;
  }

  /** Returns the records up to {@code lastValue}, or all that arrive within the timeout. */
  private static List<ConsumerRecord<String, String>> pollUntilValue(
      KafkaConsumer<String, String> consumer, String lastValue) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (deadlineNanos - System.nanoTime() > 0
        && (records.isEmpty() || !records.getLast().value().equals(lastValue))) {
      consumer.poll(Duration.ofMillis(100)).forEach(records::add);
    }
    return records;
  }
}
