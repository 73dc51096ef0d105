package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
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
}
