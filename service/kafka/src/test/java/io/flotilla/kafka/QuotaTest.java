package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.Topic;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.quota.QuotaEntity;
import io.flotilla.common.quota.QuotaKey;
import io.flotilla.common.security.AccessPolicy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class QuotaTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final Topic topic = servers.cluster.createTopic("auth", 2);

  @Test
  void producerWaitsForItsDebtAlsoAfterReconnecting() throws IOException {
    setQuota("test", QuotaKey.PRODUCER_BYTE_RATE, 100);
    RawClient client = servers.connectClient();
    var produce = TestRequests.createProduce("auth", 0, createBatch(100_000));
    await().until(() -> client.call(produce, 11, ProduceResponseData.class).throttleTimeMs() > 0);
    client.close();

    RawClient successor = servers.connectClient();
    successor.call(TestRequests.createMetadata("auth"), 12, MetadataResponseData.class);
    successor.sendRequest(produce, 11);
    assertThat(servers.connectClient("other").appendBatch("auth", 1, createBatch(10)).errorCode())
        .isZero();
    await().during(Duration.ofMillis(300)).until(() -> !successor.hasInput());

    servers.cluster.setAccessPolicy(AccessPolicy.EMPTY);
    assertThat(successor.receiveResponse(ProduceResponseData.class).throttleTimeMs()).isZero();
  }

  /** The FIN is behind a full receive buffer if the client has sent many requests. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void abandonedRequestsUseNoQuota(int requestCount) throws Exception {
    RawClient client = sendThrottledRequests(requestCount, (short) -1);
    client.close();
    RawClient successor = servers.connectClient();
    // After this response, the event loop has polled the closed connection.
    successor.call(TestRequests.createMetadata("auth"), 12, MetadataResponseData.class);
    successor.sendRequest(TestRequests.createProduce("auth", 0, createBatch(10)), 11);
    servers.cluster.setAccessPolicy(AccessPolicy.EMPTY);
    assertThat(successor.receiveAppendResult().errorCode()).isZero();
    await().until(() -> servers.listClientUsage().getFirst().connectionCount() == 1);
    assertThat(servers.cluster.getEndOffset(topic.partitionIds()[1])).isZero();
  }

  @Test
  void waitingClientGetsTheResponsesOfItsThrottledRequests() throws Exception {
    RawClient client = sendThrottledRequests(100, (short) -1);
    servers.cluster.setAccessPolicy(AccessPolicy.EMPTY);
    for (int offset = 0; offset < 100; offset++) {
      assertThat(client.receiveAppendResult().baseOffset()).isEqualTo(offset);
    }
  }

  @Test
  void throttledRequestsWithoutAcksOutliveTheirConnection() throws Exception {
    sendThrottledRequests(3, (short) 0).close();
    servers.cluster.setAccessPolicy(AccessPolicy.EMPTY);
    await().until(() -> servers.cluster.getEndOffset(topic.partitionIds()[1]) == 3);
  }

  /** Returns a client whose requests for partition 1 have waited for its quota. */
  private RawClient sendThrottledRequests(int requestCount, short acks) throws Exception {
    setQuota("test", QuotaKey.PRODUCER_BYTE_RATE, 100);
    RawClient client = servers.connectClient();
    var produce = TestRequests.createProduce("auth", 0, createBatch(100_000));
    await().until(() -> client.call(produce, 11, ProduceResponseData.class).throttleTimeMs() > 0);
    var requests = new ByteArrayOutputStream();
    var request = TestRequests.createProduce("auth", 1, createBatch(10_000)).setAcks(acks);
    for (int i = 0; i < requestCount; i++) {
      // The socket buffers hold three requests, so only later ones can block.
      if (i < 3) {
        client.sendRequest(request, 11);
      } else {
        requests.write(client.prepareRequest(request, 11));
      }
    }
    client.sendInBackground(requests.toByteArray());
    // After this response, the first request is waiting for the quota.
    servers
        .connectClient("other")
        .call(TestRequests.createMetadata("auth"), 12, MetadataResponseData.class);
    await().during(Duration.ofSeconds(1)).until(() -> !client.hasInput());
    return client;
  }

  @Test
  void refusedBatchesDoNotCountAsProducedBytes() throws IOException {
    servers.connectClient("accepted").appendBatch("auth", 0, createBatch(10));
    servers.connectClient("refused").appendBatch("auth", 2, createBatch(1_000));
    assertThat(servers.listClientUsage())
        .extracting(usage -> usage.client().clientId(), usage -> usage.producedBytesPerSecond() > 0)
        .containsExactly(tuple("accepted", true), tuple("refused", false));
  }

  @Test
  void fetchReportsItsThrottleTime() throws IOException {
    setQuota("*", QuotaKey.CONSUMER_BYTE_RATE, 100);
    RawClient client = servers.connectClient();
    client.appendBatch("auth", 0, createBatch(100_000));
    var fetch = TestRequests.createFetch(topic, 0, 0);
    await().until(() -> client.call(fetch, 16, FetchResponseData.class).throttleTimeMs() > 900_000);
    assertThat(client.appendBatch("auth", 0, createBatch(10)).errorCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"REQUEST_RATE, 2", "REQUEST_PERCENTAGE, 0.01"})
  void requestsOfAnyApiAreThrottled(QuotaKey key, double value) throws IOException {
    setQuota("test", key, value);
    RawClient client = servers.connectClient();
    var metadata = TestRequests.createMetadata("auth");
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> client.call(metadata, 12, MetadataResponseData.class).throttleTimeMs() > 0);
  }

  @Test
  void javaProducerKeepsToItsQuota() throws Exception {
    setQuota("limited", QuotaKey.PRODUCER_BYTE_RATE, 200_000);
    var config = servers.createClientConfig(Map.of("client.id", "limited"));
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      long startNanos = System.nanoTime();
      int recordCount = 0;
      // A paused producer falls below its quota, and needs more records to be throttled.
      for (; recordCount < 80 || !isThrottled(producer); recordCount++) {
        producer.send(new ProducerRecord<>("auth", 0, null, new byte[10_000])).get();
        Thread.sleep(recordCount == 0 ? 200 : 0);
        // The quota admits a record per 50 ms, after a burst of at most 24.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(Duration.ofMillis(50).multipliedBy(recordCount + 1 - 24));
      }
    }
  }

  private static boolean isThrottled(KafkaProducer<?, ?> producer) {
    return producer.metrics().entrySet().stream()
        .filter(entry -> entry.getKey().name().equals("produce-throttle-time-max"))
        .anyMatch(entry -> (double) entry.getValue().metricValue() > 0);
  }

  @Test
  void adminClientAltersAndDescribesQuotas() throws Exception {
    var alice = new ClientQuotaEntity(Map.of("user", "alice"));
    var aliceApp = new ClientQuotaEntity(Map.of("user", "alice", "client-id", "app"));
    var defaultId = new ClientQuotaEntity(Collections.singletonMap("client-id", null));
    try (Admin admin = Admin.create(servers.createClientConfig(Map.of()))) {
      alterQuota(admin, alice, "producer_byte_rate", 1000.0);
      alterQuota(admin, aliceApp, "request_percentage", 12.5);
      alterQuota(admin, defaultId, "consumer_byte_rate", 2000.0);
      var byUser = List.of(ClientQuotaFilterComponent.ofEntity("user", "alice"));
      assertThat(describeQuotas(admin, ClientQuotaFilter.containsOnly(byUser)))
          .isEqualTo(Map.of(alice, Map.of("producer_byte_rate", 1000.0)));
      assertThat(describeQuotas(admin, ClientQuotaFilter.contains(byUser)))
          .containsOnlyKeys(alice, aliceApp);
      var byDefault = List.of(ClientQuotaFilterComponent.ofDefaultEntity("client-id"));
      assertThat(describeQuotas(admin, ClientQuotaFilter.contains(byDefault)))
          .containsOnlyKeys(defaultId);
      for (String address : List.of("192.0.2.255", "::1")) {
        var entity = new ClientQuotaEntity(Map.of("ip", address));
        alterQuota(admin, entity, "request_rate", 5.0);
        var byAddress = List.of(ClientQuotaFilterComponent.ofEntity("ip", address));
        assertThat(describeQuotas(admin, ClientQuotaFilter.contains(byAddress))).hasSize(1);
        alterQuota(admin, entity, "request_rate", null);
      }
      alterQuota(admin, alice, "producer_byte_rate", null);
      assertThat(describeQuotas(admin, ClientQuotaFilter.all()))
          .containsOnlyKeys(aliceApp, defaultId);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "user, alice, producer_byte_rate, 0, 'but is 0.0'",
    "user, alice, producer_byte_rate, NaN, 'but is NaN'",
    "user, alice, controller_mutation_rate, 1, controller_mutation_rate",
    "user, *, producer_byte_rate, 1, 'default entity'",
    "ip, example, producer_byte_rate, 1, 'IP address'",
    "group, a, producer_byte_rate, 1, group"
  })
  void invalidAlterationNamesItsCause(
      String type, String name, String key, double value, String expectedText) {
    try (Admin admin = Admin.create(servers.createClientConfig(Map.of()))) {
      var entity = new ClientQuotaEntity(Map.of(type, name));
      assertThatThrownBy(() -> alterQuota(admin, entity, key, value))
          .hasCauseInstanceOf(InvalidRequestException.class)
          .hasMessageContaining(expectedText);
    }
    assertThat(servers.cluster.getView().findAccessPolicy().getQuotas()).isEmpty();
  }

  private void setQuota(String clientId, QuotaKey key, double value) {
    servers.cluster.setAccessPolicy(
        AccessPolicy.EMPTY.withChangedQuotas(
            List.of(new Quota(new QuotaEntity("", clientId, ""), key, value))));
  }

  private static void alterQuota(Admin admin, ClientQuotaEntity entity, String key, Double value)
      throws Exception {
    var operations = List.of(new ClientQuotaAlteration.Op(key, value));
    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, operations))).all().get();
  }

  private static Map<ClientQuotaEntity, Map<String, Double>> describeQuotas(
      Admin admin, ClientQuotaFilter filter) throws Exception {
    return admin.describeClientQuotas(filter).entities().get();
  }
}
