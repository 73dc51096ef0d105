package io.flotilla.kafka.admin;

import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Authorization;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a change of topics whose client fails the call at a disconnection. A proxy can have
 * held the request for {@code heldNanos}, but only a change that removes records is refused for it.
 */
final class UnrepeatedRequestSender implements RequestSender {
  private final RequestSender sender;
  private final long heldNanos;
  private volatile boolean conflicting;

  UnrepeatedRequestSender(RequestSender sender, long heldNanos) {
    this.sender = sender;
    this.heldNanos = heldNanos;
  }

  boolean hasConflict() {
    return conflicting;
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
  }

  @Override
  public @Nullable Authorization findAuthorization() {
    return sender.findAuthorization();
  }
}
