package io.flotilla.common.log;

import io.flotilla.common.security.Authorization;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client of one request that changes state. Called, and calling back, on the node thread. */
public interface RequestSender {
  /** A client can give up without closing its connection, but is assumed to wait this long. */
  long MIN_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  /** A caller in the node's own process, which waits for every result. */
  RequestSender LOCAL =
      new RequestSender() {
        @Override
        public long getQueuedNanos() {
          return 0;
        }

        @Override
        public void checkWaiting(Consumer<Boolean> callback) {
          callback.accept(true);
        }
      };

  /** Returns the longest time that the request can have been on this machine, also unread. */
  long getQueuedNanos();

  /**
   * Returns the longest time that a proxy can have held the request before that. It counts only
   * against the deletion of a recreated topic, because the client may not repeat a refused request.
   */
  default long getHeldNanos() {
    return 0;
  }

  /**
   * Passes false to {@code callback} if the client has given up the request before this call, or
   * can have done so unnoticed.
   */
  void checkWaiting(Consumer<Boolean> callback);

  /** Reports that the request was refused, because its subject has changed while it was queued. */
  default void handleConflict() {}

  /** Returns null if the request needed no credentials. */
  default @Nullable Authorization findAuthorization() {
    return null;
  }
}
