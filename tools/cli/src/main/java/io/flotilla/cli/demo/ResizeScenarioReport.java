package io.flotilla.cli.demo;

import static io.flotilla.cli.console.Formats.formatBytes;
import static io.flotilla.cli.console.Formats.formatMillis;

import io.flotilla.bench.report.BenchReport;
import io.flotilla.bench.verify.VerificationReport;
import io.flotilla.catalog.admin.AdminResponse.Operation;
import io.flotilla.cli.console.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a season. Its components, in snake case, are the JSON of {@code demo}. */
record ResizeScenarioReport(
    int coreCount,
    int nodeCount,
    int groupCount,
    BenchReport bench,
    List<OperationResult> operations,
    List<CpuUsage> serverCpu,
    VerificationReport verification) {
  /** {@code copyBytesPerSecond} is of all receivers together, over the operation's duration. */
  record OperationResult(
      String phase,
      int partitionCount,
      @Nullable Long handoffMs,
      long durationMs,
      long bytesCopied,
      long copyBytesPerSecond) {
    static OperationResult createResult(String phase, Operation operation) {
      return new OperationResult(
          phase,
          operation.partitionCount(),
          operation.partitionCount() == 0 ? null : operation.handoffMs(),
          operation.durationMs(),
          operation.bytesCopied(),
          operation.bytesCopied() * 1000 / Math.max(1, operation.durationMs()));
    }
  }

  /** The CPU use of all node processes in one phase, followers and idle nodes included. */
  record CpuUsage(String phase, double busyCoreCount, long appendsPerSecondPerCore) {
    static CpuUsage computeUsage(
        String phase, double elapsedSeconds, double cpuSeconds, long appendCount) {
      return new CpuUsage(
          phase,
          cpuSeconds / elapsedSeconds,
          cpuSeconds > 0 ? Math.round((double) appendCount / cpuSeconds) : 0);
    }
  }

  String formatText() {
    return String.join(
            "\n",
            "",
            bench.formatText(),
            formatOperations() + "\n",
            formatCpuUsage() + "\n",
            verification.formatText())
        .stripTrailing();
  }

  private Table formatOperations() {
    var table =
        new Table()
            .addRow(
                "OPERATION", "PARTITIONS", "HANDOFF", "TOTAL TIME", "HISTORY COPIED", "COPY RATE");
    for (OperationResult operation : operations) {
      Long handoffMillis = operation.handoffMs();
      table.addRow(
          operation.phase(),
          operation.partitionCount(),
          handoffMillis == null ? null : formatMillis(handoffMillis),
          formatMillis(operation.durationMs()),
          formatBytes(operation.bytesCopied()),
          formatBytes(operation.copyBytesPerSecond()) + "/s");
    }
    return table;
  }

  private Table formatCpuUsage() {
    var table = new Table().addRow("PHASE", "BUSY SERVER CORES", "APPENDS/S PER SERVER CORE");
    for (CpuUsage usage : serverCpu) {
      table.addRow(
          usage.phase(),
          "%.2f of %d".formatted(usage.busyCoreCount(), coreCount),
          usage.appendsPerSecondPerCore());
    }
    return table;
  }
}
