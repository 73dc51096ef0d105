package io.flotilla.kafka.network;

import io.flotilla.kafka.protocol.Api;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Interprets the requests of one connection, on its event loop. */
public interface RequestProcessor {
  /** Creates the processors of one event loop. */
  interface Factory {
    /**
     * Returns the processor of {@code connection}.
     *
     * @param predecessor the closed processor that has authenticated the client, if any
     */
    RequestProcessor createProcessor(Connection connection, @Nullable RequestProcessor predecessor);
  }

  /**
   * Returns whether the client has authenticated, and no request of its handshake follows.
   *
   * @param nextApi of the next request, or null if it is unknown or has not arrived
   */
  boolean hasFinishedHandshake(@Nullable Api nextApi);

  /**
   * Called once before {@link #processRequest}. Returns whether the request needs a reservation, in
   * which case the connection is suspended until it is granted.
   */
  boolean reserveMemory(Api api, int requestBytes);

  /** {@code frame} excludes the length prefix and is valid only during the call. */
  void processRequest(ByteBuf frame);

  /** Returns whether the current request waits for records that may never be appended. */
  boolean isLongPolling();

  /** Returns whether an exhausted budget delays a step of the current request. */
  boolean isWaitingForMemory();

  /** Frees the state of the connection, which has closed. */
  void close();
}
