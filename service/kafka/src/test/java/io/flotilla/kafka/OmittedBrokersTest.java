package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Connectivity;
import io.flotilla.kafka.api.OmittedBrokers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class OmittedBrokersTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private final OmittedBrokers omittedBrokers = new OmittedBrokers();

  @Test
  void returnedAndAddedNodesAreOmittedUpToFirstListingWithExpiredCache() {
    cluster.setConnectivity(new Connectivity(false, Set.of(2)));
    omittedBrokers.recordView(cluster.getView(), 0);
    cluster.setConnectivity(Connectivity.COMPLETE);
    cluster.addBroker(new ClusterView.Broker(3, "127.0.0.1", 9092, "zone"));
    omittedBrokers.recordView(cluster.getView(), 1);

    assertThat(listOmittedIds(1)).containsExactly(2, 3);
    assertThat(listOmittedIds(60)).containsExactly(2, 3);
    assertThat(listOmittedIds(60)).isEmpty();
  }

  private List<Integer> listOmittedIds(int nowMinutes) {
    long nowNanos = Duration.ofMinutes(nowMinutes).toNanos();
    return IntStream.rangeClosed(1, 3)
        .filter(omittedBrokers.startListing(cluster.getView(), nowNanos))
        .boxed()
        .toList();
  }
}
