package io.flotilla.catalog;

import static java.util.stream.Collectors.toMap;

import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.ChangeId;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.cluster.protocol.VersionVectors;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Revocations;
import io.flotilla.common.security.User;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A catalog that has served after a rollback that it could not notice leaves two topologies, of
 * which each has changes that the other lacks. Their order is unknown, so a recovery deletes no
 * record and permits no request that either topology would not.
 */
final class TopologyDivergence {
  private final Topology selected;
  private final List<Integer> voterIds;
  private final Map<Integer, TopologySummary> summariesByNode;

  TopologyDivergence(Topology selected, Map<Integer, TopologySummary> summariesByNode) {
    this.selected = selected;
    this.summariesByNode = summariesByNode;
    voterIds = Topologies.listCatalogVoterIds(selected);
  }

  /**
   * Returns the node whose topology can have diverged from the selected one, or null. Version
   * vectors omit creations, so a voter with other topics counts too.
   */
  @Nullable Integer findOtherNode(Comparator<TopologySummary> order) {
    int topicsHash = TopologySummary.create(selected).topicsHash();
    return summariesByNode.entrySet().stream()
        .filter(
            entry ->
                Recovery.getGeneration(entry.getValue().version())
                    == Recovery.getGeneration(selected.version()))
        .filter(
            entry ->
                lacksChanges(entry.getValue().versionVector())
                    || (voterIds.contains(entry.getKey())
                        && entry.getValue().topicsHash() != topicsHash))
        .max(
            Map.Entry.comparingByValue(
                Comparator.<TopologySummary, Boolean>comparing(
                        summary -> lacksChanges(summary.versionVector()))
                    .thenComparing(order)))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** Returns the selected topology, with the topics of both if {@code other} has diverged. */
  Topology combineTopologies(Topology other) {
    boolean lacksChanges = lacksChanges(other.versionVector());
    if (!lacksChanges && !hasReissuedPartitionId(other)) {
      return selected;
    }
    List<Topic> topics =
        countVoters(other) > countVoters(selected)
            ? combineTopics(other.topics(), selected.topics())
            : combineTopics(selected.topics(), other.topics());
    AccessPolicy policy =
        lacksChanges
            ? intersectPolicies(selected.accessPolicy(), other.accessPolicy())
            : selected.accessPolicy();
    // The surviving state can have the version of the selected topology.
    return Topologies.replaceVersion(
        Topologies.replaceContents(selected, policy, topics), selected.version() + 1);
  }

  private boolean lacksChanges(List<ChangeId> versionVector) {
    return !VersionVectors.includesChanges(selected.versionVector(), versionVector);
  }

  private boolean hasReissuedPartitionId(Topology other) {
    Int2ObjectMap<UUID> topicIds = new Int2ObjectOpenHashMap<>();
    for (Topic topic : selected.topics()) {
      Arrays.stream(topic.partitionIds()).forEach(id -> topicIds.put(id, topic.topicId()));
    }
    return other.topics().stream()
        .anyMatch(
            topic ->
                Arrays.stream(topic.partitionIds())
                    .anyMatch(
                        id ->
                            topicIds.containsKey(id) && !topic.topicId().equals(topicIds.get(id))));
  }

  /** Returns the number of the catalog's voters that have the topics of {@code topology}. */
  private long countVoters(Topology topology) {
    int topicsHash = TopologySummary.create(topology).topicsHash();
    return summariesByNode.entrySet().stream()
        .filter(
            entry ->
                voterIds.contains(entry.getKey()) && entry.getValue().topicsHash() == topicsHash)
        .count();
  }

  /**
   * Clients have last used {@code servedTopics}, so those keep a reissued name or partition ID. Of
   * two retention limits or cleanup policies, the one that removes less stays.
   */
  private static List<Topic> combineTopics(List<Topic> servedTopics, List<Topic> lostTopics) {
    Map<UUID, Topic> lostTopicsById =
        lostTopics.stream().collect(toMap(Topic::topicId, topic -> topic));
    Map<String, Topic> topicsByName = new TreeMap<>();
    BitSet servedIds = new BitSet();
    for (Topic topic : servedTopics) {
      topicsByName.put(
          topic.name(), topic.keepRecordsOf(lostTopicsById.getOrDefault(topic.topicId(), topic)));
      Arrays.stream(topic.partitionIds()).forEach(servedIds::set);
    }
    lostTopics.stream()
        .filter(topic -> Arrays.stream(topic.partitionIds()).noneMatch(servedIds::get))
        .forEach(topic -> topicsByName.putIfAbsent(topic.name(), topic));
    return List.copyOf(topicsByName.values());
  }

  private static AccessPolicy intersectPolicies(AccessPolicy first, AccessPolicy second) {
    Map<String, User> users = new TreeMap<>(first.usersByName());
    users.values().removeIf(user -> !user.equals(second.findUser(user.name())));
    Revocations revocations = second.revocations();
    AccessPolicy policy = first.withUsers(users);
    return revocations == null ? policy : policy.withAddedRevocations(revocations);
  }
}
