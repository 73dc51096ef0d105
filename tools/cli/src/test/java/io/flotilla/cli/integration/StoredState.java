package io.flotilla.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import tools.jackson.databind.JsonNode;

/**
 * Writes and checks every kind of stored state in a cluster of two groups. Each {@code name} has
 * its own topic, consumer group and user.
 */
final class StoredState {
  private static final int PARTITION_COUNT = 2;
  private static final int BATCH_COUNT = 20;
  private static final int BATCH_RECORD_COUNT = 3;
  private static final long PRODUCER_ID = 4242;
  private static final OffsetAndMetadata COMMITTED_OFFSET = new OffsetAndMetadata(17, "metadata");

  private final TestCluster cluster;
  private final String name;

  /** From format version 5 on, a recreated topic begins above the record of its predecessor. */
  private long firstOffset;

  StoredState(TestCluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
  }

  /** Sets the format version that the cluster had when this state was written. */
  void setFormatVersion(int formatVersion) {
    firstOffset = formatVersion >= 5 ? 1 : 0;
  }

  void writeState() throws Exception {
    setFormatVersion(cluster.runJson("status").path("format_version").asInt(0));
    cluster.runJson("topic create " + name);
    cluster.startCommand("append " + name).writeInput("deleted\n").assertExitCode(0);
    cluster.runJson("topic delete --yes " + name);
    cluster.runJson(
        "topic create %s --partitions %d --retention 36500d".formatted(name, PARTITION_COUNT));
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      if (batchIndex == BATCH_COUNT / 2) {
        movePartition();
      }
      appendBatches(batchIndex);
    }
    try (Admin admin = createAdmin()) {
      admin
          .alterConsumerGroupOffsets(name, Map.of(new TopicPartition(name, 0), COMMITTED_OFFSET))
          .all()
          .get();
    }
    cluster.runJson("user create --generate-password --role read-only " + name);
    cluster.runJson("acl grant %s write --topic %s".formatted(name, name));
  }

  /** Moves partition 0 to the other group. */
  void movePartition() throws Exception {
    int groupId = cluster.runJson("topic describe " + name).at("/partitions/0/group").asInt();
    cluster.runOperation("move %s:0 --to-group %d".formatted(name, 3 - groupId));
  }

  void assertState() throws Exception {
    // Only the producer's state makes this a retry, which gets the original offset.
    appendBatches(BATCH_COUNT - 1);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      assertThat(
              cluster
                  .startCommand("read " + name + ":" + index)
                  .assertExitCode(0)
                  .readOutput()
                  .lines())
          .containsExactly(createValues(index, 0, BATCH_COUNT * BATCH_RECORD_COUNT));
    }
    assertThat(cluster.runJson("topic describe " + name).get("retention_ms").asLong())
        .isEqualTo(Duration.ofDays(36_500).toMillis());
    try (Admin admin = createAdmin()) {
      assertThat(admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata().get())
          .isEqualTo(Map.of(new TopicPartition(name, 0), COMMITTED_OFFSET));
    }
    JsonNode user =
        cluster
            .runJson("user list")
            .get("users")
            .valueStream()
            .filter(candidate -> candidate.get("name").asString().equals(name))
            .findFirst()
            .orElseThrow();
    assertThat(user.get("role").asString()).isEqualTo("read_only");
    assertThat(user.get("has_password").asBoolean()).isTrue();
    assertThat(user.get("grants").toString()).contains("write", name);
  }

  private void appendBatches(int batchIndex) {
    int sequence = batchIndex * BATCH_RECORD_COUNT;
    for (int index = 0; index < PARTITION_COUNT; index++) {
      int partitionIndex = index;
      try (Admin admin = createAdmin()) {
        PartitionProduceResponse response =
            await()
                .atMost(Duration.ofMinutes(1))
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(
                    () -> sendBatch(admin, partitionIndex, sequence),
                    result -> result.errorCode() == 0);
        assertThat(response.baseOffset()).isEqualTo(firstOffset + sequence);
      }
    }
  }

  private PartitionProduceResponse sendBatch(Admin admin, int partitionIndex, int sequence)
      throws Exception {
    int port =
        admin
            .describeTopics(List.of(name))
            .allTopicNames()
            .get()
            .get(name)
            .partitions()
            .get(partitionIndex)
            .leader()
            .port();
    var batches = new MemoryRecords[partitionIndex + 1];
    Arrays.setAll(
        batches,
        index ->
            MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                PRODUCER_ID,
                (short) 0,
                sequence,
                Arrays.stream(createValues(index, sequence, BATCH_RECORD_COUNT))
                    .map(value -> new SimpleRecord(1_800_000_000_000L, value.getBytes(UTF_8)))
                    .toArray(SimpleRecord[]::new)));
    try (var socket = new KafkaSocket("127.0.0.1", port)) {
      socket.sendBytes(KafkaSocket.encodeProduce(name, 0, batches));
      return socket.receiveProduce().get(partitionIndex);
    }
  }

  private String[] createValues(int partitionIndex, int sequence, int count) {
    return IntStream.range(sequence, sequence + count)
        .mapToObj(offset -> name + ":" + partitionIndex + "@" + offset)
        .toArray(String[]::new);
  }

  private Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
  }
}
