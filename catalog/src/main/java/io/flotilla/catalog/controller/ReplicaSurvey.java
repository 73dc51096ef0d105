package io.flotilla.catalog.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.Names;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all reachable nodes have of one group. It needs no catalog. */
public final class ReplicaSurvey {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(600);

  private final int groupId;
  private final Map<Integer, Recovery.Inspection> inspectionsByNode;
  private final List<Recovery.ReplicaPosition> replicas;

  private ReplicaSurvey(int groupId, Map<Integer, Recovery.Inspection> inspectionsByNode) {
    this.groupId = groupId;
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
        inspections -> callback.accept(new ReplicaSurvey(groupId, inspections)));
  }

  /** Returns the highest topology version of the nodes. */
  public long getTopologyVersion() {
    return inspectionsByNode.values().stream()
        .mapToLong(Recovery.Inspection::topologyVersion)
        .max()
        .orElse(0);
  }

  /**
   * Returns the replica with the most up-to-date log, or null if none is left.
   *
   * @throws RefusalException if the group can continue without a recovery
   */
  public Recovery.@Nullable ReplicaPosition findSurvivor() throws RefusalException {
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
    if (best != null && best.configuration().hasQuorum(activeMembers::contains)) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "There is no need to recover %s: its members on nodes %s form a quorum. Replace a lost member with 'flotilla node replace'"
              .formatted(
                  Names.formatGroup(groupId),
                  Names.formatList(CatalogState.listNodeIds(activeMembers))));
    }
    return best;
  }

  /** Returns the nodes of those {@code voterNodeIds} that have no replica or did not answer. */
  public List<Integer> listLostNodeIds(List<Integer> voterNodeIds) {
    return voterNodeIds.stream()
        .filter(
            nodeId -> replicas.stream().noneMatch(replica -> replica.member().nodeId() == nodeId))
        .toList();
  }
}
