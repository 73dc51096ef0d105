package io.flotilla.bench.load;

import io.flotilla.bench.history.HistoryEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Reads the end offsets of partitions that are drawn like those of the appends. */
final class ProbeWorkload implements Runnable {
  private static final int MAX_PENDING_PROBES = 256;

  private final RunContext context;
  private final LongAdder probeCount;
  private final Semaphore permits = new Semaphore(MAX_PENDING_PROBES);

  ProbeWorkload(RunContext context, LongAdder probeCount) {
    this.context = context;
    this.probeCount = probeCount;
  }

  @Override
  public void run() {
    var random = new SplittableRandom();
    for (long index = 0;
        context.timeline.sleepUntil(index * 1_000_000 / context.options.probeRate);
        index++) {
      if (permits.tryAcquire()) {
        sendProbe(context.partitionDistribution.drawIndex(random));
      }
    }
    permits.acquireUninterruptibly(MAX_PENDING_PROBES);
  }

  private void sendProbe(int partitionIndex) {
    long startMicros = context.timeline.getNowMicros();
    var _ =
        context
            .client
            .fetchEndOffsets(List.of(context.partitions.get(partitionIndex)))
            .whenComplete(
                (endOffsets, failure) -> {
                  if (failure == null) {
                    context.history.addEvent(
                        new HistoryEvent.Probe(
                            partitionIndex,
                            startMicros,
                            context.timeline.getNowMicros(),
                            endOffsets[0]));
                    probeCount.increment();
                  } else {
                    context.recordReadError(failure);
                  }
                  permits.release();
                });
  }
}
