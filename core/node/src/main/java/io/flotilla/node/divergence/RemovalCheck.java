package io.flotilla.node.divergence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.replica.RecoveredSuffix;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.EntryId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Compares a replica with its group before its deletion. One that was replaced while its node was
 * down gets neither entries nor a snapshot, so nothing else would show that it has diverged.
 */
public final class RemovalCheck {
  private record Query(int groupId) {}

  private static final Endpoint<Query, TermHistory> GET_TERM_HISTORY =
      Endpoint.create("get-term-history", Lane.CONTROL, Query.class, TermHistory.class);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final Messenger messenger;
  private final ClusterInfo clusterInfo;
  private final ReplicaRemover host;
  private final DivergedReplicas divergedReplicas;
  private final GapSearch gapSearch;
  private final Set<Replica> checkedReplicas = new HashSet<>();

  private BiPredicate<Integer, TermHistory> discardedLogTest = (_, _) -> false;

  public RemovalCheck(
      Messenger messenger,
      ClusterInfo clusterInfo,
      RouteTable routeTable,
      SegmentStore store,
      ReplicaRemover host,
      DivergedReplicas divergedReplicas) {
    this.messenger = messenger;
    this.clusterInfo = clusterInfo;
    this.host = host;
    this.divergedReplicas = divergedReplicas;
    gapSearch = new GapSearch(messenger, clusterInfo, routeTable, store, host);
  }

  public void serveQueries() {
    gapSearch.serveQueries();
    messenger.serve(GET_TERM_HISTORY, (_, query, responder) -> responder.accept(getHistory(query)));
    messenger.serve(
        ControlEndpoints.DELETE_REPLICA,
        (_, request, responder) -> handleDeletion(request, responder));
  }

  /**
   * Like {@link ReplicaRemover#deleteReplica}. {@code callback} does not run if the replica has
   * diverged, or while an earlier call is checking it.
   */
  public void deleteUnlessDiverged(int groupId, long replicaId, Runnable callback) {
    Replica replica = host.findReplica(groupId);
    Runnable deletion = () -> host.deleteReplica(groupId, replicaId, callback);
    if (replica == null || replica.getMember().replicaId() > replicaId) {
      deletion.run();
    } else if (!checkedReplicas.contains(replica) && !divergedReplicas.isExporting(groupId)) {
      checkReplica(replica, deletion);
    }
  }

  private void handleDeletion(
      ControlEndpoints.DeleteReplica request, Consumer<GroupResponse> responder) {
    Replica replica = host.findReplica(request.groupId());
    if (replica != null && replica.getTerm() > request.maxTerm()) {
      responder.accept(
          new GroupResponse.Refused(
              "The replica is in a later term: term=%d maxTerm=%d"
                  .formatted(replica.getTerm(), request.maxTerm())));
    } else if (replica != null && isUnawareOfRemoval(replica, request)) {
      checkRemovedVoter(replica, () -> responder.accept(new GroupResponse.Accepted()));
    } else {
      deleteUnlessDiverged(
          request.groupId(),
          request.replicaId(),
          () -> responder.accept(new GroupResponse.Accepted()));
    }
  }

  private boolean isUnawareOfRemoval(Replica replica, ControlEndpoints.DeleteReplica request) {
    return request.maxTerm() == ControlEndpoints.DeleteReplica.ANY_TERM
        && replica.getGroupId() != Topology.CATALOG_GROUP_ID
        && replica.getMember().replicaId() <= request.replicaId()
        && replica.getAppliedIndex() > 0
        && !clusterInfo.isGroupDeleted(replica.getGroupId())
        && replica.isVoter();
  }

  /**
   * The voter can be a lost member of a recovered group, with acknowledged appends that the
   * survivor lacked. It stops at once, and stays until a replica with a later log has answered. The
   * controller repeats its request.
   */
  private void checkRemovedVoter(Replica replica, Runnable callback) {
    int groupId = replica.getGroupId();
    if ((replica.isFrozen() && !replica.isClosed())
        || divergedReplicas.isExporting(groupId)
        || !checkedReplicas.add(replica)) {
      return;
    }
    host.cancelCatchUp(groupId);
    replica.close();
    queryHistories(
        groupId,
        histories -> {
          checkedReplicas.remove(replica);
          if (!replica.equals(host.findReplica(groupId))) {
            return;
          }
          if (histories.stream().anyMatch(history -> lacksEntriesOf(history, replica))) {
            divergedReplicas.exportReplica(replica);
          } else if (histories.stream()
              .anyMatch(history -> history.lastEntry().compareTo(replica.findLastEntry()) > 0)) {
            saveReplacedAppends(
                replica, histories, () -> deleteUnlessFillingGap(replica, callback));
          }
        });
  }

  /** The voter can have the only copy of records that a recovery of any group has given up. */
  private void deleteUnlessFillingGap(Replica replica, Runnable callback) {
    checkedReplicas.add(replica);
    gapSearch.compareWithGaps(
        replica,
        result -> {
          checkedReplicas.remove(replica);
          if (!replica.equals(host.findReplica(replica.getGroupId()))) {
            return;
          }
          switch (result) {
            case OVERLAP -> divergedReplicas.exportReplica(replica);
            case NO_OVERLAP ->
                host.deleteReplica(replica.getGroupId(), replica.getMember().replicaId(), callback);
            case NO_RESPONSE -> {}
          }
        });
  }

  /**
   * A snapshot can drop copied history without showing the gaps of its partition. {@code callback}
   * gets false if no other node has answered.
   */
  public void prepareForSnapshot(Replica replica, Consumer<Boolean> callback) {
    gapSearch.preserveHistoryInGaps(
        replica, result -> callback.accept(result != GapSearch.Result.NO_RESPONSE));
  }

  /** An entry that is not known to be committed is given up only by a leader of its generation. */
  private static boolean lacksEntriesOf(TermHistory history, Replica replica) {
    return history.excludesEntry(replica.getRaft().getCommittedEntry())
        || history.hasGivenUp(replica.findLastEntry());
  }

  public void setDiscardedLogTest(BiPredicate<Integer, TermHistory> test) {
    discardedLogTest = test;
  }

  /**
   * Returns whether the retained segments can have records that the group with {@code history}
   * lacks.
   */
  public boolean hasGivenUpDiscardedEntries(int groupId, TermHistory history) {
    return discardedLogTest.test(groupId, history);
  }

  public void queryHistories(int groupId, Consumer<Collection<TermHistory>> callback) {
    messenger.callAll(
        clusterInfo.listSourceNodes(groupId),
        GET_TERM_HISTORY,
        new Query(groupId),
        TIMEOUT_NANOS,
        histories -> callback.accept(histories.values()));
  }

  private void checkReplica(Replica replica, Runnable deletion) {
    if (replica.isFrozen() || replica.getLeaderNodeId() != GroupResponse.NO_LEADER) {
      deletion.run();
      return;
    }
    // Lost members of a recovered group must not elect a leader meanwhile.
    replica.setFrozen(true);
    host.cancelCatchUp(replica.getGroupId());
    checkedReplicas.add(replica);
    queryHistories(replica.getGroupId(), histories -> finishCheck(replica, histories, deletion));
  }

  private void finishCheck(Replica replica, Collection<TermHistory> histories, Runnable deletion) {
    checkedReplicas.remove(replica);
    EntryId committedEntry = replica.getRaft().getCommittedEntry();
    if (replica.equals(host.findReplica(replica.getGroupId()))
        && histories.stream().anyMatch(history -> history.excludesEntry(committedEntry))) {
      divergedReplicas.exportReplica(replica);
    } else {
      saveReplacedAppends(replica, histories, deletion);
    }
  }

  private void saveReplacedAppends(
      Replica replica, Collection<TermHistory> histories, Runnable callback) {
    RecoveredSuffix suffix = replica.getRecoveredSuffix();
    if (suffix.isSaving() || histories.stream().noneMatch(suffix::isExcludedBy)) {
      callback.run();
      return;
    }
    checkedReplicas.add(replica);
    suffix.saveAppends(
        () -> {
          checkedReplicas.remove(replica);
          callback.run();
        });
  }

  private TermHistory getHistory(Query query) {
    Replica replica = host.findReplica(query.groupId);
    return replica == null
        ? new TermHistory(List.of(), EntryId.NONE)
        : new TermHistory(replica.getCommits().listTermEnds(), replica.getAppliedEntry());
  }
}
