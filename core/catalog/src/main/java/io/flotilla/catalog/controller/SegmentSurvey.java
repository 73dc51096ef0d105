package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.SurvivingHistory;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.SearchTimeout;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the queries of a planning pass and sends them to the voters, so that the next pass has
 * their answers.
 */
final class SegmentSurvey implements SurvivingHistory.VoterSegments {

  private final ControllerContext context;
  private final Messenger messenger;
  private final SearchTimeout timeout;
  private final Set<Recovery.SegmentQuery> knownQueries = new HashSet<>();
  private final Map<Integer, List<Recovery.SegmentQuery>> unsentQueriesByGroup = new TreeMap<>();
  private final Map<Recovery.SegmentQuery, SegmentInfo> prefixes = new HashMap<>();
  private final Map<Recovery.SegmentQuery, Integer> lastLeaderEpochs = new HashMap<>();
  private final Map<Integer, Set<Member>> surveyedVotersByGroup = new HashMap<>();
  private final Map<Integer, Set<Integer>> silentNodeIdsByGroup = new HashMap<>();
  private int pendingGroupCount;
  private boolean complete = true;
  private boolean timedOut;

  SegmentSurvey(ControllerContext context, Messenger messenger, SearchTimeout timeout) {
    this.timeout = timeout;
    this.context = context;
    this.messenger = messenger;
  }

  @Override
  public @Nullable SegmentInfo findPrefix(Recovery.SegmentQuery query) {
    if (knownQueries.add(query)) {
      unsentQueriesByGroup.computeIfAbsent(query.groupId(), _ -> new ArrayList<>()).add(query);
    }
    return prefixes.get(query);
  }

  @Override
  public @Nullable Integer findLastLeaderEpoch(Recovery.SegmentQuery query) {
    return lastLeaderEpochs.get(query);
  }

  @Override
  public List<Member> listSurveyedVoters(int groupId) {
    return List.copyOf(surveyedVotersByGroup.getOrDefault(groupId, Set.of()));
  }

  /** Returns the nodes of the voters of {@code groupId} that were asked, and have not answered. */
  Set<Integer> getSilentNodeIds(int groupId) {
    return silentNodeIdsByGroup.getOrDefault(groupId, Set.of());
  }

  boolean hasUnsentQueries() {
    return !unsentQueriesByGroup.isEmpty();
  }

  /** {@code callback} gets whether the voters that are up form a quorum and have all answered. */
  void sendQueries(Consumer<Boolean> callback) {
    unsentQueriesByGroup.forEach(
        (groupId, queries) -> {
          Configuration configuration =
              context.getNodeGroupTable().getGroup(groupId).configuration();
          complete &= configuration.hasQuorum(voter -> context.isUp(voter.nodeId()));
          surveyedVotersByGroup
              .computeIfAbsent(groupId, _ -> new LinkedHashSet<>())
              .addAll(configuration.voters());
          queryNodes(groupId, CatalogState.listNodeIds(configuration.voters()), queries, callback);
        });
    unsentQueriesByGroup.clear();
  }

  private void queryNodes(
      int groupId,
      List<Integer> nodeIds,
      List<Recovery.SegmentQuery> queries,
      Consumer<Boolean> callback) {
    List<Integer> requiredIds = nodeIds.stream().filter(context::isUp).toList();
    var request = new Recovery.SegmentQueries(queries);
    pendingGroupCount++;
    messenger.callAll(
        nodeIds,
        Recovery.FIND_SEGMENTS,
        request,
        timeout.getTimeoutNanos(context.tuning().callTimeoutNanos(), request),
        responses -> {
          complete &= responses.keySet().containsAll(requiredIds);
          timedOut |=
              requiredIds.stream().anyMatch(id -> !responses.containsKey(id) && context.isUp(id));
          nodeIds.stream()
              .filter(nodeId -> !responses.containsKey(nodeId))
              .forEach(silentNodeIdsByGroup.computeIfAbsent(groupId, _ -> new TreeSet<>())::add);
          responses.values().forEach(response -> mergeResponse(queries, response));
          if (--pendingGroupCount == 0) {
            if (timedOut) {
              timeout.recordTimeout();
            }
            callback.accept(complete);
          }
        });
  }

  private void mergeResponse(
      List<Recovery.SegmentQuery> queries, Recovery.StoredPrefixes response) {
    response
        .prefixes()
        .forEach(
            (index, prefix) ->
                prefixes.merge(
                    queries.get(index), prefix, (a, b) -> a.sizeBytes() >= b.sizeBytes() ? a : b));
    // Leader epochs never decrease in a segment, so the longest prefix has the highest.
    response
        .lastLeaderEpochs()
        .forEach((index, epoch) -> lastLeaderEpochs.merge(queries.get(index), epoch, Math::max));
  }
}
