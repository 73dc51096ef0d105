package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Topic settings and automatic creation, through Kafka's own clients. */
class TopicSettingsTest {
  private static final ConfigResource RESOURCE =
      new ConfigResource(ConfigResource.Type.TOPIC, "auth");

  @AutoClose private final TestServers servers = new TestServers();
  @AutoClose private final Admin admin = Admin.create(servers.createClientConfig(Map.of()));

  @Test
  void reportsGivenSettingsUntilTheyAreDeleted() throws Exception {
    createTopic(
        Map.of(
            "cleanup.policy", "compact,delete", "segment.bytes", "52428800", "retention.ms", "5"));
    assertThat(describeGivenSettings())
        .isEqualTo(
            Map.of(
                "cleanup.policy",
                "compact,delete",
                "segment.bytes",
                "52428800",
                "retention.bytes",
                "-1",
                "retention.ms",
                "5"));

    var operations =
        List.of(
            new AlterConfigOp(new ConfigEntry("segment.bytes", null), AlterConfigOp.OpType.DELETE),
            new AlterConfigOp(
                new ConfigEntry("compression.type", "lz4"), AlterConfigOp.OpType.SET));
    admin.incrementalAlterConfigs(Map.of(RESOURCE, operations)).all().get();

    assertThat(describeGivenSettings())
        .isEqualTo(
            Map.of(
                "cleanup.policy",
                "compact,delete",
                "compression.type",
                "lz4",
                "retention.bytes",
                "-1",
                "retention.ms",
                "5"));
  }

  @Test
  void copyOfReportedSettingsKeepsAllRecordsAndOmitsProtection() throws Exception {
    createTopic(Map.of("deletion.protection", "true", "max.message.bytes", "2097152"));

    assertThat(admin.describeConfigs(List.of(RESOURCE)).all().get().get(RESOURCE).entries())
        .filteredOn(config -> !config.isDefault() && !config.isReadOnly())
        .map(config -> config.name() + "=" + config.value())
        .containsExactlyInAnyOrder(
            "retention.ms=-1", "retention.bytes=-1", "max.message.bytes=1048588");
  }

  @Test
  void combinedTopicRemovesNoRecordThatEitherKeeps() {
    var limited = new Topic("auth", new UUID(1, 1), new int[] {0}, new Retention(1000, 1000));
    Topic compacted =
        limited.withConfiguration(limited.retention(), Map.of("cleanup.policy", "compact"));

    for (Topic combined :
        List.of(limited.keepRecordsOf(compacted), compacted.keepRecordsOf(limited))) {
      assertThat(combined.isCompacted()).isFalse();
      assertThat(combined.getEffectiveRetention()).isEqualTo(Retention.FOREVER);
    }
    assertThat(compacted.keepRecordsOf(compacted).isCompacted()).isTrue();
  }

  @Test
  void everyDefaultIsAccepted() {
    for (TopicSetting setting : TopicSetting.values()) {
      assertThat(TopicSetting.findError(Map.of(setting.getKey(), setting.getDefaultValue())))
          .isNull();
    }
  }

  @Test
  void existenceTakesPrecedenceOverRefusedSetting() {
    servers.cluster.createUnpublishedTopic("auth", 1);

    assertThatThrownBy(() -> createTopic(Map.of("unknown.setting", "1")))
        .hasCauseInstanceOf(TopicExistsException.class);
  }

  @Test
  void onlyDefaultsAreAcceptedBeforeUpgradeHasFinished() throws Exception {
    servers.cluster.setFormatVersion(3);

    assertThatThrownBy(() -> createTopic(Map.of("cleanup.policy", "compact")))
        .hasMessageContaining("upgrade finish");
    createTopic(Map.of("cleanup.policy", "delete"));
    assertThat(describeGivenSettings()).containsOnlyKeys("retention.bytes", "retention.ms");
    assertThatThrownBy(this::deleteRecords).hasCauseInstanceOf(UnsupportedVersionException.class);
  }

  @Test
  void compactedTopicRefusesDeletionByOffset() throws Exception {
    createTopic(Map.of("cleanup.policy", "compact"));

    assertThatThrownBy(this::deleteRecords).hasCauseInstanceOf(PolicyViolationException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "cleanup.policy, compact, , 0, 10, without a key",
    "max.message.bytes, 200, key, 0, 500, maxBatchBytes=200",
    "message.timestamp.after.max.ms, 60000, key, 120000, 10, outside the topic",
    "message.timestamp.before.max.ms, 60000, key, -120000, 10, outside the topic",
    "message.timestamp.difference.max.ms, 60000, key, -120000, 10, outside the topic"
  })
  void recordThatViolatesSettingIsRefused(
      String name,
      String value,
      String key,
      long skewMillis,
      int valueLength,
      String expectedMessage)
      throws Exception {
    createTopic(Map.of(name, value));
    try (var producer = createProducer()) {
      var invalid =
          new ProducerRecord<>(
              "auth", 0, System.currentTimeMillis() + skewMillis, key, "x".repeat(valueLength));

      assertThatThrownBy(() -> producer.send(invalid).get()).hasMessageContaining(expectedMessage);
      assertThat(producer.send(new ProducerRecord<>("auth", "key", "value")).get().offset())
          .isZero();
    }
  }

  @Test
  void producerCreatesTopicOnlyIfClusterAllowsIt() throws Exception {
    try (var producer = createProducer()) {
      var result =
          new FutureTask<>(() -> producer.send(new ProducerRecord<>("auth", "value")).get());
      Thread.ofVirtual().start(result);
      while (servers.cluster.refreshCount.get() < 3) {
        Thread.sleep(10);
      }
      assertThat(servers.cluster.getView().getTopics()).isEmpty();

      servers.cluster.autoCreatingTopics = true;

      assertThat(result.get().offset()).isZero();
    }
    assertThatThrownBy(() -> admin.describeTopics(List.of("other")).allTopicNames().get())
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        servers.createClientConfig(Map.of()), new StringSerializer(), new StringSerializer());
  }

  private void createTopic(Map<String, String> settings) throws Exception {
    admin.createTopics(List.of(new NewTopic("auth", 1, (short) 1).configs(settings))).all().get();
  }

  private void deleteRecords() throws Exception {
    admin
        .deleteRecords(Map.of(new TopicPartition("auth", 0), RecordsToDelete.beforeOffset(0)))
        .all()
        .get();
  }

  private Map<String, String> describeGivenSettings() throws Exception {
    return admin.describeConfigs(List.of(RESOURCE)).all().get().get(RESOURCE).entries().stream()
        .filter(config -> !config.isDefault())
        .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
  }
}
