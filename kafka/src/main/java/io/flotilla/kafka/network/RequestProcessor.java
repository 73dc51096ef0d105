package io.flotilla.kafka.network;

import io.netty.buffer.ByteBuf;

/** Interprets the requests of one connection, on its event loop. */
public interface RequestProcessor {
  /** {@code frame} excludes the length prefix and is valid only during the call. */
  void processRequest(ByteBuf frame);

  /** Returns whether the current request waits for records that may never be appended. */
  boolean isLongPolling();

  /** Frees the state of the connection, which has closed. */
  void close();
}
