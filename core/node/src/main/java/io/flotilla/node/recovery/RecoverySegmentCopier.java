package io.flotilla.node.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.SearchTimeout;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.checkpoint.Checkpointer;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.persistence.StateSegments;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.SurvivorReplay;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.Download;
import io.flotilla.transfer.Priority;
import io.flotilla.transfer.SegmentTransfer;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the segments that the survivor of a recovery lacks from the group's other reachable
 * replicas, which are deleted once the survivor leads. The survivor has the most up-to-date log,
 * but it can be a learner without adopted history, be behind in copying remote history, or have
 * damaged files.
 */
final class RecoverySegmentCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoverySegmentCopier.class);

  private static final long QUERY_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The peers are queried again after this duration, so a failed source blocks no recovery. */
  private static final long DOWNLOAD_DURATION_NANOS = SECONDS.toNanos(4);

  /**
   * @param intactPrefixes the intact parts of the segments that remain incomplete or damaged, and
   *     of those that can be ahead of a survivor that was set aside
   */
  record Result(List<SegmentInfo> intactPrefixes, ReplicaComparison.Findings findings) {
    static final Result EMPTY = new Result(List.of(), ReplicaComparison.Findings.NONE);
  }

  private record Round(
      int groupId,
      long branchId,
      Recovery.SegmentQueries request,
      List<Recovery.SegmentQuery> continuationQueries,
      ReplicaComparison.Findings findings,
      Consumer<@Nullable Result> callback) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final Checkpointer checkpointer;
  private final Set<Integer> busyGroupIds = new HashSet<>();
  private final Map<Integer, SearchTimeout> timeoutsByGroup = new HashMap<>();

  RecoverySegmentCopier(
      Scheduler scheduler,
      Messenger messenger,
      ClusterInfo clusterInfo,
      SegmentStore store,
      SegmentTransfer transfer,
      Checkpointer checkpointer) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.transfer = transfer;
    this.checkpointer = checkpointer;
  }

  /**
   * Runs one round of copying. {@code callback} gets null if a further round is needed. Once no
   * reachable peer has bytes that {@code survivor} lacks, it gets the result.
   */
  void copyMissingSegments(
      Replica survivor, int fenceEpoch, boolean setAside, Consumer<@Nullable Result> callback) {
    if (!busyGroupIds.add(survivor.getGroupId())) {
      callback.accept(null);
    } else if (survivor.getGroupId() == Topology.CATALOG_GROUP_ID) {
      startRound(survivor, fenceEpoch, setAside, ReplicaComparison.Findings.NONE, callback);
    } else {
      ReplicaComparison.queryAllNodes(
          messenger,
          clusterInfo,
          survivor,
          findings -> startRound(survivor, fenceEpoch, setAside, findings, callback));
    }
  }

  private void startRound(
      Replica survivor,
      int fenceEpoch,
      boolean setAside,
      ReplicaComparison.Findings findings,
      Consumer<@Nullable Result> callback) {
    int groupId = survivor.getGroupId();
    List<SegmentInfo> releasedSegments =
        findings.releasedCopies().stream().flatMap(copy -> copy.segments().stream()).toList();
    checkpointer.pinSegments(groupId, releasedSegments.stream().map(SegmentInfo::id).toList());
    Predicate<SegmentId> isDamaged = SegmentSearch.createDamageTest(store, transfer);
    List<SegmentInfo> segments =
        StateSegments.selectLongest(
            Stream.concat(
                survivor
                    .getGroup()
                    .listSurvivorSegments(survivor.getRaft().listUnappliedEntries())
                    .stream(),
                releasedSegments.stream()));
    List<Recovery.SegmentQuery> queries =
        segments.stream()
            .filter(segment -> isIncomplete(segment) || isDamaged.test(segment.id()))
            .map(segment -> new Recovery.SegmentQuery(groupId, segment, segment.endOffset()))
            .toList();
    long branchId = SurvivorReplay.getBranchId(fenceEpoch, groupId);
    var round =
        new Round(
            groupId,
            branchId,
            new Recovery.SegmentQueries(queries),
            setAside ? createContinuationQueries(survivor, segments, branchId) : List.of(),
            findings,
            callback);
    if (queries.isEmpty()) {
      finishRound(round, List.of());
    } else {
      SegmentSearch.findStoredSegments(
          store, transfer, queries, local -> findReachablePeers(round, local));
    }
  }

  /** In the backup of a running node, the segments can be newer than the manifest and the WAL. */
  private List<Recovery.SegmentQuery> createContinuationQueries(
      Replica survivor, List<SegmentInfo> namedSegments, long replayBranchId) {
    Map<SegmentId, Long> namedLengths = new HashMap<>();
    namedSegments.forEach(segment -> namedLengths.put(segment.id(), segment.sizeBytes()));
    IntSet partitionIds =
        survivor
            .getGroup()
            .findOwnedPartitions(
                SegmentReferences.listControlCommands(survivor.getRaft().listUnappliedEntries()));
    return store.listSegments().stream()
        .filter(id -> partitionIds.contains(id.partitionId()) && !id.isOnBranch(replayBranchId))
        .filter(id -> store.getLength(id) > namedLengths.getOrDefault(id, 0L))
        .map(id -> new SegmentInfo(id, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 0, 0))
        .map(
            unbounded ->
                new Recovery.SegmentQuery(survivor.getGroupId(), unbounded, Long.MAX_VALUE))
        .toList();
  }

  /** Adds the intact parts of the queried segments from {@code index} on to {@code parts}. */
  private void salvageSegment(
      Round round, Recovery.StoredPrefixes local, int index, List<SegmentInfo> parts) {
    if (index == round.request.queries().size()) {
      finishRound(round, parts);
      return;
    }
    new IntactBlockCopier(
            store,
            round.request.queries().get(index).segment(),
            local.prefixes().get(index),
            round.branchId,
            id -> checkpointer.pinSegments(round.groupId, List.of(id)),
            salvaged -> {
              parts.addAll(salvaged);
              scheduler.execute(() -> salvageSegment(round, local, index + 1, parts));
            })
        .start();
  }

  private void finishRound(Round round, Collection<SegmentInfo> intactPrefixes) {
    Consumer<Collection<SegmentInfo>> finish =
        continuations -> {
          busyGroupIds.remove(round.groupId);
          timeoutsByGroup.remove(round.groupId);
          round.callback.accept(
              new Result(
                  Stream.concat(intactPrefixes.stream(), continuations.stream()).toList(),
                  round.findings));
        };
    if (round.continuationQueries.isEmpty()) {
      finish.accept(List.of());
    } else {
      SegmentSearch.findStoredSegments(
          store,
          transfer,
          round.continuationQueries,
          found -> finish.accept(found.prefixes().values()));
    }
  }

  /**
   * The timeout of a search grows with the segments, so it goes only to running nodes with a
   * replica.
   */
  private void findReachablePeers(Round round, Recovery.StoredPrefixes local) {
    messenger.callAll(
        clusterInfo.getTopology().nodes().stream()
            .map(NodeInfo::nodeId)
            .filter(nodeId -> nodeId != messenger.getLocalNodeId())
            .toList(),
        Recovery.INSPECT,
        new Recovery.InspectReplica(round.groupId),
        QUERY_TIMEOUT_NANOS,
        inspections ->
            queryPeers(
                round,
                local,
                inspections.entrySet().stream()
                    .filter(entry -> entry.getValue().replica() != null)
                    .map(Map.Entry::getKey)
                    .toList()));
  }

  private void queryPeers(Round round, Recovery.StoredPrefixes local, List<Integer> nodeIds) {
    SearchTimeout timeout =
        timeoutsByGroup.computeIfAbsent(round.groupId, _ -> new SearchTimeout());
    messenger.callAll(
        nodeIds,
        Recovery.FIND_SEGMENTS,
        round.request,
        timeout.getTimeoutNanos(QUERY_TIMEOUT_NANOS, round.request),
        responses -> {
          for (Map.Entry<Integer, Recovery.StoredPrefixes> response : responses.entrySet()) {
            if (tryStartDownloads(round.groupId, response.getKey(), response.getValue(), local)) {
              round.callback.accept(null);
              return;
            }
          }
          if (responses.size() == nodeIds.size()) {
            salvageSegment(round, local, 0, new ArrayList<>());
          } else {
            timeout.recordTimeout();
            busyGroupIds.remove(round.groupId);
            round.callback.accept(null);
          }
        });
  }

  /** Returns whether {@code source} has any bytes that {@code local} lacks. */
  private boolean tryStartDownloads(
      int groupId,
      int sourceNodeId,
      Recovery.StoredPrefixes source,
      Recovery.StoredPrefixes local) {
    Supplier<List<Integer>> sourceNodeIds = () -> List.of(sourceNodeId);
    List<Download> downloads = new ArrayList<>();
    List<SegmentInfo> incomplete = new ArrayList<>();
    source
        .prefixes()
        .forEach(
            (index, segment) -> {
              SegmentInfo intact = local.prefixes().get(index);
              long intactBytes = intact == null ? 0 : intact.sizeBytes();
              if (isIncomplete(segment)) {
                incomplete.add(segment);
              } else if (intactBytes < segment.getFooterPosition()) {
                downloads.add(
                    transfer.overwriteExtent(segment, intactBytes, sourceNodeIds, () -> {}));
              }
            });
    if (!incomplete.isEmpty()) {
      checkpointer.pinSegments(groupId, incomplete.stream().map(SegmentInfo::id).toList());
      downloads.add(transfer.fetch(incomplete, sourceNodeIds, Priority.REPAIR, () -> {}));
    }
    if (downloads.isEmpty()) {
      return false;
    }
    LOGGER.warn(
        "A recovery waits for segments of another replica: groupId={} sourceNodeId={}",
        groupId,
        sourceNodeId);
    scheduler.schedule(
        DOWNLOAD_DURATION_NANOS,
        () -> {
          downloads.forEach(Download::cancel);
          busyGroupIds.remove(groupId);
        });
    return true;
  }

  private boolean isIncomplete(SegmentInfo segment) {
    return store.getLength(segment.id()) < segment.sizeBytes();
  }
}
