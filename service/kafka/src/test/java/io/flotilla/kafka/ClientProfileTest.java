package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each client is shown, and which of its requests are forwarded. */
@Timeout(60)
class ClientProfileTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private Topic topic;
  private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    topic = cluster.createTopic("auth", 2);
    cluster.moveLeader(topic.partitionIds()[1], 2);
    client = servers.connectClient();
  }

  @ParameterizedTest
  @CsvSource({"2, 6, 4, 1", "2, 6, 3, 2", "2, 5, 4, 2", "2, 7, 4, 2", "0, 6, 4, 2", "3, 6, 4, 2"})
  void onlyKafkajsIsShownSingleLeader(
      int apiVersionsVersion, int metadataVersion, int formatVersion, int expectedLeaderId)
      throws IOException {
    cluster.setFormatVersion(formatVersion);
    client.call(new ApiVersionsRequestData(), apiVersionsVersion, ApiVersionsResponseData.class);

    assertThat(listLeaders(metadataVersion)).containsExactly(1, expectedLeaderId);
  }

  @ParameterizedTest
  @CsvSource({"11, 1", "4, 0", "12, 0"})
  void fetchOfKafkajsIsForwarded(int version, int expectedCount) throws IOException {
    client.call(TestRequests.createFetch(topic, 0, 1), version, FetchResponseData.class);

    assertThat(cluster.redirectPolicies).hasSize(expectedCount);
  }

  @Test
  void oldRequestsOfClientWithSingleLeaderAreForwarded() throws IOException {
    assertThat(listLeaders(6)).containsExactly(1, 1);

    servers
        .connectClient()
        .call(TestRequests.createListOffsets("auth", -1), 1, ListOffsetsResponseData.class);

    assertThat(cluster.redirectPolicies).hasSize(1);
  }

  @Test
  void retiredNodeRedirectsAndNamesAnotherLeader() throws IOException {
    RedirectPolicy policy = sendForwardedRequest();
    assertThat(policy.shouldRedirect(0)).isFalse();

    cluster.retireNode(1);

    assertThat(sendForwardedRequest().shouldRedirect(0)).isTrue();
    assertThat(listLeaders(6)).containsExactly(2, 2);
    assertThat(client.readUntilClosed()).isZero();
  }

  @Test
  void nodeThatCannotReachLeaderNamesThirdNode() throws IOException {
    cluster.addBroker(new ClusterView.Broker(3, "127.0.0.1", servers.getPort(2), ""));

    sendForwardedRequest().recordUnreachableLeader(2);

    assertThat(listLeaders(6)).containsExactly(3, 3);
  }

  /** The choice among equal candidates is random. */
  @RepeatedTest(20)
  void isolatedNodeNamesLeaderThatHasAnsweredIt() throws IOException {
    cluster.addBroker(new ClusterView.Broker(3, "127.0.0.1", servers.getPort(2), ""));
    cluster.moveLeader(topic.partitionIds()[0], 3);
    cluster.setConnectivity(new Connectivity(true, Set.of()));
    cluster.catalogAvailable = false;
    cluster.ownersAvailable = true;
    cluster.confirmedPartitionIds = Set.of(topic.partitionIds()[1]);

    assertThat(listLeaders(6)).containsExactly(2, 2);
  }

  @Test
  void isolatedNodeClosesAtForwardedRequest() throws IOException {
    cluster.setConnectivity(new Connectivity(true, Set.of()));

    client.sendRequest(TestRequests.createFetch(topic, 0, 1), 11);

    assertThat(client.readUntilClosed()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 7, REQUEST_TIMED_OUT",
    "librdkafka, 11, REQUEST_TIMED_OUT",
    "renamed-binding, 11, REQUEST_TIMED_OUT",
    "apache-kafka-java, 9, NONE"
  })
  void acknowledgmentBehindFailureDependsOnSoftwareName(
      String softwareName, int version, Errors expectedError) throws IOException {
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName(softwareName),
        3,
        ApiVersionsResponseData.class);
    assertThat(appendBatch(version, 0)).isEqualTo(Errors.NONE);
    cluster.appendError = LogError.OUTCOME_UNKNOWN;
    assertThat(appendBatch(version, 0)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    cluster.appendError = LogError.NONE;

    assertThat(appendBatch(version, 1)).isEqualTo(expectedError);
  }

  private Errors appendBatch(int version, int sequence) throws IOException {
    byte[] batch =
        TestBatches.copyBytes(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(new byte[10])));
    client.sendRequest(TestRequests.createProduce("auth", 0, batch), version);
    return Errors.forCode(client.receiveAppendResult().errorCode());
  }

  private RedirectPolicy sendForwardedRequest() throws IOException {
    client.call(TestRequests.createListOffsets("auth", -1), 3, ListOffsetsResponseData.class);
    return cluster.redirectPolicies.getFirst();
  }

  private List<Integer> listLeaders(int version) throws IOException {
    return client
        .call(TestRequests.createMetadata("auth"), version, MetadataResponseData.class)
        .topics()
        .find("auth")
        .partitions()
        .stream()
        .map(partition -> partition.leaderId())
        .toList();
  }
}
