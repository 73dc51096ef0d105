package io.flotilla.kafka.network;

import io.flotilla.kafka.protocol.Api;
import io.flotilla.kafka.protocol.InvalidRequestException;
import io.flotilla.kafka.protocol.RequestPrefix;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Splits received bytes into request frames. Frames that arrive in one read are not copied. */
final class FrameBuffer {
  /**
   * A frame takes from the budget only after this much of it has arrived, so that small requests
   * never wait and a length prefix alone reserves nothing.
   */
  private static final int UNBUDGETED_BYTES = 16 * 1024;

  /** Netty's largest read, which can extend beyond the end of a frame. */
  private static final int MAX_READ_BYTES = 64 * 1024;

  /** A sender of less within the stall timeout counts as stalled. */
  private static final int MIN_PROGRESS_BYTES = 64 * 1024;

  private final ByteBufAllocator allocator;

  private final int maxRequestBytes;
  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

  /** The budget of the latest frame that needed a reservation. */
  private MemoryBudget budget;

  private int reservedBytes;

  /** When the reserved frame last grew by {@link #MIN_PROGRESS_BYTES}, and its size then. */
  private long progressNanos;

  private int progressBytes;

  FrameBuffer(ByteBufAllocator allocator, MemoryBudget budget, int maxRequestBytes) {
    this.allocator = allocator;
    this.budget = budget;
    this.maxRequestBytes = maxRequestBytes;
  }

  /** Takes ownership of {@code received}. */
  void addBytes(ByteBuf received) {
    if (!bytes.isReadable()) {
      replaceBuffer(received);
      return;
    }
    try {
      if (bytes.writableBytes() < received.readableBytes()) {
        int totalBytes = bytes.readableBytes() + received.readableBytes();
        int capacityBytes =
            isReserved()
                ? reservedBytes + MAX_READ_BYTES
                : Math.min(2 * totalBytes, UNBUDGETED_BYTES + MAX_READ_BYTES);
        moveToNewBuffer(Math.max(totalBytes, capacityBytes));
      }
      bytes.writeBytes(received);
      if (isReserved() && bytes.readableBytes() - progressBytes >= MIN_PROGRESS_BYTES) {
        recordProgress();
      }
    } finally {
      received.release();
    }
  }

  boolean isEmpty() {
    return !bytes.isReadable();
  }

  boolean hasCompleteFrame() {
    return bytes.readableBytes() >= Integer.BYTES
        && bytes.readableBytes() - Integer.BYTES >= getFrameLength();
  }

  /** Returns the API of the frame at the front, or null if it is unknown or has not arrived. */
  @Nullable Api findApi() {
    return bytes.readableBytes() < Integer.BYTES + Short.BYTES
        ? null
        : Api.findByKey(bytes.getShort(bytes.readerIndex() + Integer.BYTES));
  }

  /** Returns that of the frame at the front, which is complete or not small. */
  String getClientId() {
    return RequestPrefix.getClientId(getFramePrefix(), RequestPrefix.FIXED_BYTES);
  }

  /** Returns that of the Produce request at the front, or 0 if it expects no response. */
  int findProduceTimeoutMillis() {
    return RequestPrefix.readProduceTimeoutMillis(getFramePrefix());
  }

  private ByteBuf getFramePrefix() {
    return bytes.slice(
        bytes.readerIndex() + Integer.BYTES,
        Math.min(getFrameLength(), bytes.readableBytes() - Integer.BYTES));
  }

  MemoryBudget getBudget() {
    return budget;
  }

  int getFrameLength() {
    int length = bytes.getInt(bytes.readerIndex());
    InvalidRequestException.checkRange("requestBytes", length, maxRequestBytes);
    return length;
  }

  /** Returns the complete frame at the front, which is valid until the next change. */
  ByteBuf readFrame() {
    releaseReservation();
    return bytes.readSlice(bytes.readInt());
  }

  /** Returns whether more of the incomplete frame at the front may be received. */
  boolean tryReserveIncompleteFrame(ClientAccount account) {
    if (isReserved()) {
      return true;
    }
    budget =
        findApi() == Api.PRODUCE ? account.incompleteRequestBudget : account.controlFrameBudget;
    if (budget.isExhausted()) {
      return false;
    }
    reservedBytes = Integer.BYTES + getFrameLength();
    recordProgress();
    budget.charge(reservedBytes);
    return true;
  }

  private void recordProgress() {
    progressNanos = System.nanoTime();
    progressBytes = bytes.readableBytes();
  }

  /** Returns whether more may be received without a reservation. */
  boolean isSmall() {
    return bytes.readableBytes() < UNBUDGETED_BYTES;
  }

  boolean isReserved() {
    return reservedBytes > 0;
  }

  boolean isStalledSince(long cutoffNanos) {
    return isReserved() && progressNanos - cutoffNanos < 0 && !hasCompleteFrame();
  }

  /** Frees the memory of the frames that were read. */
  void discardReadFrames() {
    if (!bytes.isReadable()) {
      replaceBuffer(Unpooled.EMPTY_BUFFER);
    } else if (bytes.readerIndex() > bytes.readableBytes()) {
      moveToNewBuffer(bytes.readableBytes());
    }
  }

  /** Returns the unread bytes, which the caller must release, and leaves this buffer empty. */
  ByteBuf takeBytes() {
    ByteBuf unreadBytes = bytes.retain();
    release();
    return unreadBytes;
  }

  void release() {
    releaseReservation();
    replaceBuffer(Unpooled.EMPTY_BUFFER);
  }

  private void releaseReservation() {
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  private void moveToNewBuffer(int capacity) {
    replaceBuffer(allocator.ioBuffer(capacity).writeBytes(bytes));
  }

  private void replaceBuffer(ByteBuf replacement) {
    bytes.release();
    bytes = replacement;
  }
}
