package io.flotilla.common.log;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.schema.FormatVersion;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An immutable view of the cluster as one node knows it. Any thread can read it. */
public interface ClusterView {
  /** How long a view stays {@linkplain #isRecent recent} without news from another node. */
  long RECENCY_NANOS = 2_000_000_000L;

  /** A node that accepts client connections. */
  record Broker(int nodeId, String host, int port, String zone) {}

  /** Returns 0 until the node has joined an initialized cluster. */
  long getClusterId();

  /** Returns the nodes that clients may use, ordered by ID. Includes the leader of every route. */
  List<Broker> getBrokers();

  /** Returns the topics by name. The instance changes only when a topic changes. */
  Map<String, Topic> getTopics();

  /** Returns an exclusive upper bound of the first partition IDs of {@link #getTopics}. */
  default int getFirstPartitionIdLimit() {
    return computeFirstPartitionIdLimit(getTopics().values());
  }

  static int computeFirstPartitionIdLimit(Collection<Topic> topics) {
    return topics.stream().mapToInt(topic -> topic.partitionIds()[0] + 1).max().orElse(0);
  }

  /** Returns, by name, the topics that {@link #getTopics} omits until their import is complete. */
  default Map<String, Topic> getUnpublishedTopics() {
    return Map.of();
  }

  /** Finds unpublished topics too. */
  @Nullable Topic findTopic(UUID topicId);

  /** Returns the users and ACLs, or null until the node has received them from the catalog. */
  @Nullable AccessPolicy findAccessPolicy();

  /**
   * Returns the version of the topology that has {@link #findAccessPolicy}, or 0 if it is unknown.
   */
  default long getTopologyVersion() {
    return 0;
  }

  /** Returns random bytes that all nodes share and no client is told. Not a key for any access. */
  byte[] getClusterSecret();

  /** Returns null if no leader is known. */
  @Nullable Route findRoute(int partitionId);

  /** Returns whether this node has known more than one leader of the partition. */
  boolean hasChangedLeader(int partitionId);

  /** Returns the ID of the next partition that will be created. IDs are consecutive. */
  int getNextPartitionId();

  /** Returns the node IDs of the voters of {@code groupId}, or an empty list. */
  List<Integer> getVoterNodeIds(int groupId);

  /** Returns the lowest voter count of the data groups, any of which can own any partition. */
  int getReplicationFactor();

  /** Returns {@link GroupHealth#HEALTHY} unless a defect of {@code groupId} is known. */
  default GroupHealth getGroupHealth(int groupId) {
    return GroupHealth.HEALTHY;
  }

  /** Returns the format version that every node of the cluster reads. */
  default int getFormatVersion() {
    return FormatVersion.LATEST;
  }

  default Connectivity getConnectivity() {
    return Connectivity.COMPLETE;
  }

  /**
   * Returns whether the node has, within the last 2 s, had the topology of a catalog member or, if
   * none answers, of any other node. It needs no quorum. Unlike the other results, this one changes
   * with time.
   */
  default boolean isRecent() {
    return true;
  }
}
