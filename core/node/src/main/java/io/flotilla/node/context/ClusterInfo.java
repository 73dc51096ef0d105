package io.flotilla.node.context;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Read access to what the node knows of its cluster: its own identity, the groups and the topics.
 */
public final class ClusterInfo {
  private final Cluster cluster;
  private final Int2ObjectMap<Topic> topicsByPartition = new Int2ObjectOpenHashMap<>();
  private List<Topic> indexedTopics = List.of();

  ClusterInfo(Cluster cluster) {
    this.cluster = cluster;
  }

  public NodeInfo getNodeInfo() {
    return cluster.getLocalNode();
  }

  /** Returns the ID that files carry. A node has it before its messenger has joined the cluster. */
  public long getClusterId() {
    return cluster.getClusterId();
  }

  public Topology getTopology() {
    return cluster.getTopology();
  }

  public List<Integer> listDataGroupIds() {
    return cluster.getTopology().groups().stream()
        .map(Topology.Group::groupId)
        .filter(groupId -> groupId != Topology.CATALOG_GROUP_ID)
        .toList();
  }

  public List<Topic> listTopics() {
    return cluster.getTopology().topics();
  }

  /**
   * Returns the topic of {@code partitionId}, or null if the topology has none. With it, a group
   * visits its own partitions instead of all topics.
   */
  @SuppressWarnings("ReferenceEquality") // A topology shares the unchanged list of its predecessor.
  public @Nullable Topic findTopicOfPartition(int partitionId) {
    if (indexedTopics != listTopics()) {
      indexedTopics = listTopics();
      topicsByPartition.clear();
      for (Topic topic : indexedTopics) {
        for (int id : topic.partitionIds()) {
          topicsByPartition.put(id, topic);
        }
      }
    }
    return topicsByPartition.get(partitionId);
  }

  public boolean isGroupDeleted(int groupId) {
    return groupId < cluster.getTopology().nextGroupId() && !listDataGroupIds().contains(groupId);
  }

  /** Returns the nodes of a group, with its last known leader at the end. */
  public List<Integer> listSourceNodes(int groupId) {
    int leaderNodeId = cluster.getGroupClient().getLeaderHint(groupId);
    return cluster.getTopology().groups().stream()
        .filter(group -> group.groupId() == groupId)
        .flatMap(group -> Topologies.listMemberNodeIds(group).stream())
        .sorted(Comparator.comparing(nodeId -> nodeId == leaderNodeId))
        .toList();
  }
}
