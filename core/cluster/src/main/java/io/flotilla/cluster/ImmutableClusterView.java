package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.schema.FormatVersion;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A view whose parts are shared with its predecessor unless they have changed. */
final class ImmutableClusterView implements ClusterView {
  private record TopicIndex(
      long version,
      Map<String, Topic> byName,
      Map<String, Topic> unpublishedByName,
      Map<UUID, Topic> byId,
      int firstPartitionIdLimit) {
    static TopicIndex create(Topology topology) {
      Map<String, Topic> byName = LinkedHashMap.newLinkedHashMap(topology.topics().size());
      Map<String, Topic> unpublishedByName = new LinkedHashMap<>();
      Map<UUID, Topic> byId = HashMap.newHashMap(topology.topics().size());
      for (Topic topic : topology.topics()) {
        (topic.isPublished() ? byName : unpublishedByName).put(topic.name(), topic);
        byId.put(topic.topicId(), topic);
      }
      return new TopicIndex(
          topology.topicsVersion(),
          Collections.unmodifiableMap(byName),
          Collections.unmodifiableMap(unpublishedByName),
          byId,
          ClusterView.computeFirstPartitionIdLimit(byName.values()));
    }
  }

  private record Layout(
      long clusterId,
      long topologyVersion,
      List<Broker> brokers,
      IntSet brokerNodeIds,
      @Nullable AccessPolicy accessPolicy,
      Int2ObjectMap<List<Integer>> votersByGroup,
      int replicationFactor,
      int nextPartitionId) {}

  static final ImmutableClusterView EMPTY =
      new ImmutableClusterView(
          FormatVersion.FIRST,
          createLayout(NO_CLUSTER, Topologies.EMPTY, IntSet.of()),
          TopicIndex.create(Topologies.EMPTY),
          RouteArray.EMPTY,
          Map.of(),
          Connectivity.INITIAL,
          new byte[0],
          () -> false);

  private final int formatVersion;
  private final Layout layout;
  private final TopicIndex topics;
  private final RouteArray routes;
  private final Map<Integer, GroupHealth> healthByGroup;
  private final Connectivity connectivity;
  private final byte[] secret;
  private final BooleanSupplier recencyCheck;

  private ImmutableClusterView(
      int formatVersion,
      Layout layout,
      TopicIndex topics,
      RouteArray routes,
      Map<Integer, GroupHealth> healthByGroup,
      Connectivity connectivity,
      byte[] secret,
      BooleanSupplier recencyCheck) {
    this.formatVersion = formatVersion;
    this.layout = layout;
    this.topics = topics;
    this.routes = routes;
    this.healthByGroup = healthByGroup;
    this.connectivity = connectivity;
    this.secret = secret;
    this.recencyCheck = recencyCheck;
  }

  ImmutableClusterView withRoutes(RouteArray newRoutes) {
    return new ImmutableClusterView(
        formatVersion,
        layout,
        topics,
        newRoutes,
        healthByGroup,
        connectivity,
        secret,
        recencyCheck);
  }

  ImmutableClusterView withHealth(Map<Integer, GroupHealth> newHealthByGroup) {
    return new ImmutableClusterView(
        formatVersion,
        layout,
        topics,
        routes,
        newHealthByGroup,
        connectivity,
        secret,
        recencyCheck);
  }

  ImmutableClusterView withConnectivity(Connectivity newConnectivity) {
    return new ImmutableClusterView(
        formatVersion,
        layout,
        topics,
        routes,
        healthByGroup,
        newConnectivity,
        secret,
        recencyCheck);
  }

  ImmutableClusterView withSecret(byte[] newSecret) {
    return new ImmutableClusterView(
        formatVersion,
        layout,
        topics,
        routes,
        healthByGroup,
        connectivity,
        newSecret,
        recencyCheck);
  }

  ImmutableClusterView withRecencyCheck(BooleanSupplier newCheck) {
    return new ImmutableClusterView(
        formatVersion, layout, topics, routes, healthByGroup, connectivity, secret, newCheck);
  }

  ImmutableClusterView withTopology(long clusterId, Topology topology, IntSet hiddenNodeIds) {
    return new ImmutableClusterView(
        formatVersion,
        createLayout(clusterId, topology, hiddenNodeIds),
        topology.topicsVersion() == topics.version ? topics : TopicIndex.create(topology),
        routes,
        healthByGroup,
        connectivity,
        secret,
        recencyCheck);
  }

  ImmutableClusterView withFormatVersion(int newVersion) {
    return new ImmutableClusterView(
        newVersion, layout, topics, routes, healthByGroup, connectivity, secret, recencyCheck);
  }

  @Override
  public int getFormatVersion() {
    return formatVersion;
  }

  @Override
  public long getClusterId() {
    return layout.clusterId;
  }

  @Override
  public List<Broker> getBrokers() {
    return layout.brokers;
  }

  @Override
  public Map<String, Topic> getTopics() {
    return topics.byName;
  }

  @Override
  public int getFirstPartitionIdLimit() {
    return topics.firstPartitionIdLimit;
  }

  @Override
  public Map<String, Topic> getUnpublishedTopics() {
    return topics.unpublishedByName;
  }

  @Override
  public @Nullable Topic findTopic(UUID topicId) {
    return topics.byId.get(topicId);
  }

  /** A route can arrive before the topology that has its leader, which clients could not reach. */
  @Override
  public @Nullable Route findRoute(int partitionId) {
    Route route = routes.findRoute(partitionId);
    return route != null && layout.brokerNodeIds.contains(route.leaderNodeId()) ? route : null;
  }

  @Override
  public boolean hasChangedLeader(int partitionId) {
    return routes.hasChangedLeader(partitionId);
  }

  @Override
  public int getNextPartitionId() {
    return layout.nextPartitionId;
  }

  @Override
  public List<Integer> getVoterNodeIds(int groupId) {
    return layout.votersByGroup.getOrDefault(groupId, List.of());
  }

  @Override
  public byte[] getClusterSecret() {
    return secret;
  }

  @Override
  public int getReplicationFactor() {
    return layout.replicationFactor;
  }

  @Override
  public GroupHealth getGroupHealth(int groupId) {
    return healthByGroup.getOrDefault(groupId, GroupHealth.HEALTHY);
  }

  @Override
  public Connectivity getConnectivity() {
    return connectivity;
  }

  @Override
  public boolean isRecent() {
    return recencyCheck.getAsBoolean();
  }

  @Override
  public long getTopologyVersion() {
    return layout.topologyVersion;
  }

  @Override
  public @Nullable AccessPolicy findAccessPolicy() {
    return layout.accessPolicy;
  }

  private static Layout createLayout(long clusterId, Topology topology, IntSet hiddenNodeIds) {
    List<Broker> brokers =
        topology.nodes().stream()
            .filter(node -> !hiddenNodeIds.contains(node.nodeId()))
            .sorted(Comparator.comparingInt(NodeInfo::nodeId))
            .map(node -> new Broker(node.nodeId(), node.kafkaHost(), node.kafkaPort(), node.zone()))
            .toList();
    Int2ObjectMap<List<Integer>> votersByGroup = new Int2ObjectOpenHashMap<>();
    topology.groups().forEach(group -> votersByGroup.put(group.groupId(), group.voterNodeIds()));
    IntSet brokerNodeIds = IntOpenHashSet.toSet(brokers.stream().mapToInt(Broker::nodeId));
    // Version 0 follows from the founding record, which has no users.
    AccessPolicy accessPolicy = topology.version() > 0 ? topology.accessPolicy() : null;
    return new Layout(
        clusterId,
        topology.version(),
        brokers,
        brokerNodeIds,
        accessPolicy,
        votersByGroup,
        computeReplicationFactor(topology),
        topology.nextPartitionId());
  }

  /** Until the first data groups exist, the catalog's voter count is a lower bound of theirs. */
  private static int computeReplicationFactor(Topology topology) {
    return topology.groups().stream()
        .filter(
            group -> group.groupId() != Topology.CATALOG_GROUP_ID || topology.groups().size() == 1)
        .mapToInt(group -> group.voterNodeIds().size())
        .min()
        .orElse(0);
  }
}
