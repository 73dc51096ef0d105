package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The nodes and groups of the catalog. */
public final class NodeGroupTable {
  record Snapshot(
      List<CatalogNode> nodes,
      List<CatalogGroup> groups,
      int nextGroupId,
      long nextReplicaId,
      @Since(3) Map<Integer, Integer> substituteIdsByGroup) {
    static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), CATALOG_GROUP_ID + 1, 1, Map.of());
  }

  private static final int LARGE_CLUSTER_HOST_COUNT = 30;
  private static final int SMALL_CLUSTER_HOST_COUNT = 20;

  private final SortedMap<Integer, CatalogNode> nodes = new TreeMap<>();
  private final NavigableMap<Integer, CatalogGroup> groups = new TreeMap<>();

  /** A snapshot can lack entries, so only planning may read it, and no command. */
  private final Map<Integer, Integer> substituteIdsByGroup = new HashMap<>();

  /** The entries that snapshots keep, which needs format version 3. */
  private final Map<Integer, Integer> persistentSubstituteIds = new TreeMap<>();

  private int nextGroupId;
  private long nextReplicaId;

  NodeGroupTable(Snapshot snapshot) {
    snapshot.nodes().forEach(this::putNode);
    snapshot.groups().forEach(this::putGroup);
    nextGroupId = snapshot.nextGroupId();
    nextReplicaId = snapshot.nextReplicaId();
    snapshot
        .substituteIdsByGroup()
        .forEach((groupId, id) -> recordSubstitute(groupId, id, /* persistent= */ true));
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        listNodes(),
        listGroups(),
        nextGroupId,
        nextReplicaId,
        new TreeMap<>(persistentSubstituteIds));
  }

  public List<CatalogNode> listNodes() {
    return List.copyOf(nodes.values());
  }

  /** Returns all groups in ID order, the catalog first. */
  public List<CatalogGroup> listGroups() {
    return List.copyOf(groups.values());
  }

  public List<CatalogGroup> listDataGroups() {
    return List.copyOf(groups.tailMap(CATALOG_GROUP_ID + 1).values());
  }

  public @Nullable CatalogNode findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public CatalogNode getNode(int nodeId) {
    return requireNonNull(nodes.get(nodeId), () -> "Unknown node: nodeId=" + nodeId);
  }

  public @Nullable CatalogGroup findGroup(int groupId) {
    return groups.get(groupId);
  }

  /** Returns false for a group that is deleted, too. */
  boolean isCreated(int groupId) {
    CatalogGroup group = findGroup(groupId);
    return group != null && group.isCreated();
  }

  public CatalogGroup getGroup(int groupId) {
    return requireNonNull(groups.get(groupId), () -> "Unknown group: groupId=" + groupId);
  }

  /** Returns the ID under which {@code groupId} was last created again, or else that ID. */
  public int resolveSubstitute(int groupId) {
    Integer substituteId = substituteIdsByGroup.get(groupId);
    return substituteId == null ? groupId : resolveSubstitute(substituteId);
  }

  void recordSubstitute(int groupId, int substituteId, boolean persistent) {
    if (persistent) {
      persistentSubstituteIds.put(groupId, substituteId);
    }
    substituteIdsByGroup.put(groupId, substituteId);
  }

  public int getNextGroupId() {
    return nextGroupId;
  }

  public long getNextReplicaId() {
    return nextReplicaId;
  }

  public int getReplicationFactor() {
    return listDataGroups().stream()
        .mapToInt(CatalogGroup::getTargetVoterCount)
        .max()
        .orElseThrow();
  }

  /** Counts retired nodes too. */
  public boolean hasEverBeenLarge() {
    return nodes.size() >= LARGE_CLUSTER_HOST_COUNT;
  }

  /**
   * Returns whether the catalog's members have a load that counts, because they serve all nodes.
   */
  public boolean isLarge() {
    return hasEverBeenLarge() && countHosts() >= LARGE_CLUSTER_HOST_COUNT;
  }

  /** Between a small and a large cluster the count stays, so that it does not oscillate. */
  public int computeCatalogVoterCount(int replicationFactor) {
    int minCount = Topology.getCatalogVoterCount(replicationFactor);
    int hostCount = countHosts();
    if (hostCount >= LARGE_CLUSTER_HOST_COUNT) {
      return Topology.MAX_CATALOG_VOTER_COUNT;
    }
    return hostCount > SMALL_CLUSTER_HOST_COUNT && hasEverBeenLarge()
        ? Math.max(minCount, getGroup(Topology.CATALOG_GROUP_ID).getTargetVoterCount())
        : minCount;
  }

  /** Counts the hosts of the nodes that are not retired, up to those of a large cluster. */
  private int countHosts() {
    return (int)
        nodes.values().stream()
            .filter(node -> !node.retired())
            .map(node -> node.info().host())
            .distinct()
            .limit(LARGE_CLUSTER_HOST_COUNT)
            .count();
  }

  /** Returns whether the node of {@code member} has lost the directory that held the replica. */
  public boolean hasLostDirectory(Member member) {
    return getNode(member.nodeId()).info().directoryId() != member.directoryId();
  }

  /**
   * Returns whether committed state proves that a replica will never be needed again. IDs that this
   * state has not issued prove nothing, so the answer is also safe on a deposed leader.
   */
  public boolean isRemoved(int groupId, long replicaId) {
    CatalogGroup group = groups.get(groupId);
    if (group == null) {
      return groupId < nextGroupId && !groups.isEmpty();
    }
    return replicaId < nextReplicaId
        && group.listMembers().stream().noneMatch(member -> member.replicaId() == replicaId);
  }

  /** Returns whether any group has a member, present or incoming, on one of {@code nodeIds}. */
  public boolean hasMemberOn(List<Integer> nodeIds) {
    return groups.values().stream()
        .flatMap(group -> group.listMembers().stream())
        .anyMatch(member -> nodeIds.contains(member.nodeId()));
  }

  /**
   * Returns the hosts that the successor of {@code outgoing} must avoid. Abandoned learners count,
   * because a delayed request can still promote them.
   */
  public List<String> listOccupiedHosts(CatalogGroup group, Member outgoing) {
    return group.listMembers().stream()
        .filter(member -> member.nodeId() != outgoing.nodeId())
        .map(member -> getNode(member.nodeId()).info().host())
        .toList();
  }

  void putNode(CatalogNode node) {
    nodes.put(node.getNodeId(), node);
  }

  /** Ignores a group that does not exist. */
  void setTargetVoterCount(int groupId, int voterCount) {
    CatalogGroup group = findGroup(groupId);
    if (group != null) {
      putGroup(group.withChangedVoterCount(voterCount));
    }
  }

  void putGroup(CatalogGroup group) {
    groups.put(group.groupId(), group);
  }

  void removeGroup(int groupId) {
    groups.remove(groupId);
  }

  void addCatalogGroup(List<Member> voters) {
    putGroup(CatalogGroup.create(CATALOG_GROUP_ID, voters));
    voters.forEach(voter -> nextReplicaId = Math.max(nextReplicaId, voter.replicaId() + 1));
  }

  /** Adds a data group and returns its ID. */
  int addGroup(List<Integer> nodeIds) {
    Map.Entry<Integer, CatalogGroup> first = groups.higherEntry(CATALOG_GROUP_ID);
    boolean countChanged = first != null && first.getValue().changedVoterCount() > 0;
    putGroup(
        CatalogGroup.create(nextGroupId, nodeIds.stream().map(this::createMember).toList())
            .withChangedVoterCount(countChanged ? nodeIds.size() : 0));
    return nextGroupId++;
  }

  /** Skips the IDs that a lost part of the catalog's log can have issued. */
  void skipIds(int minGroupId, long minReplicaId) {
    nextGroupId = Math.max(nextGroupId, minGroupId);
    nextReplicaId = Math.max(nextReplicaId, minReplicaId);
  }

  Member createMember(int nodeId) {
    return new Member(nextReplicaId++, nodeId, getNode(nodeId).info().directoryId());
  }
}
