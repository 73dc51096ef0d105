package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An address that the client knows now belongs to a cluster with a topic of the same name. */
class ForeignClusterTest extends ClientFixture {
  private MockCluster foreignCluster;

  @BeforeEach
  void startForeignCluster() throws IOException {
    foreignCluster = new MockCluster();
    try (var foreignClient = new FlotillaClient(foreignCluster.getBootstrapServers())) {
      foreignClient.createTopics(List.of(MockCluster.TOPIC), 4).join();
    }
    openClient(options -> options.withOperationTimeout(Duration.ofSeconds(2)));
  }

  @AfterEach
  void stopForeignCluster() throws IOException {
    foreignCluster.close();
  }

  @Test
  void appendsNothingAtTheFormerAddressOfItsLeader() throws IOException {
    cluster.nodes.getFirst().reassignAddress(foreignCluster);

    assertThat(appendValue(0, "first").join()).isNotInstanceOf(AppendResult.Acknowledged.class);
    cluster.moveLeaders(1);
    assertAppendedAt(0, "second");

    assertThat(foreignCluster.listValues(0)).isEmpty();
    assertThat(cluster.listValues(0)).containsExactly("second");
  }

  @Test
  void keepsItsClusterWhenItRefreshesMetadata() throws IOException {
    cluster.nodes.getLast().reassignAddress(foreignCluster);

    for (int refreshIndex = 0; refreshIndex < 6; refreshIndex++) {
      client.listPartitions(List.of("absent")).exceptionally(_ -> null).join();
      producer = client.createProducer();
      assertAppendedAt(refreshIndex, "value");
    }

    assertThat(foreignCluster.listValues(0)).isEmpty();
  }

  @Test
  void readsNothingFromTheOtherClusterAndNamesIt() throws IOException {
    for (MockNode node : cluster.nodes) {
      node.reassignAddress(foreignCluster);
    }

    assertThatThrownBy(() -> client.fetchEndOffsets(partitions).join())
        .hasMessageContainingAll(foreignCluster.clusterId, cluster.clusterId);
  }
}
