package io.flotilla.bench;

import io.flotilla.bench.verify.PartitionShare;
import io.flotilla.bench.verify.VerificationReport;
import io.flotilla.bench.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla verify}. */
@Command(
    name = "verify",
    sortOptions = false,
    description = "Check histories of 'bench' against the promises and the stored log.")
public final class VerifyCommand extends MeasurementCommand {
  @Parameters(paramLabel = "HISTORY", arity = "1..*", description = "Files of 'bench --history'.")
  List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--max-latency",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Require every append to be acknowledged within this time, such as 2s.")
  @Nullable Duration maxLatency;

  @Option(
      names = "--process-index",
      paramLabel = "N",
      description = "This process's index, from 0 (default: ${DEFAULT-VALUE}).")
  int processIndex;

  @Option(
      names = "--process-count",
      paramLabel = "N",
      description =
          "Processes that each get all histories and check a share of the partitions (default: ${DEFAULT-VALUE}).")
  int processCount = 1;

  @Override
  int runCommand() throws IOException {
    VerificationReport report =
        Verifier.verifyHistories(
            bootstrapServers,
            credentialFlags.createCredentials(),
            historyFiles,
            new PartitionShare(processIndex, processCount),
            maxLatency);
    printResult(report, report.formatText());
    return report.passed() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }
}
