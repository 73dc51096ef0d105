package io.flotilla.cli.demo;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.flotilla.bench.load.BenchOptions;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.local.FreePorts;
import io.flotilla.cli.local.LocalSettings;
import io.flotilla.cli.local.ResourceOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The size of a season. The defaults follow the number of cores. */
final class DemoOptions {
  /** The clients that can generate the load. */
  enum ClientKind {
    LIGHT,
    STOCK
  }

  static final String TOPIC = "auth";
  private static final int MIN_NODE_COUNT = 3;
  private static final int MAX_DEFAULT_CORE_COUNT = 32;

  /** The stock producer costs about a millisecond of CPU per append at 4,000 partitions. */
  private static final int STOCK_RATE_PER_CORE = 100;

  private static final int LIGHT_RATE_PER_CORE = 300;

  /** Leaves the clients' event loops room for the retries and connections after a move. */
  private static final int RATE_PER_THREAD = 5000;

  /**
   * With TLS, loops of 5,000 appends/s saturate
   * (journal/experiments/delays-of-the-load-generator.md).
   */
  private static final int SECURE_RATE_PER_THREAD = 2_000;

  private static final int PRELOAD_RECORD_BYTES = 100_000;
  private static final int PRELOAD_RATE_PER_CORE = 40;

  private static final int MAX_SMALL_MACHINE_CORE_COUNT = 4;

  /** The run ends when the season does; this only bounds a season that is stuck. */
  private static final Duration MAX_RUN_DURATION = Duration.ofHours(6);

  final int coreCount = Runtime.getRuntime().availableProcessors();
  private final int scale = Math.min(coreCount, MAX_DEFAULT_CORE_COUNT);

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes at the start (here: ${DEFAULT-VALUE}).")
  int nodeCount = scale >= 16 ? 12 : scale >= 6 ? 6 : 4;

  @Option(
      names = "--groups",
      paramLabel = "G",
      description = "Groups at the start (default: a third of the nodes, at least 2).")
  private @Nullable Integer groupCount;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Appends per second (default: 300 per core, or 100 with stock clients).")
  private @Nullable Integer rate;

  @Option(names = "--partitions", paramLabel = "N", description = "Here: ${DEFAULT-VALUE}.")
  private int partitionCount = 125 * scale;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Producers (default: 16 per core, or 2 stock producers).")
  private @Nullable Integer clientCount;

  @Option(
      names = "--client",
      paramLabel = "light|stock",
      description = "Our client (default), or the Java producer and consumer.")
  private ClientKind clientKind = ClientKind.LIGHT;

  @Option(
      names = "--move-count",
      paramLabel = "N",
      description = "Partitions to move at once (default: 300 of 4,000).")
  private @Nullable Integer moveCount;

  @Option(
      names = "--phase-duration",
      paramLabel = "TIME",
      description = "The least duration of each of the six phases (default: 15s).")
  Duration phaseDuration = Duration.ofSeconds(15);

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      description = "Load that is verified but not measured (default: 10s).")
  private Duration warmup = Duration.ofSeconds(10);

  @Option(
      names = "--max-latency",
      paramLabel = "TIME",
      description = "Fail unless every append is acknowledged in this time (default: 30s).")
  Duration maxLatency = Duration.ofSeconds(30);

  @Option(
      names = "--kill-leader",
      description = "After the growth, kill -9 the leader of a group, and start it again.")
  boolean killsLeader;

  @Option(
      names = "--preload-mb",
      paramLabel = "MB",
      description = "Megabytes to append to each group before the load (default: 0).")
  private int preloadMegabytes;

  @Option(
      names = "--prestart-nodes",
      negatable = true,
      description =
          "Start the added nodes before the load and delete the retired ones after it, so that neither takes CPU or disk time from it.")
  boolean prestartsNodes;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "All ports are from P to P + 999 (default: free ones).")
  private @Nullable Integer basePort;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Keep the data, logs and history here (default: a temporary directory).")
  @Nullable Path directory;

  @Option(
      names = "--secure",
      description = "Use TLS, SCRAM and ACLs, and rotate the nodes' certificates under load.")
  boolean secure;

  @Mixin private final ResourceOptions resources = new ResourceOptions();

  void checkValues() {
    CommandException.checkRange("--preload-mb", preloadMegabytes, 0, 1_000_000);
    CommandException.checkRange(
        "--nodes", nodeCount, MIN_NODE_COUNT, (LocalSettings.MAX_NODE_COUNT - 1) * 2 / 3);
    CommandException.checkRange("--groups", getGroupCount(), 1, partitionCount);
    CommandException.checkRange("--move-count", getMoveCount(), 1, Math.max(1, partitionCount / 3));
  }

  int getGroupCount() {
    return requireNonNullElse(groupCount, Math.max(2, nodeCount / 3));
  }

  int getGrownGroupCount() {
    return getGroupCount() + Math.ceilDiv(getGroupCount(), 2);
  }

  int getAddedNodeCount() {
    return Math.ceilDiv(nodeCount, 2);
  }

  int getMoveCount() {
    return requireNonNullElse(moveCount, Math.ceilDiv(partitionCount * 3, 40));
  }

  /**
   * On a small machine the optimizing compilers of seven new JVMs compete with the load for most of
   * the run, so the nodes use only the baseline compiler there. See journal/decisions/launcher.md.
   */
  List<String> getNodeJavaOptions() {
    return coreCount <= MAX_SMALL_MACHINE_CORE_COUNT
        ? List.of("-XX:TieredStopAtLevel=1")
        : List.of();
  }

  LocalSettings createClusterSettings() {
    int port =
        requireNonNullElseGet(
            basePort, () -> FreePorts.findBasePort(nodeCount + getAddedNodeCount() + 1));
    return resources.applyOverrides(LocalSettings.createDefault(port, nodeCount, getGroupCount()));
  }

  /** Returns the load that fills the groups evenly, or null without {@code --preload-mb}. */
  @Nullable BenchOptions createPreloadOptions() {
    if (preloadMegabytes == 0) {
      return null;
    }
    var options = new BenchOptions();
    options.topic = TOPIC;
    options.partitionCount = partitionCount;
    options.zipfExponent = 0;
    options.clientCount = scale;
    options.recordBytes = PRELOAD_RECORD_BYTES;
    options.rate = PRELOAD_RATE_PER_CORE * scale;
    options.tailReaderCount = 0;
    options.historyReaderCount = 0;
    options.probeRate = 0;
    options.warmup = Duration.ZERO;
    long recordCount = 1_000_000L * preloadMegabytes * getGroupCount() / PRELOAD_RECORD_BYTES;
    options.duration = Duration.ofMillis(Math.ceilDiv(1000 * recordCount, options.rate));
    return options;
  }

  BenchOptions createBenchOptions() {
    boolean stock = clientKind == ClientKind.STOCK;
    var options = new BenchOptions();
    options.topic = TOPIC;
    options.clientKind = clientKind.name();
    options.rate =
        requireNonNullElse(rate, scale * (stock ? STOCK_RATE_PER_CORE : LIGHT_RATE_PER_CORE));
    options.clientCount = requireNonNullElse(clientCount, stock ? 2 : 16 * scale);
    options.probeRate = Math.clamp(options.rate / 100, 10, options.probeRate);
    options.threadCount =
        Math.clamp(
            Math.ceilDiv(options.rate, secure ? SECURE_RATE_PER_THREAD : RATE_PER_THREAD),
            1,
            Math.ceilDiv(coreCount, 2));
    options.partitionCount = partitionCount;
    options.warmup = warmup;
    options.duration = MAX_RUN_DURATION;
    try {
      options.checkValues();
    } catch (IllegalArgumentException e) {
      throw CommandException.createUsageError(String.valueOf(e.getMessage()));
    }
    return options;
  }
}
