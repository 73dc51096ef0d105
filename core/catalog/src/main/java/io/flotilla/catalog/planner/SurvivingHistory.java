package io.flotilla.catalog.planner;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the history of one partition from the segments that have survived. The result has a gap
 * wherever no replica has the records.
 */
public final class SurvivingHistory {
  /** What the voters of a group have on their disks. */
  public interface VoterSegments {
    /** Returns the longest prefix that answers {@code query}, or null if none is known. */
    @Nullable SegmentInfo findPrefix(Recovery.SegmentQuery query);

    /** Returns the leader epoch of that prefix's last batch, unless it is the whole segment. */
    @Nullable Integer findLastLeaderEpoch(Recovery.SegmentQuery query);

    /** Returns the voters of {@code groupId} that were asked for a prefix. */
    List<Member> listSurveyedVoters(int groupId);
  }

  private record HeldSegment(int holderGroupId, int epoch, SegmentInfo segment) {
    long getBaseOffset() {
      return segment.id().baseOffset();
    }

    long getOffsetCount() {
      return segment.endOffset() - getBaseOffset();
    }

    boolean belongsTo(Recovery.Copy copy) {
      return holderGroupId == copy.holderGroupId() && epoch == copy.epoch();
    }

    HeldSegment withPrefix(SegmentInfo prefix) {
      return new HeldSegment(holderGroupId, epoch, prefix);
    }
  }

  /**
   * A later owner's copy can have made an earlier one redundant, whose release is then under way.
   * The highest branch is a survivor's replay, which can have appends that were never committed.
   */
  private static final Comparator<HeldSegment> PREFERENCE =
      Comparator.comparingInt(HeldSegment::epoch)
          .reversed()
          .thenComparingLong(held -> held.segment.id().branchId())
          .thenComparingLong(held -> -held.segment.endOffset());

  private final int partitionId;
  private final VoterSegments voterSegments;
  private final List<HeldSegment> heldSegments = new ArrayList<>();
  private final Map<SegmentId, List<HeldSegment>> heldSegmentsById;

  /** The replays that contradict committed records at a lower offset than is being repaired. */
  private final Set<Long> divergedBranchIds = new HashSet<>();

  SurvivingHistory(int partitionId, List<Recovery.Copy> heldCopies, VoterSegments voterSegments) {
    this.partitionId = partitionId;
    this.voterSegments = voterSegments;
    for (Recovery.Copy copy : heldCopies) {
      copy.segments()
          .forEach(
              segment ->
                  heldSegments.add(new HeldSegment(copy.holderGroupId(), copy.epoch(), segment)));
    }
    heldSegments.sort(PREFERENCE);
    heldSegmentsById =
        heldSegments.stream().collect(Collectors.groupingBy(held -> held.segment.id()));
  }

  /** Returns the history of a partition without an owner. */
  List<Recovery.Copy> assembleHistory(Recovery.@Nullable Seal latestSeal) {
    NavigableMap<Long, HeldSegment> selection = new TreeMap<>();
    for (HeldSegment held : heldSegments) {
      if (latestSeal != null && held.epoch <= latestSeal.epoch()) {
        // After a deletion by offset, the first segment begins below the start offset.
        long minBaseOffset =
            held.segment.endOffset() > latestSeal.startOffset() ? 0 : latestSeal.startOffset();
        selectSegment(held, minBaseOffset, latestSeal.endOffset(), selection);
      } else {
        selectSegment(held, 0, Long.MAX_VALUE, selection);
      }
    }
    return groupIntoCopies(List.copyOf(selection.values()));
  }

  /** Returns what is left of the {@code remoteHistory} of an ownership in {@code ownerGroupId}. */
  List<Recovery.Copy> repairHistory(int ownerGroupId, List<Recovery.Copy> remoteHistory) {
    List<HeldSegment> segments = new ArrayList<>();
    for (Recovery.Copy range : remoteHistory) {
      for (SegmentInfo segment : range.segments()) {
        heldSegmentsById.getOrDefault(segment.id(), List.of()).stream()
            .filter(
                held ->
                    held.segment.sizeBytes() > segment.sizeBytes()
                        ? segment.footerBytes() == 0
                        : held.segment.equals(segment))
            .max(Comparator.comparing(held -> held.belongsTo(range)))
            .ifPresentOrElse(
                held -> segments.add(held.withPrefix(segment)),
                () ->
                    segments.addAll(
                        findRemainders(new HeldSegment(ownerGroupId, range.epoch(), segment))));
      }
    }
    return groupIntoCopies(segments);
  }

  /**
   * Returns what the owner's voters have copied of {@code lost}, unless other segments have the
   * same records and more.
   */
  private List<HeldSegment> findRemainders(HeldSegment lost) {
    long endOffset = lost.segment.endOffset();
    NavigableMap<Long, HeldSegment> selection = new TreeMap<>();
    heldSegments.stream()
        .filter(held -> !isOnDivergedBranch(held))
        .forEach(held -> selectSegment(held, lost.getBaseOffset(), endOffset, selection));
    var query = new Recovery.SegmentQuery(lost.holderGroupId, lost.segment, endOffset);
    SegmentInfo prefix = voterSegments.findPrefix(query);
    if (prefix != null) {
      HeldSegment copied = lost.withPrefix(prefix);
      NavigableMap<Long, HeldSegment> overlapping = selection.headMap(prefix.endOffset(), false);
      for (HeldSegment held : heldSegments) {
        if (hasDiverged(held, copied)) {
          divergedBranchIds.add(held.segment.id().branchId());
        }
      }
      selection.values().removeIf(this::isOnDivergedBranch);
      if (copied.getOffsetCount()
          >= overlapping.values().stream().mapToLong(HeldSegment::getOffsetCount).sum()) {
        overlapping.clear();
        selection.put(copied.getBaseOffset(), copied);
      }
    }
    return List.copyOf(selection.values());
  }

  private boolean isOnDivergedBranch(HeldSegment held) {
    return divergedBranchIds.contains(held.segment.id().branchId());
  }

  /**
   * Returns whether {@code held}, which can be the replay of uncommitted entries, has another batch
   * at the last offset of {@code committed}. Two logs are equal up to a batch with the same end
   * offset and leader epoch.
   */
  private boolean hasDiverged(HeldSegment held, HeldSegment committed) {
    long endOffset = committed.segment.endOffset();
    if (held.segment.id().equals(committed.segment.id())
        || held.getBaseOffset() >= endOffset
        || held.segment.endOffset() < endOffset) {
      return false;
    }
    Integer committedEpoch = findLeaderEpoch(committed, endOffset);
    Integer heldEpoch = findLeaderEpoch(held, endOffset);
    return committedEpoch != null
        && !committedEpoch.equals(heldEpoch)
        && (heldEpoch != null || isReadableUpTo(held, endOffset));
  }

  /** Distinguishes a batch that ends at another offset from one that is damaged. */
  private boolean isReadableUpTo(HeldSegment held, long endOffset) {
    SegmentInfo prefix =
        voterSegments.findPrefix(
            Recovery.SegmentQuery.createScan(
                held.holderGroupId, held.segment, held.segment.endOffset()));
    return prefix != null && prefix.endOffset() >= endOffset;
  }

  /** Returns the leader epoch of the batch that ends at {@code endOffset}, if one is known. */
  private @Nullable Integer findLeaderEpoch(HeldSegment held, long endOffset) {
    var query = Recovery.SegmentQuery.createScan(held.holderGroupId, held.segment, endOffset);
    SegmentInfo prefix = voterSegments.findPrefix(query);
    return prefix != null && prefix.endOffset() == endOffset
        ? voterSegments.findLastLeaderEpoch(query)
        : null;
  }

  /**
   * Adds the longest prefix of {@code held} that is within the bounds and overlaps no selected one.
   */
  private void selectSegment(
      HeldSegment held,
      long startOffset,
      long endOffset,
      NavigableMap<Long, HeldSegment> selection) {
    long baseOffset = held.getBaseOffset();
    if (baseOffset < startOffset || baseOffset >= endOffset) {
      return;
    }
    Map.Entry<Long, HeldSegment> previous = selection.floorEntry(baseOffset);
    if (previous != null && previous.getValue().segment.endOffset() > baseOffset) {
      return;
    }
    Long nextOffset = selection.higherKey(baseOffset);
    long maxEndOffset = nextOffset == null ? endOffset : Math.min(nextOffset, endOffset);
    SegmentInfo prefix =
        held.segment.endOffset() <= maxEndOffset
            ? held.segment
            : voterSegments.findPrefix(
                new Recovery.SegmentQuery(held.holderGroupId, held.segment, maxEndOffset));
    if (prefix != null) {
      selection.put(baseOffset, held.withPrefix(prefix));
    }
  }

  private List<Recovery.Copy> groupIntoCopies(List<HeldSegment> segments) {
    List<Recovery.Copy> copies = new ArrayList<>();
    for (HeldSegment held : segments) {
      if (copies.isEmpty() || !held.belongsTo(copies.getLast())) {
        copies.add(
            new Recovery.Copy(partitionId, held.holderGroupId, held.epoch, new ArrayList<>()));
      }
      copies.getLast().segments().add(held.segment);
    }
    return copies;
  }
}
