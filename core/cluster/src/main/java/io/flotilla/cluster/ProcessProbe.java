package io.flotilla.cluster;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;

/** Checks that a process still runs. A message from it cannot prove that, since it can be late. */
public final class ProcessProbe {
  private ProcessProbe() {}

  /** Runs {@code onConfirmed} only if {@code processId} answers at {@code peerAddress} in time. */
  public static void confirmProcess(
      Messenger messenger,
      String peerAddress,
      long processId,
      long timeoutNanos,
      Runnable onConfirmed) {
    messenger.callAddress(
        peerAddress,
        // A node that still runs the previous release must be reported as such, and not as down.
        Discovery.SURVEY.withoutVersion(),
        new Endpoint.Empty(),
        timeoutNanos,
        survey -> {
          if (survey != null && survey.status().processId() == processId) {
            onConfirmed.run();
          }
        });
  }
}
