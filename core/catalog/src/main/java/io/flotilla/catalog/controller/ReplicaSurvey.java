package io.flotilla.catalog.controller;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Member;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all reachable nodes have of one group. It needs no catalog. */
public final class ReplicaSurvey {

  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(600);

  private final int groupId;
  private final int formatVersion;
  private final Map<Integer, Recovery.Inspection> inspectionsByNode;
  private final List<Recovery.ReplicaPosition> replicas;

  private ReplicaSurvey(
      int groupId, int formatVersion, Map<Integer, Recovery.Inspection> inspectionsByNode) {
    this.groupId = groupId;
    this.formatVersion = formatVersion;
    this.inspectionsByNode = inspectionsByNode;
    this.replicas =
        inspectionsByNode.values().stream()
            .flatMap(inspection -> Stream.ofNullable(inspection.replica()))
            .toList();
  }

  public static void surveyNodes(
      Messenger messenger, List<NodeInfo> nodes, int groupId, Consumer<ReplicaSurvey> callback) {
    messenger.callAll(
        nodes.stream().map(NodeInfo::nodeId).toList(),
        Recovery.INSPECT,
        new Recovery.InspectReplica(groupId),
        TIMEOUT_NANOS,
        inspections ->
            callback.accept(new ReplicaSurvey(groupId, messenger.getFormatVersion(), inspections)));
  }

  /** Returns a digest of the survivors, and of the terms and indexes on which a plan depends. */
  public UUID computePlanId(long... values) {
    return UUID.nameUUIDFromBytes((Arrays.toString(values) + listReplicaNodeIds()).getBytes(UTF_8));
  }

  /** {@code plan} follows from a newer survey than the plan that {@code request} names. */
  public static RefusalException createOutdatedPlanRefusal(
      AdminRequest.RecoverGroup request, AdminResponse.RecoveryPlan plan) {
    return new RefusalException(
        AdminResponse.FailureKind.REFUSED,
        "The plan for %s is outdated, because a leader, a survivor or the surviving log has changed: generation=%d plan_id=%s, and a new plan has generation=%d plan_id=%s. Check 'flotilla status', and begin again with a dry run"
            .formatted(
                NameFormatter.formatGroup(plan.group()),
                request.generation(),
                request.planId(),
                plan.generation(),
                plan.planId()));
  }

  /** No node can tell a lost member from one that is cut off, so the operator must name each. */
  public static void checkLostNodes(
      AdminRequest.RecoverGroup request, AdminResponse.RecoveryPlan plan) throws RefusalException {
    List<Integer> namedIds = request.lostNodes();
    boolean confirmsPlan = namedIds.isEmpty() && request.planId() != null;
    if (!confirmsPlan
        && (!namedIds.containsAll(plan.lostNodes())
            || (plan.hasReplica() && namedIds.contains(plan.node())))) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "The request has lost_nodes=%s, but %s would continue on node %d without nodes %s. If those still run, they acknowledge appends that it never gets. Switch them off, and name them in lost_nodes"
              .formatted(
                  namedIds,
                  NameFormatter.formatGroup(plan.group()),
                  plan.node(),
                  plan.lostNodes()));
    }
  }

  public static RefusalException createVersionRefusal(int formatVersion) {
    return new RefusalException(
        AdminResponse.FailureKind.REFUSED,
        "At format version %d, a recovery would assign lost offsets again. First restart the running nodes with the new release, and run 'flotilla upgrade finish', or 'flotilla upgrade finish --without-nodes ID...' if nodes are lost"
            .formatted(formatVersion));
  }

  int getGroupId() {
    return groupId;
  }

  List<Integer> listReplicaNodeIds() {
    return listNodeIds(inspection -> inspection.replica() != null);
  }

  public boolean hasAnswered(int nodeId) {
    return inspectionsByNode.containsKey(nodeId);
  }

  /** Throws if a node has a newer topology than {@code topology}. */
  public void checkTopology(Topology topology) throws RefusalException {
    List<Integer> nodeIds =
        listNodeIds(inspection -> inspection.topologyVersion() > topology.version());
    if (!nodeIds.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.UNAVAILABLE,
          "Node %d has a newer topology than this one; try again, or send the request to that node"
              .formatted(nodeIds.getFirst()));
    }
  }

  private List<Integer> listNodeIds(Predicate<Recovery.Inspection> condition) {
    return inspectionsByNode.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the replica with the most up-to-date log, or null if none is left.
   *
   * @param minTerm a term in which the group had committed an entry before the survey. A quorum
   *     without such an entry was rolled back, and the routes of its leader are outdated.
   * @throws RefusalException if the group can continue without a recovery, or if a replica runs
   *     below the cluster's format version
   */
  public Recovery.@Nullable ReplicaPosition findSurvivor(long minTerm) throws RefusalException {
    List<Integer> outdatedIds =
        listNodeIds(
            inspection ->
                inspection.replica() != null && inspection.formatVersion() < formatVersion);
    if (!outdatedIds.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "Nodes %s are running with replicas of %s, but below format version %d. Restart them with the new release, and run 'flotilla upgrade finish'"
              .formatted(
                  NameFormatter.formatList(outdatedIds),
                  NameFormatter.formatGroup(groupId),
                  formatVersion));
    }
    Recovery.ReplicaPosition best =
        replicas.stream()
            .max(
                Comparator.comparing(Recovery.ReplicaPosition::lastEntry)
                    .thenComparingInt(replica -> -replica.member().nodeId()))
            .orElse(null);
    List<Member> activeMembers =
        replicas.stream()
            .filter(Recovery.ReplicaPosition::active)
            .map(Recovery.ReplicaPosition::member)
            .toList();
    if (best != null
        && best.lastEntry().term() >= minTerm
        && best.configuration().hasQuorum(activeMembers::contains)) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "There is no need to recover %s: its members on nodes %s form a quorum. Replace a lost member with 'flotilla node replace'"
              .formatted(
                  NameFormatter.formatGroup(groupId),
                  NameFormatter.formatList(CatalogState.listNodeIds(activeMembers))));
    }
    // A learner can answer later than its only voter, and so appear to be ahead of it.
    return replicas.stream()
        .filter(
            replica ->
                best != null && best.configuration().listVoters().equals(List.of(replica.member())))
        .findFirst()
        .orElse(best);
  }

  /** Returns the nodes of those {@code voterNodeIds} that have no replica or did not answer. */
  public List<Integer> listLostNodeIds(List<Integer> voterNodeIds) {
    return voterNodeIds.stream()
        .filter(
            nodeId -> replicas.stream().noneMatch(replica -> replica.member().nodeId() == nodeId))
        .toList();
  }
}
