package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static io.flotilla.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.Topic;
import io.flotilla.kafka.network.ConnectionLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class BackpressureTest {
  private static final int MIB = 1 << 20;
  private static final int MAX_CONNECTION_COUNT = 20;
  private static final int MAX_PENDING_REQUEST_COUNT = 8;
  private static final int MAX_PENDING_BYTES = MIB;
  private static final int BUDGET_BYTES = 2 * MIB;

  /** Exceeds a pause of the test's process, which the server would take for a stalled client. */
  private static final Duration SHORT_STALL_TIMEOUT = Duration.ofSeconds(4);

  @AutoClose private TestServers servers;
  private InMemoryCluster cluster;
  private Topic topic;

  @BeforeEach
  void startServers() throws IOException {
    restartServers(/* stallTimeout= */ Duration.ofHours(1));
  }

  private void restartServers(Duration stallTimeout) throws IOException {
    if (servers != null) {
      servers.close();
    }
    servers =
        new TestServers(
            new ConnectionLimits(
                MAX_CONNECTION_COUNT,
                /* maxConnectionCountPerAddress= */ MAX_CONNECTION_COUNT,
                /* maxRequestBytes= */ 4 * MIB,
                MAX_PENDING_REQUEST_COUNT,
                MAX_PENDING_BYTES,
                BUDGET_BYTES,
                /* minAppendWindowBytes= */ BUDGET_BYTES,
                stallTimeout),
            TestServers.DEFAULT_OPTIONS.apiLimits());
    cluster = servers.cluster;
    topic = cluster.createTopic("auth", 2);
  }

  @ParameterizedTest(name = "clientCount={0} valueBytes={2} clientIdCount={5}")
  @CsvSource({
    // The limit is the request count, the bytes of the connection, the client's half of the
    // budget, and the budget of the server.
    "1, 50, 10, 8, 8, 1",
    "1, 50, 300000, 4, 4, 1",
    "8, 6, 300000, 4, 4, 1",
    "8, 6, 300000, 7, 15, 8"
  })
  void appendsWaitInTheSocketAtEachLimit(
      int clientCount,
      int requestCount,
      int valueBytes,
      int minHeldCount,
      int maxHeldCount,
      int clientIdCount)
      throws IOException {
    cluster.holdAppends = true;
    List<RawClient> clients = new ArrayList<>();
    for (int i = 0; i < clientCount; i++) {
      ApiMessage request = createProduce("auth", 0, createBatch(valueBytes));
      RawClient client = servers.connectClient("client-" + i % clientIdCount);
      clients.add(startRequests(client, request, 11, requestCount));
    }
    await()
        .during(Duration.ofMillis(300))
        .untilAsserted(
            () -> assertThat(cluster.getHeldAppendCount()).isBetween(minHeldCount, maxHeldCount));

    cluster.releaseAppends();

    for (RawClient client : clients) {
      for (int i = 0; i < requestCount; i++) {
        assertThat(client.receiveAppendResult().errorCode()).isZero();
      }
    }
    assertThat(cluster.getEndOffset(topic.partitionIds()[0]))
        .isEqualTo((long) clientCount * requestCount);
  }

  @Test
  void clientThatDoesNotReadIsPausedAndLosesNothing() throws IOException {
    RawClient otherClient = servers.connectClient();
    otherClient.appendBatch("auth", 0, createBatch(500_000));
    RawClient client = startClient(TestRequests.createFetch(topic, 0, 0), 16, 100);
    await().during(Duration.ofMillis(500)).until(() -> cluster.openedReaderCount.get() < 50);
    assertThat(otherClient.appendBatch("auth", 1, createBatch(10)).baseOffset()).isZero();

    for (int i = 0; i < 100; i++) {
      assertThat(client.receiveResponse(FetchResponseData.class).responses()).hasSize(1);
    }
  }

  @Test
  void clientsThatExhaustTheResponseBudgetAreDisconnected() throws IOException {
    restartServers(SHORT_STALL_TIMEOUT);
    RawClient otherClient = servers.connectClient();
    otherClient.appendBatch("auth", 0, createBatch(MIB - 100));
    FetchRequestData fetch = TestRequests.createFetch(topic, 0, 0);
    List<RawClient> clients =
        List.of(
            startClient(fetch, 16, 100), startClient(fetch, 16, 100), startClient(fetch, 16, 100));

    // A write fails once the server has closed the connection.
    await()
        .atMost(SHORT_STALL_TIMEOUT.multipliedBy(10))
        .until(
            () -> {
              assertThat(otherClient.appendBatch("auth", 1, createBatch(10)).errorCode()).isZero();
              return clients.stream().anyMatch(BackpressureTest::isWriteRefused);
            });

    assertThat(otherClient.call(fetch, 16, FetchResponseData.class).responses()).hasSize(1);
  }

  @Test
  void tailReaderDoesNotWaitForTheResponseBudget() throws IOException {
    Topic backlog = cluster.createTopic("backlog", 2);
    RawClient tailReader = servers.connectClient();
    tailReader.appendBatch("backlog", 0, createBatch(MIB - 100));
    tailReader.appendBatch("backlog", 1, createBatch(10));
    FetchRequestData tailFetch = TestRequests.createFetch(backlog, 0, 1);
    FetchResponseData expected = tailReader.call(tailFetch, 16, FetchResponseData.class);
    for (int clientIndex = 0; clientIndex < 8; clientIndex++) {
      RawClient stalledReader = servers.connectClient();
      for (int i = 0; i < 20; i++) {
        stalledReader.sendRequest(TestRequests.createFetch(backlog, 0, 0), 16);
      }
    }
    var previousCount = new AtomicInteger();
    AtomicInteger readerCount = cluster.openedReaderCount;
    await()
        .during(Duration.ofMillis(500))
        .until(() -> previousCount.getAndSet(readerCount.get()) == readerCount.get());

    assertThat(tailReader.call(tailFetch, 16, FetchResponseData.class)).isEqualTo(expected);
  }

  @Test
  void incompleteRequestIsDisconnectedWhenItExhaustsTheBudget() throws IOException {
    restartServers(SHORT_STALL_TIMEOUT);
    RawClient stalledClient = servers.connectClient();
    stalledClient.sendBytes(ByteBuffer.allocate(100_000).putInt(3 * MIB).array());
    RawClient otherClient = servers.connectClient();
    assertThat(otherClient.appendBatch("auth", 0, createBatch(10)).baseOffset()).isZero();
    assertThat(otherClient.appendBatch("auth", 0, createBatch(900_000)).baseOffset()).isOne();
    assertThat(stalledClient.readUntilClosed()).isZero();
  }

  @Test
  void slowSenderThatExhaustsTheBudgetIsKeptWhileItProgresses() throws Exception {
    restartServers(SHORT_STALL_TIMEOUT);
    RawClient client = servers.connectClient();
    byte[] request = client.prepareRequest(createProduce("auth", 0, createBatch(3 * MIB)), 11);
    for (int start = 0; start < request.length; start += 100_000) {
      client.sendBytes(
          Arrays.copyOfRange(request, start, Math.min(request.length, start + 100_000)));
      Thread.sleep(SHORT_STALL_TIMEOUT.dividedBy(20));
    }
    assertThat(client.receiveAppendResult().errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
  }

  @Test
  void exhaustedShareOfAppendsDelaysNoOtherClientAndNoOtherApi() throws IOException {
    cluster.holdAppends = true;
    for (int i = 0; i < 8; i++) {
      startClient(createProduce("auth", 0, createBatch(300_000)), 11, 6);
    }
    await().during(Duration.ofMillis(300)).until(() -> cluster.getHeldAppendCount() == 4);
    servers
        .connectClient()
        .call(TestRequests.createFetch(topic, 0, 1), 16, FetchResponseData.class);
    servers.connectClient("other").sendRequest(createProduce("auth", 1, createBatch(10)), 11);
    await().until(() -> cluster.getHeldAppendCount() == 5);
  }

  @Test
  void lengthPrefixAloneReservesNothing() throws IOException {
    RawClient slowClient = servers.connectClient();
    byte[] request = slowClient.prepareRequest(createProduce("auth", 0, createBatch(3 * MIB)), 11);
    slowClient.sendBytes(Arrays.copyOf(request, 100));

    // With a reservation, this append would wait until the slow client is disconnected.
    assertThat(servers.connectClient().appendBatch("auth", 0, createBatch(900_000)).baseOffset())
        .isZero();

    slowClient.sendBytes(Arrays.copyOfRange(request, 100, request.length));
    assertThat(slowClient.receiveAppendResult().errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
  }

  @Test
  void connectionBeyondTheLimitIsClosed() throws IOException {
    for (int i = 0; i < MAX_CONNECTION_COUNT; i++) {
      assertThat(servers.connectClient().appendBatch("auth", 0, createBatch(10)).baseOffset())
          .isEqualTo(i);
    }
    assertThat(servers.connectClient().readUntilClosed()).isZero();
  }

  @Test
  void refusalClosesAnIdleConnectionButNoneWithAPendingRequest() throws Exception {
    cluster.holdAppends = true;
    List<RawClient> producers = new ArrayList<>();
    for (int i = 1; i < MAX_CONNECTION_COUNT; i++) {
      producers.add(startClient(createProduce("auth", 0, createBatch(10)), 11, 1));
    }
    RawClient idleClient = servers.connectClient();
    await().until(() -> cluster.getHeldAppendCount() == producers.size());
    // Connections are accepted in order, so the idle time has begun after this refusal.
    assertThat(servers.connectClient().readUntilClosed()).isZero();
    Thread.sleep(Duration.ofSeconds(6));

    assertThat(servers.connectClient().readUntilClosed()).isZero();

    assertThat(idleClient.readUntilClosed()).isZero();
    cluster.releaseAppends();
    for (RawClient producer : producers) {
      assertThat(producer.receiveAppendResult().errorCode()).isZero();
    }
    assertThat(servers.connectClient().appendBatch("auth", 0, createBatch(10)).errorCode())
        .isZero();
  }

  /** Sends from another thread, because the server stops reading. */
  private RawClient startClient(ApiMessage request, int version, int requestCount)
      throws IOException {
    return startRequests(servers.connectClient(), request, version, requestCount);
  }

  private static RawClient startRequests(
      RawClient client, ApiMessage request, int version, int requestCount) {
    var requests = new ByteArrayOutputStream();
    for (int i = 0; i < requestCount; i++) {
      requests.writeBytes(client.prepareRequest(request, version));
    }
    Thread.startVirtualThread(
        () -> {
          try {
            client.sendBytes(requests.toByteArray());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return client;
  }

  private static boolean isWriteRefused(RawClient client) {
    try {
      client.sendRequest(new ApiVersionsRequestData(), 0);
      return false;
    } catch (IOException _) {
      return true;
    }
  }
}
