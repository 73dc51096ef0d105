package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReaderTest extends ClientFixture {
  private final BlockingQueue<String> received = new ArrayBlockingQueue<>(100);

  @Test
  void readsExactlyTheRange() {
    IntStream.range(0, 100)
        .mapToObj(index -> appendValue(1, "v" + index))
        .toList()
        .forEach(CompletableFuture::join);
    Reader reader =
        startReader(
            List.of(
                new ReadRange(partitions.get(1), 50, 52), new ReadRange(partitions.get(2), 0, 0)));
    assertThat(reader.getCompletion().join()).isTrue();
    assertThat(received).containsExactly("payments:1@50=v50", "payments:1@51=v51");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsTheTailThroughMovesAndAKilledLeader(boolean fetchSessionsEnabled) throws Exception {
    cluster.fetchSessionsEnabled = fetchSessionsEnabled;
    Reader reader = startTailReader();
    for (int index = 0; index < 24; index++) {
      appendValue(index % 4, "v" + index).join();
      assertThat(received.take()).isEqualTo("payments:%d@%d=v%d", index % 4, index / 4, index);
      if (index == 18) {
        cluster.nodes.get(2).close();
      }
      cluster.moveLeaders(index < 18 ? index % 3 : 0);
    }
    reader.close();
    assertThat(reader.getCompletion().join()).isFalse();
    assertThat(received).isEmpty();
  }

  @Test
  void sendsOnlyChangedPartitionsWithinASession() throws InterruptedException {
    startTailReader();
    for (int offset = 0; offset < 3; offset++) {
      assertAppendedAt(offset, "value");
      received.take();
    }
    List<Integer> sizes = List.copyOf(cluster.fetchRequestSizes);
    assertThat(sizes.getFirst()).isEqualTo(4);
    assertThat(sizes.subList(1, sizes.size())).contains(1).isSubsetOf(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void failsIfARecoveryHasReplacedDeliveredRecords(int newRecordCount) throws InterruptedException {
    Reader reader = startTailReader();
    for (int offset = 0; offset < 3; offset++) {
      assertAppendedAt(offset, "lost");
      received.take();
    }

    cluster.runAtomically(
        () -> {
          MockPartition partition = cluster.getPartition(0);
          partition.dropLastBatch();
          partition.dropLastBatch();
          cluster.moveLeaders(1);
          for (int index = 0; index < 2 * newRecordCount; index++) {
            partition.appendValue("new");
          }
        });

    assertThat(reader.getCompletion())
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableThat()
        .withMessageContaining("payments:0 at offset 3");
    assertThat(received).isEmpty();
  }

  @Test
  void continuesAtANewLeaderAfterItsLastRecordHasExpired() throws InterruptedException {
    startTailReader();
    assertAppendedAt(0, "expired");
    received.take();

    cluster.runAtomically(
        () -> {
          cluster.getPartition(0).startOffset = 1;
          cluster.moveLeaders(1);
        });
    assertAppendedAt(1, "kept");

    assertThat(received.take()).isEqualTo("payments:0@1=kept");
  }

  @Test
  void failsIfTheRecreatedTopicLacksItsPartition() {
    var range = new ReadRange(partitions.getLast(), 0, ReadRange.UNBOUNDED);
    cluster.nodes.getFirst().frozen = true;
    Reader reader = startReader(List.of(range));

    cluster.runAtomically(
        () -> {
          cluster.recreateTopic();
          cluster.deletePartitionsFrom(1);
          cluster.moveLeaders(1);
        });

    assertThat(reader.getCompletion())
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableThat()
        .withMessageContaining("the topic was deleted");
  }

  @Test
  void failsInsteadOfContinuingInARecreatedTopic() throws InterruptedException {
    Reader reader = startReader(List.of(new ReadRange(partitions.getFirst(), 0, 2)));
    assertAppendedAt(0, "old");
    received.take();

    cluster.recreateTopic();
    assertAppendedAt(1, "new");

    assertThatThrownBy(() -> ClientException.awaitResult(reader.getCompletion()))
        .hasMessage("Cannot read payments:0 at offset 1: the topic was deleted");
    assertThat(received).isEmpty();
  }

  @Test
  void failsOnAnOffsetBeyondTheLog() {
    Reader reader = startReader(List.of(new ReadRange(partitions.getFirst(), 7, 8)));
    assertThatThrownBy(() -> ClientException.awaitResult(reader.getCompletion()))
        .hasMessage("Cannot read payments:0 at offset 7: OFFSET_OUT_OF_RANGE");
  }

  @Test
  void failsWhenABoundedRangeNeverFills() {
    openClient(options -> options.withOperationTimeout(Duration.ofMillis(500)));
    Reader reader = startReader(List.of(new ReadRange(partitions.getFirst(), 0, 1)));
    assertThatThrownBy(() -> ClientException.awaitResult(reader.getCompletion()))
        .hasMessageContaining("payments:0 at offset 0 of 1");
  }

  private Reader startTailReader() {
    return startReader(
        partitions.stream()
            .map(partition -> new ReadRange(partition, 0, ReadRange.UNBOUNDED))
            .toList());
  }

  private Reader startReader(List<ReadRange> ranges) {
    return client.startReader(
        ranges,
        (partition, offset, value) ->
            received.add(partition + "@" + offset + "=" + StandardCharsets.UTF_8.decode(value)));
  }
}
