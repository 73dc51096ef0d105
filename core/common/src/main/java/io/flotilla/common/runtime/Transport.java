package io.flotilla.common.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Unreliable delivery of frames between nodes, used on the node thread. Frames can be lost,
 * delayed, duplicated or reordered, but not altered. An address is "host:port" of a peer port.
 */
public interface Transport {
  int MAX_FRAME_BYTES = 64 << 20;

  /** Receives events on the node thread. */
  interface Listener {
    void handleFrame(String senderAddress, byte[] frame);

    /** No process listens on {@code address} any more: a connection attempt was refused. */
    void handleConnectionRefused(String address);

    /** Returns the lane in which {@code frame} was sent, or null if that is unknown. */
    default @Nullable Lane findLane(byte[] frame) {
      return null;
    }
  }

  /**
   * Queues {@code frame}, which has at most {@link #MAX_FRAME_BYTES}, or drops it if the queue is
   * full. The caller must not modify it.
   */
  void send(String address, Lane lane, byte[] frame);

  /**
   * Runs {@code callback}, now or later, when the frames that are queued for {@code address} in
   * {@code lane} have been passed to the socket or dropped. The default suits a transport without
   * queues.
   */
  default void awaitSent(String address, Lane lane, Runnable callback) {
    callback.run();
  }

  void setListener(Listener listener);
}
