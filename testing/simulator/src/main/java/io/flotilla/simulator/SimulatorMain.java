package io.flotilla.simulator;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind bin/simulate. */
@Command(
    name = "simulate",
    showDefaultValues = true,
    description = "Runs whole clusters under faults, each determined by a seed.")
public final class SimulatorMain implements Callable<Integer> {
  @Option(names = "--first-seed", description = "The first seed of the range.")
  long firstSeed = 1;

  @Option(names = "--seed-count", description = "The number of seeds to run.")
  long seedCount = 200;

  @Option(names = "--threads", description = "The number of concurrent runs.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--replay",
      paramLabel = "SEED",
      description = "Runs one seed and prints its log.")
  @Nullable Long replaySeed;

  @Option(names = "--fail-fast", description = "Starts no further seed after a failure.")
  boolean failFast;

  @Option(names = "--help", usageHelp = true, description = "Prints this text.")
  boolean helpRequested;

  private final Map<String, Long> counters = new TreeMap<>();
  private long finishedCount;
  private long failureCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorMain()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (replaySeed != null) {
      return replay(replaySeed);
    }
    if (seedCount < 1 || threadCount < 1) {
      System.err.printf(
          "error: --seed-count and --threads must be positive: seedCount=%d threads=%d%n",
          seedCount, threadCount);
      return CommandLine.ExitCode.USAGE;
    }
    // A range that is interrupted also reports the seeds that have ended.
    Runtime.getRuntime().addShutdownHook(new Thread(this::printSummary));
    var startedCount = new AtomicLong();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int i = 0; i < threadCount; i++) {
        executor.execute(() -> runSeeds(startedCount));
      }
    }
    return failureCount == 0 ? 0 : 1;
  }

  private synchronized void printSummary() {
    counters.forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
    System.out.printf("%d of %d seeds failed.%n", failureCount, finishedCount);
  }

  private static int replay(long seed) {
    Throwable failure = ClusterRun.runSeed(seed, System.out::println).failure();
    if (failure == null) {
      System.out.printf("Seed %d passed.%n", seed);
      return 0;
    }
    failure.printStackTrace(System.out);
    return 1;
  }

  private void runSeeds(AtomicLong startedCount) {
    for (long i = startedCount.getAndIncrement();
        i < seedCount && !isAborted();
        i = startedCount.getAndIncrement()) {
      recordResult(ClusterRun.runSeed(firstSeed + i, null));
    }
  }

  private synchronized boolean isAborted() {
    return failFast && failureCount > 0;
  }

  private synchronized void recordResult(RunResult result) {
    finishedCount++;
    result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    if (result.failure() != null) {
      failureCount++;
      System.out.printf("FAILED (bin/simulate --replay %d) %s%n", result.seed(), result.failure());
    }
  }
}
