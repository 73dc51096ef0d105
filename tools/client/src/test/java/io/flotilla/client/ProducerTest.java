package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ProducerTest extends ClientFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 57, 58, 63, 64, 8_191, 8_192, 300_000, Producer.MAX_VALUE_BYTES})
  void encodesBatchesThatKafkaDecodes(int valueBytes) {
    assertAppendedAt(0, "x".repeat(valueBytes));
    assertThat(cluster.listValues(0)).containsExactly("x".repeat(valueBytes));
  }

  @Test
  void continuesInRecreatedTopicThatLacksItsSequence() {
    assertAppendedAt(0, "old");
    cluster.runAtomically(() -> cluster.getPartition(0).batches.clear());
    assertAppendedAt(1, "new");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void storesEveryAppendOnceAndInOrderDespiteFaultsAndMoves(int seed) {
    var random = new Random(seed);
    var faults =
        List.of(
            MockCluster.ProduceFault.REFUSE,
            MockCluster.ProduceFault.STORE_AND_TIME_OUT,
            MockCluster.ProduceFault.STORE_AND_DISCONNECT);
    cluster.produceFaults =
        () ->
            random.nextInt(5) == 0 ? faults.get(random.nextInt(3)) : MockCluster.ProduceFault.NONE;
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    for (int index = 0; index < 4_000; index++) {
      results.add(appendValue(index % 2, "value-" + index / 2));
      if (index % 500 == 0) {
        cluster.moveLeaders(index / 500 % 3);
      }
      LockSupport.parkNanos(10_000);
    }
    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index).join()).isEqualTo(new AppendResult.Acknowledged(index / 2));
    }
    List<String> expected = IntStream.range(0, 2_000).mapToObj(index -> "value-" + index).toList();
    assertThat(cluster.listValues(0)).isEqualTo(expected);
    assertThat(cluster.listValues(1)).isEqualTo(expected);
  }

  @Test
  @SuppressWarnings("SynchronizeOnNonFinalField") // cluster is assigned once per test.
  void batchesTheRecordsBehindAFullWindow() {
    List<CompletableFuture<AppendResult>> results;
    synchronized (cluster) { // No request is answered meanwhile.
      results = IntStream.range(0, 1_000).mapToObj(index -> appendValue(0, "value")).toList();
      producer.openConnections(partitions).join();
    }
    results.forEach(CompletableFuture::join);
    assertThat(cluster.listValues(0)).hasSize(1_000);
    assertThat(cluster.listBatches(0).size()).isLessThanOrEqualTo(6);
  }

  @Test
  void givesEachProducerItsOwnIdAndConnection() {
    int connectionCount = cluster.nodes.getFirst().getConnectionCount();
    for (int offset = 0; offset < 10; offset++) {
      producer = client.createProducer();
      assertAppendedAt(offset, "value");
    }
    assertThat(cluster.listBatches(0)).extracting(RecordBatch::producerId).doesNotHaveDuplicates();
    assertThat(cluster.nodes.getFirst().getConnectionCount())
        .isGreaterThanOrEqualTo(connectionCount + 9);
  }

  @Test
  void keepsALeaderHintOverStaleMetadata() {
    cluster.metadataStale = true;
    cluster.moveLeaders(2);
    assertAppendedAt(0, "hinted");
    client.listPartitions(List.of(MockCluster.TOPIC)).join();
    assertThat(partitions.getFirst().getRoute().leaderEpoch()).isEqualTo(2);
  }

  @Test
  void waitsForMetadataIfItIgnoresLeaderHints() {
    openClient(options -> options.withOperationTimeout(Duration.ofSeconds(2)));
    producer = client.createProducer(/* followsLeaderHints= */ false);
    producer.openConnections(partitions).join();
    cluster.metadataStale = true;
    cluster.moveLeaders(2);

    assertThat(appendValue(0, "refused").join()).isInstanceOf(AppendResult.Refused.class);
    cluster.metadataStale = false;
    assertAppendedAt(0, "routed by metadata");
  }

  @Test
  void independentProducerKeepsItsRouteUntilItsOwnRequestFails() {
    Partition partition = partitions.getFirst();
    Producer independent = client.createIndependentProducer();
    independent.openConnections(partitions).join();
    cluster.moveLeaders(2);
    assertAppendedAt(0, "redirects only the other producer");
    assertThat(independent.routes.getRoute(partition)).isNotEqualTo(partition.getRoute());

    assertThat(independent.append(partition, new byte[1]).join())
        .isEqualTo(new AppendResult.Acknowledged(1));
    assertThat(independent.routes.getRoute(partition)).isEqualTo(partition.getRoute());
  }

  @Test
  void failsOverFromAKilledLeader() throws IOException {
    assertAppendedAt(0, "before");
    cluster.nodes.getFirst().close();
    CompletableFuture<AppendResult> result = appendValue(0, "after");
    cluster.moveLeaders(1);
    assertThat(result.join()).isEqualTo(new AppendResult.Acknowledged(1));
  }

  @Test
  void failsOverFromAFrozenLeaderBeforeTheRequestTimeoutAndSkipsItAtBootstrap() {
    openClient(options -> options.withRequestTimeout(Duration.ofHours(1)));
    cluster.nodes.getFirst().frozen = true;
    cluster.moveLeaders(1);
    assertAppendedAt(0, "at the new leader");
    openClient(UnaryOperator.identity());
    assertAppendedAt(1, "from a new client");
  }

  @Test
  void waitsForAFormerLeaderThatAnswersOtherConnections() {
    openClient(options -> options.withRequestTimeout(Duration.ofHours(1)));
    client.getStallMonitor().setThreshold(Duration.ofMillis(500));
    var executed = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    Producer other = client.createProducer();
    var _ = other.openConnections(partitions).join();
    cluster.nodes.getFirst().responseListener =
        request -> {
          if (request instanceof ProduceRequestData && executed.complete(true)) {
            released.join();
          }
        };
    long previousNanos = System.nanoTime();
    CompletableFuture<AppendResult> result = appendValue(0, "forwarded");
    executed.join();
    cluster.moveLeader(0, 1);
    long maxGapNanos = 0;
    for (int index = 0; index < 70; index++) {
      var _ = other.append(partitions.get(1), new byte[1]).join();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      maxGapNanos = Math.max(maxGapNanos, System.nanoTime() - previousNanos);
      previousNanos = System.nanoTime();
    }
    released.complete(true);

    assertThat(result.join()).isEqualTo(new AppendResult.Acknowledged(0));
    // On a starved machine, the node is silent on all connections.
    assumeThat(Duration.ofNanos(maxGapNanos)).isLessThan(Duration.ofMillis(120));
    assertThat(client.getStallMonitor().removeStalls())
        .extracting(StallMonitor.Stalls::node, StallMonitor.Stalls::cause)
        .containsExactly(tuple("127.0.0.1:" + cluster.nodes.getFirst().getPort(), "response"));
  }

  @Test
  void attributesAStallToItsErrorAndItsNewConnection() {
    client.getStallMonitor().setThreshold(Duration.ZERO);
    cluster.moveLeaders(1);
    assertAppendedAt(0, "redirected");
    assertThat(client.getStallMonitor().removeStalls())
        .extracting(StallMonitor.Stalls::cause, StallMonitor.Stalls::appendCount)
        .containsExactly(tuple("NOT_LEADER_OR_FOLLOWER, new connection", 1L));
    assertThat(client.getStallMonitor().removeStalls()).isEmpty();
  }

  @Test
  void extendsTheRequestTimeoutUntilASlowLeaderAnswers() {
    // An attempt to connect has the same short timeout, so the first append connects.
    openUnconnectedClient(
        options ->
            options
                .withRequestTimeout(Duration.ofMillis(200))
                .withOperationTimeout(Duration.ofSeconds(30)));
    assertAppendedAt(0, "first");
    cluster.produceFaults =
        () ->
            new CompletableFuture<MockCluster.ProduceFault>()
                .completeOnTimeout(MockCluster.ProduceFault.NONE, 300, TimeUnit.MILLISECONDS)
                .join();
    assertAppendedAt(1, "slow");
    assertThat(cluster.listValues(0)).containsExactly("first", "slow");
  }

  @Test
  void reportsRefusedIfEveryAttemptWasRefusedAndThenRecovers() {
    openClient(options -> options.withOperationTimeout(Duration.ofMillis(500)));
    assertAppendedAt(0, "first");
    cluster.produceFaults = () -> MockCluster.ProduceFault.REFUSE;
    assertThat(appendValue(0, "refused").join()).isInstanceOf(AppendResult.Refused.class);
    cluster.produceFaults = () -> MockCluster.ProduceFault.NONE;
    assertAppendedAt(1, "second");
    assertThat(cluster.listValues(0)).containsExactly("first", "second");
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE_AND_TIME_OUT", "STORE_AND_DISCONNECT"})
  void reportsUnknownAlthoughALaterAttemptWasRefused(MockCluster.ProduceFault firstFault) {
    var faults =
        List.of(
                firstFault,
                MockCluster.ProduceFault.REFUSE,
                MockCluster.ProduceFault.REFUSE_PERMANENTLY,
                MockCluster.ProduceFault.NONE)
            .iterator();
    cluster.produceFaults = faults::next;
    assertThat(appendValue(0, "stored").join()).isInstanceOf(AppendResult.OutcomeUnknown.class);
    assertAppendedAt(1, "not taken for a duplicate");
  }

  @Test
  @SuppressWarnings("SynchronizeOnNonFinalField") // cluster is assigned once per test.
  void refusesOnlyTheOversizedRecords() {
    List<String> values =
        IntStream.range(0, 500)
            .mapToObj(index -> index % 100 == 5 ? "x".repeat(2_000) : "value-" + index)
            .toList();
    List<CompletableFuture<AppendResult>> results;
    synchronized (cluster) { // No request is answered meanwhile.
      cluster.getPartition(0).maxBatchBytes = 1_000;
      results = values.stream().map(value -> appendValue(0, value)).toList();
    }
    for (int index = 0; index < values.size(); index++) {
      assertThat(results.get(index).join())
          .isInstanceOf(
              index % 100 == 5 ? AppendResult.Refused.class : AppendResult.Acknowledged.class);
    }
    assertThat(cluster.listValues(0))
        .isEqualTo(values.stream().filter(value -> value.startsWith("value")).toList());
  }

  @Test
  void resendsUnderANewEpochAfterItsStateHasExpired() {
    assertAppendedAt(0, "first");
    cluster.produceFaults =
        List.of(MockCluster.ProduceFault.REPORT_EXPIRED_PRODUCER, MockCluster.ProduceFault.NONE)
                .iterator()
            ::next;
    assertAppendedAt(1, "second");
    assertThat(cluster.listValues(0)).containsExactly("first", "second");
  }

  @Test
  void neverResendsAPossiblyStoredBatchUnderANewEpoch() {
    cluster.produceFaults =
        List.of(
                    MockCluster.ProduceFault.STORE_AND_TIME_OUT,
                    MockCluster.ProduceFault.REPORT_EXPIRED_PRODUCER,
                    MockCluster.ProduceFault.NONE)
                .iterator()
            ::next;
    assertThat(appendValue(0, "stored").join()).isInstanceOf(AppendResult.OutcomeUnknown.class);
    assertThat(cluster.listValues(0)).containsExactly("stored");
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSE", "STORE_AND_TIME_OUT"})
  void expiryOfOneAppendDoesNotFailALaterOne(MockCluster.ProduceFault fault)
      throws InterruptedException {
    openClient(options -> options.withOperationTimeout(Duration.ofSeconds(4)));
    cluster.produceFaults = () -> fault;
    var first = appendValue(0, "first");
    Thread.sleep(3_000);
    var second = appendValue(0, "second");

    assertThat(first.join()).isNotInstanceOf(AppendResult.Acknowledged.class);
    cluster.produceFaults = () -> MockCluster.ProduceFault.NONE;

    assertThat(second.join()).isInstanceOf(AppendResult.Acknowledged.class);
    assertThat(cluster.listValues(0))
        .isEqualTo(
            first.join() instanceof AppendResult.Refused
                ? List.of("second")
                : List.of("first", "second"));
  }

  @Test
  void findsTheLeaderWhenMostNodesAreCutOffFromIt() throws IOException {
    while (cluster.nodes.size() < 8) {
      cluster.nodes.add(new MockNode(cluster.nodes.size(), cluster));
    }
    // Each client has its own order of the nodes.
    for (int offset = 0; offset < 5; offset++) {
      cluster.isolatedNodeIds.clear();
      cluster.moveLeaders(0);
      openClient(options -> options.withOperationTimeout(Duration.ofSeconds(10)));
      cluster.isolatedNodeIds.addAll(List.of(0, 1, 2, 3, 4, 5, 6));
      cluster.moveLeaders(7);

      assertAppendedAt(offset, "value");
    }
  }

  @Test
  void reportsUnknownIfTheLeaderNeverAnswers() {
    openClient(options -> options.withOperationTimeout(Duration.ofMillis(500)));
    cluster.nodes.getFirst().frozen = true;
    assertThat(appendValue(0, "unanswered").join()).isInstanceOf(AppendResult.OutcomeUnknown.class);
  }

  @Test
  void refusesAnOversizedRecord() {
    assertThat(appendValue(0, "x".repeat(Producer.MAX_VALUE_BYTES + 1)).join())
        .isEqualTo(new AppendResult.Refused("The record has 1048449 bytes; the limit is 1048448"));
  }

  @Test
  void blocksWhileTheBufferIsFullAndEndsAllAppendsOnClose() throws InterruptedException {
    openClient(
        options -> options.withMaxBufferedBytes(2 << 20).withRequestTimeout(Duration.ofMinutes(1)));
    cluster.nodes.getFirst().frozen = true;
    String value = "x".repeat(1_000_000);
    List<CompletableFuture<AppendResult>> sent =
        List.of(appendValue(0, value), appendValue(0, value));
    var blockedResult = new CompletableFuture<AppendResult>();
    Thread caller =
        Thread.ofPlatform().start(() -> blockedResult.complete(appendValue(0, value).join()));
    while (Arrays.stream(caller.getStackTrace())
        .noneMatch(frame -> frame.getMethodName().equals("acquireUninterruptibly"))) {
      Thread.sleep(1);
    }
    producer.openConnections(partitions).join();
    producer.close();
    assertThat(sent)
        .allSatisfy(
            result -> assertThat(result.join()).isInstanceOf(AppendResult.OutcomeUnknown.class));
    assertThat(blockedResult.join()).isInstanceOf(AppendResult.Refused.class);
  }
}
