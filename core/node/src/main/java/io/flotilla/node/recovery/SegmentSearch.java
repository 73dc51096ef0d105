package io.flotilla.node.recovery;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.storage.segment.PrefixScan;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the durable and intact prefixes of a list of segments in the local store. */
final class SegmentSearch {
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final List<Recovery.SegmentQuery> queries;
  private final Consumer<Recovery.StoredPrefixes> responder;
  private final Map<Integer, SegmentInfo> prefixes = new TreeMap<>();
  private final Map<Integer, Integer> lastLeaderEpochs = new TreeMap<>();

  /** The indexes of the queries that a part of a segment answers. */
  private final ArrayDeque<Integer> partialIndexes = new ArrayDeque<>();

  private SegmentSearch(
      SegmentStore store,
      SegmentTransfer transfer,
      List<Recovery.SegmentQuery> queries,
      Consumer<Recovery.StoredPrefixes> responder) {
    this.store = store;
    this.transfer = transfer;
    this.queries = queries;
    this.responder = responder;
  }

  /**
   * Answers a request to {@link Recovery#FIND_SEGMENTS}. It omits a segment that the group's
   * replica does not name, which can be deleted at any time, unless a set-aside one retains it.
   */
  static void findSegments(
      SegmentStore store,
      SegmentTransfer transfer,
      ReplicaHost host,
      QuarantinedReplicas quarantinedReplicas,
      List<Recovery.SegmentQuery> queries,
      Consumer<Recovery.StoredPrefixes> responder) {
    Map<Integer, Set<SegmentId>> namedIdsByGroup = new HashMap<>();
    new SegmentSearch(store, transfer, queries, responder)
        .startSearch(
            query ->
                namedIdsByGroup
                    .computeIfAbsent(
                        query.groupId(),
                        groupId -> collectNamedIds(host, quarantinedReplicas, groupId))
                    .contains(query.segment().id()));
  }

  /** Like {@link #findSegments}, but includes the segments that no replica names. */
  static void findStoredSegments(
      SegmentStore store,
      SegmentTransfer transfer,
      List<Recovery.SegmentQuery> queries,
      Consumer<Recovery.StoredPrefixes> responder) {
    new SegmentSearch(store, transfer, queries, responder).startSearch(_ -> true);
  }

  /** Returns a test of whether a stored segment is known to have missing or corrupt bytes. */
  static Predicate<SegmentId> createDamageTest(SegmentStore store, SegmentTransfer transfer) {
    Set<SegmentId> pendingIds = new HashSet<>(store.listPendingRepairs());
    return id -> pendingIds.contains(id) || transfer.isRepairing(id);
  }

  private static Set<SegmentId> collectNamedIds(
      ReplicaHost host, QuarantinedReplicas quarantinedReplicas, int groupId) {
    if (quarantinedReplicas.findPosition(groupId) != null) {
      return new HashSet<>(host.getCheckpointer().getRegistry().listRetainedSegments());
    }
    return SegmentReferences.collectNamedIds(Stream.ofNullable(host.findReplica(groupId)));
  }

  private void startSearch(Predicate<Recovery.SegmentQuery> isEligible) {
    store.syncUrgently(
        queries.stream().map(query -> query.segment().id()).distinct().toList(),
        () -> answerQueries(isEligible));
  }

  private void answerQueries(Predicate<Recovery.SegmentQuery> isEligible) {
    Predicate<SegmentId> isDamaged = createDamageTest(store, transfer);
    for (int index = 0; index < queries.size(); index++) {
      Recovery.SegmentQuery query = queries.get(index);
      SegmentInfo segment = query.segment();
      long length = store.getDurableLength(segment.id());
      if (length == 0 || !isEligible.test(query)) {
        continue;
      }
      if (length >= segment.sizeBytes()
          && segment.endOffset() <= query.maxEndOffset()
          && !isDamaged.test(segment.id())) {
        prefixes.put(index, segment);
      } else {
        partialIndexes.add(index);
      }
    }
    scanNextPrefix();
  }

  private void scanNextPrefix() {
    Integer index = partialIndexes.poll();
    if (index == null) {
      responder.accept(new Recovery.StoredPrefixes(prefixes, lastLeaderEpochs));
      return;
    }
    Recovery.SegmentQuery query = queries.get(index);
    PrefixScan.scanPrefix(
        store,
        query.segment(),
        query.maxEndOffset(),
        (prefix, lastLeaderEpoch) -> {
          if (prefix.sizeBytes() > 0) {
            prefixes.put(index, SegmentInfo.createPrefix(prefix));
            lastLeaderEpochs.put(index, lastLeaderEpoch);
          }
          scanNextPrefix();
        });
  }
}
