package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.LogError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's consumer and admin client against the production coordinator. */
final class ConsumerGroupTest {
  private static final String GROUP_ID = "settlement";
  private static final TopicPartition PARTITION = new TopicPartition("auth", 0);

  private final TestServers servers = new TestServers();
  private final List<KafkaConsumer<byte[], byte[]>> consumers = new ArrayList<>();
  private Admin admin;

  @BeforeEach
  void createTopic() {
    servers.cluster.createTopic(PARTITION.topic(), 4);
    admin = Admin.create(servers.createClientConfig(Map.of()));
  }

  @AfterEach
  void closeClients() throws IOException {
    consumers.forEach(KafkaConsumer::close);
    admin.close();
    servers.close();
  }

  @ParameterizedTest
  @ValueSource(classes = {RangeAssignor.class, CooperativeStickyAssignor.class})
  void membersShareThePartitionsAndTakeOverThoseOfLeavingMember(Class<?> assignor) {
    Map<String, Object> config = Map.of("partition.assignment.strategy", assignor.getName());
    var first = subscribeConsumer(config);
    pollUntil(() -> first.assignment().size() == 4);
    var second = subscribeConsumer(config);
    pollUntil(() -> first.assignment().size() == 2 && second.assignment().size() == 2);
    assertThat(first.assignment()).doesNotContainAnyElementsOf(second.assignment());

    consumers.removeFirst().close();
    pollUntil(() -> second.assignment().size() == 4);
  }

  @Test
  void generationAndOffsetsSurviveChangeOfCoordinator() throws Exception {
    var consumer = subscribeConsumer(Map.of());
    pollUntil(() -> !consumer.assignment().isEmpty());
    int generation = consumer.groupMetadata().generationId();
    consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(7, "note")));

    servers.cluster.moveLeader(getOffsetsPartitionId(), 2);
    servers.cluster.runOnNodeThread(servers.cluster::publishView);

    assertThat(consumer.committed(Set.of(PARTITION)))
        .containsEntry(PARTITION, new OffsetAndMetadata(7, "note"));
    consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(8)));
    assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
    assertThat(describeGroup().coordinator().id()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionInDeletedTopicIsRefusedAndGroupStartsAtBeginningOfSuccessor(
      boolean coordinatorMoves) {
    var consumer = subscribeConsumer(Map.of());
    pollUntil(() -> !consumer.assignment().isEmpty());
    servers.cluster.createTopic(PARTITION.topic(), 4);
    if (coordinatorMoves) {
      servers.cluster.moveLeader(getOffsetsPartitionId(), 2);
      servers.cluster.runOnNodeThread(servers.cluster::publishView);
    }
    var oldPosition = Map.of(PARTITION, new OffsetAndMetadata(100));

    assertThatThrownBy(() -> consumer.commitSync(oldPosition))
        .isInstanceOf(CommitFailedException.class);

    assertThat(consumer.committed(consumer.assignment()).values())
        .extracting(OffsetAndMetadata::offset)
        .containsExactly(0L, 0L, 0L, 0L);
    pollUntil(() -> consumer.groupMetadata().generationId() > 1);
    consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(5)));
  }

  @Test
  void resetMarkerForRecreatedTopicIsReplacedByOffsetZero() throws IOException {
    var consumer = subscribeConsumer(Map.of());
    pollUntil(() -> !consumer.assignment().isEmpty());
    servers.cluster.createTopic(PARTITION.topic(), 4);
    var member = consumer.groupMetadata();
    var commit =
        GroupRequests.createCommit(member.groupId())
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId());
    commit
        .topics()
        .getFirst()
        .setName(PARTITION.topic())
        .partitions()
        .getFirst()
        .setPartitionIndex(PARTITION.partition())
        .setCommittedOffset(-1);
    var response = servers.connectClient().call(commit, 5, OffsetCommitResponseData.class);
    assertThat(response.topics().getFirst().partitions().getFirst().errorCode()).isZero();

    assertThatThrownBy(() -> consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(150))))
        .isInstanceOf(CommitFailedException.class);

    assertThat(consumer.committed(Set.of(PARTITION)).get(PARTITION).offset()).isZero();
  }

  /** The member can have read records of that epoch at its position in the deleted topic. */
  @Test
  void positionWithLeaderEpochOfRecreatedTopicIsRefused() {
    var consumer = subscribeConsumer(Map.of());
    pollUntil(() -> !consumer.assignment().isEmpty());
    int partitionId = servers.cluster.createTopic(PARTITION.topic(), 4).partitionIds()[0];
    int leaderEpoch = servers.cluster.getView().findRoute(partitionId).leaderEpoch();
    var position = Map.of(PARTITION, new OffsetAndMetadata(5, Optional.of(leaderEpoch), ""));

    assertThatThrownBy(() -> consumer.commitSync(position))
        .isInstanceOf(CommitFailedException.class);

    assertThat(consumer.committed(Set.of(PARTITION)).get(PARTITION).offset()).isZero();
  }

  @Test
  void cooperativeMemberKeepsNoPartitionOfDeletedTopicThroughRebalance() {
    Map<String, Object> config =
        Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
    var first = subscribeConsumer(config);
    pollUntil(() -> first.assignment().size() == 4);
    Set<TopicPartition> partitions = Set.copyOf(first.assignment());
    String memberId = first.groupMetadata().memberId();
    servers.cluster.createTopic(PARTITION.topic(), 4);

    var second = subscribeConsumer(config);
    pollUntil(() -> first.assignment().size() == 2 && second.assignment().size() == 2);

    assertThat(first.groupMetadata().memberId()).isNotEqualTo(memberId);
    assertThat(first.committed(partitions).values())
        .extracting(OffsetAndMetadata::offset)
        .containsExactly(0L, 0L, 0L, 0L);
  }

  @Test
  void restartedStaticMemberKeepsGenerationAndFencesItsPredecessor() throws IOException {
    var predecessor = subscribeConsumer(Map.of("group.instance.id", "worker-1"));
    pollUntil(() -> !predecessor.assignment().isEmpty());
    int generation = predecessor.groupMetadata().generationId();
    var commitOfPredecessor =
        GroupRequests.createCommit(GROUP_ID)
            .setGroupInstanceId("worker-1")
            .setMemberId(predecessor.groupMetadata().memberId())
            .setGenerationIdOrMemberEpoch(generation);
    consumers.removeFirst().close();

    var successor = subscribeConsumer(Map.of("group.instance.id", "worker-1"));
    pollUntil(() -> successor.assignment().size() == 4);
    assertThat(successor.groupMetadata().generationId()).isEqualTo(generation);
    var response =
        servers.connectClient().call(commitOfPredecessor, 8, OffsetCommitResponseData.class);
    assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(Errors.FENCED_INSTANCE_ID.code());
  }

  @Test
  void adminClientListsDescribesAndDeletesGroups() throws Exception {
    assertThat(admin.listGroups().all().get()).isEmpty();
    assertThat(servers.cluster.getView().getTopics()).doesNotContainKey(OffsetsTopic.NAME);
    var consumer = subscribeConsumer(Map.of("client.id", "worker"));
    pollUntil(() -> !consumer.assignment().isEmpty());
    consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(0)));

    assertThat(admin.listGroups().all().get())
        .extracting(GroupListing::groupId)
        .containsExactly(GROUP_ID);
    assertThat(describeGroup().groupState()).isEqualTo(GroupState.STABLE);
    assertThat(describeGroup().members())
        .singleElement()
        .satisfies(member -> assertThat(member.clientId()).isEqualTo("worker"))
        .satisfies(member -> assertThat(member.assignment().topicPartitions()).hasSize(4));
    assertThatThrownBy(() -> admin.deleteConsumerGroups(List.of(GROUP_ID)).all().get())
        .hasCauseInstanceOf(GroupNotEmptyException.class);
    assertThatThrownBy(this::deleteOffset)
        .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
    assertThat(listOffsets()).containsOnlyKeys(PARTITION);

    consumers.removeFirst().close();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> describeGroup().groupState() == GroupState.EMPTY);
    deleteOffset();
    assertThat(listOffsets()).isEmpty();
    admin.deleteConsumerGroups(List.of(GROUP_ID)).all().get();
    assertThatThrownBy(this::describeGroup).hasCauseInstanceOf(GroupIdNotFoundException.class);
  }

  @Test
  void oversizedOffsetMetadataIsRefused() {
    assertThatThrownBy(() -> commitOffset(new OffsetAndMetadata(1, "x".repeat(4097))))
        .hasCauseInstanceOf(OffsetMetadataTooLarge.class);
  }

  @Test
  void unconfirmedCoordinatorReportsErrorInsteadOfAbsentOffset() throws Exception {
    commitOffset(new OffsetAndMetadata(5));
    servers.cluster.readError = LogError.UNAVAILABLE;
    var topic = new OffsetFetchRequestTopic().setName("auth").setPartitionIndexes(List.of(0));
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
    RawClient client = servers.connectClient();

    assertThat(client.call(request, 7, OffsetFetchResponseData.class).errorCode())
        .isEqualTo(Errors.NOT_COORDINATOR.code());
    assertThat(
            client.call(request, 1, OffsetFetchResponseData.class).topics().getFirst().partitions())
        .singleElement()
        .matches(partition -> partition.errorCode() == Errors.NOT_COORDINATOR.code());
  }

  @Test
  void refusedOffsetFetchHasThePartitionErrorThatLibrdkafkaRetries() throws Exception {
    commitOffset(new OffsetAndMetadata(5));
    servers.cluster.readError = LogError.UNAVAILABLE;
    var topic = new OffsetFetchRequestTopic().setName("auth").setPartitionIndexes(List.of(0));
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));

    var response = servers.connectClient().call(request, 7, OffsetFetchResponseData.class);

    assertThat(response.topics().stream().flatMap(entry -> entry.partitions().stream()))
        .singleElement()
        .matches(partition -> partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code());
  }

  @Test
  void offsetsTopicIsInternalAndReadOnly() throws Exception {
    commitOffset(new OffsetAndMetadata(5));
    assertThat(admin.listTopics().names().get()).containsExactly("auth");
    var serializer = new ByteArraySerializer();
    try (var producer =
        new KafkaProducer<>(servers.createClientConfig(Map.of()), serializer, serializer)) {
      assertThatThrownBy(
              () -> producer.send(new ProducerRecord<>(OffsetsTopic.NAME, new byte[1])).get())
          .hasCauseInstanceOf(InvalidTopicException.class);
    }

    var consumer = createConsumer(Map.of("auto.offset.reset", "earliest"));
    consumer.assign(
        List.of(new TopicPartition(OffsetsTopic.NAME, OffsetsTopic.getPartitionIndex(GROUP_ID))));
    assertThat(consumer.poll(Duration.ofSeconds(60)))
        .extracting(ConsumerRecord::offset)
        .containsExactly(0L);
  }

  private void commitOffset(OffsetAndMetadata offset) throws Exception {
    admin
        .alterConsumerGroupOffsets(GROUP_ID, Map.of(PARTITION, offset))
        .partitionResult(PARTITION)
        .get();
  }

  private void deleteOffset() throws Exception {
    admin.deleteConsumerGroupOffsets(GROUP_ID, Set.of(PARTITION)).all().get();
  }

  private Map<TopicPartition, OffsetAndMetadata> listOffsets() throws Exception {
    return admin.listConsumerGroupOffsets(GROUP_ID).partitionsToOffsetAndMetadata().get();
  }

  private ConsumerGroupDescription describeGroup() throws Exception {
    return admin.describeConsumerGroups(List.of(GROUP_ID)).all().get().get(GROUP_ID);
  }

  private int getOffsetsPartitionId() {
    return servers
        .cluster
        .getView()
        .getTopics()
        .get(OffsetsTopic.NAME)
        .partitionIds()[OffsetsTopic.getPartitionIndex(GROUP_ID)];
  }

  private KafkaConsumer<byte[], byte[]> subscribeConsumer(Map<String, Object> overrides) {
    var consumer = createConsumer(overrides);
    consumer.subscribe(List.of(PARTITION.topic()));
    return consumer;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(overrides);
    config.put("group.id", GROUP_ID);
    config.put("enable.auto.commit", false);
    config.put("heartbeat.interval.ms", 100);
    config.put("fetch.max.wait.ms", 50);
    var deserializer = new ByteArrayDeserializer();
    consumers.add(
        new KafkaConsumer<>(servers.createClientConfig(config), deserializer, deserializer));
    return consumers.getLast();
  }

  private void pollUntil(BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              consumers.forEach(consumer -> consumer.poll(Duration.ofMillis(10)));
              return condition.getAsBoolean();
            });
  }
}
