package io.flotilla.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;

/**
 * Frames that wait for a socket. They are encoded in chunks, which combine small frames into one
 * write and bound the native memory of a large one. On the wire a frame is its length (4 bytes),
 * its CRC32C (4) and its contents.
 */
final class FrameQueue {
  static final int HEADER_BYTES = 8;

  /**
   * Netty's allocator has size classes up to about this size. For a larger buffer it can scan all
   * its cached memory, which took a tenth of a saturated leader's node thread.
   */
  static final int CHUNK_BYTES = 16 << 10;

  private static final int NOT_STARTED = -1;

  private record Waiter(byte[] lastFrame, Runnable callback) {}

  private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long queuedBytes;

  /** The encoded content bytes of the first frame, once its header is encoded. */
  private int framePosition = NOT_STARTED;

  static int computeChecksum(byte[] frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame);
    return (int) checksum.getValue();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  void addFrame(byte[] frame) {
    frames.addLast(frame);
    queuedBytes += HEADER_BYTES + frame.length;
  }

  /** Puts {@code frame} before all others. No chunk must have been taken since the last clear. */
  void prependFrame(byte[] frame) {
    frames.addFirst(frame);
    queuedBytes += HEADER_BYTES + frame.length;
  }

  /** Runs {@code callback} when the present frames have been taken or cleared. */
  void awaitRemoval(Runnable callback) {
    if (frames.isEmpty()) {
      callback.run();
    } else {
      waiters.add(new Waiter(frames.getLast(), callback));
    }
  }

  void clear() {
    frames.clear();
    while (!waiters.isEmpty()) {
      waiters.remove().callback.run();
    }
    queuedBytes = 0;
    framePosition = NOT_STARTED;
  }

  @SuppressWarnings("ReferenceEquality") // A waiter names its frame by identity.
  ByteBuf takeChunk(ByteBufAllocator allocator) {
    int capacity = (int) Math.min(queuedBytes, CHUNK_BYTES);
    ByteBuf chunk = allocator.directBuffer(capacity, capacity);
    while (!frames.isEmpty() && chunk.isWritable(framePosition == NOT_STARTED ? HEADER_BYTES : 1)) {
      byte[] frame = frames.element();
      if (framePosition == NOT_STARTED) {
        chunk.writeInt(frame.length).writeInt(computeChecksum(frame));
        framePosition = 0;
      }
      int byteCount = Math.min(frame.length - framePosition, chunk.writableBytes());
      chunk.writeBytes(frame, framePosition, byteCount);
      framePosition += byteCount;
      if (framePosition == frame.length) {
        frames.remove();
        framePosition = NOT_STARTED;
        while (!waiters.isEmpty() && waiters.element().lastFrame == frame) {
          waiters.remove().callback.run();
        }
      }
    }
    queuedBytes -= chunk.readableBytes();
    return chunk;
  }
}
