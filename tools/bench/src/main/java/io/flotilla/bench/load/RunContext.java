package io.flotilla.bench.load;

import io.flotilla.bench.history.HistoryWriter;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Recorder;

/** The state that the threads of a run share. Thread-safe. */
final class RunContext {
  private static final int MAX_ERROR_COUNT = 5;

  final BenchOptions options;
  final long processId;
  final FlotillaClient client;
  final List<Partition> partitions;
  final HistoryWriter history;
  final Timeline timeline;
  final ZipfDistribution partitionDistribution;
  final Recorder liveLatencyMicros = new Recorder(2);
  final LongAdder pendingCount = new LongAdder();
  final LongAdder acknowledgedCount = new LongAdder();
  final LongAdder appendErrorCount = new LongAdder();
  final LongAdder readErrorCount = new LongAdder();
  final LongAdder historyRecordCount = new LongAdder();
  final LongAdder historyBytes = new LongAdder();

  /** By partition, the end offset that tail readers must reach before they are stopped. */
  final AtomicLongArray acknowledgedEndOffsets;

  private final Set<String> errors = new LinkedHashSet<>();

  RunContext(
      BenchOptions options,
      long processId,
      FlotillaClient client,
      List<Partition> partitions,
      HistoryWriter history) {
    this.options = options;
    this.processId = processId;
    this.client = client;
    this.partitions = partitions;
    this.history = history;
    partitionDistribution = new ZipfDistribution(partitions.size(), options.zipfExponent);
    acknowledgedEndOffsets = new AtomicLongArray(partitions.size());
    timeline = new Timeline(options.warmup, options.duration);
  }

  synchronized void addError(String message) {
    if (errors.size() < MAX_ERROR_COUNT) {
      errors.add(message);
    }
  }

  synchronized List<String> listErrors() {
    return List.copyOf(errors);
  }

  String recordReadError(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    readErrorCount.increment();
    addError(message);
    return message;
  }

  /** Returns when {@code condition} holds, or after the append timeout. */
  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + options.appendTimeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }
}
