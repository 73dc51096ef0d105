package io.flotilla.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The result of a benchmark. Its components, in snake case, are the JSON of {@code bench}.
 * Latencies count from the scheduled send time and are infinite for appends without an
 * acknowledgment.
 *
 * @param steadyP99Ms the p99 of the first phase after the warm-up
 * @param longestStallMs the highest latency of one append
 * @param errors the first few distinct error messages
 */
public record BenchReport(
    Workload workload,
    int processCount,
    Summary overall,
    List<Summary> phases,
    double steadyP99Ms,
    double worstWindowP99Ms,
    long worstWindowStartSeconds,
    double worstWindowRatio,
    double longestStallMs,
    Reads reads,
    List<String> errors,
    List<Second> timeline) {
  public record Workload(
      String client,
      int rate,
      int partitionCount,
      int clientCount,
      double zipf,
      int recordBytes,
      int tailReaderCount,
      int historyReaderCount) {}

  /**
   * The send delay is the part of the latency before the generator passes an append to a client.
   */
  public record Summary(
      String name,
      double startSeconds,
      double durationSeconds,
      long appendCount,
      long acknowledgedCount,
      long refusedCount,
      long unknownCount,
      long rate,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs,
      double tailReadP50Ms,
      double tailReadP99Ms,
      double deliveryP50Ms,
      double deliveryP99Ms,
      double sendDelayP99Ms,
      double sendDelayMaxMs) {}

  /**
   * {@code unreadRecordCount} is the tail readers' backlog when they were stopped. {@code
   * historyBytes} counts the values read in the measured time.
   */
  public record Reads(
      long tailRecordCount,
      long unreadRecordCount,
      long historyRecordCount,
      long historyBytes,
      long probeCount,
      long errorCount) {
    Reads addReads(Reads other) {
      return new Reads(
          tailRecordCount + other.tailRecordCount,
          unreadRecordCount + other.unreadRecordCount,
          historyRecordCount + other.historyRecordCount,
          historyBytes + other.historyBytes,
          probeCount + other.probeCount,
          errorCount + other.errorCount);
    }
  }

  public record Second(
      long second,
      String phase,
      long acknowledgedCount,
      long errorCount,
      double p50Ms,
      double p99Ms,
      double maxMs) {}

  public String formatText() {
    int nameWidth =
        Math.max(
            overall.name.length(),
            phases.stream().mapToInt(phase -> phase.name.length()).max().orElse(0));
    String rowFormat = "%-" + nameWidth + "s %8s %10s %8s %8s %9s %8s %8s %17s %18s\n";
    var text =
        new StringBuilder(
            rowFormat.formatted(
                "PHASE",
                "SECONDS",
                "APPENDS/S",
                "P50 MS",
                "P99 MS",
                "P99.9 MS",
                "MAX MS",
                "ERRORS",
                "TAIL READ P99 MS",
                "SEND DELAY P99 MS"));
    Stream.concat(phases.stream(), Stream.of(overall))
        .forEach(
            row ->
                text.append(
                    rowFormat.formatted(
                        row.name,
                        formatNumber(row.durationSeconds),
                        row.rate,
                        formatNumber(row.p50Ms),
                        formatNumber(row.p99Ms),
                        formatNumber(row.p999Ms),
                        formatNumber(row.maxMs),
                        row.refusedCount + row.unknownCount,
                        formatNumber(row.tailReadP99Ms),
                        formatNumber(row.sendDelayP99Ms))));
    text.append(
        String.format(
            Locale.ROOT,
            """

        Worst 10 s window  p99 %s ms from second %d, %.2f times the steady-state p99 of %s ms
        Longest stall      %s ms
        Appends            %,d acknowledged, %,d refused, %,d unknown
        Reads              %,d tail (%,d unread), %,d history, %,d probes, %,d errors
        """,
            formatNumber(worstWindowP99Ms),
            worstWindowStartSeconds,
            worstWindowRatio,
            formatNumber(steadyP99Ms),
            formatNumber(longestStallMs),
            overall.acknowledgedCount,
            overall.refusedCount,
            overall.unknownCount,
            reads.tailRecordCount,
            reads.unreadRecordCount,
            reads.historyRecordCount,
            reads.probeCount,
            reads.errorCount));
    errors.forEach(error -> text.append("Error              ").append(error).append('\n'));
    return text.toString();
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
