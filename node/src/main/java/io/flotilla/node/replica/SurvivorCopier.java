package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.transfer.Download;
import io.flotilla.transfer.Priority;
import io.flotilla.transfer.SegmentTransfer;
import java.util.ArrayList;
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
final class SurvivorCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SurvivorCopier.class);

  private static final long QUERY_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The peers are queried again after this duration, so a failed source blocks no recovery. */
  private static final long DOWNLOAD_DURATION_NANOS = SECONDS.toNanos(4);

  private record Round(
      int groupId,
      List<Integer> peerNodeIds,
      Recovery.SegmentQueries request,
      Consumer<@Nullable List<SegmentInfo>> callback) {}

  private final NodeContext context;
  private final Checkpointer checkpointer;
  private final Set<Integer> busyGroupIds = new HashSet<>();

  SurvivorCopier(NodeContext context, Checkpointer checkpointer) {
    this.context = context;
    this.checkpointer = checkpointer;
  }

  /**
   * Runs one round of copying. {@code callback} gets null if a further round is needed. Once no
   * reachable peer has bytes that {@code survivor} lacks, it gets the intact prefixes of the
   * segments that remain incomplete or damaged.
   */
  void copyMissingSegments(Replica survivor, Consumer<@Nullable List<SegmentInfo>> callback) {
    int groupId = survivor.getGroupId();
    Predicate<SegmentId> isDamaged = SegmentSearch.createDamageTest(context);
    List<Recovery.SegmentQuery> queries =
        survivor.getGroup().listSurvivorSegments(survivor.getRaft().listUnappliedEntries()).stream()
            .filter(segment -> isIncomplete(segment) || isDamaged.test(segment.id()))
            .map(segment -> new Recovery.SegmentQuery(groupId, segment, segment.endOffset()))
            .toList();
    if (queries.isEmpty()) {
      callback.accept(List.of());
    } else if (busyGroupIds.add(groupId)) {
      var round =
          new Round(
              groupId, listPeerNodes(survivor), new Recovery.SegmentQueries(queries), callback);
      SegmentSearch.findStoredSegments(context, queries, local -> findReachablePeers(round, local));
    } else {
      callback.accept(null);
    }
  }

  /** The timeout of a search grows with the segments, so lost members are excluded first. */
  private void findReachablePeers(Round round, Recovery.StoredPrefixes local) {
    context
        .getMessenger()
        .callAll(
            round.peerNodeIds,
            Recovery.INSPECT,
            new Recovery.InspectReplica(round.groupId),
            QUERY_TIMEOUT_NANOS,
            inspections -> queryPeers(round, local, List.copyOf(inspections.keySet())));
  }

  private void queryPeers(Round round, Recovery.StoredPrefixes local, List<Integer> nodeIds) {
    context
        .getMessenger()
        .callAll(
            nodeIds,
            Recovery.FIND_SEGMENTS,
            round.request,
            QUERY_TIMEOUT_NANOS + round.request.getScanTimeoutNanos(),
            responses -> {
              for (Map.Entry<Integer, Recovery.StoredPrefixes> response : responses.entrySet()) {
                if (tryStartDownloads(
                    round.groupId, response.getKey(), response.getValue(), local)) {
                  round.callback.accept(null);
                  return;
                }
              }
              busyGroupIds.remove(round.groupId);
              round.callback.accept(
                  responses.size() == nodeIds.size()
                      ? List.copyOf(local.prefixes().values())
                      : null);
            });
  }

  /** Returns whether {@code source} has any bytes that {@code local} lacks. */
  private boolean tryStartDownloads(
      int groupId,
      int sourceNodeId,
      Recovery.StoredPrefixes source,
      Recovery.StoredPrefixes local) {
    SegmentTransfer transfer = context.getTransfer();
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
    context
        .getScheduler()
        .schedule(
            DOWNLOAD_DURATION_NANOS,
            () -> {
              downloads.forEach(Download::cancel);
              busyGroupIds.remove(groupId);
            });
    return true;
  }

  private List<Integer> listPeerNodes(Replica survivor) {
    return Stream.of(survivor.getAppliedConfiguration(), survivor.getStatus().configuration())
        .flatMap(configuration -> configuration.listMembers().stream())
        .map(Member::nodeId)
        .distinct()
        .filter(nodeId -> nodeId != context.getNodeId())
        .toList();
  }

  private boolean isIncomplete(SegmentInfo segment) {
    return context.getStore().getLength(segment.id()) < segment.sizeBytes();
  }
}
