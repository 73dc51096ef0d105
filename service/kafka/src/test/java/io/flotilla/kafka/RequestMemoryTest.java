package io.flotilla.kafka;

import static io.flotilla.kafka.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.network.ConnectionLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each node-wide budget has 256 KiB here, so one large request exhausts it. */
@Timeout(120)
class RequestMemoryTest {
  private static final int MIB = 1 << 20;
  private static final int PARTITION_COUNT = 1000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose
  private final TestServers servers =
      new TestServers(
          new ConnectionLimits(
              /* maxConnectionCount= */ 100,
              /* maxConnectionCountPerAddress= */ 100,
              /* maxRequestBytes= */ 4 * MIB,
              /* maxPendingRequestCount= */ 1024,
              /* maxPendingBytes= */ 8 * MIB,
              /* budgetBytes= */ MIB / 2,
              /* minAppendWindowBytes= */ MIB,
              /* stallTimeout= */ Duration.ofMinutes(10)),
          new ApiLimits(
              MIB, MIB, MIB, /* maxSessionPartitionCount= */ PARTITION_COUNT, Duration.ZERO));

  private final InMemoryCluster cluster = servers.cluster;
  private final Topic topic = cluster.createTopic("auth", PARTITION_COUNT);

  @Test
  void timestampLookupsOfAllConnectionsShareOneBudget() throws IOException {
    RawClient producer = servers.connectClient();
    var record = new SimpleRecord(/* timestamp= */ 1000, new byte[10]);
    producer.appendBatch(
        "auth", 0, TestBatches.copyBytes(MemoryRecords.withRecords(Compression.NONE, record)));
    cluster.holdTimestampLookups = true;
    List<RawClient> clients = startClients(20, TestRequests.createListOffsets("auth", 0), 7);

    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() > 0);
    assertThat(producer.appendBatch("auth", 0, createBatch(10)).baseOffset()).isOne();
    await().during(Duration.ofMillis(300)).until(() -> cluster.getHeldAppendCount() == 1);

    cluster.releaseAppends();
    for (RawClient client : clients) {
      var topics = client.receiveResponse(ListOffsetsResponseData.class).topics();
      assertThat(topics.getFirst().partitions().getFirst().offset()).isZero();
    }
  }

  @Test
  void startedTimestampLookupEndsBeforeALaterOneStarts() throws IOException {
    cluster.holdTimestampLookups = true;
    RawClient first = startClients(1, createWideListOffsets(0), 7).getFirst();
    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() > 0);
    RawClient second = startClients(1, TestRequests.createListOffsets("auth", 0), 7).getFirst();

    cluster.releaseAppends();
    second.receiveResponse(ListOffsetsResponseData.class);
    assertThat(cluster.timestampLookupCount).hasValue(PARTITION_COUNT + 1);
    first.receiveResponse(ListOffsetsResponseData.class);
  }

  @Test
  void lookupsInUnreachableHistoryDelayNoLocalLookup() throws IOException {
    cluster.remoteHistoryPartitionId = cluster.createTopic("moved", 1).partitionIds()[0];
    cluster.holdTimestampLookups = true;
    startClients(5, TestRequests.createListOffsets("moved", 0), 7);
    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() == 1);

    startClients(1, TestRequests.createListOffsets("auth", 0), 7);

    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() == 2);
  }

  @Test
  void waitingTimestampLookupEndsWhenItsClientHasGone() throws IOException {
    cluster.holdTimestampLookups = true;
    RawClient first = startClients(1, TestRequests.createListOffsets("auth", 0), 7).getFirst();
    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() > 0);
    RawClient second = servers.connectClient();
    second.sendRequest(TestRequests.createListOffsets("auth", 0), 7);

    second.shutDownOutput();

    assertThat(second.readUntilClosed()).isZero();
    cluster.releaseAppends();
    first.receiveResponse(ListOffsetsResponseData.class);
    assertThat(cluster.timestampLookupCount).hasValue(1);
  }

  @Test
  void unavailableTimestampLookupYieldsItsReservation() throws IOException {
    cluster.holdTimestampLookups = true;
    startClients(1, createWideListOffsets(0), 7);
    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() > 0);
    RawClient second = startClients(1, TestRequests.createListOffsets("auth", 0), 7).getFirst();

    // Each poll ends one query.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              cluster.runOnNodeThread(
                  () -> {
                    cluster.holdTimestampLookups = false;
                    if (!cluster.heldAppends.isEmpty()) {
                      cluster.readError = LogError.UNAVAILABLE;
                      cluster.heldAppends.removeFirst().run();
                      cluster.readError = LogError.NONE;
                    }
                    cluster.holdTimestampLookups = true;
                  });
              return second.hasInput();
            });

    assertThat(cluster.timestampLookupCount).hasValueLessThan(PARTITION_COUNT);
  }

  @Test
  void largeRequestWaitsUnparsedAndDelaysNoOtherKind() throws IOException {
    cluster.holdTimestampLookups = true;
    RawClient holder = startClients(1, createWideListOffsets(0), 7).getFirst();
    await().atMost(TIMEOUT).until(() -> cluster.getHeldAppendCount() > 0);
    int refreshCount = cluster.refreshCount.get();
    // Once it is parsed, its unknown topic causes a refresh.
    ListOffsetsRequestData unknownTopic = createWideListOffsets(-1);
    unknownTopic.topics().getFirst().setName("absent");
    List<RawClient> waiters = startClients(20, unknownTopic, 7);

    RawClient other = servers.connectClient();
    assertThat(other.appendBatch("auth", 0, createBatch(900_000)).errorCode()).isZero();
    other.call(TestRequests.createListOffsets("auth", -1), 7, ListOffsetsResponseData.class);
    await().during(Duration.ofMillis(300)).until(() -> cluster.refreshCount.get() == refreshCount);

    holder.close();
    cluster.releaseAppends();
    for (RawClient waiter : waiters) {
      var topics = waiter.receiveResponse(ListOffsetsResponseData.class).topics();
      assertThat(topics.getFirst().partitions()).hasSize(PARTITION_COUNT);
    }
  }

  @Test
  void fetchBeyondTheLimitOfWaitingPartitionsIsAnsweredWithoutWaiting() throws IOException {
    FetchRequestData fetch =
        TestRequests.createFetch(topic, 0, IntStream.range(0, PARTITION_COUNT).toArray())
            .setMaxWaitMs(30_000);
    RawClient waiter = startClients(1, fetch, 16).getFirst();
    await().atMost(TIMEOUT).until(() -> cluster.getOpenReaderCount() == 1);

    RawClient client = servers.connectClient();
    long startNanos = System.nanoTime();
    for (int i = 0; i < 2; i++) {
      var topics = client.call(fetch, 16, FetchResponseData.class).responses();
      assertThat(topics.getFirst().partitions()).hasSize(PARTITION_COUNT);
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(Duration.ofMillis(250).toNanos());

    client.appendBatch("auth", 0, createBatch(10));
    var partitions =
        waiter.receiveResponse(FetchResponseData.class).responses().getFirst().partitions();
    assertThat(partitions.getFirst().records().sizeInBytes()).isPositive();
  }

  @Test
  void unreadMetadataDelaysOnlyOtherLargeResponses() throws IOException {
    // The response must exceed the send buffer of the socket.
    cluster.createTopic("wide", 200_000);
    RawClient stalled = startClients(1, TestRequests.createMetadata("wide"), 12).getFirst();
    await().atMost(TIMEOUT).until(stalled::hasInput);
    RawClient waiter = startClients(1, TestRequests.createMetadata("auth"), 12).getFirst();

    RawClient other = servers.connectClient();
    other.appendBatch("auth", 0, createBatch(500_000));
    other.call(TestRequests.createMetadata(), 12, MetadataResponseData.class);
    var fetched = other.call(TestRequests.createFetch(topic, 0, 0), 16, FetchResponseData.class);
    assertThat(fetched.responses().getFirst().partitions().getFirst().records().sizeInBytes())
        .isGreaterThan(500_000);
    assertThat(waiter.hasInput()).isFalse();

    stalled.close();
    assertThat(waiter.receiveResponse(MetadataResponseData.class).topics()).hasSize(1);
  }

  @Test
  void commitOfAnUnresponsiveClientYieldsItsReservation() throws IOException {
    RawClient client = connectToCoordinator();
    commitAllPartitions(client, "healthy");
    // The commit waits until its client has acknowledged this response, which it does not read.
    cluster.createTopic("wide", 200_000);
    RawClient stalled = startClients(1, TestRequests.createMetadata("wide"), 12).getFirst();
    await().atMost(TIMEOUT).until(stalled::hasInput);
    stalled.sendRequest(createWideCommit("stalled"), 8);

    // One of these starts after the stalled commit. RawClient's timeout is below the 30 s of that.
    for (int i = 0; i < 5; i++) {
      commitAllPartitions(client, "healthy");
    }
  }

  @Test
  void slowTimestampLookupLeavesHalfTheBudgetToOthers() throws IOException {
    try (var defaultServers = new TestServers()) {
      InMemoryCluster defaultCluster = defaultServers.cluster;
      defaultCluster.createTopic("auth", PARTITION_COUNT);
      defaultCluster.holdTimestampLookups = true;
      defaultServers.connectClient().sendRequest(createWideListOffsets(0), 7);
      await()
          .atMost(Duration.ofSeconds(20))
          .during(Duration.ofMillis(300))
          .until(() -> defaultCluster.getHeldAppendCount() == 2);

      defaultServers.connectClient().sendRequest(TestRequests.createListOffsets("auth", 0), 7);
      await().atMost(TIMEOUT).until(() -> defaultCluster.getHeldAppendCount() == 3);
    }
  }

  @Test
  void groupsBeyondTheResponseLimitGetARetriableError() throws IOException {
    RawClient client = connectToCoordinator();
    List<String> pendingIds = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      pendingIds.add("group-" + i);
      commitAllPartitions(client, pendingIds.getLast());
    }

    int requestCount = 0;
    for (; !pendingIds.isEmpty(); requestCount++) {
      var groups =
          pendingIds.stream()
              .map(id -> new OffsetFetchRequestGroup().setGroupId(id).setTopics(null))
              .toList();
      var response =
          client.call(
              new OffsetFetchRequestData().setGroups(groups), 8, OffsetFetchResponseData.class);
      assertThat(response.groups().getFirst().errorCode()).isZero();
      for (var group : response.groups()) {
        if (group.errorCode() != Errors.COORDINATOR_LOAD_IN_PROGRESS.code()) {
          assertThat(group.topics().getFirst().partitions()).hasSize(PARTITION_COUNT);
          pendingIds.remove(group.groupId());
        }
      }
    }
    assertThat(requestCount).isGreaterThan(1);
  }

  @Test
  void largeJoinsDoNotWaitForEachOther() throws IOException {
    RawClient client = connectToCoordinator();
    commitAllPartitions(client, "first");
    JoinGroupRequestData join = GroupRequests.createJoin("first");
    join.protocols().iterator().next().setMetadata(new byte[100_000]);
    String memberId = client.call(join, 3, JoinGroupResponseData.class).memberId();

    // This rebalance ends only when the first member joins again.
    RawClient second = startClients(1, join, 3).getFirst();
    var describe = new DescribeGroupsRequestData().setGroups(List.of("first"));
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                client
                        .call(describe, 5, DescribeGroupsResponseData.class)
                        .groups()
                        .getFirst()
                        .members()
                        .size()
                    == 2);
    assertThat(client.call(join.setMemberId(memberId), 3, JoinGroupResponseData.class).members())
        .hasSize(2);
    assertThat(second.receiveResponse(JoinGroupResponseData.class).errorCode()).isZero();
  }

  private List<RawClient> startClients(int clientCount, ApiMessage request, int version)
      throws IOException {
    List<RawClient> clients = new ArrayList<>();
    for (int i = 0; i < clientCount; i++) {
      clients.add(servers.connectClient());
      clients.getLast().sendRequest(request, version);
    }
    return clients;
  }

  private static ListOffsetsRequestData createWideListOffsets(long timestamp) {
    ListOffsetsRequestData request = TestRequests.createListOffsets("auth", timestamp);
    request
        .topics()
        .getFirst()
        .setPartitions(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(
                    i -> new ListOffsetsPartition().setPartitionIndex(i).setTimestamp(timestamp))
                .toList());
    return request;
  }

  private RawClient connectToCoordinator() throws IOException {
    RawClient client = servers.connectClient();
    client.call(new FindCoordinatorRequestData().setKey("a"), 3, FindCoordinatorResponseData.class);
    return client;
  }

  private static OffsetCommitRequestData createWideCommit(String groupId) {
    OffsetCommitRequestData commit = GroupRequests.createCommit(groupId);
    commit
        .topics()
        .getFirst()
        .setPartitions(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(i -> new OffsetCommitRequestPartition().setPartitionIndex(i))
                .toList());
    return commit;
  }

  private static void commitAllPartitions(RawClient client, String groupId) {
    OffsetCommitRequestData commit = createWideCommit(groupId);
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () ->
                client
                        .call(commit, 8, OffsetCommitResponseData.class)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode()
                    == 0);
  }
}
