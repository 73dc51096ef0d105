package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static io.flotilla.kafka.TestRequests.createFetch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.Topic;
import io.flotilla.kafka.api.ApiLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FetchTest {
  private static final int MAX_SESSION_PARTITION_COUNT = 4;
  private static final int MAX_FETCH_BYTES = 1 << 20;

  @AutoClose
  private final TestServers servers =
      new TestServers(
          TestServers.DEFAULT_OPTIONS.connectionLimits(),
          new ApiLimits(
              1 << 20,
              1 << 20,
              MAX_FETCH_BYTES,
              MAX_SESSION_PARTITION_COUNT,
              Duration.ofSeconds(5)));

  private final InMemoryCluster cluster = servers.cluster;
  private final Topic topic = cluster.createTopic("auth", 6);
  private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = servers.connectClient();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
  void everyVersionReturnsBatchesHintsAndErrors(int version) throws IOException {
    byte[] batch = createBatch(100);
    client.appendBatch("auth", 0, batch);
    cluster.moveLeader(topic.partitionIds()[1], 2);

    var response =
        client.call(createFetch(topic, 0, 0, 1, 2, 99), version, FetchResponseData.class);

    Map<Integer, PartitionData> partitions = indexPartitions(response);
    assertThat(partitions).containsOnlyKeys(0, 1, 2, 99);
    assertThat(partitions.get(0).records().sizeInBytes()).isEqualTo(batch.length);
    assertThat(partitions.get(0).highWatermark()).isOne();
    assertThat(partitions.get(0).lastStableOffset()).isOne();
    assertThat(partitions.get(1).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(partitions.get(1).currentLeader().leaderId()).isEqualTo(version >= 12 ? 2 : -1);
    assertThat(response.nodeEndpoints()).hasSize(version >= 16 ? 1 : 0);
    assertThat(partitions.get(99).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(response.sessionId()).isZero();
    await().until(() -> cluster.getOpenReaderCount() == 0);
  }

  @Test
  void sessionReusesOneReaderAndReportsOnlyChanges() throws IOException {
    FetchResponseData full = callFetch(createFetch(topic, 0, 0, 1, 2).setSessionEpoch(0));
    assertThat(indexPartitions(full)).containsOnlyKeys(0, 1, 2);
    int sessionId = full.sessionId();

    client.sendRequest(
        createFetch(topic, 0).setSessionId(sessionId).setSessionEpoch(1).setMaxWaitMs(20_000), 16);
    servers.connectClient().appendBatch("auth", 1, createBatch(10));
    assertThat(indexPartitions(client.receiveResponse(FetchResponseData.class)))
        .containsOnlyKeys(1);

    client.appendBatch("auth", 2, createBatch(10));
    var forgotten =
        new FetchRequestData.ForgottenTopic()
            .setTopicId(TestRequests.getTopicId(topic))
            .setPartitions(List.of(2));
    FetchResponseData afterChanges =
        callFetch(
            createFetch(topic, 1, 1)
                .setForgottenTopicsData(List.of(forgotten))
                .setSessionId(sessionId)
                .setSessionEpoch(2));
    assertThat(afterChanges.responses()).isEmpty();
    assertThat(afterChanges.sessionId()).isEqualTo(sessionId);
    assertThat(cluster.openedReaderCount).hasValue(1);

    assertThat(callFetch(createFetch(topic, 0).setSessionId(sessionId)).sessionId()).isZero();
    await().until(() -> cluster.getOpenReaderCount() == 0);
  }

  @Test
  void partitionThatDidNotFitIsReadFirstByTheNextSessionlessFetch() throws IOException {
    byte[] largeBatch = createBatch(1_000_000);
    client.appendBatch("auth", 0, createBatch(100_000));
    client.appendBatch("auth", 1, largeBatch);
    FetchRequestData fetch = createFetch(topic, 0, 0, 1);

    assertThat(indexPartitions(callFetch(fetch)).get(1).records().sizeInBytes()).isZero();
    assertThat(indexPartitions(callFetch(fetch)).get(1).records().sizeInBytes())
        .isEqualTo(largeBatch.length);
    assertThat(indexPartitions(callFetch(fetch)).get(0).records().sizeInBytes()).isPositive();
  }

  @Test
  void wrongEpochEndsTheSession() throws IOException {
    int sessionId = callFetch(createFetch(topic, 0, 0).setSessionEpoch(0)).sessionId();
    assertThat(
            callFetch(createFetch(topic, 0).setSessionId(sessionId).setSessionEpoch(2)).errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
    assertThat(
            callFetch(createFetch(topic, 0).setSessionId(sessionId).setSessionEpoch(1)).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
  }

  @Test
  void sessionsBeyondThePartitionLimitBecomeSessionless() throws IOException {
    int sessionId = callFetch(createFetch(topic, 0, 0, 1, 2).setSessionEpoch(0)).sessionId();
    RawClient second = servers.connectClient();
    FetchRequestData twoPartitions = createFetch(topic, 0, 3, 4).setSessionEpoch(0);
    FetchResponseData sessionless = second.call(twoPartitions, 16, FetchResponseData.class);
    assertThat(sessionless.sessionId()).isZero();
    assertThat(indexPartitions(sessionless)).containsOnlyKeys(3, 4);

    assertThat(
            callFetch(createFetch(topic, 0, 3, 4).setSessionId(sessionId).setSessionEpoch(1))
                .errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(second.call(twoPartitions, 16, FetchResponseData.class).sessionId()).isNotZero();
  }

  @Test
  void disconnectionDuringAPollClosesTheReader() throws IOException {
    client.sendRequest(createFetch(topic, 0, 0).setSessionEpoch(0).setMaxWaitMs(30_000), 16);
    await().until(() -> cluster.getOpenReaderCount() == 1);
    client.close();
    await().until(() -> cluster.getOpenReaderCount() == 0);
  }

  @Test
  void responseSizeGrowsForAHistoryReaderUpToTheLimit() throws IOException {
    for (int i = 0; i < 100; i++) {
      client.appendBatch("auth", 0, createBatch(50_000));
    }
    int firstBytes = fetchHistoryBytes();
    assertThat(firstBytes).isLessThan(MAX_FETCH_BYTES / 4);
    int responseBytes = fetchHistoryBytes();
    assertThat(responseBytes).isBetween(firstBytes + 1, MAX_FETCH_BYTES);
    // The limit is MAX_FETCH_BYTES after a poll and round trip of under 20 ms, and a multiple of
    // it after a longer one (FetchAllowanceTest).
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    do {
      int maxGrownBytes = 4 * responseBytes;
      responseBytes = fetchHistoryBytes();
      int factor = Math.ceilDiv(responseBytes, MAX_FETCH_BYTES);
      assertThat(factor).isBetween(1, 4);
      assertThat(responseBytes)
          .isGreaterThanOrEqualTo(Math.min(factor * MAX_FETCH_BYTES, maxGrownBytes) - 51_000);
    } while (responseBytes > MAX_FETCH_BYTES && System.nanoTime() < deadlineNanos);
    assertThat(responseBytes).isLessThanOrEqualTo(MAX_FETCH_BYTES);
  }

  private int fetchHistoryBytes() throws IOException {
    return fetchFirstPartition(createFetch(topic, 0, 0)).records().sizeInBytes();
  }

  @Test
  void epochAndOffsetErrorsHaveTheirCodes() throws IOException {
    FetchRequestData request = createFetch(topic, 1, 0);
    assertThat(fetchFirstPartition(request).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(0);
    PartitionData fenced = fetchFirstPartition(request);
    assertThat(fenced.errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(fenced.currentLeader().leaderEpoch()).isOne();
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(2);
    assertThat(fetchFirstPartition(request).errorCode())
        .isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
  }

  @Test
  void topicIdIsUnknownOnlyAfterTheCatalogConfirmedIt() throws IOException {
    FetchRequestData request =
        createFetch(new Topic("absent", UUID.randomUUID(), new int[0]), 0, 0);
    assertThat(fetchFirstPartition(request).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
    cluster.catalogAvailable = false;
    assertThat(fetchFirstPartition(request).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void zstdIsServedInVersionsThatPredateIt() throws IOException {
    client.appendBatch("auth", 0, createBatch("zstd", new byte[10]));
    var response = client.call(createFetch(topic, 0, 0), 9, FetchResponseData.class);
    assertThat(indexPartitions(response).get(0).errorCode()).isZero();
    assertThat(indexPartitions(response).get(0).records().sizeInBytes()).isPositive();
  }

  private FetchResponseData callFetch(FetchRequestData request) throws IOException {
    return client.call(request, 16, FetchResponseData.class);
  }

  private PartitionData fetchFirstPartition(FetchRequestData request) throws IOException {
    return indexPartitions(callFetch(request)).get(0);
  }

  private static Map<Integer, PartitionData> indexPartitions(FetchResponseData response) {
    return response.responses().stream()
        .flatMap(topicResponse -> topicResponse.partitions().stream())
        .collect(Collectors.toMap(PartitionData::partitionIndex, partition -> partition));
  }
}
