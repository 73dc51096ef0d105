package io.flotilla.bench;

import io.flotilla.bench.load.BenchOptions;
import io.flotilla.bench.load.BenchProgress;
import io.flotilla.bench.load.BenchRun;
import io.flotilla.bench.report.BenchReport;
import io.flotilla.bench.report.Measurements;
import io.flotilla.bench.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** {@code flotilla bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Generate open-loop load with readers attached, and report latency by phase.")
public final class BenchCommand extends MeasurementCommand {
  private static final String END_LINE = "end";

  @Mixin BenchOptions options = new BenchOptions();

  @Option(
      names = "--phase-file",
      paramLabel = "FILE",
      description = "Each line appended to FILE begins a phase of that name; 'end' stops the run.")
  @Nullable Path phaseFile;

  @Option(
      names = "--measurements",
      paramLabel = "FILE",
      description = "Save this process's histograms for --merge.")
  @Nullable Path measurementsFile;

  @Option(
      names = "--stall-log",
      paramLabel = "FILE",
      description = "Write each second's slow appends by node and cause (light client only).")
  @Nullable Path stallFile;

  @Option(
      names = "--stall-threshold",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The lowest latency in --stall-log (default: 100ms).")
  Duration stallThreshold = Duration.ofMillis(100);

  @Option(
      names = "--merge",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Generate no load; report on the --measurements files of several processes.")
  List<Path> mergedFiles = new ArrayList<>();

  @Override
  int runCommand() throws IOException {
    return mergedFiles.isEmpty() ? runBenchmark() : printReport(readMeasurements());
  }

  private int runBenchmark() throws IOException {
    PhaseFile phases = phaseFile == null ? null : new PhaseFile(phaseFile);
    if (phases != null) {
      var _ = phases.readNewLines(); // Lines of an earlier run.
    }
    options.credentials = credentialFlags.createCredentials();
    BenchRun run = BenchRun.start(bootstrapServers, options);
    run.findDescriptorShortage().ifPresent(message -> printMessage("warning: " + message));
    var exitStatus = new CompletableFuture<Integer>();
    // On SIGTERM or SIGINT this thread still reports, and the signal does not set the exit status.
    Thread shutdownHook =
        Thread.ofPlatform()
            .unstarted(
                () -> {
                  if (!exitStatus.isDone()) {
                    run.stop();
                    Runtime.getRuntime().halt(exitStatus.join());
                  }
                });
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      followRun(run, phases);
      Measurements measurements = run.awaitMeasurements();
      int status = printReport(List.of(measurements));
      if (measurementsFile != null) {
        Files.write(measurementsFile, JSON.writeValueAsBytes(measurements));
      }
      exitStatus.complete(status);
      return status;
    } finally {
      run.stop();
      exitStatus.complete(CommandLine.ExitCode.SOFTWARE);
    }
  }

  private void followRun(BenchRun run, @Nullable PhaseFile phases) throws IOException {
    double totalSeconds = options.warmup.plus(options.duration).toMillis() / 1e3;
    double nextPrintSeconds = 1.05;
    StallLog stallLog = stallFile == null ? null : new StallLog(stallFile, stallThreshold, run);
    while (!run.isFinished()) {
      for (String line : phases == null ? List.<String>of() : phases.readNewLines()) {
        if (line.equalsIgnoreCase(END_LINE)) {
          run.stop();
        } else {
          run.beginPhase(line);
        }
      }
      BenchProgress progress = run.getProgress();
      if (progress.elapsedSeconds() >= nextPrintSeconds) {
        nextPrintSeconds = Math.floor(progress.elapsedSeconds()) + 1.05;
        printMessage(
            String.format(
                Locale.ROOT,
                "%4.0f/%.0f s  %-10s %,9d appends/s  p50 %6.1f  p99 %6.1f  max %6.1f ms  %,d pending  %,d errors  %,d acknowledged",
                progress.elapsedSeconds(),
                totalSeconds,
                progress.phase(),
                progress.rate(),
                progress.p50Ms(),
                progress.p99Ms(),
                progress.maxMs(),
                progress.pendingCount(),
                progress.errorCount(),
                progress.acknowledgedCount()));
        if (stallLog != null) {
          stallLog.writeStalls();
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
    if (stallLog != null) {
      stallLog.writeStalls();
    }
  }

  private List<Measurements> readMeasurements() throws IOException {
    List<Measurements> processes = new ArrayList<>();
    for (Path file : mergedFiles) {
      try {
        processes.add(JSON.readValue(Files.readAllBytes(file), Measurements.class));
      } catch (JacksonException exception) {
        throw new IOException(
            "%s is not a file of 'bench --measurements'".formatted(file), exception);
      }
    }
    return processes;
  }

  private int printReport(List<Measurements> processes) {
    BenchReport report = ReportBuilder.createReport(processes);
    printResult(report, report.formatText());
    if (report.overall().acknowledgedCount() == 0) {
      printMessage("error: No append was acknowledged after the warm-up");
      return CommandLine.ExitCode.SOFTWARE;
    }
    return CommandLine.ExitCode.OK;
  }
}
