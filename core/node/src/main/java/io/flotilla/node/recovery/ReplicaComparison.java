package io.flotilla.node.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.EntryId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the other replicas of a group have or know, and the survivor of its recovery lacks.
 */
final class ReplicaComparison {
  /**
   * @param releasedCopies history that the survivor has released after a move, and that an outdated
   *     replica still has. If the move's destination has lost it too, that is the only copy.
   * @param commitIndex the survivor's last entry that only another replica knows to be committed,
   *     or 0
   */
  record Findings(List<Recovery.Copy> releasedCopies, long commitIndex) {
    static final Findings NONE = new Findings(List.of(), 0);
  }

  private record Query(int groupId) {}

  /**
   * @param copies those of the node's replica of the group, as of {@code appliedEntry}
   * @param servedPartitionIds those that other groups serve with their leader on this node
   */
  private record NodeState(
      EntryId appliedEntry,
      EntryId committedEntry,
      List<Recovery.Copy> copies,
      List<Integer> servedPartitionIds) {}

  private static final Endpoint<Query, NodeState> DESCRIBE_NODE =
      Endpoint.create("list-replica-copies", Lane.BULK, Query.class, NodeState.class);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private ReplicaComparison() {}

  static void serveQueries(
      Messenger messenger, ReplicaHost host, QuarantinedReplicas quarantinedReplicas) {
    messenger.serve(
        DESCRIBE_NODE,
        (_, query, responder) ->
            quarantinedReplicas.loadManifest(
                query.groupId,
                setAside -> responder.accept(describeNode(host, query.groupId, setAside))));
    messenger.serve(
        Recovery.PREVIEW_SALVAGE,
        (_, request, responder) ->
            quarantinedReplicas.loadManifest(
                request.groupId(),
                setAside ->
                    previewSalvage(
                        messenger,
                        findReplica(host, request.groupId(), setAside),
                        request.nodeIds(),
                        findings ->
                            responder.accept(
                                new Recovery.ReleasedCopies(findings.releasedCopies)))));
  }

  private static void previewSalvage(
      Messenger messenger,
      @Nullable Replica survivor,
      List<Integer> nodeIds,
      Consumer<Findings> callback) {
    if (survivor == null) {
      callback.accept(Findings.NONE);
    } else {
      queryNodes(messenger, survivor, nodeIds, callback);
    }
  }

  private static @Nullable Replica findReplica(
      ReplicaHost host, int groupId, @Nullable Manifest setAside) {
    return setAside == null ? host.findReplica(groupId) : host.createClosedReplica(setAside);
  }

  private static NodeState describeNode(
      ReplicaHost host, int groupId, @Nullable Manifest setAside) {
    List<Integer> servedIds = new ArrayList<>();
    for (Replica replica : host.listReplicas()) {
      if (replica.isLeading() && replica.getGroupId() != groupId) {
        servedIds.addAll(replica.getGroup().listServedPartitionIds());
      }
    }
    Replica replica = findReplica(host, groupId, setAside);
    return replica == null
        ? new NodeState(EntryId.NONE, EntryId.NONE, List.of(), servedIds)
        : new NodeState(
            replica.getAppliedEntry(),
            replica.getRaft().getCommittedEntry(),
            replica.getGroup().listCopies(),
            servedIds);
  }

  static void queryAllNodes(
      Messenger messenger, ClusterInfo clusterInfo, Replica survivor, Consumer<Findings> callback) {
    List<Integer> nodeIds =
        clusterInfo.getTopology().nodes().stream().map(NodeInfo::nodeId).toList();
    queryNodes(messenger, survivor, nodeIds, callback);
  }

  private static void queryNodes(
      Messenger messenger, Replica survivor, List<Integer> nodeIds, Consumer<Findings> callback) {
    messenger.callAll(
        nodeIds,
        DESCRIBE_NODE,
        new Query(survivor.getGroupId()),
        TIMEOUT_NANOS,
        responses ->
            callback.accept(
                new Findings(
                    selectCopies(survivor, responses.values()),
                    findCommitIndex(survivor, responses.values()))));
  }

  /** A follower learns of a commit after the acknowledgment, so it can stop without knowing it. */
  private static long findCommitIndex(Replica survivor, Collection<NodeState> nodes) {
    return nodes.stream()
        .map(NodeState::committedEntry)
        .filter(survivor.getRaft()::hasUncommittedEntry)
        .mapToLong(EntryId::index)
        .max()
        .orElse(0);
  }

  /** Omits the partitions that another group serves, so that their size delays no recovery. */
  private static List<Recovery.Copy> selectCopies(Replica survivor, Collection<NodeState> nodes) {
    Set<Integer> servedIds = new HashSet<>();
    nodes.forEach(node -> servedIds.addAll(node.servedPartitionIds));
    var history = new TermHistory(survivor.getCommits().listTermEnds(), survivor.getAppliedEntry());
    return nodes.stream()
        // A replica with other entries can have other records at the same offsets.
        .filter(
            node ->
                node.appliedEntry.index() < history.lastEntry().index()
                    && !history.excludesEntry(node.appliedEntry))
        .flatMap(node -> node.copies.stream())
        .filter(
            copy ->
                !servedIds.contains(copy.partitionId()) && survivor.getGroup().hasReleased(copy))
        .toList();
  }
}
