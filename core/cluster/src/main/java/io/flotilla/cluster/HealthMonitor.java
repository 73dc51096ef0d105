package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.HealthRelay.Observation;
import io.flotilla.cluster.HealthRelay.Summary;
import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps the {@link GroupHealth} of the local view current. Each round sends the node's observations
 * to the relays and to its own {@link HealthRelay}, and combines their answers.
 *
 * <p>Clients send nothing to a partition without a leader. So a group counts as leaderless only if
 * no answer knows a leader, and a new route ends that state at once.
 */
final class HealthMonitor {
  /**
   * Longer than an election or a pause of a follower, each of which would invalidate the cached
   * Metadata.
   */
  private static final int MIN_ROUND_COUNT = 3;

  /** Longer than the start of a node, and than the restart of its peers. */
  private static final int POLICY_EXPIRY_ROUND_COUNT = 30;

  private enum DefectKind {
    LEADERLESS,
    OUT_OF_SYNC,
    OFFLINE
  }

  /** {@code nodeId} is 0 for a defect of the whole group. */
  private record Defect(int groupId, DefectKind kind, int nodeId) {
    static Defect createLeaderless(int groupId) {
      return new Defect(groupId, DefectKind.LEADERLESS, 0);
    }
  }

  private record KnownSummary(long revision, Summary summary) {
    static final KnownSummary NONE = new KnownSummary(0, Summary.EMPTY);
  }

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final Supplier<Map<Integer, RaftStatus>> voterStatuses;

  /** The number of consecutive rounds, up to the latest, that have shown each defect. */
  private final Map<Defect, Integer> roundCounts = new LinkedHashMap<>();

  /** The same for each node that no relay hears. */
  private final Map<Integer, Integer> silentRoundCounts = new TreeMap<>();

  private final Map<Integer, KnownSummary> knownSummariesByNode = new TreeMap<>();
  private int isolatedRoundCount;

  /** The isolated rounds in which the node has also heard no other node. */
  private int disconnectedRoundCount;

  private Map<Integer, GroupHealth> publishedHealth = Map.of();

  HealthMonitor(
      ClusterContext context,
      RouteTable table,
      TopologyStore topologies,
      Supplier<Map<Integer, RaftStatus>> voterStatuses) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    this.voterStatuses = voterStatuses;
  }

  void start() {
    HealthRelay.serve(context, topologies);
    table.addListener(this::handleRouteChanges);
    context.scheduler().scheduleRepeatedly(HealthRelay.REPORT_INTERVAL_NANOS, this::startRound);
  }

  private void startRound() {
    List<Observation> observations = new ArrayList<>();
    voterStatuses
        .get()
        .forEach((groupId, status) -> observations.add(createObservation(groupId, status)));
    List<Integer> relayNodeIds = Topologies.listRelayNodeIds(topologies.getTopology());
    Set<Integer> pendingNodeIds = new TreeSet<>(relayNodeIds);
    pendingNodeIds.add(context.getNodeId());
    Map<Integer, Summary> summariesByNode = new TreeMap<>();
    knownSummariesByNode.keySet().retainAll(pendingNodeIds);
    for (int nodeId : List.copyOf(pendingNodeIds)) {
      sendHeartbeat(
          nodeId,
          new HealthRelay.Report(observations),
          summary -> {
            if (summary != null) {
              summariesByNode.put(nodeId, summary);
            }
            pendingNodeIds.remove(nodeId);
            if (pendingNodeIds.isEmpty()) {
              finishRound(summariesByNode, relayNodeIds);
              updateConnectivity(observations, summariesByNode, relayNodeIds);
            }
          });
    }
  }

  private void sendHeartbeat(
      int nodeId, HealthRelay.Report report, Messenger.Callback<Summary> callback) {
    Messenger messenger = context.messenger();
    long timeoutNanos = context.tuning().callTimeoutNanos();
    if (messenger.getFormatVersion() < 4) {
      messenger.call(nodeId, HealthRelay.EXCHANGE, report, timeoutNanos, callback);
      return;
    }
    KnownSummary known = knownSummariesByNode.getOrDefault(nodeId, KnownSummary.NONE);
    messenger.call(
        nodeId,
        HealthRelay.HEARTBEAT,
        new HealthRelay.Heartbeat(report, known.revision),
        timeoutNanos,
        delta -> {
          if (delta == null) {
            callback.handleResponse(null);
            return;
          }
          Summary base = delta.incremental() ? known.summary : Summary.EMPTY;
          Summary summary = base.applyChanges(delta.removed(), delta.added());
          knownSummariesByNode.put(nodeId, new KnownSummary(delta.revision(), summary));
          callback.handleResponse(summary);
        });
  }

  private static Observation createObservation(int groupId, RaftStatus status) {
    List<Integer> outOfSyncNodeIds = new ArrayList<>();
    List<Integer> offlineNodeIds = new ArrayList<>();
    for (MemberStatus member : status.members()) {
      if (status.configuration().isVoter(member.member()) && !isInSync(member)) {
        outOfSyncNodeIds.add(member.member().nodeId());
        if (!member.responsive()) {
          offlineNodeIds.add(member.member().nodeId());
        }
      }
    }
    return new Observation(groupId, status.leader() != null, outOfSyncNodeIds, offlineNodeIds);
  }

  private static boolean isInSync(MemberStatus member) {
    return member.responsive()
        && !member.regressed()
        && member.lagNanos() <= MILLISECONDS.toNanos(GroupHealth.MAX_LAG_MILLIS);
  }

  private void finishRound(Map<Integer, Summary> summariesByNode, List<Integer> relayNodeIds) {
    Set<Defect> defects = new LinkedHashSet<>();

    findLeaderlessGroups(summariesByNode, relayNodeIds)
        .forEach(groupId -> defects.add(Defect.createLeaderless(groupId)));

    for (Summary summary : summariesByNode.values()) {
      for (Observation group : summary.degradedGroups()) {
        group
            .outOfSyncNodeIds()
            .forEach(id -> defects.add(new Defect(group.groupId(), DefectKind.OUT_OF_SYNC, id)));
        group
            .offlineNodeIds()
            .forEach(id -> defects.add(new Defect(group.groupId(), DefectKind.OFFLINE, id)));
      }
    }
    roundCounts.keySet().retainAll(defects);
    defects.forEach(defect -> roundCounts.merge(defect, 1, Integer::sum));
    publishHealth();
  }

  private void updateConnectivity(
      List<Observation> observations,
      Map<Integer, Summary> summariesByNode,
      List<Integer> relayNodeIds) {
    boolean majorityAnswered = hasMajority(summariesByNode, relayNodeIds);
    boolean isolated = !majorityAnswered && observations.stream().noneMatch(Observation::hasLeader);
    isolatedRoundCount = isolated ? isolatedRoundCount + 1 : 0;
    disconnectedRoundCount =
        isolated && !table.getView().isRecent() ? disconnectedRoundCount + 1 : 0;
    Set<Integer> silentNodeIds = new TreeSet<>();
    if (majorityAnswered) {
      summariesByNode.values().forEach(summary -> silentNodeIds.addAll(summary.silentNodeIds()));
      summariesByNode
          .values()
          .forEach(summary -> silentNodeIds.retainAll(new HashSet<>(summary.silentNodeIds())));
    }
    silentRoundCounts.keySet().retainAll(silentNodeIds);
    silentNodeIds.forEach(nodeId -> silentRoundCounts.merge(nodeId, 1, Integer::sum));
    silentNodeIds.removeIf(nodeId -> silentRoundCounts.getOrDefault(nodeId, 0) < MIN_ROUND_COUNT);
    table.setConnectivity(
        new Connectivity(
            isolatedRoundCount >= MIN_ROUND_COUNT,
            silentNodeIds,
            disconnectedRoundCount >= POLICY_EXPIRY_ROUND_COUNT,
            isolated && table.getView().getConnectivity().contactPending()));
  }

  private static boolean hasMajority(
      Map<Integer, Summary> summariesByNode, List<Integer> relayNodeIds) {
    return 2 * relayNodeIds.stream().filter(summariesByNode::containsKey).count()
        > relayNodeIds.size();
  }

  /** Silence counts only at a majority of the relays, because a minority can be cut off itself. */
  private static Set<Integer> findLeaderlessGroups(
      Map<Integer, Summary> summariesByNode, List<Integer> relayNodeIds) {
    boolean majorityAnswered = hasMajority(summariesByNode, relayNodeIds);
    Set<Integer> groupIds = new TreeSet<>();
    for (Summary summary : summariesByNode.values()) {
      groupIds.addAll(summary.leaderlessGroupIds());
      if (majorityAnswered) {
        groupIds.addAll(summary.silentGroupIds());
      }
    }
    for (Summary summary : summariesByNode.values()) {
      Set<Integer> idsWithoutLeader = new HashSet<>(summary.leaderlessGroupIds());
      idsWithoutLeader.addAll(summary.silentGroupIds());
      groupIds.retainAll(idsWithoutLeader);
    }
    return groupIds;
  }

  private void handleRouteChanges(List<Route> routes) {
    if (!roundCounts.isEmpty()) {
      int previousCount = roundCounts.size();
      routes.forEach(route -> roundCounts.remove(Defect.createLeaderless(route.groupId())));
      if (roundCounts.size() < previousCount) {
        publishHealth();
      }
    }
  }

  private void publishHealth() {
    Map<Integer, GroupHealth> healthByGroup =
        roundCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_ROUND_COUNT)
            .map(Map.Entry::getKey)
            .collect(
                Collectors.groupingBy(
                    Defect::groupId,
                    Collectors.collectingAndThen(
                        Collectors.toList(), HealthMonitor::createHealth)));
    if (!healthByGroup.equals(publishedHealth)) {
      publishedHealth = healthByGroup;
      table.setGroupHealth(healthByGroup);
    }
  }

  private static GroupHealth createHealth(List<Defect> defects) {
    return new GroupHealth(
        defects.stream().anyMatch(defect -> defect.kind == DefectKind.LEADERLESS),
        listNodeIds(defects, DefectKind.OUT_OF_SYNC),
        listNodeIds(defects, DefectKind.OFFLINE));
  }

  private static List<Integer> listNodeIds(List<Defect> defects, DefectKind kind) {
    return defects.stream()
        .filter(defect -> defect.kind == kind)
        .map(Defect::nodeId)
        .sorted()
        .toList();
  }
}
