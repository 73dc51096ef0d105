package io.flotilla.kafka.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.TestBatches;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotent kafkajs producer, whose topic has been extended from one partition to two. */
class PartitionCountFenceTest {
  private final PartitionCountFence fence = new PartitionCountFence();
  private final ClusterView extendedView = createView(2);

  @BeforeEach
  void recordOldCount() {
    fence.recordMetadata(createView(1), 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogIsRefusedUntilCallHasNewPartition(boolean hasEqualRecords) {
    for (int timeMillis = 0; timeMillis < 60_000; timeMillis += 10) {
      boolean isClientStalled = timeMillis % 5_000 > 3_500;
      if (!isClientStalled) {
        assertThat(isRefused(0, hasEqualRecords ? 0 : timeMillis, timeMillis))
            .as("timeMillis=%d", timeMillis)
            .isTrue();
      }
    }

    assertThat(isRefused(1, 0, 60_000)).isFalse();
    assertThat(isRefused(0, 1, 60_010)).isFalse();
  }

  @Test
  void refusalEndsAtTimeoutOfWaitingCalls() {
    for (int timeMillis = 0; timeMillis <= 65_500; timeMillis += 100) {
      assertThat(isRefused(0, 0, timeMillis)).isTrue();
    }

    assertThat(isRefused(0, 0, 65_600)).isFalse();
  }

  @Test
  void busyProducerWithoutNewPartitionIsRefusedForFourSeconds() {
    for (int timeMillis = 0; timeMillis < 4_000; timeMillis += 10) {
      boolean isRetryOfFirstCall = timeMillis == 300 || timeMillis == 900;
      assertThat(isRefused(0, isRetryOfFirstCall ? 0 : timeMillis, timeMillis)).isTrue();
    }

    assertThat(isRefused(0, 4_000, 4_000)).isFalse();
  }

  @Test
  void singleCallSucceedsAtThirdRetry() {
    assertThat(Stream.of(0, 300, 900, 2_100).map(timeMillis -> isRefused(0, 0, timeMillis)))
        .containsExactly(true, true, true, false);
  }

  @Test
  void longPauseEndsRefusalWithoutRetry() {
    assertThat(isRefused(0, 0, 0)).isTrue();
    assertThat(isRefused(0, 1, 2_000)).isFalse();
  }

  private boolean isRefused(int partitionIndex, int value, int timeMillis) {
    byte[] batch = TestBatches.createIdempotentBatch(7, 0);
    // The last byte is the count of the record's headers.
    ByteBuffer.wrap(batch).putInt(batch.length - 1 - Integer.BYTES, value);
    return fence.refusesRequest(
        extendedView,
        batch,
        () -> Stream.of(new TopicPartition("auth", partitionIndex)),
        () -> true,
        MILLISECONDS.toNanos(timeMillis));
  }

  private static ClusterView createView(int partitionCount) {
    var topic = new Topic("auth", new UUID(0, 1), IntStream.range(0, partitionCount).toArray());
    Map<String, Object> results =
        Map.of("getTopics", Map.of("auth", topic), "getNextPartitionId", partitionCount);
    return (ClusterView)
        Proxy.newProxyInstance(
            ClusterView.class.getClassLoader(),
            new Class<?>[] {ClusterView.class},
            (_, method, _) -> results.get(method.getName()));
  }
}
