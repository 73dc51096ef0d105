package io.flotilla.kafka.api;

import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Authorization;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request that a proxy can have held since the connection's previous response. A
 * conflict with a later change is reported in the way after which its client repeats the request.
 */
public final class ChangeSender implements RequestSender {
  private final RequestSender sender;
  private final long heldNanos;
  private final boolean closesAtConflict;
  private volatile boolean conflicting;

  ChangeSender(Request request, int timeoutMillis) {
    ClientProfile profile = request.client().profile;
    sender =
        profile.toleratesBackdating()
            ? request.getConnection().createBackdatedSender(timeoutMillis)
            : request.getConnection().createSender(timeoutMillis);
    heldNanos =
        profile.toleratesBackdating() ? 0 : request.measureMaxAgeNanos() - sender.getQueuedNanos();
    closesAtConflict = profile.repeatsAdminRequests();
  }

  /**
   * Returns the error of a change that has no result. After NOT_CONTROLLER, kafkajs repeats every
   * change, and kafka-python 2.0 and later releases of Sarama a deletion.
   */
  public Errors getUnavailableError() {
    return conflicting ? Errors.NOT_CONTROLLER : Errors.REQUEST_TIMED_OUT;
  }

  @Override
  public long getQueuedNanos() {
    return sender.getQueuedNanos();
  }

  @Override
  public long getHeldNanos() {
    return heldNanos;
  }

  @Override
  public void checkWaiting(Consumer<Boolean> callback) {
    sender.checkWaiting(callback);
  }

  @Override
  public void handleConflict() {
    conflicting = true;
    if (closesAtConflict) {
      sender.handleConflict();
    }
  }

  @Override
  public @Nullable Authorization findAuthorization() {
    return sender.findAuthorization();
  }
}
