package io.flotilla.transfer;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.ReadResult;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read on other nodes. The next source is asked when one fails or is slow, and the first data
 * wins, so a slow answer still counts.
 */
final class RemoteRead<Q> {
  private final TransferContext context;
  private final Endpoint<Q, ReadResult> endpoint;
  private final Q request;
  private final Iterator<Integer> sources;
  private final Consumer<ReadResult> callback;
  private Scheduler.@Nullable Timer timer;
  private int pendingCallCount;
  private boolean finished;

  RemoteRead(
      TransferContext context,
      Endpoint<Q, ReadResult> endpoint,
      Q request,
      List<Integer> sourceNodeIds,
      Consumer<ReadResult> callback) {
    this.context = context;
    this.endpoint = endpoint;
    this.request = request;
    this.sources = context.health().sortByHealth(sourceNodeIds).iterator();
    this.callback = callback;
  }

  void start() {
    context.scheduler().execute(this::askNextSource);
  }

  private void askNextSource() {
    if (sources.hasNext()) {
      int nodeId = sources.next();
      pendingCallCount++;
      timer =
          context.scheduler().schedule(context.options().readTimeoutNanos(), this::askNextSource);
      context
          .messenger()
          .call(
              nodeId,
              endpoint,
              request,
              context.options().requestTimeoutNanos(),
              result -> handleResult(nodeId, result));
    } else if (pendingCallCount == 0) {
      finished = true;
      callback.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
    }
  }

  private void handleResult(int nodeId, @Nullable ReadResult result) {
    pendingCallCount--;
    context.health().recordOutcome(nodeId, result != null);
    if (finished) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    if (result != null && result.status() == ReadResult.Status.DATA) {
      finished = true;
      callback.accept(result);
    } else {
      askNextSource();
    }
  }
}
