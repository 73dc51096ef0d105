package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.TopicService;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The node behind the handlers. Both services are confined to {@code nodeThread}. */
public record Backend(
    Executor nodeThread,
    LogService logService,
    TopicService topicService,
    Supplier<ClusterView> clusterViews,
    int localNodeId) {

  ClusterView getView() {
    return clusterViews.get();
  }
}
