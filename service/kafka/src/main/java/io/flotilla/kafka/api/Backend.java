package io.flotilla.kafka.api;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.OffsetService;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.kafka.protocol.InvalidRequestException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node behind the handlers. The services are confined to {@code nodeThread}. */
public record Backend(
    Executor nodeThread,
    LogService logService,
    TopicService topicService,
    @Nullable ConsumerGroupService consumerGroups,
    Supplier<ClusterView> clusterViews,
    int localNodeId,
    ForwardingStatus forwardingStatus) {

  /** Called on an event loop, where the exception closes the connection. */
  public ConsumerGroupService requireConsumerGroups() {
    if (consumerGroups == null) {
      throw new InvalidRequestException("This server has no consumer groups; remove group.id");
    }
    return consumerGroups;
  }

  public OffsetService createOffsetService() {
    return new OffsetService(requireConsumerGroups(), topicService, clusterViews);
  }

  public long countPartitions() {
    return getView().getTopics().values().stream()
        .mapToLong(topic -> topic.partitionIds().length)
        .sum();
  }

  public ClusterView getView() {
    return clusterViews.get();
  }

  public List<Quota> listQuotas() {
    AccessPolicy policy = getView().findAccessPolicy();
    return policy == null ? List.of() : policy.getQuotas();
  }
}
