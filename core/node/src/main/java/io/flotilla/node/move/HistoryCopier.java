package io.flotilla.node.move;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.Download;
import io.flotilla.transfer.Priority;
import io.flotilla.transfer.SegmentTransfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the closed segments that a replica's state refers to and the node lacks: remote history
 * before its adoption, and history that was adopted while this replica was no voter.
 */
public final class HistoryCopier {
  /** Stands for the holder of a segment that only the replica's peers have. */
  private static final int NO_HOLDER = -1;

  /** A segment that the node lacks, and the group that should have it. */
  private record Need(SegmentInfo segment, int holderGroupId) {}

  /**
   * One download for all new needs with the same holder. It packs small segments into one request
   * and one sync, and the node polls each download, so hundreds of them would delay its appends.
   */
  private record Copy(List<Need> needs, Download download) {}

  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final DiskSpaceMonitor diskMonitor;
  private final Replica replica;
  private final Map<Long, Copy> copiesById = new LinkedHashMap<>();

  /** A cache until the next maintenance, because downloads ask before every request. */
  private final Map<Integer, List<Integer>> sourcesByHolder = new TreeMap<>();

  /** The store's verification sequence before the first download of each remote history. */
  private final Map<PartitionEpoch, Long> startSequences = new HashMap<>();

  private final SlicedWork reconciliation;
  private long nextCopyId;

  private boolean stateChanged;
  private boolean suspended;

  /** Whether the running reconciliation follows a snapshot, or a known lack of stored segments. */
  private boolean expectsStoredNeeds;

  public HistoryCopier(
      Scheduler scheduler,
      ClusterInfo clusterInfo,
      SegmentStore store,
      SegmentTransfer transfer,
      DiskSpaceMonitor diskMonitor,
      Replica replica) {
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.transfer = transfer;
    this.diskMonitor = diskMonitor;
    this.replica = replica;
    reconciliation = new SlicedWork(scheduler);
  }

  /**
   * Returns how many bytes of the remote history of {@code partition} are not stored here or not
   * verified, and at least 1 until all are durable. Adoption requires 0. Syncs are too rare for the
   * durable length to show progress.
   */
  public long getUncopiedBytes(OwnedPartition partition) {
    long startSequence = getStartSequence(partition);
    long uncopiedBytes = 0;
    boolean durable = true;
    for (HistoryRange range : partition.getRemoteHistory()) {
      for (SegmentInfo segment : range.segments()) {
        uncopiedBytes += Math.max(0, segment.sizeBytes() - store.getLength(segment.id()));
        uncopiedBytes += replica.requestVerification(segment, startSequence);
        durable &= store.getDurableLength(segment.id()) >= segment.sizeBytes();
      }
    }
    return durable ? uncopiedBytes : Math.max(1, uncopiedBytes);
  }

  /** Starts and cancels downloads to match {@code state}, which comes from a snapshot. */
  public void reconcileDownloads(GroupState state) {
    expectsStoredNeeds = true;
    planReconciliation(state);
    reconciliation.runInSlices();
  }

  /** A change of the state between two slices causes another reconciliation. */
  private void planReconciliation(GroupState state) {
    stateChanged = false;
    reconciliation.cancel();
    suspended = diskMonitor.isDiskFull();
    if (suspended) {
      cancelDownloads();
    }
    reconciliation.addLoop(
        startSequences.keySet(),
        ownership -> {
          if (!hasRemoteHistory(state.findPartition(ownership))) {
            startSequences.remove(ownership);
          }
        });
    var scan = new Scan();
    reconciliation.addNestedLoop(state.getPartitions(), scan::visitPartition);
    reconciliation.addNestedLoop(
        state.getMoveTable().getHeldCopies().values(), scan::visitLocalSegments);
    if (!suspended) {
      copiesById.forEach((copyId, copy) -> planCopyCheck(copyId, copy, scan));
      reconciliation.addStep(
          () ->
              scan.needs.stream()
                  .collect(
                      Collectors.groupingBy(Need::holderGroupId, TreeMap::new, Collectors.toList()))
                  .forEach(this::startCopy));
    }
  }

  /** Cancels a copy with a segment that the state has dropped. Otherwise it covers its needs. */
  private void planCopyCheck(long copyId, Copy copy, Scan scan) {
    reconciliation.addLoop(
        copy.needs,
        need -> {
          if (!scan.referencedSegments.contains(need.segment)
              && copiesById.remove(copyId) != null) {
            copy.download.cancel();
          }
        });
    reconciliation.addLoop(
        copy.needs,
        need -> {
          if (copiesById.containsKey(copyId)) {
            scan.needs.remove(need);
          }
        });
  }

  /**
   * Leaves the reconciliation to the next maintenance, because it visits every segment, and the
   * command may be a step of a handoff for which appends wait.
   */
  public void handleStateChange() {
    stateChanged = true;
  }

  /** Follows changes of the state and the sources, and suspends downloads on a full disk. */
  public void runMaintenance(GroupState state) {
    sourcesByHolder.clear();
    if (reconciliation.isFinished() && (stateChanged || suspended != diskMonitor.isDiskFull())) {
      expectsStoredNeeds = mayLackStoredSegments();
      planReconciliation(state);
      reconciliation.runInSlices();
    }
  }

  /** See {@link HostedGroup#mayLackStoredSegments}. A suspended copier does not know its needs. */
  public boolean mayLackStoredSegments() {
    return suspended
        || (expectsStoredNeeds && !reconciliation.isFinished())
        || copiesById.values().stream()
            .anyMatch(copy -> copy.needs.getFirst().holderGroupId == NO_HOLDER);
  }

  public void cancelDownloads() {
    reconciliation.cancel();
    copiesById.values().forEach(copy -> copy.download.cancel());
    copiesById.clear();
  }

  private static boolean hasRemoteHistory(@Nullable OwnedPartition partition) {
    return partition != null && !partition.getRemoteHistory().isEmpty();
  }

  private long getStartSequence(OwnedPartition partition) {
    return startSequences.computeIfAbsent(
        partition.getOwnership(), _ -> store.advanceVerificationSequence());
  }

  /** The closed segments that the state refers to, and those of them that the node lacks. */
  private final class Scan {
    final Set<Need> needs = new LinkedHashSet<>();

    /** Collected only if there is a copy to check. */
    final Set<SegmentInfo> referencedSegments = new HashSet<>();

    /** Returns the number of segments. */
    int visitPartition(OwnedPartition partition) {
      int segmentCount = 0;
      if (hasRemoteHistory(partition)) {
        var _ = getStartSequence(partition);
      }
      for (HistoryRange range : partition.getRemoteHistory()) {
        for (SegmentInfo segment : range.segments()) {
          visitSegment(segment, store.getDurableLength(segment.id()), range.holderGroupId());
          segmentCount++;
        }
      }
      return segmentCount + visitLocalSegments(partition.getClosedSegments());
    }

    int visitLocalSegments(List<SegmentInfo> segments) {
      for (SegmentInfo segment : segments) {
        visitSegment(segment, store.getLength(segment.id()), NO_HOLDER);
      }
      return segments.size();
    }

    private void visitSegment(SegmentInfo segment, long storedBytes, int holderGroupId) {
      if (!copiesById.isEmpty()) {
        referencedSegments.add(segment);
      }
      if (storedBytes < segment.sizeBytes()) {
        needs.add(new Need(segment, holderGroupId));
      }
    }
  }

  private List<Integer> listSources(int holderGroupId) {
    List<Integer> holderNodeIds =
        holderGroupId == NO_HOLDER ? List.of() : clusterInfo.listSourceNodes(holderGroupId);
    return Stream.concat(holderNodeIds.stream(), replica.listPeerNodes().stream())
        .distinct()
        .toList();
  }

  /** History that the group itself holds was salvaged by a recovery, and can have one copy. */
  private Priority getPriority(int holderGroupId) {
    if (holderGroupId == replica.getGroupId()) {
      return Priority.REPAIR;
    }
    return holderGroupId == NO_HOLDER ? Priority.LEARNER : Priority.HISTORY;
  }

  private void startCopy(int holderGroupId, List<Need> needs) {
    long copyId = nextCopyId++;
    Download download =
        transfer.fetch(
            needs.stream().map(Need::segment).toList(),
            () -> sourcesByHolder.computeIfAbsent(holderGroupId, this::listSources),
            getPriority(holderGroupId),
            () -> copiesById.remove(copyId));
    copiesById.put(copyId, new Copy(needs, download));
  }
}
