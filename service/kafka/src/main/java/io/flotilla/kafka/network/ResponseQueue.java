package io.flotilla.kafka.network;

import io.flotilla.common.runtime.SharedBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes the responses of a connection in request order, and counts the unwritten bytes. */
final class ResponseQueue {
  /** A position in the response order. */
  sealed interface Entry permits EncodedResponse, PipelinedResponse {}

  private record EncodedResponse(ByteBuf frame, SharedBudget.@Nullable Reservation reservation)
      implements Entry {}

  private final Channel channel;
  private MemoryBudget budget;
  private final Runnable writeListener;
  private final Queue<Entry> entries = new ArrayDeque<>(4);
  final DeadlineTimer deadlines;
  private long pipelinedRequestBytes;
  private long unwrittenBytes;

  /** The part of {@code unwrittenBytes} that reservations cover instead of {@code budget}. */
  private long reservedBytes;

  private int blockedWriteCount;
  private long lastProgressNanos;
  private boolean flushed;
  private long lastFlushNanos;

  /**
   * {@code writeListener} runs when a write that the socket did not take at once has finished, and
   * when a response has expired.
   */
  ResponseQueue(Channel channel, MemoryBudget budget, Runnable writeListener) {
    this.channel = channel;
    this.budget = budget;
    this.writeListener = writeListener;
    deadlines = new DeadlineTimer(channel.eventLoop(), entries, writeListener);
  }

  /** Moves the unwritten bytes to {@code replacement}. */
  void replaceBudget(MemoryBudget replacement) {
    budget.release(unwrittenBytes - reservedBytes);
    budget = replacement;
    budget.charge(unwrittenBytes - reservedBytes);
  }

  void addPipelined(PipelinedResponse response) {
    pipelinedRequestBytes += response.requestBytes;
    entries.add(response);
  }

  void addEncoded(ByteBuf frame, SharedBudget.@Nullable Reservation reservation) {
    if (reservation == null) {
      chargeBytes(frame.readableBytes());
    } else {
      reservation.setSize(frame.readableBytes());
      reservedBytes += frame.readableBytes();
      unwrittenBytes += frame.readableBytes();
    }
    entries.add(new EncodedResponse(frame, reservation));
  }

  boolean hasReservation() {
    return reservedBytes > 0;
  }

  int getEntryCount() {
    return entries.size();
  }

  /** Returns the bytes of the pipelined requests and of the unwritten responses together. */
  long getPendingBytes() {
    return pipelinedRequestBytes + unwrittenBytes;
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  /** Returns whether the socket has not taken all that was flushed. */
  boolean isBlocked() {
    return blockedWriteCount > 0;
  }

  boolean isBlockedSince(long cutoffNanos) {
    return isBlocked() && lastProgressNanos - cutoffNanos < 0;
  }

  /** Returns {@code defaultNanos} before the first response. */
  long getLastFlushNanos(long defaultNanos) {
    return flushed ? lastFlushNanos : defaultNanos;
  }

  boolean hasFlushedSince(long cutoffNanos) {
    return flushed && lastFlushNanos - cutoffNanos >= 0;
  }

  /** Writes the complete responses at the front, and flushes the channel once. */
  void flush() {
    ChannelFuture lastWrite = null;
    long flushedBytes = 0;
    while (isFirstEntryComplete()) {
      SharedBudget.Reservation reservation =
          entries.peek() instanceof EncodedResponse response ? response.reservation() : null;
      ByteBuf frames = removeFrames();
      int frameBytes = frames.readableBytes();
      lastWrite = channel.write(frames);
      if (reservation == null) {
        flushedBytes += frameBytes;
      } else {
        var _ = lastWrite.addListener(_ -> releaseReservation(reservation, frameBytes));
      }
    }
    if (lastWrite == null) {
      return;
    }
    flushed = true;
    lastFlushNanos = System.nanoTime();
    channel.flush();
    if (lastWrite.isDone()) {
      releaseBytes(flushedBytes);
    } else {
      trackBlockedWrite(lastWrite, flushedBytes);
    }
  }

  private boolean isFirstEntryComplete() {
    return switch (entries.peek()) {
      case null -> false;
      case EncodedResponse _ -> true;
      case PipelinedResponse response -> response.complete || response.expired;
    };
  }

  /** Removes one encoded response, or a run of pipelined ones, which then share a buffer. */
  private ByteBuf removeFrames() {
    if (entries.peek() instanceof EncodedResponse(ByteBuf frame, _)) {
      entries.remove();
      return frame;
    }
    ByteBuf frames = channel.alloc().ioBuffer();
    while (entries.peek() instanceof PipelinedResponse response
        && (response.complete || response.expired)) {
      entries.remove();
      pipelinedRequestBytes -= response.requestBytes;
      if (response.complete) {
        response.writeFrame(frames);
      } else {
        response.writeTimeoutFrame(frames);
      }
    }
    chargeBytes(frames.readableBytes());
    return frames;
  }

  private void trackBlockedWrite(ChannelFuture write, long flushedBytes) {
    if (blockedWriteCount++ == 0) {
      lastProgressNanos = System.nanoTime();
    }
    var _ =
        write.addListener(
            _ -> {
              blockedWriteCount--;
              lastProgressNanos = System.nanoTime();
              releaseBytes(flushedBytes);
              writeListener.run();
            });
  }

  void release() {
    deadlines.cancelTimer();
    for (Entry entry : entries) {
      if (entry instanceof EncodedResponse(ByteBuf frame, var reservation)) {
        if (reservation == null) {
          releaseBytes(frame.readableBytes());
        } else {
          releaseReservation(reservation, frame.readableBytes());
        }
        frame.release();
      }
    }
    entries.clear();
  }

  private void releaseReservation(SharedBudget.Reservation reservation, int frameBytes) {
    reservedBytes -= frameBytes;
    unwrittenBytes -= frameBytes;
    reservation.release();
  }

  private void chargeBytes(long bytes) {
    unwrittenBytes += bytes;
    budget.charge(bytes);
  }

  private void releaseBytes(long bytes) {
    unwrittenBytes -= bytes;
    budget.release(bytes);
  }
}
