package io.flotilla.bench.load;

import io.flotilla.bench.history.HistoryHeader;
import io.flotilla.bench.history.HistoryWriter;
import io.flotilla.bench.report.BenchReport;
import io.flotilla.bench.report.Measurements;
import io.flotilla.bench.report.ReportBuilder;
import io.flotilla.client.ClientException;
import io.flotilla.client.ClientOptions;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.StallMonitor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** A running benchmark. Thread-safe. */
public final class BenchRun {
  private static final int HISTORY_BUFFER_BYTES = 16 << 20;
  private static final int MAX_BUFFERED_BYTES = 256 << 20;
  private static final int MAX_GENERATOR_THREAD_COUNT = 8;

  private final RunContext context;
  private final Driver driver;
  private final ResultCollector collector;
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private final List<TailWorkload> tailWorkloads = new ArrayList<>();

  private final LongAdder probeCount = new LongAdder();
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("bench-timer").daemon().factory());
  private final CompletableFuture<Measurements> measurements;
  private volatile Histogram lastSecondMicros = new Histogram(2);

  private BenchRun(RunContext context, Driver driver, long[] endOffsets) {
    this.context = context;
    this.driver = driver;
    collector = new ResultCollector(context);
    startWorkloads(endOffsets);
    var _ = timer.scheduleWithFixedDelay(collector::collectResults, 5, 5, TimeUnit.MILLISECONDS);
    var _ = timer.scheduleWithFixedDelay(context.history::flush, 100, 100, TimeUnit.MILLISECONDS);
    var _ =
        timer.scheduleAtFixedRate(
            () -> lastSecondMicros = context.liveLatencyMicros.getIntervalHistogram(),
            1_000_000 - context.timeline.getNowMicros(),
            1_000_000,
            TimeUnit.MICROSECONDS);
    measurements =
        CompletableFuture.supplyAsync(
            this::finishRun, Thread.ofPlatform().name("bench-run").daemon()::start);
  }

  /**
   * Creates the topics, connects the clients, and returns less than a second before the warm-up
   * starts. Throws {@link IllegalArgumentException} for an invalid option, and {@link
   * ClientException} if the cluster is not usable.
   */
  public static BenchRun start(String bootstrapServers, BenchOptions options) throws IOException {
    options.checkValues();
    HistoryHeader header = options.createHeader(new SecureRandom().nextLong() | 1);
    if (options.setupTimeout.compareTo(options.appendTimeout) > 0) {
      waitUntilPartitionsReady(bootstrapServers, options, header);
    }
    var clientOptions =
        new ClientOptions(
            bootstrapServers,
            options.getThreadCount(),
            options.requestTimeout,
            options.appendTimeout,
            (int) Math.min(MAX_BUFFERED_BYTES, Runtime.getRuntime().maxMemory() / 4),
            options.credentials);
    var client = new FlotillaClient(clientOptions);
    try {

      List<Partition> partitions = createPartitions(client, header);
      long[] endOffsets = ClientException.awaitResult(client.fetchEndOffsets(partitions));
      Driver driver =
          options.isStockClient()
              ? new StockDriver(bootstrapServers, options, header.topics())
              : options.ignoresLeaderHints
                  ? new MetadataOnlyDriver(client, clientOptions, options, header, partitions)
                  : new LightDriver(client, options, partitions);
      var history =
          new HistoryWriter(
              options.historyFile == null
                  ? OutputStream.nullOutputStream()
                  : Files.newOutputStream(options.historyFile),
              header,
              HISTORY_BUFFER_BYTES);
      return new BenchRun(
          new RunContext(options, header.processId(), client, partitions, history),
          driver,
          endOffsets);
    } catch (IOException | RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  /** Returns a warning if the clients could not connect to all nodes of the cluster. */
  public Optional<String> findDescriptorShortage() {
    return LightDriver.findDescriptorShortage(
        context.options.getLocalClientCount(), context.client.getNodeCount());
  }

  /** Ends the current phase. The first two phases are "warmup" and "steady". */
  public void beginPhase(String name) {
    context.timeline.beginPhase(name);
  }

  public StallMonitor getStallMonitor() {
    return context.client.getStallMonitor();
  }

  public BenchProgress getProgress() {
    Histogram latencies = lastSecondMicros.copy();
    return new BenchProgress(
        context.timeline.getCurrentPhase(),
        Math.max(0, context.timeline.getNowMicros()) / 1e6,
        latencies.getTotalCount(),
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3,
        latencies.getMaxValue() / 1e3,
        context.acknowledgedCount.sum(),
        context.appendErrorCount.sum(),
        context.pendingCount.sum());
  }

  /** Schedules no more appends. The pending ones still get their results. */
  public void stop() {
    context.timeline.stopRun();
  }

  public boolean isFinished() {
    return measurements.isDone();
  }

  /** Waits until the run has ended, all its connections are closed and the history is complete. */
  public Measurements awaitMeasurements() {
    return ClientException.awaitResult(measurements);
  }

  /** Waits like {@link #awaitMeasurements}. */
  public BenchReport awaitReport() {
    return ReportBuilder.createReport(List.of(awaitMeasurements()));
  }

  private static void waitUntilPartitionsReady(
      String bootstrapServers, BenchOptions options, HistoryHeader header) {
    Duration timeout = options.setupTimeout;
    try (var client =
        new FlotillaClient(
            new ClientOptions(
                bootstrapServers,
                /* threadCount= */ 1,
                timeout,
                timeout,
                MAX_BUFFERED_BYTES,
                options.credentials))) {
      var _ = ClientException.awaitResult(client.fetchEndOffsets(createPartitions(client, header)));
    }
  }

  static List<Partition> createPartitions(FlotillaClient client, HistoryHeader header) {
    List<Partition> partitions =
        ClientException.awaitResult(
                client.createTopics(header.topics(), header.partitionsPerTopic()))
            .stream()
            .filter(partition -> partition.getIndex() < header.partitionsPerTopic())
            .toList();
    if (partitions.size() < header.listPartitions().size()) {
      throw new ClientException(
          "Topic '%s' has %d partitions, but --partitions is %d. Use another --topic"
              .formatted(
                  header.topics().getFirst(), partitions.size(), header.partitionsPerTopic()));
    }
    return partitions;
  }

  private void startWorkloads(long[] endOffsets) {
    BenchOptions options = context.options;
    int generatorCount =
        Math.min(
            options.getLocalClientCount(),
            options.isStockClient() ? MAX_GENERATOR_THREAD_COUNT : options.getThreadCount());
    for (int index = 0; index < options.tailReaderCount; index++) {
      tailWorkloads.add(
          new TailWorkload(context, driver, collector.createDeliveryBuffer(), index, endOffsets));
    }
    for (int index = 0; index < generatorCount; index++) {
      var generator =
          new AppendGenerator(
              context, driver, collector.createAppendBuffer(), index, generatorCount);
      if (driver instanceof LightDriver lightDriver) {
        // Producers take the event loops in turn, so all those of a generator share one.
        addTask(EventLoopSchedule.start(context, generator, lightDriver.getProducer(index)));
      } else {
        startTask("bench-generator", generator::sendAllAppends);
      }
    }
    options
        .selectLocalIndexes(options.historyReaderCount)
        .forEach(index -> startTask("bench-history-reader", new HistoryWorkload(context, index)));
    if (options.probeRate > 0) {
      startTask("bench-probe", new ProbeWorkload(context, probeCount));
    }
  }

  private void startTask(String name, Runnable task) {
    addTask(CompletableFuture.runAsync(task, Thread.ofPlatform().name(name).daemon()::start));
  }

  private void addTask(CompletableFuture<Void> completion) {
    tasks.add(
        completion.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                stop();
              }
            }));
  }

  private Measurements finishRun() {
    // The history closes last, because closing the clients produces the remaining results.
    try (HistoryWriter _ = context.history;
        collector;
        timer;
        FlotillaClient _ = context.client;
        driver) {
      try {
        CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new)).join();
        context.waitUntil(() -> context.pendingCount.sum() == 0);
        context.waitUntil(
            () ->
                context.pendingCount.sum() > 0
                    || context.appendErrorCount.sum() > 0
                    || tailWorkloads.stream().allMatch(TailWorkload::isFinished));
      } finally {
        tailWorkloads.forEach(TailWorkload::stopReading);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "Cannot write the history %s: %s"
              .formatted(context.options.historyFile, exception.getMessage()),
          exception);
    }
    var reads =
        new BenchReport.Reads(
            tailWorkloads.stream().mapToLong(TailWorkload::getRecordCount).sum(),
            tailWorkloads.stream().mapToLong(TailWorkload::countUnreadRecords).sum(),
            context.historyRecordCount.sum(),
            context.historyBytes.sum(),
            probeCount.sum(),
            context.readErrorCount.sum());
    return new Measurements(
        context.options.describeWorkload(),
        context.timeline.listMeasuredPhases(),
        context.timeline.listMeasuredIntervals(),
        reads,
        context.listErrors());
  }
}
