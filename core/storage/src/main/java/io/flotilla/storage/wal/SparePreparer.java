package io.flotilla.storage.wal;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.wal.WalDirectory.SpareFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Allocates and recycles files in the order of the requests. A new file is filled with zeros in
 * small steps, because on a slow disk the fsyncs of the log would queue behind one long burst.
 * Owned by the node thread.
 */
final class SparePreparer {
  private static final int STEPS_PER_BUFFER = 4;
  private static final long MAX_PAUSE_NANOS = 50_000_000;

  private final WalDirectory directory;
  private final Scheduler scheduler;
  private final IoExecutor executor;
  private final Consumer<SpareFile> spareConsumer;
  private final ByteBuffer zeros;

  /** The first one is running. */
  private final ArrayDeque<Runnable> requests = new ArrayDeque<>();

  SparePreparer(
      WalDirectory directory,
      WalOptions options,
      Scheduler scheduler,
      IoExecutor executor,
      Consumer<SpareFile> spareConsumer) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.executor = executor;
    this.spareConsumer = spareConsumer;
    zeros = Blocks.allocateBuffer((int) Blocks.alignUp(options.bufferBytes() / STEPS_PER_BUFFER));
  }

  /** Spreads the writes over up to {@code durationNanos}, unless another request is waiting. */
  void allocateFile(long fileNumber, long sizeBytes, long durationNanos) {
    long pauseNanos =
        Math.min(MAX_PAUSE_NANOS, durationNanos / Math.ceilDiv(sizeBytes, zeros.capacity()));
    addRequest(
        () ->
            executor.submit(
                () -> new SpareFile(fileNumber, directory.openFile(fileNumber), sizeBytes),
                spare -> writeStep(spare, 0, pauseNanos)));
  }

  void recycleFile(long oldFileNumber, long newFileNumber, long zeroedFromPosition) {
    addRequest(
        () ->
            executor.submit(
                () -> directory.recycleFile(oldFileNumber, newFileNumber),
                spare -> {
                  if (zeroedFromPosition < spare.sizeBytes()) {
                    writeStep(spare, zeroedFromPosition, /* pauseNanos= */ 0);
                  } else {
                    finishRequest(spare);
                  }
                }));
  }

  boolean isIdle() {
    return requests.isEmpty();
  }

  private void addRequest(Runnable request) {
    requests.add(request);
    if (requests.size() == 1) {
      request.run();
    }
  }

  private void writeStep(SpareFile spare, long position, long pauseNanos) {
    if (position >= spare.sizeBytes()) {
      executor.submit(() -> directory.syncNewFile(spare), this::finishRequest);
      return;
    }
    executor.submit(
        () -> WalDirectory.writeZeros(spare, position, zeros),
        nextPosition ->
            scheduler.schedule(
                requests.size() > 1 ? 0 : pauseNanos,
                () -> writeStep(spare, nextPosition, pauseNanos)));
  }

  private void finishRequest(SpareFile spare) {
    requests.remove();
    spareConsumer.accept(spare);
    if (!requests.isEmpty()) {
      requests.element().run();
    }
  }
}
