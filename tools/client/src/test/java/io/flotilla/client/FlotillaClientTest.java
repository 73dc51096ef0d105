package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FlotillaClientTest extends ClientFixture {
  @Test
  void fetchesOffsetsFromTheCurrentLeader() {
    assertAppendedAt(0, "value");
    cluster.moveLeaders(1);
    assertThat(client.fetchEndOffsets(partitions).join()).containsExactly(1, 0, 0, 0);
    assertThat(client.fetchStartOffsets(partitions).join()).containsExactly(0, 0, 0, 0);
  }

  @Test
  @SuppressWarnings("SynchronizeOnNonFinalField")
  void mergesConcurrentOffsetLookups() {
    assertAppendedAt(0, "value");
    List<CompletableFuture<long[]>> lookups = new ArrayList<>();
    // The nodes answer nothing while this monitor is held.
    synchronized (cluster) {
      for (int i = 0; i < 100; i++) {
        lookups.add(client.fetchEndOffsets(List.of(partitions.get(i % 4))));
      }
      // Completes on the same event loop, after it has started the earlier lookups.
      client.fetchEndOffsets(List.of()).join();
    }
    for (int i = 0; i < 100; i++) {
      assertThat(lookups.get(i).join()).containsExactly(i % 4 == 0 ? 1 : 0);
    }
    assertThat(cluster.listOffsetsRequestCount).hasValue(2);
  }

  @Test
  void keepsAnExistingTopic() {
    assertThat(client.createTopics(List.of(MockCluster.TOPIC), 9).join()).isEqualTo(partitions);
  }

  @Test
  void namesAMissingOrInvalidTopic() {
    assertThatThrownBy(() -> ClientException.awaitResult(client.listPartitions(List.of("absent"))))
        .hasMessage("Topic 'absent' does not exist");
    assertThatThrownBy(() -> ClientException.awaitResult(client.createTopics(List.of("a b"), 1)))
        .hasMessageContainingAll("'a b'", "INVALID_TOPIC");
  }

  @Test
  void failsWithoutRetriesIfEveryBootstrapServerRefusesConnections() throws IOException {
    cluster.close();
    assertThatThrownBy(() -> openClient(UnaryOperator.identity()))
        .hasMessageContaining("No bootstrap server");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "localhost", "localhost:99999", "localhost:port"})
  void rejectsAMalformedAddress(String address) {
    assertThatThrownBy(() -> new FlotillaClient(ClientOptions.createDefault(address)))
        .hasMessage("Invalid bootstrap address '%s': expected HOST:PORT", address);
  }

  @Test
  void createsATopicThatAnOutdatedNodeHasListed() {
    openClient(options -> options.withOperationTimeout(Duration.ofSeconds(5)));
    var queryCount = new AtomicInteger();
    cluster.requestListener =
        request -> {
          if (request instanceof MetadataRequestData query
              && !query.topics().isEmpty()
              && queryCount.incrementAndGet() == 2) {
            cluster.deletePartitionsFrom(0);
          }
        };

    assertThat(client.createTopics(List.of(MockCluster.TOPIC), 4).join()).hasSize(4);
  }
}
