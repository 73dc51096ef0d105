package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static io.flotilla.kafka.TestBatches.createIdempotentBatch;
import static io.flotilla.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.api.ApiLimits;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.LeaderIdAndEpoch;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ProduceTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private final Topic topic = cluster.createTopic("auth", 3);

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11})
  void everyVersionMatchesTheGeneratedClasses(int version) throws IOException {
    cluster.createTopic("refunds", 1);
    cluster.moveLeader(topic.partitionIds()[1], 2);
    ProduceRequestData request = createProduce("auth", 0, createBatch(500));
    TestRequests.addBatch(request, "auth", 1, createBatch(10));
    TestRequests.addBatch(request, "auth", 2, new byte[5]);
    TestRequests.addBatch(request, "refunds", 0, createBatch(10));
    if (version >= 9) {
      request.unknownTaggedFields().add(new RawTaggedField(300, new byte[200]));
    }

    var response = servers.connectClient().call(request, version, ProduceResponseData.class);

    assertThat(response.responses())
        .extracting(TopicProduceResponse::name)
        .containsExactly("auth", "refunds");
    List<PartitionProduceResponse> results =
        response.responses().iterator().next().partitionResponses();
    assertThat(results)
        .extracting(
            PartitionProduceResponse::index,
            ProduceTest::getError,
            PartitionProduceResponse::baseOffset)
        .containsExactly(
            tuple(0, Errors.NONE, 0L),
            tuple(1, Errors.NOT_LEADER_OR_FOLLOWER, -1L),
            tuple(2, Errors.INVALID_RECORD, -1L));
    if (version >= 8) {
      assertThat(results.get(2).errorMessage()).contains("batchBytes=5");
    }
    if (version >= 10) {
      assertThat(results.get(1).currentLeader())
          .isEqualTo(new LeaderIdAndEpoch().setLeaderId(2).setLeaderEpoch(2));
      assertThat(response.nodeEndpoints())
          .extracting(NodeEndpoint::nodeId, NodeEndpoint::port)
          .containsExactly(tuple(2, servers.getPort(2)));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NOT_LEADER, LEADER_NOT_AVAILABLE",
    "UNAVAILABLE, NOT_ENOUGH_REPLICAS",
    "SEQUENCE_GAP, NOT_ENOUGH_REPLICAS",
    "OUTCOME_UNKNOWN, REQUEST_TIMED_OUT",
    "SEQUENCE_CONFLICT, OUT_OF_ORDER_SEQUENCE_NUMBER",
    "INVALID_PRODUCER_EPOCH, INVALID_PRODUCER_EPOCH",
    "UNKNOWN_PRODUCER, UNKNOWN_PRODUCER_ID"
  })
  void failedAppendHasItsCodeAndNoOffset(LogError outcome, Errors expected) throws IOException {
    cluster.appendError = outcome;
    var result = servers.connectClient().appendBatch("auth", 0, createIdempotentBatch(7, 0));
    assertThat(getError(result)).isEqualTo(expected);
    assertThat(result.baseOffset()).isEqualTo(-1);
    assertThat(result.logStartOffset()).isZero();
  }

  @Test
  void overlappingRetryAndItsSuccessorsAreRefusedPermanently() throws IOException {
    RawClient client = servers.connectClient();
    client.appendBatch("auth", 0, encodeValues("none", 0, 1000, "a", "b"));

    assertThat(
            getError(client.appendBatch("auth", 0, encodeValues("none", 0, 1000, "a", "b", "c"))))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(getError(client.appendBatch("auth", 0, encodeValues("none", 3, 1000, "d"))))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void retryWithNewTimestampsIsAcknowledgedOnlyForTheSameRecords(String codec) throws IOException {
    RawClient client = servers.connectClient();
    String value = "x".repeat(50_000);
    client.appendBatch("auth", 0, createBatch(10));
    client.appendBatch("auth", 0, encodeValues(codec, 0, 1000, value + "a", "b"));

    var retry = client.appendBatch("auth", 0, encodeValues(codec, 0, 9_000_000, value + "a", "b"));
    assertThat(getError(retry)).isEqualTo(Errors.NONE);
    assertThat(retry.baseOffset()).isEqualTo(1);
    for (String[] values : new String[][] {{value + "c", "b"}, {value, "ab"}}) {
      var result = client.appendBatch("auth", 0, encodeValues(codec, 0, 1000, values));
      assertThat(getError(result)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      assertThat(result.baseOffset()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, 7, 0, 1",
    "2, 5, 0, 1",
    "2, 3, 0, 0",
    "2, 8, 0, 0",
    "3, 7, 0, 0",
    "2, 7, -1, 1",
    "2, 5, -1, 1",
    "3, 7, -1, 0"
  })
  void onlyAppendsThatCanBeFromKafkajsOrKafkaPythonAreForwarded(
      int apiVersionsVersion, int produceVersion, int producerEpoch, int expectedCount)
      throws IOException {
    RawClient client = servers.connectClient();
    client.call(new ApiVersionsRequestData(), apiVersionsVersion, ApiVersionsResponseData.class);

    client.sendRequest(
        createProduce("auth", 0, TestBatches.createBatchWithEpoch(1, producerEpoch)),
        produceVersion);

    assertThat(client.receiveAppendResult().baseOffset()).isZero();
    assertThat(cluster.redirectPolicies)
        .hasSize(expectedCount)
        .allMatch(policy -> policy.findSwitchingClientKey().isPresent() == (producerEpoch == -1));
  }

  @Test
  void stoppingNodeStoresWhatKafkajsSendsBeforeItSeesTheDisconnection() throws IOException {
    cluster.setFormatVersion(3);
    RawClient client = servers.connectClient();
    client.call(
        createProduce("auth", 0, TestBatches.createBatchWithEpoch(1, 0)),
        7,
        ProduceResponseData.class);
    CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> servers.stopServer(1));
    assertThat(client.readUntilClosed()).isZero();

    client.sendRequest(createProduce("auth", 0, TestBatches.createBatchWithEpoch(1, 0)), 7);
    client.shutDownOutput();

    stop.join();
    assertThat(cluster.getEndOffset(topic.partitionIds()[0])).isEqualTo(2);
  }

  @Test
  void stoppingNodeAnswersRequestsThatKafkajsHasQueued() throws IOException {
    RawClient client = servers.connectClient();
    long answeredSendNanos = System.nanoTime();
    client.call(
        createProduce("auth", 0, TestBatches.createBatchWithEpoch(1, 0)),
        7,
        ProduceResponseData.class);
    CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> servers.stopServer(1));

    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < 1_000_000_000L) {
      long sendNanos = System.nanoTime();
      client.sendRequest(createProduce("auth", 0, TestBatches.createBatchWithEpoch(1, 0)), 7);
      try {
        assertThat(getError(client.receiveAppendResult())).isEqualTo(Errors.NONE);
      } catch (EOFException _) {
        // A paused client counts as idle.
        assertThat(Duration.ofNanos(System.nanoTime() - answeredSendNanos))
            .as("the time since the last answered request")
            .isGreaterThanOrEqualTo(Duration.ofMillis(500));
        break;
      }
      answeredSendNanos = sendNanos;
    }

    assertThat(client.readUntilClosed()).isZero();
    client.shutDownOutput();
    stop.join();
  }

  @Test
  void kafkajsGetsPermanentErrorAtItsFirstAttempt() throws IOException {
    RawClient client = servers.connectClient();

    client.sendRequest(
        createProduce("auth", 0, encodeValues("none", 1, 1, "x".repeat(2 << 20))), 7);

    assertThat(getError(client.receiveAppendResult())).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void idempotentBatchBehindOthersIsRefusedPermanentlyOnlyAtItsRetry() throws IOException {
    RawClient client = servers.connectClient();
    String value = "x".repeat(2 << 20);
    List<Errors> errors = new ArrayList<>();

    for (int sequence : new int[] {0, 1, 2, 1, 2, 1}) {
      errors.add(getError(client.appendBatch("auth", 0, encodeValues("none", sequence, 1, value))));
    }

    assertThat(errors)
        .containsExactly(
            Errors.MESSAGE_TOO_LARGE,
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.MESSAGE_TOO_LARGE,
            Errors.MESSAGE_TOO_LARGE,
            Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void batchBehindFailedOneIsAcknowledgedOnlyAtItsRetry() throws IOException {
    RawClient client = servers.connectClient();
    client.call(new ApiVersionsRequestData(), 3, ApiVersionsResponseData.class);
    List<byte[]> batches = List.of(createIdempotentBatch(7, 0), createIdempotentBatch(7, 1));
    client.appendBatch("auth", 0, batches.getFirst());
    cluster.holdAppends = true;
    for (byte[] batch : batches) {
      client.sendRequest(createProduce("auth", 0, batch), 10);
    }
    await().until(() -> cluster.getHeldAppendCount() == 2);
    cluster.appendError = LogError.NOT_LEADER;
    cluster.runOnNodeThread(() -> cluster.heldAppends.removeFirst().run());
    cluster.appendError = LogError.NONE;
    cluster.releaseAppends();

    assertThat(getError(client.receiveAppendResult())).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(getError(client.receiveAppendResult())).isEqualTo(Errors.REQUEST_TIMED_OUT);
    client.sendRequest(createProduce("auth", 0, batches.getLast()), 10);
    assertThat(client.receiveAppendResult().baseOffset()).isEqualTo(1);
  }

  @Test
  void sequenceGapBecomesPermanentOnlyWithoutOtherOutcomes() throws IOException {
    var limits =
        new ApiLimits(1 << 20, 1 << 20, 1 << 20, 100, /* sequenceGapTimeout= */ Duration.ZERO);
    try (var zeroTimeoutServers =
        new TestServers(TestServers.DEFAULT_OPTIONS.connectionLimits(), limits)) {
      zeroTimeoutServers.cluster.createTopic("auth", 1);
      RawClient client = zeroTimeoutServers.connectClient();
      List<Errors> errors = new ArrayList<>();
      for (int sequence : new int[] {5, 0, 5, 5}) {
        errors.add(getError(client.appendBatch("auth", 0, createIdempotentBatch(7, sequence))));
      }
      assertThat(errors)
          .containsExactly(
              Errors.NOT_ENOUGH_REPLICAS,
              Errors.NONE,
              Errors.NOT_ENOUGH_REPLICAS,
              Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
  }

  @Test
  void sequenceGapIsNotFatalForLibrdkafka() throws IOException {
    var limits =
        new ApiLimits(1 << 20, 1 << 20, 1 << 20, 100, /* sequenceGapTimeout= */ Duration.ZERO);
    try (var zeroTimeoutServers =
        new TestServers(TestServers.DEFAULT_OPTIONS.connectionLimits(), limits)) {
      zeroTimeoutServers.cluster.createTopic("auth", 1);
      RawClient client = zeroTimeoutServers.connectClient();
      client.call(
          new ApiVersionsRequestData().setClientSoftwareName("librdkafka"),
          3,
          ApiVersionsResponseData.class);
      List<Errors> errors = new ArrayList<>();
      for (int sequence : new int[] {5, 5, 5, 0, 5}) {
        errors.add(getError(client.appendBatch("auth", 0, createIdempotentBatch(7, sequence))));
      }
      assertThat(errors)
          .containsExactly(
              Errors.NOT_ENOUGH_REPLICAS,
              Errors.NOT_ENOUGH_REPLICAS,
              Errors.UNKNOWN_SERVER_ERROR,
              Errors.NONE,
              Errors.UNKNOWN_PRODUCER_ID);
    }
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN_PRODUCER", "POSSIBLE_DUPLICATE"})
  void unidentifiedBatchOfLibrdkafkaFailsAsPossiblyPersisted(LogError outcome) throws IOException {
    cluster.appendError = outcome;
    RawClient client = servers.connectClient();
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName("librdkafka"),
        3,
        ApiVersionsResponseData.class);

    assertThat(client.appendBatch("auth", 0, createIdempotentBatch(7, 1)).errorCode())
        .as("RD_KAFKA_RESP_ERR__MSG_TIMED_OUT")
        .isEqualTo((short) -192);
  }

  /** Either change means that the batch can have failed at another node. */
  @ParameterizedTest
  @CsvSource({
    "false, 0, UNKNOWN_PRODUCER_ID",
    "true, 0, NOT_ENOUGH_REPLICAS",
    "false, 1, NOT_ENOUGH_REPLICAS"
  })
  void librdkafkaGetsNoUnknownProducerIdAfterChangeOfLeaderOrEpoch(
      boolean changesLeader, short producerEpoch, Errors expectedError) throws IOException {
    int partitionId = cluster.createTopic("recreated", 1).partitionIds()[0];
    RawClient client = servers.connectClient();
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName("librdkafka"),
        3,
        ApiVersionsResponseData.class);
    assertThat(getError(client.appendBatch("recreated", 0, createIdempotentBatch(7, 0))))
        .isEqualTo(Errors.NONE);
    if (changesLeader) {
      cluster.moveLeader(partitionId, 2);
    }
    cluster.createTopic("recreated", 1);
    byte[] batch =
        TestBatches.copyBytes(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, producerEpoch, 1, new SimpleRecord(new byte[10])));

    assertThat(getError(client.appendBatch("recreated", 0, batch))).isEqualTo(expectedError);
  }

  /** The client can have sent the batch to node 2, which has redirected it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void librdkafkaGetsNoUnknownProducerIdIfRecreatedTopicHadAnotherLeader(boolean recreatesTwice)
      throws IOException {
    cluster.createTopic("recreated", 1);
    RawClient client = servers.connectClient();
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName("librdkafka"),
        3,
        ApiVersionsResponseData.class);
    assertThat(getError(client.appendBatch("recreated", 0, createIdempotentBatch(7, 0))))
        .isEqualTo(Errors.NONE);
    int partitionId = cluster.createTopic("recreated", 1).partitionIds()[0];
    cluster.moveLeader(partitionId, 2);
    if (recreatesTwice) {
      cluster.createTopic("recreated", 1);
    } else {
      cluster.moveLeader(partitionId, 1);
      cluster.runOnNodeThread(cluster::publishView);
    }

    assertThat(getError(client.appendBatch("recreated", 0, createIdempotentBatch(7, 1))))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void responsesKeepRequestOrderWhenAppendsCompleteInReverse() throws IOException {
    cluster.holdAppends = true;
    RawClient client = servers.connectClient();
    for (int i = 0; i < 10; i++) {
      client.sendRequest(createProduce("auth", 0, createBatch(10)), 11);
      client.sendRequest(TestRequests.createMetadata("auth"), 12);
    }
    await().until(() -> cluster.getHeldAppendCount() == 10);
    for (int i = 0; i < 10; i++) {
      cluster.runOnNodeThread(() -> cluster.heldAppends.removeLast().run());
    }
    for (int i = 0; i < 10; i++) {
      assertThat(client.receiveAppendResult().baseOffset()).isEqualTo(9 - i);
      assertThat(client.receiveResponse(MetadataResponseData.class).topics()).hasSize(1);
    }
  }

  @Test
  void slowValidationAndTopicRefreshDoNotReorderAppends() throws IOException {
    cluster.createUnpublishedTopic("new", 1);
    RawClient client = servers.connectClient();
    List<byte[]> batches =
        List.of(
            createBatch(10),
            createBatch("zstd", new byte[20 << 20]),
            createBatch(10),
            createBatch(900_000));
    var requests = new ByteArrayOutputStream();
    for (int i = 0; i < 12; i++) {
      requests.writeBytes(client.prepareRequest(createProduce("new", 0, batches.get(i % 4)), 11));
    }
    client.sendBytes(requests.toByteArray());
    for (int i = 0; i < 12; i++) {
      assertThat(client.receiveAppendResult().baseOffset()).isEqualTo(i);
    }
  }

  @Test
  void requestSplitIntoSingleBytesIsServed() throws IOException {
    RawClient client = servers.connectClient();
    for (byte next : client.prepareRequest(createProduce("auth", 0, createBatch(100)), 9)) {
      client.sendBytes(new byte[] {next});
    }
    assertThat(client.receiveAppendResult().baseOffset()).isZero();
  }

  @Test
  void acksZeroIsStoredWithoutResponseEvenIfTheClientClosesAtOnce() throws IOException {
    RawClient client = servers.connectClient();
    for (int i = 0; i < 10; i++) {
      client.sendRequest(
          createProduce("auth", 0, createBatch(i % 2 * 400_000)).setAcks((short) 0), 11);
    }
    client.shutDownOutput();
    assertThat(client.readUntilClosed()).isZero();
    assertThat(cluster.getEndOffset(topic.partitionIds()[0])).isEqualTo(10);
  }

  @Test
  void failureWithAcksZeroClosesTheConnection() throws IOException {
    cluster.moveLeader(topic.partitionIds()[0], 2);
    RawClient client = servers.connectClient();
    client.sendRequest(createProduce("auth", 0, createBatch(10)).setAcks((short) 0), 11);
    assertThat(client.readUntilClosed()).isZero();
  }

  @Test
  void unsupportedRequestsAreRefusedAndTakeNoOffset() throws IOException {
    RawClient client = servers.connectClient();
    client.sendRequest(createProduce("auth", 0, createBatch(10)).setTransactionalId("t"), 11);
    assertThat(getError(client.receiveAppendResult()))
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    client.sendRequest(createProduce("auth", 0, createBatch(10)).setAcks((short) 2), 11);
    assertThat(getError(client.receiveAppendResult())).isEqualTo(Errors.INVALID_REQUIRED_ACKS);
    client.sendRequest(createProduce("auth", 0, createBatch("zstd", new byte[10])), 6);
    assertThat(getError(client.receiveAppendResult()))
        .isEqualTo(Errors.UNSUPPORTED_COMPRESSION_TYPE);
    assertThat(getError(client.appendBatch("auth", 0, createBatch(2 << 20))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(getError(client.appendBatch("auth", 0, createBatch("zstd", new byte[65 << 20]))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
    var initialization = new InitProducerIdRequestData().setTransactionalId("t");
    assertThat(client.call(initialization, 4, InitProducerIdResponseData.class).errorCode())
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());

    assertThat(client.appendBatch("auth", 0, createBatch(10)).baseOffset()).isZero();
  }

  @Test
  void partitionIsUnknownOnlyAfterTheCatalogConfirmedIt() throws IOException {
    RawClient client = servers.connectClient();
    cluster.catalogAvailable = false;
    assertThat(getError(client.appendBatch("absent", 0, createBatch(10))))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    cluster.catalogAvailable = true;
    assertThat(getError(client.appendBatch("absent", 0, createBatch(10))))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(getError(client.appendBatch("auth", 3, createBatch(10))))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(getError(client.appendBatch("auth", -1, createBatch(10))))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  private static Errors getError(ProduceResponseData.PartitionProduceResponse result) {
    return Errors.forCode(result.errorCode());
  }

  @Test
  void requestIsAnsweredAsOutcomeUnknownAfterItsTimeout() throws IOException {
    RawClient client = servers.connectClient();
    cluster.holdAppends = true;
    for (int timeoutMillis : new int[] {50, 150, 120_000}) {
      client.sendRequest(
          TestRequests.createProduce("auth", 0, TestBatches.createBatch(10))
              .setTimeoutMs(timeoutMillis),
          11);
    }
    for (int timeoutMillis : new int[] {50, 150}) {
      var result = client.receiveAppendResult();
      assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.REQUEST_TIMED_OUT);
      assertThat(result.baseOffset()).isEqualTo(-1);
      assertThat(result.errorMessage()).endsWith("timeoutMs=" + timeoutMillis);
    }
    cluster.releaseAppends();
    // The late outcomes of the first two requests produce no second response.
    assertThat(client.receiveAppendResult().baseOffset()).isEqualTo(2);
  }

  /** Returns a batch of producer 7 whose timestamps are the multiples of {@code stepMillis}. */
  private static byte[] encodeValues(
      String codec, int baseSequence, long stepMillis, String... values) {
    var records = new SimpleRecord[values.length];
    Arrays.setAll(
        records,
        i -> new SimpleRecord((i + 1) * stepMillis, values[i].getBytes(StandardCharsets.UTF_8)));
    return TestBatches.copyBytes(
        MemoryRecords.withIdempotentRecords(
            Compression.of(codec).build(), 7, (short) 0, baseSequence, records));
  }
}
