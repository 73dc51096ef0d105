package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.Failover;
import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What node 1 tells producers after node 2 has succeeded a failed leader of partition 1. */
@Timeout(60)
class ProxyMetadataTest {
  private static final String JAVA = "apache-kafka-java";

  /** The leader and the epoch of each partition. */
  private static final List<String> REAL_LEADERS = List.of("1@1", "2@2", "1@1");

  private static final List<String> PROXY_LEADERS = List.of("1@1", "1@1", "1@1");

  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private int partitionId;

  @BeforeEach
  void replaceLeader() {
    Topic topic = cluster.createTopic("auth", 3);
    partitionId = topic.partitionIds()[1];
    cluster.moveLeader(partitionId, 2);
    cluster.runOnNodeThread(cluster::publishView);
    // With a time in the future, no producer becomes due during the test.
    cluster.announceFailover(
        partitionId, new Failover(System.nanoTime() + TimeUnit.HOURS.toNanos(1)));
  }

  @ParameterizedTest
  @CsvSource({JAVA + ", 12", JAVA + ", 9", "librdkafka, 13", "librdkafka, 7"})
  void producerIsShownProxyWithPreviousEpoch(String softwareName, int version) throws IOException {
    assertThat(listLeaders(connectProducer(softwareName), version)).isEqualTo(PROXY_LEADERS);
    assertThat(listLeaders(connectClient(softwareName), version)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void versionWithoutEpochsIsShownProxy() throws IOException {
    assertThat(listLeaders(connectProducer("librdkafka"), 4)).containsOnly("1@-1");
  }

  @Test
  void connectionThatHasAllocatedProducerIdIsShownProxy() throws IOException {
    RawClient client = connectClient(JAVA);
    client.call(
        new InitProducerIdRequestData().setTransactionalId(null),
        4,
        InitProducerIdResponseData.class);

    assertThat(listLeaders(client, 12)).isEqualTo(PROXY_LEADERS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sarama", "kgo"})
  void libraryWithSharedRoutesIsShownSuccessor(String softwareName) throws IOException {
    assertThat(listLeaders(connectProducer(softwareName), 12)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void producerWithoutIdempotenceIsShownSuccessor() throws IOException {
    RawClient client = connectClient(JAVA);
    sendBatch(client, TestBatches.createBatch(10));

    assertThat(listLeaders(client, 12)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void listingShowsSuccessor() throws IOException {
    assertThat(listLeaders(connectProducer(JAVA), new MetadataRequestData().setTopics(null), 12))
        .isEqualTo(REAL_LEADERS);
  }

  @Test
  void dueProducerIsShownSuccessor() throws IOException {
    RawClient client = connectProducer(JAVA);
    cluster.announceFailover(
        partitionId, new Failover(System.nanoTime() - TimeUnit.SECONDS.toNanos(1)));

    assertThat(listLeaders(client, 12)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void redirectedProducerIsShownSuccessorBeforeItIsDue() throws IOException {
    RawClient client = connectProducer(JAVA);
    for (int count = 0; count < 300; count++) {
      servers.connectClient();
    }
    cluster.announceFailover(partitionId, new Failover(System.nanoTime()));

    cluster.migratingClients.getFirst().redirectListener().run();

    assertThat(listLeaders(client, 12)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void isolatedNodeIsNoProxy() throws IOException {
    RawClient client = connectProducer(JAVA);
    cluster.setConnectivity(new Connectivity(true, Set.of()));

    assertThat(listLeaders(client, 12)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void nodeIsNoProxyBeforeItCanForward() throws IOException {
    RawClient client = connectProducer(JAVA);
    cluster.setFormatVersion(3);

    assertThat(listLeaders(client, 12)).isEqualTo(REAL_LEADERS);
  }

  @Test
  void proxyForwardsOffsetQueries() throws IOException {
    RawClient client = connectProducer("librdkafka");
    listLeaders(client, 12);

    client.call(TestRequests.createListOffsets("auth", -1), 7, ListOffsetsResponseData.class);

    assertThat(cluster.redirectPolicies).hasSize(1);
  }

  @Test
  void proxyIgnoresEpochOfOffsetQuery() throws IOException {
    RawClient client = connectProducer("librdkafka");
    listLeaders(client, 12);
    var query = TestRequests.createListOffsets("auth", -1);
    query.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(0);

    var response = client.call(query, 7, ListOffsetsResponseData.class);

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode()).isZero();
  }

  @Test
  void clientLibraryGetsHintsInAcknowledgmentsAndErrors() throws IOException {
    sendBatch(servers.connectClient(), TestBatches.createIdempotentBatch(7, 0));

    assertThat(cluster.migratingClients.getFirst().followsHints()).isTrue();
    assertThat(cluster.migratingClients.getFirst().refreshesOnlyWithoutHint()).isFalse();
  }

  private RawClient connectClient(String softwareName) throws IOException {
    RawClient client = servers.connectClient();
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName(softwareName),
        3,
        ApiVersionsResponseData.class);
    return client;
  }

  private RawClient connectProducer(String softwareName) throws IOException {
    RawClient client = connectClient(softwareName);
    sendBatch(client, TestBatches.createIdempotentBatch(7, 0));
    return client;
  }

  private static void sendBatch(RawClient client, byte[] batch) throws IOException {
    client.sendRequest(TestRequests.createProduce("auth", 0, batch), 10);
    assertThat(client.receiveAppendResult().errorCode()).isZero();
  }

  private static List<String> listLeaders(RawClient client, int version) throws IOException {
    return listLeaders(client, TestRequests.createMetadata("auth"), version);
  }

  private static List<String> listLeaders(
      RawClient client, MetadataRequestData request, int version) throws IOException {
    return client
        .call(request, version, MetadataResponseData.class)
        .topics()
        .find("auth")
        .partitions()
        .stream()
        .map(partition -> partition.leaderId() + "@" + partition.leaderEpoch())
        .toList();
  }
}
