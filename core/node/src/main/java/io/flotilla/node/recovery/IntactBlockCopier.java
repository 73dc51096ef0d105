package io.flotilla.node.recovery;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.BlockIndex;
import io.flotilla.storage.segment.PrefixScan;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the intact blocks that follow the damage of a survivor's segment. Each run of them becomes
 * a segment of its own, because a segment cannot have a gap.
 */
final class IntactBlockCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(IntactBlockCopier.class);

  private final SegmentStore store;
  private final SegmentInfo segment;
  private final long branchId;
  private final Consumer<SegmentId> creationListener;
  private final Consumer<List<SegmentInfo>> callback;
  private final List<ActiveSegment> runs = new ArrayList<>();
  private final SegmentInfo prefix;

  /**
   * @param prefix the intact batches at the start of {@code segment}, or null
   * @param creationListener gets the ID of each new segment before its first write
   * @param callback gets the intact prefix, which can be empty, and then the new segments
   */
  IntactBlockCopier(
      SegmentStore store,
      SegmentInfo segment,
      @Nullable SegmentInfo prefix,
      long branchId,
      Consumer<SegmentId> creationListener,
      Consumer<List<SegmentInfo>> callback) {
    this.store = store;
    this.segment = segment;
    this.prefix = prefix == null ? createEmptyPrefix(segment.id()) : prefix;
    this.branchId = branchId;
    this.creationListener = creationListener;
    this.callback = callback;
  }

  private static SegmentInfo createEmptyPrefix(SegmentId id) {
    return SegmentInfo.createPrefix(new ActiveSegment(id).capture());
  }

  void start() {
    if (prefix.endOffset() == segment.endOffset()
        || store.getLength(segment.id()) < segment.sizeBytes()) {
      finishSalvage();
    } else {
      PrefixScan.readIndex(store, segment, index -> copyBlock(index, prefix.sizeBytes()));
    }
  }

  /** Without an index, nothing distinguishes a later batch from a value that resembles one. */
  private void copyBlock(@Nullable BlockIndex index, long position) {
    if (index == null || position == index.getEndPosition()) {
      finishSalvage();
      return;
    }
    BlockIndex block = index.sliceByPosition(position, 1);
    long startPosition = block.getStartPosition();
    store.readRanges(
        List.of(
            new SegmentRange(
                segment.id(), startPosition, (int) (block.getEndPosition() - startPosition))),
        ranges -> {
          if (startPosition >= prefix.sizeBytes() && block.verifyBlocks(ranges.getFirst())) {
            appendBatches(ranges.getFirst());
          }
          copyBlock(index, block.getEndPosition());
        });
  }

  private void appendBatches(byte[] bytes) {
    long baseOffset = RecordBatches.getBaseOffset(bytes, 0);
    if (runs.isEmpty() || runs.getLast().getEndOffset() != baseOffset) {
      var id = new SegmentId(segment.id().partitionId(), baseOffset, branchId);
      if (segment.id().isSparse()) {
        id = id.toSparse();
      }
      creationListener.accept(id);
      runs.add(new ActiveSegment(id));
    }
    for (int position = 0;
        position < bytes.length;
        position += RecordBatches.getSizeBytes(bytes, position)) {
      runs.getLast().append(bytes, position, store);
    }
  }

  private void finishSalvage() {
    List<SegmentInfo> parts = new ArrayList<>(List.of(prefix));
    runs.forEach(run -> parts.add(SegmentInfo.createPrefix(run.capture())));
    if (prefix.endOffset() < segment.endOffset() && store.getLength(segment.id()) > 0) {
      LOGGER.warn(
          "The survivor of a recovery has only parts of a segment: segmentId={} endOffset={} intactOffsets={}",
          segment.id(),
          segment.endOffset(),
          parts.stream()
              .map(part -> "[%d, %d)".formatted(part.id().baseOffset(), part.endOffset()))
              .toList());
    }
    callback.accept(parts);
  }
}
