package io.flotilla.kafka.floor;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Spreads the partitions evenly over the nodes. Each node is a group of one, with its own ID. */
record NoOpView(List<Broker> brokers, Map<String, Topic> topics, AccessPolicy policy)
    implements ClusterView {
  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public List<Broker> getBrokers() {
    return brokers;
  }

  @Override
  public Map<String, Topic> getTopics() {
    return topics;
  }

  /** Only requests that read use topic IDs, and there is nothing to read. */
  @Override
  public @Nullable Topic findTopic(UUID topicId) {
    return null;
  }

  @Override
  public Route findRoute(int partitionId) {
    int nodeId = 1 + partitionId % brokers.size();
    return new Route(partitionId, /* leaderEpoch= */ 1, nodeId, nodeId);
  }

  @Override
  public boolean hasChangedLeader(int partitionId) {
    return false;
  }

  /** Only the errors of appends depend on it, and no append fails. */
  @Override
  public int getNextPartitionId() {
    return 0;
  }

  @Override
  public List<Integer> getVoterNodeIds(int groupId) {
    return List.of(groupId);
  }

  @Override
  public int getReplicationFactor() {
    return 1;
  }

  /** The existence of its only user is no secret. */
  @Override
  public byte[] getClusterSecret() {
    return new byte[1];
  }

  @Override
  public AccessPolicy findAccessPolicy() {
    return policy;
  }
}
