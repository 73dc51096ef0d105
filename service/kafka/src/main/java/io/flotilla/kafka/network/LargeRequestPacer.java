package io.flotilla.kafka.network;

import io.flotilla.common.quota.ClientIdentity;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Lets each client start one large request at a time on a node, with a pause after each. Such a
 * request occupies the threads for milliseconds, during which all other clients wait. Thread-safe.
 */
public final class LargeRequestPacer {
  /** The pause is this multiple of the time in which the previous request was started. */
  private static final int PAUSE_FACTOR = 3;

  /** That time can include a pause of the process. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Has an entry while the client has a turn or a pause. */
  private final Map<ClientIdentity, Queue<Runnable>> waitersByClient = new HashMap<>();

  /**
   * Runs {@code step} on the event loop in the client's next turn, unless the connection has
   * closed. The turn lasts until the node thread has run the tasks that {@code step} submits.
   */
  public void runInTurn(Connection connection, Runnable step) {
    ClientIdentity client = connection.getAccount().identity;
    Runnable turn = () -> connection.submitFromOtherThread(() -> runTurn(connection, client, step));
    if (tryStartTurn(client, turn)) {
      turn.run();
    }
  }

  private void runTurn(Connection connection, ClientIdentity client, Runnable step) {
    if (!connection.isOpen()) {
      endTurn(client);
      return;
    }
    long startNanos = System.nanoTime();
    connection.runGuarded(step);
    connection.submitToNodeThread(
        () -> {
          long pauseNanos =
              Math.min(PAUSE_FACTOR * (System.nanoTime() - startNanos), MAX_PAUSE_NANOS);
          connection.submitFromNodeThread(() -> scheduleEnd(connection, client, pauseNanos));
        });
  }

  private void scheduleEnd(Connection connection, ClientIdentity client, long pauseNanos) {
    var _ =
        connection
            .getChannel()
            .eventLoop()
            .schedule(() -> endTurn(client), pauseNanos, TimeUnit.NANOSECONDS);
  }

  private synchronized boolean tryStartTurn(ClientIdentity client, Runnable turn) {
    Queue<Runnable> waiters = waitersByClient.putIfAbsent(client, new ArrayDeque<>());
    if (waiters != null) {
      waiters.add(turn);
    }
    return waiters == null;
  }

  private synchronized void endTurn(ClientIdentity client) {
    Queue<Runnable> waiters = waitersByClient.remove(client);
    if (waiters != null && !waiters.isEmpty()) {
      waitersByClient.put(client, waiters);
      waiters.remove().run();
    }
  }
}
