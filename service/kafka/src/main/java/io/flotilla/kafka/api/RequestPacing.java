package io.flotilla.kafka.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.TurnQueues;
import io.flotilla.kafka.protocol.Api;
import org.jspecify.annotations.Nullable;

/**
 * Spaces the expensive requests of one connection from those of the same client and API on the
 * whole node, because all other clients wait while one occupies a thread. Confined to the event
 * loop.
 */
final class RequestPacing {
  private record Key(ClientIdentity client, Api api) {}

  /** A larger request names about 1,000 partitions. */
  private static final int MAX_UNPACED_REQUEST_BYTES = 32 * 1024;

  /** The pause after such a request is this multiple of the time that its start took. */
  private static final int PAUSE_FACTOR = 3;

  /** That time can include a pause of the process. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** A Fetch with a larger result reads history, which one client gets at up to 500 MB/s. */
  private static final int MAX_UNPACED_RECORD_BYTES = 128 * 1024;

  private static final int NANOS_PER_RECORD_BYTE = 2;

  /**
   * A larger read names over 5,000 partitions, and takes longer than an append. So it must be rarer
   * than one percent of the time, or it sets the p99 of the other clients.
   */
  private static final int MAX_NARROW_READ_BYTES = 160 * 1024;

  private static final int NANOS_PER_WIDE_READ_BYTE = 25_000;
  private static final long MAX_WIDE_READ_PAUSE_NANOS = SECONDS.toNanos(3);

  private final Connection connection;

  /** Of the turn that this connection has, until its request starts. */
  private @Nullable Key heldKey;

  private int requestBytes;
  private long lastRecordBytes;
  private boolean closed;

  RequestPacing(Connection connection) {
    this.connection = connection;
  }

  /** Called for each request but Produce. Returns whether it needs {@link #waitForTurn}. */
  boolean needsTurn(Api api, int sizeBytes) {
    requestBytes = sizeBytes;
    return (sizeBytes > MAX_UNPACED_REQUEST_BYTES && api != Api.BACKUP)
        || (api == Api.FETCH && lastRecordBytes > 0 && connection.hasOtherClients());
  }

  /**
   * Runs {@code step}, which leads to {@link #startRequest}, unless the connection closes first.
   */
  void waitForTurn(Api api, Runnable step) {
    var key = new Key(connection.getAccount().getIdentity(), api);
    getTurns()
        .addTurn(
            key,
            /* next= */ false,
            () ->
                connection.submitFromOtherThread(
                    () -> {
                      if (closed) {
                        getTurns().endTurn(key);
                      } else {
                        heldKey = key;
                        step.run();
                      }
                    }));
  }

  /** Resumes the connection. A turn ends a pause after the node thread has started the request. */
  void startRequest() {
    Key key = heldKey;
    heldKey = null;
    boolean large = requestBytes > MAX_UNPACED_REQUEST_BYTES;
    long startNanos = System.nanoTime();
    connection.resumeAtOnce();
    if (key != null && !large) {
      endTurnAfter(key, NANOS_PER_RECORD_BYTE * lastRecordBytes);
    } else if (key != null) {
      connection.submitToNodeThread(
          () -> {
            long pauseNanos = PAUSE_FACTOR * (System.nanoTime() - startNanos);
            connection.submitFromNodeThread(
                () -> endTurnAfter(key, Math.min(pauseNanos, MAX_PAUSE_NANOS)));
          });
    }
  }

  /** Called when a Fetch or a lookup of offsets has read {@code recordBytes}. */
  void recordRead(Api api, long recordBytes) {
    lastRecordBytes = recordBytes > MAX_UNPACED_RECORD_BYTES ? recordBytes : 0;
    // A consumer that is behind must be able to catch up.
    if (requestBytes > MAX_NARROW_READ_BYTES
        && lastRecordBytes == 0
        && connection.hasOtherClients()) {
      var key = new Key(connection.getAccount().getIdentity(), api);
      long pauseNanos =
          Math.min(
              (long) NANOS_PER_WIDE_READ_BYTE * (requestBytes - MAX_NARROW_READ_BYTES),
              MAX_WIDE_READ_PAUSE_NANOS);
      getTurns()
          .addTurn(
              key,
              /* next= */ true,
              () -> connection.submitFromOtherThread(() -> endTurnAfter(key, pauseNanos)));
    }
  }

  void close() {
    closed = true;
    if (heldKey != null) {
      getTurns().endTurn(heldKey);
      heldKey = null;
    }
  }

  private void endTurnAfter(Key key, long pauseNanos) {
    var _ =
        connection
            .getChannel()
            .eventLoop()
            .schedule(() -> getTurns().endTurn(key), pauseNanos, NANOSECONDS);
  }

  private TurnQueues getTurns() {
    return connection.getSharedBudgets().turns();
  }
}
