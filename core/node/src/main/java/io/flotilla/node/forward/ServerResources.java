package io.flotilla.node.forward;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordParser;
import io.flotilla.common.log.Route;
import io.flotilla.node.data.ServingGroup;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The memory and the record parser for the requests that other nodes have forwarded. */
final class ServerResources {
  /** The heap of an open append apart from its batch. */
  private static final int APPEND_OVERHEAD_BYTES = 256;

  private final ForwardingContext context;
  private final SwitchFence fence;
  private @Nullable RecordParser parser;
  private long appendBytes;
  private final RedirectPermits permits;

  /** By partition ID, the arrival of the latest forwarded append. */
  private final Int2LongMap forwardingNanos = new Int2LongOpenHashMap();

  ServerResources(ForwardingContext context, SwitchFence fence) {
    this.fence = fence;
    this.context = context;
    permits = new RedirectPermits(context.getNanoTime());
  }

  RedirectPermits getPermits() {
    return permits;
  }

  /** Returns the local route of {@code partitionId} if one more client may be redirected to it. */
  @Nullable Route tryGrantPermit(int partitionId) {
    ServingGroup group = context.router().findServingGroup(partitionId);
    return group != null && permits.tryAcquirePermit(context.getNanoTime())
        ? group.getRoute(partitionId)
        : null;
  }

  /** Returns whether another node can still be forwarding appends for {@code partitionId}. */
  boolean hasRecentForwarding(int partitionId) {
    return forwardingNanos.containsKey(partitionId)
        && context.getNanoTime() - forwardingNanos.get(partitionId)
            < ForwardingContext.TIMEOUT_NANOS;
  }

  void setParser(RecordParser parser) {
    this.parser = parser;
  }

  @Nullable RecordParser findParser() {
    return parser;
  }

  /** The budget has the size of the log tail's, which follows the heap. */
  boolean canAdmitAppend() {
    return parser != null && appendBytes < context.tuning().logTailBytes();
  }

  /** Starts an attempt, which is refused unless it can be admitted. */
  AppendAttempt submitAppend(
      int partitionId,
      byte[] batch,
      @Nullable AppendAttempt predecessor,
      SwitchFence.@Nullable Origin origin,
      long timeoutNanos,
      ProducerTraits traits,
      LogService.AppendCallback callback) {
    var attempt =
        new AppendAttempt(partitionId, batch, predecessor, origin) {
          @Override
          void handleOutcome(
              LogError error, long baseOffset, long startOffset, @Nullable Route route) {
            appendBytes -= sizeBytes + APPEND_OVERHEAD_BYTES;
            callback.completeAppend(error, baseOffset, startOffset, route);
          }

          @Override
          public void compareRecords(
              byte[] retry, byte[] storedBatch, Consumer<Boolean> resultHandler) {
            requireNonNull(parser).compareRecords(retry, storedBatch, resultHandler);
          }

          @Override
          public void detectOverlap(
              byte[] retry, byte[] storedBatch, Consumer<Boolean> resultHandler) {
            requireNonNull(parser).detectOverlap(retry, storedBatch, resultHandler);
          }

          @Override
          public ProducerTraits getProducerTraits() {
            return traits;
          }

          @Override
          public long getTimeoutNanos() {
            return timeoutNanos;
          }
        };
    forwardingNanos.put(partitionId, context.getNanoTime());
    boolean admitted = canAdmitAppend();
    appendBytes += attempt.sizeBytes + APPEND_OVERHEAD_BYTES;
    if (admitted) {
      attempt.submitLocally(context, fence);
    } else {
      attempt.failAttempt(LogError.NOT_LEADER);
    }
    return attempt;
  }
}
