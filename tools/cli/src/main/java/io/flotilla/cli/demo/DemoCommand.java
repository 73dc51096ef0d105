package io.flotilla.cli.demo;

import io.flotilla.bench.load.BenchOptions;
import io.flotilla.bench.load.BenchRun;
import io.flotilla.bench.report.BenchReport;
import io.flotilla.bench.verify.PartitionShare;
import io.flotilla.bench.verify.VerificationReport;
import io.flotilla.bench.verify.Verifier;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Progress;
import io.flotilla.cli.local.LocalStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code flotilla demo}. */
@Command(
    name = "demo",
    sortOptions = false,
    description = "Grow, repair and shrink a temporary cluster under load, then verify its data.")
public final class DemoCommand implements Callable<Integer> {
  @Mixin private final DemoOptions options = new DemoOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchOptions benchOptions = options.createBenchOptions();
    options.checkValues();
    try (var progress = new Progress();
        var demo = new DemoCluster(options, progress)) {
      progress.printMessage(
          "Starting %d nodes and %d groups on %d cores, in %s"
              .formatted(
                  options.nodeCount, options.getGroupCount(), options.coreCount, demo.directory));
      if (options.secure) {
        demo.cluster.getSecurity().enable();
      }
      demo.cluster.start(progress);
      ResizeScenarioReport report = runSeason(demo, benchOptions, progress);
      output.printResult(report, report.formatText());
      if (!report.verification().passed()) {
        throw new CommandException("verification failed; the report lists the violations");
      }
      demo.markSucceeded();
    }
    return ExitCode.OK;
  }

  private ResizeScenarioReport runSeason(
      DemoCluster demo, BenchOptions benchOptions, Progress progress)
      throws IOException, InterruptedException {
    var nodePool = new NodePool(demo.cluster, progress, options.prestartsNodes);
    nodePool.prestartNodes(options.getAddedNodeCount() + 1);
    if (options.secure) {
      benchOptions.credentials = ResizeScenarioSecurity.createLoadUser(demo.cluster);
    }
    benchOptions.historyFile = demo.getHistoryFile();
    List<Path> historyFiles = new ArrayList<>(List.of(demo.getHistoryFile()));
    BenchOptions preloadOptions = options.createPreloadOptions();
    if (preloadOptions != null) {
      progress.printMessage(
          "Preloading for " + Formats.formatMillis(preloadOptions.duration.toMillis()));
      historyFiles.add(demo.directory.resolve("preload.history"));
      preloadOptions.historyFile = historyFiles.getLast();
      preloadOptions.credentials = benchOptions.credentials;
      BenchRun.start(getBootstrapServers(demo), preloadOptions).awaitMeasurements();
    }
    progress.printMessage(
        "Warming up: %,d appends/s from %,d clients to %,d partitions, with readers attached"
            .formatted(benchOptions.rate, benchOptions.clientCount, benchOptions.partitionCount));
    BenchRun load = BenchRun.start(getBootstrapServers(demo), benchOptions);
    load.findDescriptorShortage()
        .ifPresent(message -> progress.printMessage("warning: " + message));
    var season = new ResizeScenario(options, demo.cluster, nodePool, load, progress);
    try {
      season.runPhases();
    } finally {
      load.stop();
    }
    BenchReport benchReport = load.awaitReport();
    nodePool.deleteRetiredNodes();
    progress.printMessage("Verifying every append and every read against the stored log");
    VerificationReport verification =
        Verifier.verifyHistories(
            getBootstrapServers(demo),
            benchOptions.credentials,
            historyFiles,
            PartitionShare.ALL,
            options.maxLatency);
    return new ResizeScenarioReport(
        options.coreCount,
        options.nodeCount,
        options.getGroupCount(),
        benchReport,
        season.getOperations(),
        season.getCpuUsage(),
        verification);
  }

  private static String getBootstrapServers(DemoCluster demo) {
    return LocalStatus.readStatus(demo.cluster).bootstrapServers();
  }
}
