package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static io.flotilla.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.Topic;
import io.flotilla.kafka.network.ConnectionLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** While appends are held, the window of 256 KiB admits one large request per 100 to 200 ms. */
@Timeout(120)
class OverloadTest {
  private static final int FLOOD_COUNT = 60;

  @AutoClose
  private final TestServers servers =
      new TestServers(
          new ConnectionLimits(
              /* maxConnectionCount= */ 100,
              /* maxConnectionCountPerAddress= */ 100,
              /* maxRequestBytes= */ 4 << 20,
              /* maxPendingRequestCount= */ 1024,
              /* maxPendingBytes= */ 8 << 20,
              /* budgetBytes= */ 64 << 20,
              /* minAppendWindowBytes= */ 256 << 10,
              /* stallTimeout= */ Duration.ofMinutes(10)),
          TestServers.DEFAULT_OPTIONS.apiLimits());

  private final InMemoryCluster cluster = servers.cluster;
  private final Topic topic = cluster.createTopic("auth", 3);

  @Test
  void floodWaitsInItsSocketsAndLosesNothing() throws IOException {
    RawClient other = servers.connectClient("other");
    List<RawClient> flood = startFlood(30_000);
    other.call(TestRequests.createMetadata("auth"), 12, MetadataResponseData.class);
    await().during(Duration.ofMillis(300)).until(() -> cluster.getHeldAppendCount() < FLOOD_COUNT);

    cluster.releaseAppends();
    for (RawClient client : flood) {
      assertThat(client.receiveAppendResult().errorCode()).isZero();
    }
  }

  @Test
  void requestOfAClientThatHasLeftIsDropped() throws IOException {
    List<RawClient> flood = startFlood(30_000);
    RawClient leaver = servers.connectClient();
    leaver.sendRequest(createProduce("auth", 1, createBatch(10)).setTimeoutMs(30_000), 11);
    leaver.close();
    RawClient unacknowledged = servers.connectClient();
    unacknowledged.sendRequest(createProduce("auth", 2, createBatch(10)).setAcks((short) 0), 11);
    unacknowledged.close();
    waitForHeldAppends(2);
    cluster.releaseAppends();
    for (RawClient client : flood) {
      client.receiveAppendResult();
    }
    await().until(() -> cluster.getEndOffset(topic.partitionIds()[2]) == 1);
    assertThat(cluster.getEndOffset(topic.partitionIds()[1])).isZero();
  }

  @Test
  void requestNearItsTimeoutYieldsToLaterOnes() throws IOException {
    // A refusal that a paused thread delays beyond this timeout is reported as a timeout.
    List<RawClient> flood = sendFlood(/* timeoutMillis= */ 4_000);
    int refusedCount = 0;
    for (RawClient client : flood) {
      short errorCode = client.receiveAppendResult().errorCode();
      refusedCount += errorCode == Errors.NOT_ENOUGH_REPLICAS.code() ? 1 : 0;
    }
    assertThat(refusedCount).isPositive();
    assertThat(cluster.getHeldAppendCount()).isEqualTo(FLOOD_COUNT - refusedCount);
    cluster.releaseAppends();
    assertThat(flood.getLast().appendBatch("auth", 1, createBatch(10)).errorCode()).isZero();
  }

  @Test
  void wideFetchWithoutRecordsIsPacedAndDelaysNoOtherClient() throws IOException {
    Topic wide = cluster.createTopic("wide", 20_000);
    var fetch = TestRequests.createFetch(wide, 0, IntStream.range(0, 20_000).toArray());
    RawClient other = servers.connectClient("other");
    other.call(TestRequests.createMetadata("auth"), 12, MetadataResponseData.class);
    RawClient flood = servers.connectClient();
    long startNanos = System.nanoTime();
    flood.call(fetch, 4, FetchResponseData.class);
    flood.sendInBackground(flood.prepareRequest(fetch, 4));
    other.call(fetch, 4, FetchResponseData.class);
    flood.receiveResponse(FetchResponseData.class);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(3));
  }

  @Test
  void connectionThatClosesInItsTurnEndsIt() throws IOException {
    Topic wide = cluster.createTopic("wide", 4000);
    var fetch = TestRequests.createFetch(wide, 0, IntStream.range(0, 4000).toArray());
    for (int i = 0; i < 30; i++) {
      RawClient client = servers.connectClient();
      client.sendRequest(fetch, 4);
      client.close();
    }
    var topics = servers.connectClient().call(fetch, 4, FetchResponseData.class).responses();
    assertThat(topics.getFirst().partitions()).hasSize(4000);
  }

  private void waitForHeldAppends(int additionalCount) {
    int expectedCount = cluster.getHeldAppendCount() + additionalCount;
    await().until(() -> cluster.getHeldAppendCount() >= expectedCount);
  }

  private List<RawClient> startFlood(int timeoutMillis) throws IOException {
    List<RawClient> clients = sendFlood(timeoutMillis);
    waitForHeldAppends(1);
    return clients;
  }

  private List<RawClient> sendFlood(int timeoutMillis) throws IOException {
    cluster.holdAppends = true;
    var produce = createProduce("auth", 0, createBatch(300_000)).setTimeoutMs(timeoutMillis);
    List<RawClient> clients = new ArrayList<>();
    for (int i = 0; i < FLOOD_COUNT; i++) {
      RawClient client = servers.connectClient();
      byte[] request = client.prepareRequest(produce, 11);
      // The first part puts the request in the queue. The rest can block.
      client.sendBytes(Arrays.copyOf(request, 20_000));
      client.sendInBackground(Arrays.copyOfRange(request, 20_000, request.length));
      clients.add(client);
    }
    return clients;
  }
}
