package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A mock cluster with a topic of four partitions, and a client with one producer. */
@Timeout(60)
abstract class ClientFixture {
  MockCluster cluster;
  FlotillaClient client;
  List<Partition> partitions;
  Producer producer;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new MockCluster();
    openClient(UnaryOperator.identity());
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  void openClient(UnaryOperator<ClientOptions> change) {
    openUnconnectedClient(change);
    assertThat(producer.openConnections(partitions).join()).isEqualTo(1);
  }

  void openUnconnectedClient(UnaryOperator<ClientOptions> change) {
    if (client != null) {
      client.close();
    }
    client =
        new FlotillaClient(
            change.apply(ClientOptions.createDefault(cluster.getBootstrapServers())));
    partitions = client.createTopics(List.of(MockCluster.TOPIC), 4).join();
    producer = client.createProducer();
  }

  CompletableFuture<AppendResult> appendValue(int partitionIndex, String value) {
    return producer.append(partitions.get(partitionIndex), value.getBytes(StandardCharsets.UTF_8));
  }

  void assertAppendedAt(long expectedOffset, String value) {
    assertThat(appendValue(0, value).join())
        .isEqualTo(new AppendResult.Acknowledged(expectedOffset));
  }
}
