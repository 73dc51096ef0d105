package io.flotilla.partition;

import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a group remembers of moves, apart from the partitions that it owns. The collections keep
 * insertion order, which is the same on all replicas.
 */
public final class MoveTable {
  record State(
      Map<Integer, Integer> highestEpochs,
      Map<Integer, Integer> sealEpochs,
      Map<Integer, ProducerBase> bases,
      Map<PartitionEpoch, Handoff> undeliveredHandoffs,
      Map<PartitionEpoch, List<SegmentInfo>> heldCopies,
      List<Release> undeliveredReleases,
      @Since(2) Map<Integer, SealedLog> sealedLogs) {
    static final State EMPTY =
        new State(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), List.of(), Map.of());
  }

  /** The fence: the highest epoch owned, sealed or cancelled here. Entries are never removed. */
  private final Map<Integer, Integer> highestEpochs;

  /** The epoch of the latest move that was sealed here. */
  final Map<Integer, Integer> sealEpochs;

  final Map<Integer, ProducerBase> bases;
  final Map<PartitionEpoch, Handoff> undeliveredHandoffs;
  final Map<PartitionEpoch, List<SegmentInfo>> heldCopies;
  final Set<Release> undeliveredReleases;

  /** The latest seal of each partition. It outlasts the held copy, for a recovery. */
  final Map<Integer, SealedLog> sealedLogs;

  MoveTable(State state) {
    highestEpochs = new LinkedHashMap<>(state.highestEpochs);
    sealEpochs = new LinkedHashMap<>(state.sealEpochs);
    bases = new LinkedHashMap<>(state.bases);
    undeliveredHandoffs = new LinkedHashMap<>(state.undeliveredHandoffs);
    heldCopies = new LinkedHashMap<>(state.heldCopies);
    undeliveredReleases = new LinkedHashSet<>(state.undeliveredReleases);
    sealedLogs = new LinkedHashMap<>(state.sealedLogs);
  }

  /** Returns whether this group has not yet seen the epoch of {@code move} or a higher one. */
  public boolean isOpen(PartitionEpoch move) {
    return move.epoch() > getHighestEpoch(move.partitionId());
  }

  public int getHighestEpoch(int partitionId) {
    return highestEpochs.getOrDefault(partitionId, 0);
  }

  public Map<Integer, SealedLog> getSealedLogs() {
    return Collections.unmodifiableMap(sealedLogs);
  }

  /** Returns whether {@code move} is the partition's latest move that was sealed here. */
  public boolean isSealed(PartitionEpoch move) {
    return sealEpochs.getOrDefault(move.partitionId(), 0) == move.epoch();
  }

  /** Returns the stored Prepare of a partition that is about to arrive. */
  public @Nullable ProducerBase findBase(int partitionId) {
    return bases.get(partitionId);
  }

  /** Returns the rows of producer state in all stored Prepares. */
  public long countPreparedRows() {
    return bases.values().stream().mapToLong(base -> base.producers().rowCount()).sum();
  }

  /** Returns the seals that their destinations may not have yet, by move. */
  public Map<PartitionEpoch, Handoff> getUndeliveredHandoffs() {
    return Collections.unmodifiableMap(undeliveredHandoffs);
  }

  /** Returns the segments of sealed partitions that no later owner has released, by ownership. */
  public Map<PartitionEpoch, List<SegmentInfo>> getHeldCopies() {
    return Collections.unmodifiableMap(heldCopies);
  }

  public long getHeldBytes() {
    return heldCopies.values().stream().mapToLong(OwnedPartition::sumSizes).sum();
  }

  public Set<Release> getUndeliveredReleases() {
    return Collections.unmodifiableSet(undeliveredReleases);
  }

  /** Raises the fence to the epoch of {@code move} and drops a base that it outdates. */
  void consumeEpoch(PartitionEpoch move) {
    highestEpochs.merge(move.partitionId(), move.epoch(), Math::max);
    ProducerBase base = bases.get(move.partitionId());
    if (base != null && !isOpen(base.move())) {
      bases.remove(move.partitionId());
    }
  }

  /** Adds {@code segments} to the held copy. Of two with the same ID, the longer one stays. */
  void holdSegments(PartitionEpoch copy, List<SegmentInfo> segments) {
    if (segments.isEmpty()) {
      return;
    }
    Map<SegmentId, SegmentInfo> merged =
        new TreeMap<>(
            Comparator.comparingLong(SegmentId::baseOffset).thenComparingLong(SegmentId::branchId));
    Stream.concat(heldCopies.getOrDefault(copy, List.of()).stream(), segments.stream())
        .forEach(
            segment ->
                merged.merge(
                    segment.id(), segment, (a, b) -> a.sizeBytes() >= b.sizeBytes() ? a : b));
    heldCopies.put(copy, List.copyOf(merged.values()));
  }

  State captureState() {
    return new State(
        new LinkedHashMap<>(highestEpochs),
        new LinkedHashMap<>(sealEpochs),
        new LinkedHashMap<>(bases),
        new LinkedHashMap<>(undeliveredHandoffs),
        new LinkedHashMap<>(heldCopies),
        List.copyOf(undeliveredReleases),
        new LinkedHashMap<>(sealedLogs));
  }
}
