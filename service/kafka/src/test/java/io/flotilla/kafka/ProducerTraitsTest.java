package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createIdempotentBatch;
import static io.flotilla.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.ProducerTraits;
import io.flotilla.kafka.api.ApiLimits;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ProducerTraitsTest {
  @AutoClose
  private final TestServers servers =
      new TestServers(
          TestServers.DEFAULT_OPTIONS.connectionLimits(),
          new ApiLimits(1 << 20, 1 << 20, 1 << 20, 100, /* sequenceGapTimeout= */ Duration.ZERO));

  private final InMemoryCluster cluster = servers.cluster;

  @BeforeEach
  void createTopic() {
    cluster.createTopic("auth", 1);
  }

  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, 11, producer-1, true, true, false",
    "apache-kafka-java, 11, counter-StreamThread-12-producer, true, true, true",
    "librdkafka, 10, counter-StreamThread-12-producer, true, false, false",
    "sarama, 7, sarama, false, false, false",
    ", 7, kafkajs, false, false, false",
    ", 11, flotilla, true, false, false"
  })
  void traitsFollowTheClientLibrary(
      String softwareName,
      int version,
      String clientId,
      boolean uniqueSequences,
      boolean fixedBatches,
      boolean atLeastOnce)
      throws IOException {
    RawClient client = connectClient(softwareName);
    client.clientId = clientId;

    appendBatch(client, version, 0);

    assertThat(cluster.producerTraits)
        .containsExactly(new ProducerTraits(uniqueSequences, fixedBatches, atLeastOnce, false));
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, 10, true", ", 7, true", "apache-kafka-java, 11, false"})
  void onlyTheLowestBatchOfALastingGapIsTheOldest(
      String softwareName, int version, boolean resumable) throws IOException {
    RawClient client = connectClient(softwareName);

    for (int sequence : new int[] {6, 5, 6, 5}) {
      appendBatch(client, version, sequence);
    }

    assertThat(cluster.producerTraits)
        .extracting(ProducerTraits::oldestUnacknowledged)
        .containsExactly(false, false, false, resumable);
  }

  @Test
  void librdkafkaGetsNoAcknowledgmentBehindTheTimeoutOfARequest() throws IOException {
    RawClient client = connectClient("librdkafka");
    cluster.holdAppends = true;
    client.sendRequest(createProduce("auth", 0, createIdempotentBatch(7, 0)).setTimeoutMs(50), 10);
    client.sendRequest(createProduce("auth", 0, createIdempotentBatch(7, 1)), 10);
    assertThat(client.receiveAppendResult().errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    await().until(() -> cluster.getHeldAppendCount() == 2);

    cluster.releaseAppends();

    assertThat(client.receiveAppendResult().errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    assertThat(appendBatch(client, 10, 1)).isEqualTo(1);
  }

  private RawClient connectClient(String softwareName) throws IOException {
    RawClient client = servers.connectClient();
    if (softwareName != null) {
      client.call(
          new ApiVersionsRequestData().setClientSoftwareName(softwareName),
          3,
          ApiVersionsResponseData.class);
    }
    return client;
  }

  /** Returns the base offset. */
  private static long appendBatch(RawClient client, int version, int sequence) throws IOException {
    client.sendRequest(createProduce("auth", 0, createIdempotentBatch(7, sequence)), version);
    return client.receiveAppendResult().baseOffset();
  }
}
