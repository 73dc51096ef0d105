package io.flotilla.cluster;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The difference between two topologies, apart from their topics.
 *
 * @param changes the later topology with only its new and changed nodes and groups
 */
record TopologyDelta(
    Topology changes, List<Integer> removedNodeIds, List<Integer> removedGroupIds) {
  /** Names a base. After a recovery of the catalog, a version alone could name two. */
  record BaseId(long version, int contentHash) {
    static BaseId create(Topology topology) {
      return new BaseId(
          topology.version(), 31 * topology.nodes().hashCode() + topology.groups().hashCode());
    }
  }

  static TopologyDelta compute(Topology base, Topology target) {
    return new TopologyDelta(
        replaceLists(
            target,
            listChanged(base.nodes(), target.nodes()),
            listChanged(base.groups(), target.groups()),
            List.of()),
        listRemovedIds(base.nodes(), target.nodes(), NodeInfo::nodeId),
        listRemovedIds(base.groups(), target.groups(), Topology.Group::groupId));
  }

  /** Returns the later topology, with its nodes and groups ordered by ID. */
  Topology applyTo(Topology base, List<Topic> topics) {
    return replaceLists(
        changes,
        mergeLists(base.nodes(), changes.nodes(), removedNodeIds, NodeInfo::nodeId),
        mergeLists(base.groups(), changes.groups(), removedGroupIds, Topology.Group::groupId),
        topics);
  }

  /**
   * Returns {@code decoded} with the nodes, groups and users of {@code base} in place of equal
   * ones, so that the history and the connections do not each retain a copy.
   */
  static Topology reuseElements(Topology base, Topology decoded) {
    return Topologies.replaceContents(
        replaceLists(
            decoded,
            reuseElements(base.nodes(), decoded.nodes()),
            reuseElements(base.groups(), decoded.groups()),
            List.of()),
        decoded.accessPolicy().reuseUsers(base.accessPolicy()),
        decoded.topics());
  }

  private static <T> List<T> reuseElements(List<T> base, List<T> decoded) {
    Map<T, T> known = new HashMap<>();
    base.forEach(element -> known.put(element, element));
    return decoded.stream().map(element -> known.getOrDefault(element, element)).toList();
  }

  private static <T> List<T> listChanged(List<T> base, List<T> target) {
    Set<T> known = new HashSet<>(base);
    return target.stream().filter(element -> !known.contains(element)).toList();
  }

  private static <T> List<Integer> listRemovedIds(
      List<T> base, List<T> target, Function<T, Integer> getId) {
    Set<Integer> targetIds = target.stream().map(getId).collect(Collectors.toSet());
    return base.stream().map(getId).filter(id -> !targetIds.contains(id)).toList();
  }

  private static <T> List<T> mergeLists(
      List<T> base, List<T> changed, List<Integer> removedIds, Function<T, Integer> getId) {
    Map<Integer, T> elementsById = new TreeMap<>();
    base.forEach(element -> elementsById.put(getId.apply(element), element));
    changed.forEach(element -> elementsById.put(getId.apply(element), element));
    removedIds.forEach(elementsById::remove);
    return List.copyOf(elementsById.values());
  }

  private static Topology replaceLists(
      Topology topology, List<NodeInfo> nodes, List<Topology.Group> groups, List<Topic> topics) {
    return new Topology(
        topology.version(),
        nodes,
        topology.retiredNodeIds(),
        groups,
        topology.nextGroupId(),
        topology.nextPartitionId(),
        topology.accessPolicy(),
        topology.topicsVersion(),
        topics,
        topology.versionVector());
  }
}
