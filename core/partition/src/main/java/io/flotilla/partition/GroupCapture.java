package io.flotilla.partition;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Captures a {@link GroupState} by copy on write. Until it is complete, the state calls {@link
 * #capturePartition} before an append, and {@link #completeCapture} before any other change.
 */
final class GroupCapture implements StateCapture {
  interface Encoder extends BiFunction<List<OwnedPartition.State>, MoveTable.State, byte[]> {}

  private record PartitionCapture(
      PartitionSegments segments, @Nullable Supplier<OwnedPartition.State> state) {}

  private final List<OwnedPartition> partitions;
  private final MoveTable moveTable;
  private final Runnable completionListener;

  /**
   * Null without a snapshot, which spares the next append to each partition a copy of its
   * producers.
   */
  private final @Nullable Encoder encoder;

  private final Int2ObjectMap<PartitionCapture> captures;
  private List<List<SegmentInfo>> heldCopies = List.of();
  private MoveTable.@Nullable State moveTableState;
  private boolean complete;

  GroupCapture(
      List<OwnedPartition> partitions,
      MoveTable moveTable,
      @Nullable Encoder encoder,
      Runnable completionListener) {
    this.completionListener = completionListener;
    this.partitions = partitions;
    this.moveTable = moveTable;
    this.encoder = encoder;
    captures = new Int2ObjectOpenHashMap<>(partitions.size());
  }

  void capturePartition(OwnedPartition partition) {
    if (!complete && !captures.containsKey(partition.getPartitionId())) {
      captures.put(
          partition.getPartitionId(),
          new PartitionCapture(
              partition.captureSegments(), encoder == null ? null : partition.captureState()));
    }
  }

  @Override
  public void completeInSlices(Scheduler scheduler, Runnable callback) {
    var work = new SlicedWork(scheduler);
    work.addLoop(partitions, this::capturePartition);
    work.addStep(this::completeCapture);
    work.addStep(callback);
    work.runInSlices();
  }

  @Override
  public void completeCapture() {
    if (complete) {
      return;
    }
    if (captures.size() < partitions.size()) {
      partitions.forEach(this::capturePartition);
    }
    heldCopies = List.copyOf(moveTable.heldCopies.values());
    moveTableState = encoder == null ? null : moveTable.captureState();
    complete = true;
    completionListener.run();
  }

  @Override
  public byte[] encodeSnapshot() {
    return requireNonNull(encoder)
        .apply(
            streamCaptures().map(capture -> requireNonNull(capture.state).get()).toList(),
            requireNonNull(moveTableState));
  }

  @Override
  public List<SegmentExtent> listStoredSegments() {
    List<SegmentExtent> segments = new ArrayList<>();
    streamCaptures().forEach(capture -> capture.segments.addStoredSegments(segments));
    heldCopies.forEach(segments::addAll);
    return segments;
  }

  @Override
  public List<SegmentExtent> listIncomingSegments() {
    List<SegmentExtent> segments = new ArrayList<>();
    streamCaptures().forEach(capture -> capture.segments.addIncomingSegments(segments));
    return segments;
  }

  private Stream<PartitionCapture> streamCaptures() {
    return partitions.stream()
        .map(partition -> requireNonNull(captures.get(partition.getPartitionId())));
  }
}
