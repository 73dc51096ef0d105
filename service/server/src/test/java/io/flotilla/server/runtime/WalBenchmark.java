package io.flotilla.server.runtime;

import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import io.flotilla.server.disk.FileDisk;
import io.flotilla.storage.wal.Wal;
import io.flotilla.storage.wal.WalIdentity;
import io.flotilla.storage.wal.WalOptions;
import io.flotilla.storage.wal.WalRecovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Appends to a WAL on a real disk at a fixed rate, then verifies it by a recovery. Latency counts
 * from the scheduled time. Arguments: an empty directory, records per second, and seconds.
 */
public final class WalBenchmark {
  private static final WalIdentity IDENTITY = new WalIdentity(1, 1, 1);
  private static final int RECORD_BYTES = 570;
  private static final long RELEASE_THRESHOLD_BYTES = 128 << 20;

  private final byte[][] records = new byte[10_007][RECORD_BYTES];
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final long recordsPerSecond;
  private final long[] latenciesNanos;
  private NodeThread nodeThread;
  private Wal wal;
  private long startNanos;
  private int appendedCount;
  private int durableCount;
  private int commitCount;

  private WalBenchmark(int recordsPerSecond, int durationSeconds) {
    this.recordsPerSecond = recordsPerSecond;
    this.latenciesNanos = new long[recordsPerSecond * durationSeconds];
    Random random = new Random(1);
    Arrays.stream(records).forEach(random::nextBytes);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var benchmark =
        new WalBenchmark(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    try (FileDisk dataDisk = FileDisk.lockDirectory(directory.resolve("data"), "directory");
        FileDisk stateDisk = FileDisk.lockDirectory(directory.resolve("state"), "directory")) {
      try (ProcessRuntime runtime = benchmark.startRuntime(dataDisk, stateDisk)) {
        Wal.create(runtime, IDENTITY);
        benchmark.openWal(runtime);
        benchmark.runLoad();
      }
      try (ProcessRuntime runtime = benchmark.startRuntime(dataDisk, stateDisk)) {
        benchmark.openWal(runtime);
      }
    }
  }

  private ProcessRuntime startRuntime(FileDisk dataDisk, FileDisk stateDisk) {
    nodeThread = new NodeThread("node", completion::completeExceptionally);
    return new ProcessRuntime(nodeThread, new NoTransport(), dataDisk, stateDisk);
  }

  private void openWal(ProcessRuntime runtime) throws IOException {
    long openNanos = System.nanoTime();
    WalRecovery recovery =
        nodeThread.callAndWait(
            () -> Wal.open(runtime, WalOptions.createDefault(), IDENTITY, this::verifyRecord));
    wal = ((WalRecovery.Opened) recovery).wal();
    if (wal.getDurableSequence() != durableCount) {
      throw new IOException("Wrong end of log: sequence=" + wal.getDurableSequence());
    }
    System.out.printf(
        "open: retained %d MB, %d ms%n",
        wal.getRetainedBytes() >> 20, (System.nanoTime() - openNanos) / 1_000_000);
  }

  private void verifyRecord(long sequence, byte[] record) throws IOException {
    if (!Arrays.equals(record, records[(int) ((sequence - 1) % records.length)])) {
      throw new IOException("Wrong record: sequence=" + sequence);
    }
  }

  private void runLoad() {
    wal.setDurableListener(this::recordLatencies);
    startNanos = System.nanoTime();
    nodeThread.execute(this::appendDueRecords);
    completion.join();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    // The first quarter warms up the JIT compiler and allocates the files.
    long[] sorted = Arrays.copyOfRange(latenciesNanos, durableCount / 4, durableCount);
    Arrays.sort(sorted);
    System.out.printf(
        "%.0f records/s, %.0f fsyncs/s, p50 %d us, p99 %d us, max %d us%n",
        durableCount / elapsedSeconds,
        commitCount / elapsedSeconds,
        sorted[sorted.length / 2] / 1000,
        sorted[sorted.length / 100 * 99] / 1000,
        sorted[sorted.length - 1] / 1000);
  }

  private void appendDueRecords() {
    long nowNanos = System.nanoTime();
    while (appendedCount < latenciesNanos.length && getDueNanos(appendedCount) <= nowNanos) {
      wal.append(records[appendedCount++ % records.length]);
    }
    wal.flush();
    if (appendedCount < latenciesNanos.length) {
      nodeThread.schedule(getDueNanos(appendedCount) - nowNanos, this::appendDueRecords);
    }
  }

  private void recordLatencies(long durableSequence) {
    long nowNanos = System.nanoTime();
    commitCount++;
    for (; durableCount < durableSequence; durableCount++) {
      latenciesNanos[durableCount] = nowNanos - getDueNanos(durableCount);
    }
    if (wal.getRetainedBytes() > RELEASE_THRESHOLD_BYTES) {
      wal.release(durableSequence);
    }
    if (durableCount == latenciesNanos.length) {
      completion.complete(null);
    }
  }

  private long getDueNanos(int recordIndex) {
    return startNanos + TimeUnit.SECONDS.toNanos(recordIndex) / recordsPerSecond;
  }

  private static final class NoTransport implements Transport {
    @Override
    public void send(String address, Lane lane, byte[] frame) {
      throw new UnsupportedOperationException("The WAL sends no frames");
    }

    @Override
    public void setListener(Listener listener) {}
  }
}
