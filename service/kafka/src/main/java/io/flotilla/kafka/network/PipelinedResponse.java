package io.flotilla.kafka.network;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A response that keeps its position in the response order while later requests are processed. */
public abstract non-sealed class PipelinedResponse implements ResponseQueue.Entry {
  int requestBytes;
  @Nullable ClientAccount account;
  AppendWindow.@Nullable Ticket ticket;
  boolean complete;

  /** When the client stops waiting, on the clock of {@link System#nanoTime}. */
  long deadlineNanos;

  boolean hasDeadline;

  /** The deadline has passed, and the response is not complete. */
  boolean expired;

  /** When the request was parsed, on the clock of {@link System#nanoTime}. */
  protected final long arrivalNanos = System.nanoTime();

  /** Returns whether the complete request has stored a batch. */
  protected abstract boolean hasSucceeded();

  /** Appends the frame, if the request has a response. Called on the event loop, once. */
  protected abstract void writeFrame(ByteBuf output);

  /**
   * Called instead of {@link #writeFrame} after the deadline, while other threads can still be
   * working on the request.
   */
  protected abstract void writeTimeoutFrame(ByteBuf output);
}
