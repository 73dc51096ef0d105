package io.flotilla.kafka.network;

import io.flotilla.kafka.protocol.Api;
import io.netty.buffer.ByteBuf;

/** Interprets the requests of one connection, on its event loop. */
public interface RequestProcessor {
  /**
   * Called once before {@link #processRequest}. Returns whether the request needs a reservation, in
   * which case the connection is suspended until it is granted.
   */
  boolean reserveMemory(Api api, int requestBytes);

  /** {@code frame} excludes the length prefix and is valid only during the call. */
  void processRequest(ByteBuf frame);

  /** Returns whether the current request waits for records that may never be appended. */
  boolean isLongPolling();

  /** Frees the state of the connection, which has closed. */
  void close();
}
