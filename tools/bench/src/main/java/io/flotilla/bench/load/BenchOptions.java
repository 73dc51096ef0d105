package io.flotilla.bench.load;

import io.flotilla.bench.DurationConverter;
import io.flotilla.bench.history.HistoryHeader;
import io.flotilla.bench.history.Payload;
import io.flotilla.bench.report.BenchReport;
import io.flotilla.client.Credentials;
import io.flotilla.client.Producer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a run: flags of {@code bench}, and fields for callers of {@link BenchRun}. */
public final class BenchOptions {
  static final String STOCK_CLIENT = "stock";
  private static final String LIGHT_CLIENT = "light";
  private static final String NO_COMPRESSION = "none";
  private static final List<String> CODECS =
      List.of(NO_COMPRESSION, "gzip", "snappy", "lz4", "zstd");
  private static final int DEFAULT_BATCH_BYTES = 16_384;
  private static final int APPENDS_PER_THREAD_SECOND = 15_000;
  private static final int MIN_POLLING_RATE = 50_000;
  private static final long DEFAULT_POLL_INTERVAL_MICROS = 200;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Appends per second of all processes together (default: ${DEFAULT-VALUE}).")
  public int rate = 10_000;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Measured time after the warm-up (default: 60s).")
  public Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Load that is verified but not measured (default: 5s).")
  public Duration warmup = Duration.ofSeconds(5);

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      description = "Created if it does not exist (default: ${DEFAULT-VALUE}).")
  public String topic = "bench";

  public Credentials credentials = Credentials.NONE;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partition count (default: ${DEFAULT-VALUE}).")
  public int partitionCount = 4_000;

  @Option(
      names = "--single-partition-topics",
      description = "Use the topics NAME-0, NAME-1, ... with one partition each.")
  public boolean singlePartitionTopics;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Producers of all processes together (default: 100 light or 4 stock).")
  public @Nullable Integer clientCount;

  @Option(
      names = "--client",
      paramLabel = "light|stock",
      description = "Our client, or the Java producer and consumer (default: ${DEFAULT-VALUE}).")
  public String clientKind = LIGHT_CLIENT;

  @Option(
      names = "--linger",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "linger.ms of the stock producer (default: 0ms).")
  public Duration linger = Duration.ZERO;

  @Option(
      names = "--batch-size",
      paramLabel = "BYTES",
      description = "batch.size of the stock producer (default: ${DEFAULT-VALUE}).")
  public int batchBytes = DEFAULT_BATCH_BYTES;

  @Option(
      names = "--compression",
      paramLabel = "CODEC",
      description = "Of the stock producer: none, gzip, snappy, lz4 or zstd (default: none).")
  public String compression = NO_COMPRESSION;

  @Option(
      names = "--ignore-leader-hints",
      description = "Each light client finds new leaders by its own Metadata requests.")
  public boolean ignoresLeaderHints;

  @Option(
      names = "--zipf",
      paramLabel = "EXPONENT",
      description = "Skew over partitions; 0 is uniform (default: ${DEFAULT-VALUE}).")
  public double zipfExponent = 0.99;

  @Option(
      names = "--record-size",
      paramLabel = "BYTES",
      description = "Fixed value size (default: 200 to 800 bytes, and 5,000 for one in 1,000).")
  public int recordBytes;

  @Option(
      names = "--tail-readers",
      paramLabel = "N",
      description = "Tail readers per partition (default: ${DEFAULT-VALUE}).")
  public int tailReaderCount = 3;

  @Option(
      names = "--history-readers",
      paramLabel = "N",
      description = "Readers that scan old records (default: ${DEFAULT-VALUE}).")
  public int historyReaderCount = 1;

  @Option(
      names = "--history-reader-rate",
      paramLabel = "MB",
      description = "MB/s of each history reader; 0 is unlimited (default: ${DEFAULT-VALUE}).")
  public int historyMegabytesPerSecond = 10;

  @Option(
      names = "--probe-rate",
      paramLabel = "N",
      description = "Linearizable reads per second and process (default: ${DEFAULT-VALUE}).")
  public int probeRate = 200;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long an append is retried (default: 30s).")
  public Duration appendTimeout = Duration.ofSeconds(30);

  @Option(
      names = "--setup-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long to wait until all partitions have leaders (default: --timeout).")
  public Duration setupTimeout = Duration.ZERO;

  @Option(
      names = "--request-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a node may not respond before a retry (default: 1s).")
  public Duration requestTimeout = Duration.ofSeconds(1);

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops of the light client (default: one per 15,000 appends/s).")
  public @Nullable Integer threadCount;

  @Option(
      names = "--poll-interval",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "Sleep between iterations of the light client's event loops, which saves CPU and counts as latency (default: 0.2ms from 50,000 appends/s, else 0ms).")
  public @Nullable Duration pollInterval;

  @Option(
      names = "--process-index",
      paramLabel = "N",
      description = "This process's index, from 0 (default: ${DEFAULT-VALUE}).")
  public int processIndex;

  @Option(
      names = "--process-count",
      paramLabel = "N",
      description =
          "Processes that share the rate, the clients and the readers (default: ${DEFAULT-VALUE}).")
  public int processCount = 1;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Record all operations for 'verify'.")
  public @Nullable Path historyFile;

  /** Throws {@link IllegalArgumentException} with the name of the first invalid flag. */
  public void checkValues() {
    checkRange("--rate", rate, 1, 100_000_000);
    checkRange("--partitions", partitionCount, 1, 1_000_000);
    checkRange("--process-count", processCount, 1, 10_000);
    checkRange("--process-index", processIndex, 0, processCount - 1);
    checkRange("--clients", getClientCount(), processCount, 1_000_000);
    checkRange("--tail-readers", tailReaderCount, 0, 100);
    checkRange("--history-readers", historyReaderCount, 0, 100);
    checkRange("--history-reader-rate", historyMegabytesPerSecond, 0, 100_000);
    checkRange("--poll-interval in microseconds", getPollIntervalMicros(), 0, 10_000);
    checkRange("--batch-size", batchBytes, 1, 1 << 20);
    checkRange("--linger in ms", linger.toMillis(), 0, 1_000);
    checkRange("--probe-rate", probeRate, 0, 100_000);
    checkRange("--threads", getThreadCount(), 1, 256);
    checkRange("--duration in ms", duration.toMillis(), 1, Integer.MAX_VALUE);
    checkRange("--request-timeout in ms", requestTimeout.toMillis(), 200, Integer.MAX_VALUE);
    checkRange(
        "--timeout in ms", appendTimeout.toMillis(), requestTimeout.toMillis(), Integer.MAX_VALUE);
    if (recordBytes != 0) {
      checkRange("--record-size", recordBytes, Payload.HEADER_BYTES, Producer.MAX_VALUE_BYTES);
    }
    if (!(zipfExponent >= 0 && zipfExponent <= 10)) {
      throw new IllegalArgumentException("--zipf must be between 0 and 10: " + zipfExponent);
    }
    if (isStockClient() && ignoresLeaderHints) {
      throw new IllegalArgumentException(
          "--ignore-leader-hints requires --client light: " + clientKind);
    }
    if (!isStockClient() && !clientKind.equalsIgnoreCase(LIGHT_CLIENT)) {
      throw new IllegalArgumentException("--client must be light or stock: " + clientKind);
    }
    if (!CODECS.contains(compression)) {
      throw new IllegalArgumentException(
          "--compression must be one of %s: %s".formatted(CODECS, compression));
    }
    if (!isStockClient()
        && (!linger.isZero()
            || batchBytes != DEFAULT_BATCH_BYTES
            || !compression.equals(NO_COMPRESSION))) {
      throw new IllegalArgumentException(
          "--linger, --batch-size and --compression need --client stock: --client is "
              + clientKind);
    }
  }

  boolean isStockClient() {
    return clientKind.equalsIgnoreCase(STOCK_CLIENT);
  }

  int getClientCount() {
    return Objects.requireNonNullElse(
        clientCount, Math.max(processCount, isStockClient() ? 4 : 100));
  }

  int getLocalClientCount() {
    return (int) selectLocalIndexes(getClientCount()).count();
  }

  double getLocalRate() {
    return (double) rate * getLocalClientCount() / getClientCount();
  }

  int getThreadCount() {
    return Objects.requireNonNullElse(
        threadCount,
        Math.min(
            Math.ceilDiv(rate, APPENDS_PER_THREAD_SECOND * processCount),
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2)));
  }

  long getPollIntervalMicros() {
    if (pollInterval != null) {
      return TimeUnit.MICROSECONDS.convert(pollInterval);
    }
    return getLocalRate() < MIN_POLLING_RATE ? 0 : DEFAULT_POLL_INTERVAL_MICROS;
  }

  /** Returns this process's share of the indexes below {@code count}. */
  IntStream selectLocalIndexes(int count) {
    return IntStream.iterate(processIndex, index -> index < count, index -> index + processCount);
  }

  HistoryHeader createHeader(long processId) {
    return singlePartitionTopics
        ? new HistoryHeader(
            processId,
            IntStream.range(0, partitionCount).mapToObj(index -> topic + "-" + index).toList(),
            1)
        : new HistoryHeader(processId, List.of(topic), partitionCount);
  }

  BenchReport.Workload describeWorkload() {
    return new BenchReport.Workload(
        clientKind.toLowerCase(Locale.ROOT),
        rate,
        partitionCount,
        getClientCount(),
        zipfExponent,
        recordBytes,
        tailReaderCount,
        historyReaderCount);
  }

  private static void checkRange(String flag, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d: %d".formatted(flag, min, max, value));
    }
  }
}
