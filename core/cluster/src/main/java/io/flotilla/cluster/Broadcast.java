package io.flotilla.cluster;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One request to several addresses. */
final class Broadcast<R> {
  private final List<R> responses = new ArrayList<>();
  private int pendingCount;

  private Broadcast(int pendingCount) {
    this.pendingCount = pendingCount;
  }

  /**
   * Passes each response to {@code onResponse} when it arrives, and all of them to {@code
   * onComplete} when the last call has ended. Without addresses, neither runs.
   */
  static <Q, R> void callAll(
      Messenger messenger,
      List<String> addresses,
      Endpoint<Q, R> endpoint,
      Q request,
      long timeoutNanos,
      Consumer<R> onResponse,
      Consumer<List<R>> onComplete) {
    Broadcast<R> broadcast = new Broadcast<>(addresses.size());
    for (String address : addresses) {
      messenger.callAddress(
          address,
          endpoint,
          request,
          timeoutNanos,
          response -> {
            if (response != null) {
              broadcast.responses.add(response);
              onResponse.accept(response);
            }
            if (--broadcast.pendingCount == 0) {
              onComplete.accept(broadcast.responses);
            }
          });
    }
  }
}
