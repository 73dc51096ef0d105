package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.RecordBatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Repeats the batches of one connection that have overtaken a forwarded predecessor. A client would
 * repeat them only after its backoff, which is 100 ms by default.
 */
final class GapRetrier {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(1);

  /** The delays double, so a gap that stays open is reported after 63 ms. */
  private static final int MAX_ROUND_COUNT = 6;

  /** After this time without a round, the next gap is a new one. */
  private static final long RESET_NANOS = MILLISECONDS.toNanos(500);

  private final ForwardingContext context;
  private List<ClientAppend> waitingAppends = List.of();
  private int roundCount;
  private long roundNanos;

  GapRetrier(ForwardingContext context) {
    this.context = context;
  }

  /** Returns false if the client is to be told about the gap. */
  boolean tryScheduleRetry(ClientAppend append) {
    if (waitingAppends.isEmpty()) {
      if (context.getNanoTime() - roundNanos >= RESET_NANOS) {
        roundCount = 0;
      }
      if (roundCount == MAX_ROUND_COUNT) {
        return false;
      }
      waitingAppends = new ArrayList<>();
      roundNanos = context.getNanoTime();
      context.scheduler().schedule(MIN_DELAY_NANOS << roundCount++, this::retryAppends);
    }
    waitingAppends.add(append);
    return true;
  }

  private void retryAppends() {
    List<ClientAppend> appends = waitingAppends;
    waitingAppends = List.of();
    appends.sort(Comparator.comparingInt(append -> RecordBatches.getBaseSequence(append.batch, 0)));
    appends.forEach(append -> context.appends().append(append.partitionId, append.batch, append));
  }
}
