package io.flotilla.simulator.workload;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer that is not a member of its group, and commits, deletes and fetches offsets. Without
 * faults, a fetch must succeed in the end.
 */
final class OffsetWorkload implements Workload {
  private final SimulatedCluster cluster;
  private final CoordinatorClient client;
  private final List<PartitionName> partitions;
  private final int maxIntervalMillis;

  /** One request in this many is a commit. With rare commits, the group is idle in between. */
  private final int commitPeriod;

  private boolean stopping;
  private boolean finished;

  OffsetWorkload(
      SimulatedCluster cluster, CoordinatorClient client, List<PartitionName> partitions) {
    this.cluster = cluster;
    this.client = client;
    this.partitions = partitions;
    this.maxIntervalMillis = 100 << cluster.getRandom().nextInt(3);
    this.commitPeriod = 2 << cluster.getRandom().nextInt(5);
  }

  @Override
  public void start() {
    cluster.scheduleWithin(0, maxIntervalMillis, this::sendRequest);
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return finished ? null : "Offsets cannot be fetched: groupId=" + client.getGroupId();
  }

  private void sendRequest() {
    PartitionName partition = cluster.pickElement(partitions);
    if (stopping) {
      client.fetchOffsets(partitions, this::handleFinalFetch);
    } else if (cluster.getRandom().nextInt(commitPeriod) != 0) {
      client.fetchOffsets(partitions, _ -> start());
    } else if (cluster.getRandom().nextInt(10) == 0) {
      client.deleteOffset(partition, _ -> start());
    } else {
      client.commitOffset(
          CoordinatorClient.NO_MEMBER, ConsumerGroupService.NO_GENERATION, partition, _ -> start());
    }
  }

  private void handleFinalFetch(GroupError error) {
    finished = error == GroupError.NONE;
    if (!finished) {
      start();
    }
  }
}
