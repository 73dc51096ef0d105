package io.flotilla.cluster.protocol;

import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.schema.Since;
import java.util.List;

/**
 * The part of the catalog's committed state that every node keeps. Ownership is not part of it.
 *
 * @param version the catalog log index of the last change, or more once the catalog has lost
 *     entries; the higher version wins
 * @param groups the existing groups, the catalog included
 * @param nextGroupId a group with a lower ID that is not in {@code groups} is deleted permanently
 * @param nextPartitionId a partition with a lower ID that is not in {@code topics} is deleted
 * @param topicsVersion the version of the last change to {@code topics}, or from format version 3
 *     on also to {@code accessPolicy}
 * @param versionVector exposes lost changes of topics and users, also after their versions were
 *     reused
 */
public record Topology(
    long version,
    List<NodeInfo> nodes,
    List<Integer> retiredNodeIds,
    List<Group> groups,
    int nextGroupId,
    int nextPartitionId,
    AccessPolicy accessPolicy,
    long topicsVersion,
    List<Topic> topics,
    @Since(3) List<ChangeId> versionVector) {
  public static final int CATALOG_GROUP_ID = 0;

  public static final int MAX_CATALOG_VOTER_COUNT = 5;

  private static final int NODES_PER_CATALOG_TIMEOUT = 125;
  private static final int PARTITIONS_PER_TIMEOUT = 20_000;
  private static final int MAX_TIMEOUT_SCALE = 8;

  public static int getCatalogVoterCount(int replicationFactor) {
    return Math.min(replicationFactor, MAX_CATALOG_VOTER_COUNT);
  }

  /** Creates a topology with an empty version vector. */
  public Topology(
      long version,
      List<NodeInfo> nodes,
      List<Integer> retiredNodeIds,
      List<Group> groups,
      int nextGroupId,
      int nextPartitionId,
      AccessPolicy accessPolicy,
      long topicsVersion,
      List<Topic> topics) {
    this(
        version,
        nodes,
        retiredNodeIds,
        groups,
        nextGroupId,
        nextPartitionId,
        accessPolicy,
        topicsVersion,
        topics,
        List.of());
  }

  /**
   * Returns the factor of the catalog's election timeouts. Its members serve all nodes, so their
   * delays grow with the node count. See journal/experiments/thousand-nodes.md.
   */
  public int getCatalogTimeoutScale() {
    return Math.clamp(
        1 + nodes.size() / NODES_PER_CATALOG_TIMEOUT,
        getTimeoutScale(/* partitionCount= */ 0),
        MAX_TIMEOUT_SCALE);
  }

  /**
   * Returns the factor of the election timeouts of a group with {@code partitionCount} partitions.
   * One task of the node thread indexes all topics after a change, and one announces all of a new
   * leader's partitions. See journal/bugs/0.5/elections-in-large-creation.md.
   */
  public int getTimeoutScale(int partitionCount) {
    return Math.min(
        1 + Math.max(topics.size(), partitionCount) / PARTITIONS_PER_TIMEOUT, MAX_TIMEOUT_SCALE);
  }

  /**
   * The nodes of a group as the catalog last recorded them. The group's log is authoritative.
   *
   * @param targetVoterCount the number of voters that the group is to have, or 0 for that of init
   */
  public record Group(
      int groupId,
      List<Integer> voterNodeIds,
      List<Integer> learnerNodeIds,
      @Since(4) int targetVoterCount) {
    public Group(int groupId, List<Integer> voterNodeIds, List<Integer> learnerNodeIds) {
      this(groupId, voterNodeIds, learnerNodeIds, 0);
    }
  }
}
