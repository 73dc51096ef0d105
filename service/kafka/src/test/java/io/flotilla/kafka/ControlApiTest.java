package io.flotilla.kafka;

import static io.flotilla.kafka.TestRequests.createListOffsets;
import static io.flotilla.kafka.TestRequests.createMetadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.kafka.protocol.Api;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The APIs other than Produce and Fetch. */
@Timeout(60)
class ControlApiTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private final Topic topic = cluster.createTopic("auth", 200);
  private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = servers.connectClient();
  }

  @Test
  void everyServedVersionOfEveryApiIsAnswered() throws IOException {
    var apis =
        client.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class).apiKeys();
    assertThat(apis).hasSize(EnumSet.complementOf(EnumSet.of(Api.BACKUP)).size());
    assertThat(apis.find(ApiKeys.PRODUCE.id).minVersion()).isZero();
    for (ApiVersion api : apis) {
      ApiMessage request = ApiMessageType.fromApiKey(api.apiKey()).newRequest();
      if (request instanceof ProduceRequestData produce) {
        produce.setAcks((short) 1);
      }
      int minVersion = Math.max(api.minVersion(), request.lowestSupportedVersion());
      for (int version = minVersion; version <= api.maxVersion(); version++) {
        assertThat(client.call(request, version, ApiMessage.class).apiKey())
            .isEqualTo(api.apiKey());
      }
    }
  }

  @Test
  void newerApiVersionsRequestGetsTheRangesInVersionZero() throws IOException {
    client.sendRequest(new ApiVersionsRequestData(), 5);
    ByteBuffer body = client.receiveFrame().position(Integer.BYTES);
    var response = new ApiVersionsResponseData(new ByteBufferAccessor(body), (short) 0);
    assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(response.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion()).isEqualTo((short) 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void metadataListsEveryPartitionInEveryVersion(int version) throws IOException {
    // Without a software name, version 6 has a single leader.
    client.call(new ApiVersionsRequestData(), 3, ApiVersionsResponseData.class);
    client.call(createMetadata("auth"), version, MetadataResponseData.class);
    cluster.moveLeader(topic.partitionIds()[1], 2);
    cluster.runOnNodeThread(
        () -> {
          cluster.partitions.get(topic.partitionIds()[2]).route = null;
          cluster.publishView();
        });

    var response =
        client.call(createMetadata("auth", "absent", "auth"), version, MetadataResponseData.class);

    assertThat(response.brokers().find(2).port()).isEqualTo(servers.getPort(2));
    assertThat(response.topics()).hasSize(2);
    assertThat(response.topics().find("absent").errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    List<MetadataResponsePartition> partitions = response.topics().find("auth").partitions();
    assertThat(partitions).hasSize(200);
    assertThat(partitions.get(1).leaderId()).isEqualTo(2);
    assertThat(partitions.get(1).leaderEpoch()).isEqualTo(version >= 7 ? 2 : -1);
    assertThat(partitions.get(1).replicaNodes()).containsExactly(1, 2);
    assertThat(partitions.get(2).leaderId()).isEqualTo(-1);
    assertThat(partitions.get(2).errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    assertThat(cluster.getView().getTopics()).doesNotContainKey("absent");
  }

  @Test
  void metadataFindsTopicsById() throws IOException {
    var request =
        new MetadataRequestData()
            .setTopics(
                Stream.of(TestRequests.getTopicId(topic), Uuid.randomUuid())
                    .map(topicId -> new MetadataRequestTopic().setName(null).setTopicId(topicId))
                    .toList());
    assertThat(client.call(request, 12, MetadataResponseData.class).topics())
        .extracting(MetadataResponseTopic::name, MetadataResponseTopic::errorCode)
        .containsExactly(
            tuple("auth", Errors.NONE.code()), tuple(null, Errors.UNKNOWN_TOPIC_ID.code()));
  }

  @Test
  void metadataAsksTheCatalogOnlyAboutMissingTopics() throws IOException {
    assertThat(getTopicError("auth")).isEqualTo(Errors.NONE);
    assertThat(cluster.refreshCount).hasValue(0);
    cluster.createUnpublishedTopic("new", 1);
    assertThat(getTopicError("new")).isEqualTo(Errors.NONE);
    cluster.catalogAvailable = false;
    assertThat(getTopicError("absent")).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
  }

  @Test
  void nodeWithoutRecentContactAsksTheCatalogForThePartitionCount() throws IOException {
    cluster.extendTopicUnnoticed(topic);

    var response = client.call(createMetadata("auth"), 6, MetadataResponseData.class);

    assertThat(response.topics().find("auth").partitions()).hasSize(201);
  }

  @Test
  void nodeThatIsCutOffGivesItsPartitionCountOnlyToAdminTools() throws IOException {
    cluster.extendTopicUnnoticed(topic);
    cluster.catalogAvailable = false;
    var description = createMetadata("auth").setAllowAutoTopicCreation(false);
    assertThat(servers.connectClient().call(description, 12, MetadataResponseData.class).topics())
        .extracting(MetadataResponseTopic::errorCode)
        .containsExactly(Errors.LEADER_NOT_AVAILABLE.code());
    client.call(new ApiVersionsRequestData(), 3, ApiVersionsResponseData.class);

    assertThat(client.call(description, 12, MetadataResponseData.class).topics())
        .extracting(described -> described.partitions().size())
        .containsExactly(200);
    assertThat(client.call(description, 6, MetadataResponseData.class).topics())
        .extracting(MetadataResponseTopic::errorCode)
        .containsExactly(Errors.LEADER_NOT_AVAILABLE.code());
    assertThat(getTopicError("auth")).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(client.readUntilClosed()).isZero();
  }

  @Test
  void nodeThatIsCutOffRefusesProducersButNotConsumersOfLibrdkafka() throws IOException {
    cluster.extendTopicUnnoticed(topic);
    cluster.catalogAvailable = false;
    var versions =
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2.0.2");
    client.call(versions, 3, ApiVersionsResponseData.class);

    var consumerRequest = createMetadata("auth").setAllowAutoTopicCreation(false);
    assertThat(client.call(consumerRequest, 4, MetadataResponseData.class).topics())
        .extracting(described -> described.partitions().size())
        .containsExactly(200);
    var producerRequest = createMetadata("auth").setAllowAutoTopicCreation(true);
    assertThat(client.call(producerRequest, 4, MetadataResponseData.class).topics())
        .extracting(MetadataResponseTopic::errorCode)
        .containsExactly(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @Test
  void nodeThatIsCutOffListsTopicsWithoutPartitionCounts() throws IOException {
    cluster.extendTopicUnnoticed(topic);
    cluster.catalogAvailable = false;

    var response =
        client.call(new MetadataRequestData().setTopics(null), 5, MetadataResponseData.class);

    assertThat(response.topics().find("auth").errorCode())
        .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void refusalDisconnectsSarama(boolean listing) throws IOException {
    cluster.extendTopicUnnoticed(topic);
    cluster.catalogAvailable = false;
    var body = listing ? new MetadataRequestData().setTopics(null) : createMetadata("auth");

    var response = client.call(body, 5, MetadataResponseData.class);

    assertThat(response.brokers()).isNotEmpty();
    assertThat(client.readUntilClosed()).isZero();
  }

  /** The view stays recent, as it does while the node reaches another one that is cut off. */
  @ParameterizedTest
  @CsvSource({"false, false, LEADER_NOT_AVAILABLE", "false, true, NONE", "true, false, NONE"})
  void isolatedNodeGivesPartitionCountOnlyIfCatalogOrOwnerAnswers(
      boolean catalogAvailable, boolean ownersAvailable, Errors expectedError) throws IOException {
    cluster.setConnectivity(new Connectivity(true, Set.of()));
    cluster.catalogAvailable = catalogAvailable;
    cluster.ownersAvailable = ownersAvailable;
    var listing = new MetadataRequestData().setTopics(null);

    assertThat(getTopicError("auth")).isEqualTo(expectedError);
    assertThat(
            servers
                .connectClient()
                .call(listing, 5, MetadataResponseData.class)
                .topics()
                .find("auth")
                .errorCode())
        .as("a listing of Sarama")
        .isEqualTo(expectedError.code());
    assertThat(
            servers
                .connectClient()
                .call(listing, 1, MetadataResponseData.class)
                .topics()
                .find("auth")
                .partitions())
        .as("a listing of kafka-python")
        .hasSize(200);
    RawClient admin = servers.connectClient();
    admin.call(new ApiVersionsRequestData(), 3, ApiVersionsResponseData.class);
    var description = createMetadata("auth").setAllowAutoTopicCreation(false);
    assertThat(
            admin
                .call(description, 12, MetadataResponseData.class)
                .topics()
                .find("auth")
                .partitions())
        .hasSize(200);
  }

  /** The versions of kafka-python 2.0.2, 2.2 and 2.3. */
  @ParameterizedTest
  @CsvSource({"1, true", "7, true", "8, true", "8, false"})
  void nodeThatIsCutOffListsStoredTopicsForKafkaPython(int version, boolean allowsCreation)
      throws IOException {
    cluster.extendTopicUnnoticed(topic);
    cluster.catalogAvailable = false;
    var body = new MetadataRequestData().setTopics(null).setAllowAutoTopicCreation(allowsCreation);

    var listed = client.call(body, version, MetadataResponseData.class).topics().find("auth");

    assertThat(listed.errorCode()).isEqualTo(Errors.NONE.code());
    assertThat(listed.partitions()).hasSize(200);
  }

  /** Version 6 is that of kafkajs, which needs the brokers to find another node. */
  @ParameterizedTest
  @CsvSource({"1, true", "7, true", "8, true", "6, false"})
  void refusalOfKnownTopicHasNoBrokersForKafkaPython(int version, boolean omitsBrokers)
      throws IOException {
    cluster.extendTopicUnnoticed(topic);
    cluster.catalogAvailable = false;

    var response = client.call(createMetadata("auth"), version, MetadataResponseData.class);

    assertThat(response.topics().find("auth").errorCode())
        .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    assertThat(response.brokers().isEmpty()).isEqualTo(omitsBrokers);
  }

  @Test
  void isolatedNodeDisconnectsClientThatKeepsAsking() throws IOException {
    cluster.setConnectivity(new Connectivity(true, Set.of()));
    cluster.producerIdsAvailable = false;

    assertThat(getTopicError("auth")).isEqualTo(Errors.NONE);
    client.call(
        new FindCoordinatorRequestData().setKey("settlement"),
        2,
        FindCoordinatorResponseData.class);
    client.call(
        new InitProducerIdRequestData().setTransactionalId(null),
        4,
        InitProducerIdResponseData.class);

    assertThat(client.readUntilClosed()).isZero();
  }

  @Test
  void offlineNodeIsListedAsReplicaButNotAsBroker() throws IOException {
    cluster.setConnectivity(new Connectivity(false, Set.of(2)));

    var response = client.call(createMetadata("auth"), 12, MetadataResponseData.class);

    assertThat(response.brokers().find(2)).isNull();
    assertThat(response.topics().find("auth").partitions().getFirst().replicaNodes()).contains(2);
  }

  @Test
  void describeConfigsHasTheRetentionThatTheCatalogHasAcknowledged() throws IOException {
    cluster.ownersAnswerFirst = true;
    cluster.changeUnpublishedTopic(topic, new TopicChange.SetRetention(60_000L, null));
    var resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName("auth")
            .setConfigurationKeys(List.of("retention.ms"));
    var request = new DescribeConfigsRequestData().setResources(List.of(resource));

    var response = client.call(request, 4, DescribeConfigsResponseData.class);

    assertThat(response.results().getFirst().configs().getFirst().value()).isEqualTo("60000");
  }

  @Test
  void requestsShareOneRefreshAndDoNotWaitForASilentCatalog() throws IOException {
    try (var silentServers = TestServers.startWithSilentCatalog()) {
      List<RawClient> clients = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        clients.add(silentServers.connectClient());
        clients.getLast().sendRequest(createMetadata("absent-" + i), 12);
      }
      for (RawClient waitingClient : clients) {
        assertThat(waitingClient.receiveResponse(MetadataResponseData.class).topics())
            .extracting(MetadataResponseTopic::errorCode)
            .containsExactly(Errors.LEADER_NOT_AVAILABLE.code());
      }
      // The timeout can expire before the node thread has started the refresh.
      await().until(() -> silentServers.cluster.refreshCount.get() > 0);
      assertThat(silentServers.cluster.refreshCount).hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void listOffsetsReturnsTheBounds(int version) throws IOException {
    client.appendBatch("auth", 0, TestBatches.createBatch("none", new byte[1], new byte[1]));
    assertThat(listOffset("auth", -2, version).offset()).isZero();
    assertThat(listOffset("auth", -1, version).offset()).isEqualTo(2);
    assertThat(listOffset("auth", Long.MAX_VALUE, version).offset()).isEqualTo(-1);
    assertThat(listOffset("auth", version < 7 ? -3 : -4, version).errorCode())
        .isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(listOffset("absent", -1, version).errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    cluster.readError = LogError.UNAVAILABLE;
    assertThat(Errors.forCode(listOffset("auth", -1, version).errorCode()))
        .isEqualTo(version >= 5 ? Errors.OFFSET_NOT_AVAILABLE : Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void epochEndsAtFirstRecordOfLaterEpoch() throws IOException {
    client.appendBatch("auth", 0, TestBatches.createBatch(10));
    cluster.moveLeader(topic.partitionIds()[0], 1);
    assertThat(requestEpochEnds(1)).containsExactly(tuple(Errors.NONE, 1, 1L));

    client.appendBatch("auth", 0, TestBatches.createBatch(10));

    assertThat(requestEpochEnds(0)).containsExactly(tuple(Errors.NONE, 0, 0L));
    assertThat(requestEpochEnds(1)).containsExactly(tuple(Errors.NONE, 1, 1L));
    assertThat(requestEpochEnds(2)).containsExactly(tuple(Errors.NONE, 2, 2L));
  }

  @Test
  void unknownEpochHasUndefinedEnd() throws IOException {
    assertThat(requestEpochEnds(2)).containsExactly(tuple(Errors.NONE, -1, -1L));
    assertThat(requestEpochEnds(-1)).containsExactly(tuple(Errors.NONE, -1, -1L));
  }

  @Test
  void repeatedPartitionInEpochRequestIsRefused() throws IOException {
    assertThat(requestEpochEnds(1, 1))
        .containsExactly(tuple(Errors.NONE, 1, 0L), tuple(Errors.INVALID_REQUEST, -1, -1L));
  }

  @Test
  void occupiedPortIsNamedInTheError() {
    int port = servers.getPort(1);
    assertThatThrownBy(() -> servers.startServer(3, port, TestServers.DEFAULT_OPTIONS))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + port);
  }

  private Errors getTopicError(String name) throws IOException {
    var response = client.call(createMetadata(name), 12, MetadataResponseData.class);
    return Errors.forCode(response.topics().find(name).errorCode());
  }

  private ListOffsetsPartitionResponse listOffset(String topicName, long timestamp, int version)
      throws IOException {
    var response =
        client.call(
            createListOffsets(topicName, timestamp), version, ListOffsetsResponseData.class);
    return response.topics().getFirst().partitions().getFirst();
  }

  /** Returns the error, epoch and end offset for each of {@code leaderEpochs} in partition 0. */
  private List<Tuple> requestEpochEnds(Integer... leaderEpochs) throws IOException {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic("auth")
                .setPartitions(
                    Stream.of(leaderEpochs)
                        .map(epoch -> new OffsetForLeaderPartition().setLeaderEpoch(epoch))
                        .toList()));
    var response = client.call(request, 4, OffsetForLeaderEpochResponseData.class);
    return response.topics().find("auth").partitions().stream()
        .map(end -> tuple(Errors.forCode(end.errorCode()), end.leaderEpoch(), end.endOffset()))
        .toList();
  }
}
