package io.flotilla.cluster;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.raft.Member;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Constructors and queries for {@link Topology}. */
public final class Topologies {
  /** The topology of a node that has not joined a cluster. */
  public static final Topology EMPTY =
      new Topology(-1, List.of(), List.of(), List.of(), 0, 0, AccessPolicy.EMPTY, -1, List.of());

  private Topologies() {}

  /** Returns version 0: the founding nodes and the catalog group. */
  public static Topology createInitial(BootstrapRecord bootstrapRecord) {
    List<Integer> voterNodeIds =
        bootstrapRecord.catalogVoters().stream().map(Member::nodeId).toList();
    var catalog = new Topology.Group(Topology.CATALOG_GROUP_ID, voterNodeIds, List.of());
    return new Topology(
        0,
        bootstrapRecord.nodes(),
        List.of(),
        List.of(catalog),
        1,
        0,
        AccessPolicy.EMPTY,
        0,
        List.of());
  }

  public static @Nullable NodeInfo findNode(Topology topology, int nodeId) {
    return topology.nodes().stream().filter(n -> n.nodeId() == nodeId).findFirst().orElse(null);
  }

  /** Returns the distinct nodes of {@code group}, voters first. */
  public static List<Integer> listMemberNodeIds(Topology.Group group) {
    return Stream.concat(group.voterNodeIds().stream(), group.learnerNodeIds().stream())
        .distinct()
        .toList();
  }

  /** Returns the catalog's members, which relay routes and the topology. */
  static List<Integer> listRelayNodeIds(Topology topology) {
    for (Topology.Group group : topology.groups()) {
      if (group.groupId() == Topology.CATALOG_GROUP_ID) {
        return listMemberNodeIds(group);
      }
    }
    return List.of();
  }

  public static List<Integer> listCatalogVoterIds(Topology topology) {
    return topology.groups().stream()
        .filter(group -> group.groupId() == Topology.CATALOG_GROUP_ID)
        .flatMap(group -> group.voterNodeIds().stream())
        .toList();
  }

  public static List<Integer> listUnretiredNodeIds(Topology topology) {
    return listUnretiredNodes(topology).stream().map(NodeInfo::nodeId).toList();
  }

  public static List<NodeInfo> listUnretiredNodes(Topology topology) {
    var retiredNodeIds = new HashSet<>(topology.retiredNodeIds());
    return topology.nodes().stream().filter(n -> !retiredNodeIds.contains(n.nodeId())).toList();
  }

  static Topology replaceTopics(Topology topology, List<Topic> topics) {
    return replaceContents(topology, topology.accessPolicy(), topics);
  }

  public static Topology replaceContents(
      Topology topology, AccessPolicy accessPolicy, List<Topic> topics) {
    return copyTopology(topology, topology.version(), accessPolicy, topics);
  }

  public static Topology replaceVersion(Topology topology, long version) {
    return copyTopology(topology, version, topology.accessPolicy(), topology.topics());
  }

  private static Topology copyTopology(
      Topology topology, long version, AccessPolicy accessPolicy, List<Topic> topics) {
    return new Topology(
        version,
        topology.nodes(),
        topology.retiredNodeIds(),
        topology.groups(),
        topology.nextGroupId(),
        topology.nextPartitionId(),
        accessPolicy,
        topology.topicsVersion(),
        topics,
        topology.versionVector());
  }
}
