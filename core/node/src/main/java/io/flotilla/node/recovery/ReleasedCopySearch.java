package io.flotilla.node.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.persistence.TermHistory;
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
 * Finds history that the survivor of a recovery has released after a move, and that an outdated
 * replica of its group still has. If the move's destination has lost it too, that is the only copy.
 */
final class ReleasedCopySearch {
  private record Query(int groupId) {}

  /**
   * @param copies those of the node's replica of the group, as of {@code appliedEntry}
   * @param servedPartitionIds those that other groups serve with their leader on this node
   */
  private record NodeCopies(
      EntryId appliedEntry, List<Recovery.Copy> copies, List<Integer> servedPartitionIds) {}

  private static final Endpoint<Query, NodeCopies> LIST_COPIES =
      Endpoint.create("list-replica-copies", Lane.BULK, Query.class, NodeCopies.class);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private ReleasedCopySearch() {}

  static void serveQueries(
      Messenger messenger, ReplicaHost host, QuarantinedReplicas quarantinedReplicas) {
    messenger.serve(
        LIST_COPIES,
        (_, query, responder) ->
            quarantinedReplicas.loadManifest(
                query.groupId,
                setAside -> responder.accept(describeNode(host, query.groupId, setAside))));
  }

  private static NodeCopies describeNode(
      ReplicaHost host, int groupId, @Nullable Manifest setAside) {
    List<Integer> servedIds = new ArrayList<>();
    for (Replica replica : host.listReplicas()) {
      if (replica.isLeading() && replica.getGroupId() != groupId) {
        servedIds.addAll(replica.getGroup().listServedPartitionIds());
      }
    }
    Replica replica =
        setAside == null ? host.findReplica(groupId) : host.createClosedReplica(setAside);
    return replica == null
        ? new NodeCopies(EntryId.NONE, List.of(), servedIds)
        : new NodeCopies(replica.getAppliedEntry(), replica.getGroup().listCopies(), servedIds);
  }

  /** Omits the partitions that another group serves, so that their size delays no recovery. */
  static void findCopies(
      Messenger messenger,
      ClusterInfo clusterInfo,
      Replica survivor,
      Consumer<List<Recovery.Copy>> callback) {
    messenger.callAll(
        clusterInfo.getTopology().nodes().stream().map(NodeInfo::nodeId).toList(),
        LIST_COPIES,
        new Query(survivor.getGroupId()),
        TIMEOUT_NANOS,
        responses -> callback.accept(selectCopies(survivor, responses.values())));
  }

  private static List<Recovery.Copy> selectCopies(Replica survivor, Collection<NodeCopies> nodes) {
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
