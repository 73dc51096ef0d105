package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stock Java producer, consumer and admin client against the server. */
@Timeout(60)
class StockClientTest {
  private static final TopicPartition PARTITION = new TopicPartition("auth", 0);

  @AutoClose private final TestServers servers = new TestServers();
  private final Topic topic = servers.cluster.createTopic("auth", 3);

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void consumerReadsWhatIdempotentProducerAppended(String codec) throws Exception {
    // The large values are validated off the event loop, between batches that are not.
    List<String> values =
        IntStream.range(0, 2000)
            .mapToObj(i -> i + "x".repeat(i % 400 == 7 ? 500_000 : 300))
            .toList();
    try (var producer = createProducer(Map.of("compression.type", codec));
        var consumer = createConsumer(Map.of())) {
      assertThat(appendValues(producer, values))
          .isEqualTo(LongStream.range(0, values.size()).boxed().toList());
      consumer.assign(List.of(PARTITION, new TopicPartition("auth", 1)));
      assertThat(readValues(consumer, values.size())).isEqualTo(values);
      assertThat(consumer.endOffsets(List.of(PARTITION))).containsEntry(PARTITION, 2000L);
      assertThat(consumer.beginningOffsets(List.of(PARTITION))).containsEntry(PARTITION, 0L);
    }
    await().until(() -> servers.cluster.getOpenReaderCount() == 0);
  }

  @Test
  void clientsFollowLeaderHintsWhileMetadataIsStale() throws Exception {
    try (var producer = createProducer(Map.of());
        var consumer = createConsumer(Map.of())) {
      consumer.assign(List.of(PARTITION));
      for (int move = 0; move < 4; move++) {
        List<String> values = List.of("after move " + move);
        assertThat(appendValues(producer, values)).containsExactly((long) move);
        assertThat(readValues(consumer, 1)).isEqualTo(values);
        servers.cluster.moveLeader(topic.partitionIds()[0], 2 - move % 2);
      }
    }
    assertThat(servers.cluster.getView().findRoute(topic.partitionIds()[0]).leaderEpoch()).isOne();
  }

  @Test
  void consumerKeepsItsPositionThroughTransientErrors() throws Exception {
    try (var producer = createProducer(Map.of());
        var consumer = createConsumer(Map.of("auto.offset.reset", "none"))) {
      appendValues(producer, List.of("a", "b"));
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 1);
      for (LogError error :
          List.of(LogError.UNAVAILABLE, LogError.OUTCOME_UNKNOWN, LogError.NOT_LEADER)) {
        servers.cluster.readError = error;
        assertThat(consumer.poll(Duration.ofMillis(200))).isEmpty();
      }
      servers.cluster.readError = LogError.NONE;
      assertThat(readValues(consumer, 1)).containsExactly("b");
    }
  }

  @Test
  void transactionalProducerFailsAtInitialization() {
    try (var producer = createProducer(Map.of("transactional.id", "payments"))) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining("Flotilla does not support transactions");
    }
  }

  @Test
  void adminClientCreatesAndDescribesTopics() throws Exception {
    try (Admin admin = Admin.create(servers.createClientConfig(Map.of()))) {
      createTopic(
          admin,
          new NewTopic("a", 5, (short) 2)
              .configs(Map.of("retention.ms", "86400000", "retention.bytes", "-1")));
      createTopic(admin, new NewTopic("b", Optional.empty(), Optional.empty()));

      assertThat(admin.listTopics().names().get()).containsExactlyInAnyOrder("a", "auth", "b");
      Map<String, TopicDescription> topics =
          admin.describeTopics(List.of("a", "b")).allTopicNames().get();
      assertThat(topics.get("a").partitions()).hasSize(5);
      assertThat(topics.get("b").partitions())
          .singleElement()
          .satisfies(partition -> assertThat(partition.leader().id()).isOne());
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "a");
      assertThat(
              admin
                  .describeConfigs(List.of(resource))
                  .all()
                  .get()
                  .get(resource)
                  .get("retention.ms")
                  .value())
          .isEqualTo("86400000");
      assertThat(admin.describeCluster().nodes().get())
          .extracting(Node::id, Node::rack)
          .containsExactlyInAnyOrder(tuple(1, "zone-1"), tuple(2, "zone-2"));
      assertThat(admin.describeCluster().clusterId().get()).isEqualTo("00000000f107111a");
    }
  }

  @Test
  void adminClientIsToldWhyARequestIsRefused() {
    try (Admin admin = Admin.create(servers.createClientConfig(Map.of()))) {
      assertThatThrownBy(() -> createTopic(admin, new NewTopic("auth", 1, (short) 3)))
          .hasCauseInstanceOf(TopicExistsException.class);
      var tiered = new NewTopic("c", 1, (short) 3).configs(Map.of("remote.storage.enable", "true"));
      NewTopic negative = new NewTopic("c", 1, (short) 3).configs(Map.of("retention.ms", "-2"));
      assertThatThrownBy(() -> createTopic(admin, negative))
          .hasMessageContaining("retention.ms=-2");
      assertThatThrownBy(() -> createTopic(admin, tiered))
          .hasCauseInstanceOf(InvalidConfigurationException.class)
          .hasMessageContaining("remote.storage.enable=true");
      assertThatThrownBy(() -> createTopic(admin, new NewTopic("c", 1, (short) 0)))
          .hasCauseInstanceOf(InvalidReplicationFactorException.class);
      assertThatThrownBy(() -> createTopic(admin, new NewTopic("c", Map.of(0, List.of(1)))))
          .hasCauseInstanceOf(InvalidReplicaAssignmentException.class);
      assertThatThrownBy(() -> admin.describeTopics(List.of("c")).allTopicNames().get())
          .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
    }
  }

  private static void createTopic(Admin admin, NewTopic newTopic) throws Exception {
    admin.createTopics(List.of(newTopic)).all().get();
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    return new KafkaProducer<>(
        servers.createClientConfig(overrides), new StringSerializer(), new StringSerializer());
  }

  private KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> config = servers.createClientConfig(overrides);
    config.putIfAbsent("auto.offset.reset", "earliest");
    config.put("fetch.max.wait.ms", 100);
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  /** Returns the acknowledged offsets. */
  private static List<Long> appendValues(
      KafkaProducer<String, String> producer, List<String> values) throws Exception {
    List<Future<RecordMetadata>> results = new ArrayList<>();
    for (String value : values) {
      var record = new ProducerRecord<>(PARTITION.topic(), PARTITION.partition(), "key", value);
      record.headers().add("header", new byte[3]).add("empty", null);
      results.add(producer.send(record));
    }
    List<Long> offsets = new ArrayList<>();
    for (Future<RecordMetadata> result : results) {
      offsets.add(result.get().offset());
    }
    return offsets;
  }

  private static List<String> readValues(KafkaConsumer<String, String> consumer, int valueCount) {
    List<String> values = new ArrayList<>();
    while (values.size() < valueCount) {
      consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
    }
    return values;
  }
}
