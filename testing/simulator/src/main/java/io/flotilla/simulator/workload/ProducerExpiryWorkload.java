package io.flotilla.simulator.workload;

import io.flotilla.common.log.Topic;
import io.flotilla.node.Node;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes leaders expire all producers of a topic, also those with appends in flight. No run is long
 * enough for a leader to do so by itself. Needs format version 4.
 */
public final class ProducerExpiryWorkload implements Workload {
  private final SimulatedCluster cluster;
  private final Topic topic;
  private final List<Integer> maxExpiredCounts;
  private boolean stopped;

  /** Unless the topic {@code retainsRecords}, its log cannot restore a dropped producer. */
  public ProducerExpiryWorkload(SimulatedCluster cluster, Topic topic, boolean retainsRecords) {
    this.cluster = cluster;
    this.topic = topic;
    maxExpiredCounts = retainsRecords ? List.of(0, Integer.MAX_VALUE) : List.of(Integer.MAX_VALUE);
  }

  @Override
  public void start() {
    if (!stopped) {
      new ClientConnection(cluster, cluster.pickNode()).sendRequest(this::expireProducers);
      cluster.scheduleWithin(0, 500, this::start);
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return null;
  }

  private void expireProducers(Node node) {
    for (Replica replica : node.listReplicas()) {
      if (replica.getGroup() instanceof DataGroup
          && replica.isLeading()
          && replica.hasDiskSpace()) {
        cluster.getLog().incrementCounter("Producers expired");
        var command =
            new GroupCommand.ExpireProducers(
                /* wallClockMillis= */ 0,
                /* idleMillis= */ -1,
                topic.partitionIds(),
                cluster.pickElement(maxExpiredCounts));
        replica.propose(command.encode(), _ -> {});
      }
    }
  }
}
