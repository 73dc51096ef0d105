package io.flotilla.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that answered a client first. An address can later belong to another cluster, so each
 * connection asks for the cluster ID before it sends anything else. Thread-safe.
 */
final class ClusterIdentity {
  private final AtomicReference<@Nullable String> clusterId = new AtomicReference<>();

  static Request createQuery() {
    return new MessageRequest<>(
        new MetadataRequestData().setAllowAutoTopicCreation(false).setTopics(List.of()),
        MetadataCache.METADATA_VERSION,
        MetadataResponseData.class,
        Duration.ZERO);
  }

  /** Returns why the node that sent {@code response} must not be used, or null. */
  @Nullable String findMismatch(MetadataResponseData response) {
    String expectedId = clusterId.compareAndExchange(null, response.clusterId());
    if (expectedId == null || expectedId.equals(response.clusterId())) {
      return null;
    }
    return response.clusterId() == null
        ? "the node has not joined cluster " + expectedId
        : "the node belongs to cluster %s, and this client to cluster %s"
            .formatted(response.clusterId(), expectedId);
  }
}
