package io.flotilla.storage.segment;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.storage.segment.BatchSelector.Selection;
import io.flotilla.storage.segment.ReadResult.Status;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads batches from tail buffers, or else from files on the read threads. Bytes from a file are
 * verified against the block index before any of them is used. Owned by the node thread.
 */
final class SegmentReader {
  static final long ANY_TIMESTAMP = Long.MIN_VALUE;

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);
  private static final int MAX_READ_BYTES = 8 << 20;
  private static final int MAX_SCRATCH_BYTES = 2 << 20;

  /** A read of at most {@code maxBytes} from the first batch that satisfies both lower bounds. */
  record Query(
      StoredSegment segment,
      SegmentExtent extent,
      long offset,
      long timestamp,
      int maxBytes,
      Consumer<ReadResult> callback) {}

  private final SegmentFiles files;
  private final List<IoExecutor> executors;
  private final int[] pendingReadCounts;

  /** By read thread, and used only there. Decoders must not keep a reference to it. */
  private final byte[][] scratchArrays;

  private final int maxPendingReads;

  /** Bounds the results that wait for the node thread. Above the size of the largest read. */
  private final long maxPendingBytes;

  private long pendingBytes;
  private final IndexCache indexCache;
  private final byte[] header = new byte[RecordBatches.HEADER_BYTES];
  private Consumer<SegmentExtent> corruptionListener = _ -> {};

  SegmentReader(SegmentStoreOptions options, SegmentFiles files, List<IoExecutor> executors) {
    this.files = files;
    this.executors = executors;
    this.pendingReadCounts = new int[executors.size()];
    this.scratchArrays = new byte[executors.size()][0];
    this.maxPendingReads = options.maxPendingReads();
    this.maxPendingBytes = Math.max(2L * MAX_READ_BYTES, options.bufferBytes());
    this.indexCache = new IndexCache(options.indexCacheBytes());
  }

  void setCorruptionListener(Consumer<SegmentExtent> listener) {
    corruptionListener = listener;
  }

  void evictIndex(SegmentInfo info) {
    indexCache.removeIndex(info);
  }

  void reportCorruption(SegmentExtent extent) {
    LOGGER.warn("A segment is corrupt: segmentId={} sizeBytes={}", extent.id(), extent.sizeBytes());
    corruptionListener.accept(extent);
  }

  /** Returns the position of the batch of {@code offset}, or an earlier one if that is on disk. */
  long findStartPosition(StoredSegment segment, ActiveSegment active, long offset) {
    long position = segment.hints.findPosition(offset);
    if (position != PositionHints.UNKNOWN) {
      return position;
    }
    long scanPosition = active.findScanPosition(offset);
    if (scanPosition < segment.tail.getStartPosition()) {
      return scanPosition;
    }
    position =
        selectBuffered(segment, scanPosition, scanPosition, offset, ANY_TIMESTAMP, 0).position();
    if (position > scanPosition) {
      // Saves the following read the same scan.
      segment.hints.addBoundary(offset, position);
    }
    return position;
  }

  /** Returns the batches from {@code offset}, or null if they are not all in the tail buffer. */
  @Nullable ReadResult readTail(
      StoredSegment segment, ActiveSegment active, long offset, int maxBytes) {
    long limit = active.getSizeBytes();
    long position = segment.hints.findPosition(offset);
    Selection selection;
    if (position >= segment.tail.getStartPosition()
        && limit - position <= Math.min(maxBytes, MAX_READ_BYTES)) {
      selection = new Selection(position, limit, active.getEndOffset());
    } else {
      position = position == PositionHints.UNKNOWN ? active.findScanPosition(offset) : position;
      if (position < segment.tail.getStartPosition()) {
        return null;
      }
      selection = selectBuffered(segment, position, limit, offset, ANY_TIMESTAMP, maxBytes);
    }
    return copyBuffered(segment, selection);
  }

  void read(Query query) {
    BlockIndex index = query.extent.findIndex();
    if (index == null) {
      index = indexCache.findIndex((SegmentInfo) query.extent);
    }
    if (index == null) {
      readFooter(query, (SegmentInfo) query.extent);
    } else {
      readIndexed(query, index);
    }
  }

  private void readFooter(Query query, SegmentInfo info) {
    readAndDecode(
        query,
        new RangeRead(query.segment, info.getFooterPosition(), info.footerBytes()),
        bytes -> Optional.ofNullable(BlockIndex.decodeFooter(info, bytes, 0)),
        index -> {
          indexCache.addIndex(info, index);
          readIndexed(query, index);
        });
  }

  private void readIndexed(Query query, BlockIndex index) {
    StoredSegment segment = query.segment;
    BlockIndex slice =
        query.timestamp == ANY_TIMESTAMP
            ? index.sliceByOffset(query.offset, Math.clamp(query.maxBytes, 0, MAX_READ_BYTES))
            : index.sliceByTimestamp(query.timestamp);
    long position = Math.max(slice.getStartPosition(), segment.hints.findPosition(query.offset));
    // Blocks of closed segments are verified even in memory. At format version 1, a lost member on
    // this node can have buffered other batches under the same ID.
    if (query.extent instanceof ActiveSegment.State
        && position >= segment.tail.getStartPosition()) {
      Selection selection =
          selectBuffered(
              segment,
              position,
              slice.getEndPosition(),
              query.offset,
              query.timestamp,
              query.maxBytes);
      query.callback.accept(copyBuffered(segment, selection));
      return;
    }
    int lengthBytes = (int) (slice.getEndPosition() - slice.getStartPosition());
    readAndDecode(
        query,
        new RangeRead(segment, slice.getStartPosition(), lengthBytes),
        bytes ->
            slice.verifyBlocks(bytes)
                ? Optional.of(extractBatches(query, bytes, lengthBytes))
                : Optional.empty(),
        extracted -> {
          ReadResult result = extracted.result;
          segment.hints.addBoundary(
              result.nextOffset(), slice.getStartPosition() + extracted.endPosition);
          query.callback.accept(result);
        });
  }

  private record Extracted(ReadResult result, long endPosition) {}

  /** Runs on a read thread. */
  private static Extracted extractBatches(Query query, byte[] bytes, int lengthBytes) {
    byte[] header = new byte[RecordBatches.HEADER_BYTES];
    LongFunction<byte[]> headerReader =
        position -> {
          System.arraycopy(bytes, (int) position, header, 0, header.length);
          return header;
        };
    Selection selection =
        BatchSelector.selectBatches(
            headerReader, 0, lengthBytes, query.offset, query.timestamp, query.maxBytes);
    byte[] batches =
        Arrays.copyOfRange(bytes, (int) selection.position(), (int) selection.endPosition());
    return new Extracted(
        new ReadResult(Status.DATA, batches, selection.nextOffset()), selection.endPosition());
  }

  private Selection selectBuffered(
      StoredSegment segment, long position, long limit, long offset, long timestamp, int maxBytes) {
    LongFunction<byte[]> headerReader =
        headerPosition -> {
          segment.tail.copyTo(headerPosition, header);
          return header;
        };
    return BatchSelector.selectBatches(
        headerReader, position, limit, offset, timestamp, Math.min(maxBytes, MAX_READ_BYTES));
  }

  private static ReadResult copyBuffered(StoredSegment segment, Selection selection) {
    byte[] batches = new byte[(int) (selection.endPosition() - selection.position())];
    segment.tail.copyTo(selection.position(), batches);
    segment.hints.addBoundary(selection.nextOffset(), selection.endPosition());
    return new ReadResult(Status.DATA, batches, selection.nextOffset());
  }

  /** Passes the decoded bytes to {@code next}, or fails {@code query}. Empty means corrupt. */
  private <T> void readAndDecode(
      Query query, RangeRead read, Function<byte[], Optional<T>> decoder, Consumer<T> next) {
    if (!read.isBlocking()) {
      handleDecoded(query, decoder.apply(read.readBytes(files)), next);
      return;
    }
    int thread = findLeastBusyThread();
    if (pendingReadCounts[thread] * executors.size() >= maxPendingReads
        || pendingBytes >= maxPendingBytes) {
      query.callback.accept(ReadResult.createFailure(Status.OVERLOADED));
      return;
    }
    pendingReadCounts[thread]++;
    pendingBytes += read.getLengthBytes();
    executors
        .get(thread)
        .submit(
            () ->
                decoder.apply(read.readInto(files, getScratchArray(thread, read.getLengthBytes()))),
            decoded -> {
              pendingReadCounts[thread]--;
              pendingBytes -= read.getLengthBytes();
              handleDecoded(query, decoded, next);
            });
  }

  /** Runs on the read thread {@code thread}. */
  private byte[] getScratchArray(int thread, int lengthBytes) {
    if (lengthBytes > MAX_SCRATCH_BYTES) {
      return new byte[lengthBytes];
    }
    if (scratchArrays[thread].length < lengthBytes) {
      scratchArrays[thread] = new byte[Math.min(2 * lengthBytes, MAX_SCRATCH_BYTES)];
    }
    return scratchArrays[thread];
  }

  private <T> void handleDecoded(Query query, Optional<T> decoded, Consumer<T> next) {
    if (query.segment.deleted) {
      query.callback.accept(ReadResult.createFailure(Status.MISSING));
    } else if (decoded.isPresent()) {
      next.accept(decoded.get());
    } else {
      reportCorruption(query.extent);
      query.callback.accept(ReadResult.createFailure(Status.CORRUPT));
    }
  }

  private int findLeastBusyThread() {
    int best = 0;
    for (int i = 1; i < pendingReadCounts.length; i++) {
      if (pendingReadCounts[i] < pendingReadCounts[best]) {
        best = i;
      }
    }
    return best;
  }
}
