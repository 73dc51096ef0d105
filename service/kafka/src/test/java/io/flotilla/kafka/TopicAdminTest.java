package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The admin APIs beyond creation, through Kafka's own admin client. */
class TopicAdminTest {
  private static final TopicPartition PARTITION = new TopicPartition("auth", 0);
  private static final ConfigResource RESOURCE =
      new ConfigResource(ConfigResource.Type.TOPIC, "auth");

  @AutoClose private final TestServers servers = new TestServers();
  @AutoClose private final Admin admin = Admin.create(servers.createClientConfig(Map.of()));
  private final Topic topic = servers.cluster.createTopic("auth", 2);

  @Test
  void deletesTopicsByNameAndById() throws Exception {
    servers.cluster.createTopic("other", 1);
    var byId = TopicCollection.ofTopicIds(List.of(TestRequests.getTopicId(topic)));
    admin.deleteTopics(byId).all().get();
    assertThat(admin.listTopics().names().get()).containsExactly("other");
    admin.deleteTopics(List.of("other")).all().get();
    assertThat(admin.listTopics().names().get()).isEmpty();
    assertThatThrownBy(() -> admin.deleteTopics(byId).all().get())
        .hasCauseInstanceOf(UnknownTopicIdException.class);
    assertThatThrownBy(() -> admin.deleteTopics(List.of("other")).all().get())
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
  }

  @Test
  void extendsTopicUnlessOnlyValidatingOrAssigning() throws Exception {
    var extension = Map.of("auth", NewPartitions.increaseTo(5));
    admin.createPartitions(extension, new CreatePartitionsOptions().validateOnly(true)).all().get();
    assertThatThrownBy(
            () ->
                admin
                    .createPartitions(
                        Map.of("auth", NewPartitions.increaseTo(3, List.of(List.of(1)))))
                    .all()
                    .get())
        .hasCauseInstanceOf(InvalidReplicaAssignmentException.class);
    assertThat(getTopic().partitionIds()).hasSize(2);
    admin.createPartitions(extension).all().get();
    assertThat(getTopic().partitionIds()).hasSize(5);
  }

  @Test
  void incrementalChangeKeepsOtherLimitAndReplacementResetsIt() throws Exception {
    alterSetting(RESOURCE, "retention.ms", "1000", OpType.SET);
    alterSetting(RESOURCE, "retention.bytes", "2000", OpType.SET);
    alterSetting(RESOURCE, "cleanup.policy", "delete", OpType.SET);
    assertThat(getTopic().retention()).isEqualTo(new Retention(1000, 2000));
    assertThat(
            admin
                .describeConfigs(List.of(RESOURCE))
                .all()
                .get()
                .get(RESOURCE)
                .get("retention.ms")
                .isReadOnly())
        .isFalse();
    alterSetting(RESOURCE, "retention.ms", null, OpType.DELETE);
    assertThat(getTopic().retention()).isEqualTo(new Retention(-1, 2000));

    var resource =
        new AlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(RESOURCE.type().id())
            .setResourceName("auth");
    resource
        .configs()
        .add(new AlterConfigsRequestData.AlterableConfig().setName("retention.ms").setValue("7"));
    var replacement = new AlterConfigsRequestData();
    replacement.resources().add(resource);
    assertThat(
            servers
                .connectClient()
                .call(replacement, 0, AlterConfigsResponseData.class)
                .responses()
                .getFirst()
                .errorCode())
        .isZero();
    assertThat(getTopic().retention()).isEqualTo(new Retention(7, -1));
  }

  @ParameterizedTest
  @CsvSource({
    "TOPIC, auth, cleanup.policy, archive, SET, cleanup.policy=archive is not supported; expected delete",
    "TOPIC, auth, remote.storage.enable, true, SET, tiered storage is unsupported",
    "TOPIC, auth, max.message.bytes, -1, SET, expected an integer from 0 to 1048588",
    "TOPIC, auth, segment.byte, 100, SET, segment.byte=100 is not supported",
    "TOPIC, auth, segment.bytes, 1, SET, segment.bytes=1 is not supported",
    "TOPIC, auth, retention.ms, -2, SET, retention.ms=-2 is invalid",
    "TOPIC, auth, retention.ms, 1, APPEND, can only be set or deleted",
    "TOPIC, absent, retention.ms, 1, SET, does not exist",
    "BROKER, 1, log.retention.ms, 1, SET, Only topic settings can be changed"
  })
  void refusedSettingIsExplained(
      ConfigResource.Type type,
      String resourceName,
      String name,
      String value,
      OpType operation,
      String expectedMessage) {
    assertThatThrownBy(
            () -> alterSetting(new ConfigResource(type, resourceName), name, value, operation))
        .hasMessageContaining(expectedMessage);
    assertThat(getTopic().retention()).isEqualTo(Retention.FOREVER);
  }

  @Test
  void describesPartitionSizesAndFreeSpace() throws Exception {
    byte[] batch = TestBatches.createBatch(100);
    servers.connectClient().appendBatch("auth", 0, batch);
    var directory =
        admin.describeLogDirs(List.of(1)).allDescriptions().get().get(1).get("data-directory");
    assertThat(directory.usableBytes()).hasValue(1000);
    assertThat(directory.replicaInfos()).hasSize(2);
    assertThat(directory.replicaInfos().get(PARTITION).size()).isEqualTo(batch.length);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void findsFirstRecordAtOrAfterTimestamp(String codec) throws Exception {
    appendTimestamps(codec, 0, 10, 30, 20);
    appendTimestamps(codec, 0, 25, 50, 50, 40);
    appendTimestamps(codec, 0, 45);
    assertThat(findOffset(OffsetSpec.forTimestamp(0))).containsExactly(0L, 10L);
    assertThat(findOffset(OffsetSpec.forTimestamp(20))).containsExactly(1L, 30L);
    assertThat(findOffset(OffsetSpec.forTimestamp(31))).containsExactly(4L, 50L);
    assertThat(findOffset(OffsetSpec.forTimestamp(51))).containsExactly(-1L, -1L);
    assertThat(findOffset(OffsetSpec.maxTimestamp())).containsExactly(4L, 50L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void findsRecordsInBatchesWithoutMaxTimestamp(String codec) throws Exception {
    appendTimestamps(codec, 0, 10, 30, 20);
    appendTimestamps(codec, 0, 25, 50, 40);
    servers.cluster.unsetMaxTimestamps(topic.partitionIds()[0]);
    assertThat(findOffset(OffsetSpec.forTimestamp(20))).containsExactly(1L, 30L);
    assertThat(findOffset(OffsetSpec.maxTimestamp())).containsExactly(4L, 50L);
  }

  @Test
  void findsTimestampsInMorePartitionsThanRunAtOnce() throws Exception {
    admin.createPartitions(Map.of("auth", NewPartitions.increaseTo(50))).all().get();
    Map<TopicPartition, OffsetSpec> queries = new HashMap<>();
    for (int index = 0; index < 50; index++) {
      appendTimestamps("none", index, 1, 100 + index);
      queries.put(new TopicPartition("auth", index), OffsetSpec.forTimestamp(2));
    }
    assertThat(admin.listOffsets(queries).all().get())
        .hasSize(50)
        .allSatisfy(
            (partition, found) ->
                assertThat(found.timestamp()).isEqualTo(100 + partition.partition()));
  }

  @Test
  void producerFailsAtOnceOnInvalidTopicName() {
    try (var producer =
        new KafkaProducer<>(
            servers.createClientConfig(Map.of("max.block.ms", 10_000)),
            new StringSerializer(),
            new StringSerializer())) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("two words", "value")).get())
          .hasCauseInstanceOf(InvalidTopicException.class);
    }
  }

  @Test
  void reportsAuthorizedOperationsOnlyOnRequest() throws Exception {
    var topicOptions = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    var clusterOptions = new DescribeClusterOptions().includeAuthorizedOperations(true);

    assertThat(
            admin
                .describeTopics(List.of("auth"), topicOptions)
                .allTopicNames()
                .get()
                .get("auth")
                .authorizedOperations())
        .contains(AclOperation.READ, AclOperation.WRITE, AclOperation.DELETE)
        .hasSize(8);
    assertThat(
            admin
                .describeTopics(List.of("auth"))
                .allTopicNames()
                .get()
                .get("auth")
                .authorizedOperations())
        .isNull();
    assertThat(admin.describeCluster(clusterOptions).authorizedOperations().get())
        .contains(AclOperation.DESCRIBE, AclOperation.CREATE)
        .hasSize(7);
  }

  @Test
  void refusesMoreDurabilityThanClusterProvides() throws Exception {
    servers.cluster.setReplicationFactor(1);

    assertThatThrownBy(() -> createTopic(3, "1"))
        .hasCauseInstanceOf(InvalidReplicationFactorException.class)
        .hasMessageContaining("replicationFactor=3");
    assertThatThrownBy(() -> createTopic(-1, "2")).hasMessageContaining("min.insync.replicas=2");
    assertThatThrownBy(() -> alterSetting(RESOURCE, "min.insync.replicas", "2", OpType.SET))
        .hasMessageContaining("min.insync.replicas=2");
    assertThat(admin.listTopics().names().get()).containsExactly("auth");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 2", "5, 3"})
  void acceptsAndDescribesProvidedDurability(int replicationFactor, String expectedMinimum)
      throws Exception {
    servers.cluster.setReplicationFactor(replicationFactor);

    createTopic(replicationFactor, expectedMinimum);

    var config = admin.describeConfigs(List.of(RESOURCE)).all().get().get(RESOURCE);
    assertThat(config.get("min.insync.replicas").value()).isEqualTo(expectedMinimum);
  }

  private void createTopic(int replicationFactor, String minInSyncReplicas) throws Exception {
    var newTopic =
        new NewTopic("new", 1, (short) replicationFactor)
            .configs(Map.of("min.insync.replicas", minInSyncReplicas));
    admin.createTopics(List.of(newTopic)).all().get();
  }

  private Topic getTopic() {
    return servers.cluster.getView().getTopics().get("auth");
  }

  private void alterSetting(ConfigResource resource, String name, String value, OpType operation)
      throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(resource, List.of(new AlterConfigOp(new ConfigEntry(name, value), operation))))
        .all()
        .get();
  }

  private void appendTimestamps(String codec, int partitionIndex, long... timestamps)
      throws IOException {
    SimpleRecord[] records =
        Arrays.stream(timestamps)
            .mapToObj(timestamp -> new SimpleRecord(timestamp, new byte[10]))
            .toArray(SimpleRecord[]::new);
    byte[] batch =
        TestBatches.copyBytes(MemoryRecords.withRecords(Compression.of(codec).build(), records));
    assertThat(servers.connectClient().appendBatch("auth", partitionIndex, batch).errorCode())
        .isZero();
  }

  /** Returns the offset and the timestamp. */
  private List<Long> findOffset(OffsetSpec spec) throws Exception {
    var found = admin.listOffsets(Map.of(PARTITION, spec)).partitionResult(PARTITION).get();
    return List.of(found.offset(), found.timestamp());
  }
}
