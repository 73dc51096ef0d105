package io.flotilla.kafka;

import static io.flotilla.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.TopicChange;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Until an upgrade is finished, kafkajs gets no retriable error on which its call could succeed
 * without some records.
 */
@Timeout(60)
class KafkajsErrorsTest {
  private static final int PRODUCE_VERSION = 7;

  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    cluster.createTopic("auth", 2);
    cluster.setFormatVersion(3);
    client = servers.connectClient();
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_LEADER", "UNAVAILABLE", "OUTCOME_UNKNOWN"})
  void failureIsPermanentAfterRequestForSeveralPartitions(LogError outcome) throws IOException {
    ProduceRequestData request = createRequest(1, 0);
    TestRequests.addBatch(request, "auth", 1, TestBatches.createBatchWithEpoch(1, 0));
    assertThat(callProduce(request)).containsExactly(Errors.NONE, Errors.NONE);
    cluster.appendError = outcome;

    assertThat(callProduce(createRequest(1, 0))).containsExactly(Errors.UNKNOWN_SERVER_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"0, LEADER_NOT_AVAILABLE", "-1, NONE"})
  void extensionRefusesOnlyClientThatOmitsUnknownPartitions(int producerEpoch, Errors expectedError)
      throws Exception {
    cluster.setFormatVersion(4);
    assertThat(callProduce(createRequest(1, producerEpoch))).containsExactly(Errors.NONE);
    cluster.createTopic("other", 1);
    assertThat(callProduce(createRequest(1, producerEpoch))).containsExactly(Errors.NONE);
    cluster.changeUnpublishedTopic(
        cluster.getView().getTopics().get("auth"), new TopicChange.Extend(3));
    cluster.runOnNodeThread(cluster::publishView);

    assertThat(callProduce(createRequest(1, producerEpoch))).containsExactly(expectedError);

    assertThat(cluster.getEndOffset(0)).isEqualTo(expectedError == Errors.NONE ? 3 : 2);
    Thread.sleep(1_000);
    assertThat(callProduce(createRequest(1, producerEpoch))).containsExactly(Errors.NONE);
    assertThat(cluster.getEndOffset(0)).isEqualTo(expectedError == Errors.NONE ? 4 : 3);
  }

  @Test
  void callsBehindRefreshAreRefusedUntilOneHasNewPartition() throws Exception {
    cluster.setFormatVersion(4);
    assertThat(callProduce(createRequest(1, 0))).containsExactly(Errors.NONE);
    cluster.changeUnpublishedTopic(
        cluster.getView().getTopics().get("auth"), new TopicChange.Extend(3));
    cluster.runOnNodeThread(cluster::publishView);
    client.call(TestRequests.createMetadata("auth"), 6, MetadataResponseData.class);

    assertThat(callProduce(createRequest(1, 0))).containsExactly(Errors.LEADER_NOT_AVAILABLE);

    Thread.sleep(1_000);
    assertThat(callProduce(createProduce("auth", 2, TestBatches.createBatchWithEpoch(1, 0))))
        .containsExactly(Errors.NONE);
    assertThat(cluster.getEndOffset(0)).isOne();
  }

  @Test
  void requestWithoutPartitionsDoesNotSucceed() throws IOException {
    client.sendRequest(new ProduceRequestData().setAcks((short) -1), PRODUCE_VERSION);

    assertThat(client.readUntilClosed()).isZero();
  }

  /** kafka-python, Sarama and the Java client send the epoch -1. */
  @ParameterizedTest
  @CsvSource({
    "2, 0, 3, UNKNOWN_SERVER_ERROR",
    "1, 0, 3, NOT_ENOUGH_REPLICAS",
    "2, -1, 3, NOT_ENOUGH_REPLICAS",
    "2, 0, 4, NOT_ENOUGH_REPLICAS"
  })
  void failureIsPermanentOnlyForSeveralRecordsOfKafkajsWithRealLeaders(
      int recordCount, int producerEpoch, int formatVersion, Errors expectedError)
      throws IOException {
    cluster.appendError = LogError.UNAVAILABLE;
    cluster.setFormatVersion(formatVersion);

    assertThat(callProduce(createRequest(recordCount, producerEpoch)))
        .containsExactly(expectedError);
  }

  @Test
  void timeoutOfRequestIsPermanent() throws IOException {
    assertThat(callProduce(createRequest(2, 0))).containsExactly(Errors.NONE);
    cluster.holdAppends = true;

    assertThat(callProduce(createRequest(2, 0).setTimeoutMs(50)))
        .containsExactly(Errors.UNKNOWN_SERVER_ERROR);
    cluster.releaseAppends();
  }

  @Test
  void failureStaysPermanentUntilTheClientHasItsSingleLeader() throws IOException {
    assertThat(callProduce(createRequest(2, 0))).containsExactly(Errors.NONE);
    cluster.setFormatVersion(4);
    cluster.appendError = LogError.UNAVAILABLE;
    assertThat(callProduce(createRequest(2, 0))).containsExactly(Errors.UNKNOWN_SERVER_ERROR);

    client.call(TestRequests.createMetadata("auth"), 6, MetadataResponseData.class);

    assertThat(callProduce(createRequest(2, 0))).containsExactly(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void unknownPartitionStaysRetriable() throws IOException {
    assertThat(callProduce(createProduce("auth", 2, TestBatches.createBatchWithEpoch(2, 0))))
        .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  private List<Errors> callProduce(ProduceRequestData request) throws IOException {
    return client.call(request, PRODUCE_VERSION, ProduceResponseData.class).responses().stream()
        .flatMap(topic -> topic.partitionResponses().stream())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }

  private static ProduceRequestData createRequest(int recordCount, int producerEpoch) {
    return createProduce("auth", 0, TestBatches.createBatchWithEpoch(recordCount, producerEpoch));
  }
}
