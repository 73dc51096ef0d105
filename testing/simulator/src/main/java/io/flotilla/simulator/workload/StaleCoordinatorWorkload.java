package io.flotilla.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.log.Topic;
import io.flotilla.simulator.checker.FetchesSeeCommits;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fetches offsets from random nodes, so that replaced coordinators keep getting requests. It names
 * partition 0 of {@code topic} by ID, because an isolated node already fails to confirm a name.
 */
final class StaleCoordinatorWorkload implements Workload {
  private static final long REQUEST_TIMEOUT_MILLIS = 3_000;

  private final SimulatedCluster cluster;
  private final FetchesSeeCommits checker;
  private final Topic topic;
  private final List<String> groupIds;
  private boolean stopping;

  StaleCoordinatorWorkload(
      SimulatedCluster cluster, FetchesSeeCommits checker, Topic topic, List<String> groupIds) {
    this.cluster = cluster;
    this.checker = checker;
    this.topic = topic;
    this.groupIds = groupIds;
  }

  @Override
  public void start() {
    if (!stopping) {
      SimulatedNode target = cluster.pickNode();
      groupIds.forEach(groupId -> fetchOffset(target, groupId));
      cluster.scheduleWithin(0, 200, this::start);
    }
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return null;
  }

  private void fetchOffset(SimulatedNode target, String groupId) {
    long startNanos = cluster.getNanoTime();
    var key = new PartitionKey(topic.topicId(), 0);
    new ClientConnection(cluster, target)
        .<GroupResult<Map<PartitionKey, CommittedOffset>>>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getConsumerGroups().fetchOffsets(groupId, List.of(key), responder),
            result -> {
              if (result.error() == GroupError.NONE) {
                checker.checkFetch(
                    groupId,
                    new PartitionName(topic.name(), 0),
                    startNanos,
                    requireNonNull(result.value()).get(key));
              }
            },
            () -> {});
  }
}
