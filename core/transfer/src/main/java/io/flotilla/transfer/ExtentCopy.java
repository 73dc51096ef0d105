package io.flotilla.transfer;

import io.flotilla.storage.segment.BlockIndex;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentInfo;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to copy an extent: it cuts what the sink lacks into chunks, and writes verified
 * chunks in order. A large closed segment starts with its footer, which verifies the other chunks.
 */
final class ExtentCopy {
  private final SegmentExtent extent;
  private final SegmentSink sink;

  /** Verified chunks, by position, that wait for an earlier one. */
  private final TreeMap<Long, ByteBuffer> heldChunks = new TreeMap<>();

  private @Nullable BlockIndex index;
  private boolean footerRequested;
  private long requestedLength;

  ExtentCopy(SegmentExtent extent, SegmentSink sink) {
    this.extent = extent;
    this.sink = sink;
    this.index = extent.findIndex();
  }

  /** Starts again at the sink's length. A verified footer is kept: the next source may lack it. */
  ExtentCopy createSuccessor() {
    ExtentCopy successor = new ExtentCopy(extent, sink);
    if (extent instanceof SegmentInfo info && info.footerBytes() > 0 && index != null) {
      successor.index = index;
      successor.heldChunks.put(info.getFooterPosition(), ByteBuffer.wrap(index.encodeFooter()));
    }
    return successor;
  }

  SegmentExtent getExtent() {
    return extent;
  }

  boolean isComplete() {
    return sink.getLength(extent.id()) >= extent.sizeBytes();
  }

  boolean hasNextChunk() {
    return index == null
        ? !footerRequested && !isComplete()
        : getNextPosition() < index.getEndPosition();
  }

  /** Requires {@link #hasNextChunk}. Only a chunk of blocks is cut to about {@code freeBytes}. */
  Chunk takeNextChunk(int freeBytes, int maxWholeSegmentBytes) {
    if (index != null) {
      BlockIndex blocks = index.sliceByPosition(getNextPosition(), freeBytes);
      requestedLength = blocks.getEndPosition();
      return Chunk.createFromBlocks(extent, blocks);
    }
    footerRequested = true;
    SegmentInfo info = (SegmentInfo) extent;
    boolean whole = info.sizeBytes() <= maxWholeSegmentBytes && sink.getLength(info.id()) == 0;
    return Chunk.createWithFooter(info, whole ? 0 : info.getFooterPosition());
  }

  /** Takes a verified chunk, and returns the bytes that it has passed to the sink as a result. */
  long acceptChunk(Chunk chunk, ByteBuffer bytes) {
    if (chunk.blocks() == null && chunk.range().position() > 0) {
      index = chunk.decodeFooter(bytes);
      // The footer waits for all other chunks, and a slice would retain its whole response.
      heldChunks.put(chunk.range().position(), ByteBuffer.wrap(index.encodeFooter()));
    } else {
      heldChunks.put(chunk.range().position(), bytes);
    }
    long writtenBytes = 0;
    while (!heldChunks.isEmpty() && heldChunks.firstKey() <= sink.getLength(extent.id())) {
      Map.Entry<Long, ByteBuffer> first = heldChunks.pollFirstEntry();
      sink.write(extent.id(), first.getKey(), first.getValue());
      writtenBytes += first.getValue().remaining();
    }
    return writtenBytes;
  }

  long getHeldBytes() {
    return heldChunks.values().stream().mapToLong(ByteBuffer::remaining).sum();
  }

  /** Returns whether so much is requested beyond a missing chunk that no more should be. */
  boolean isAheadBy(long byteCount) {
    return requestedLength - sink.getLength(extent.id()) >= byteCount;
  }

  private long getNextPosition() {
    return Math.max(requestedLength, sink.getLength(extent.id()));
  }
}
