package io.flotilla.bench.verify;

import java.util.List;
import java.util.Locale;

/** The result of a verification. Its components, in snake case, are the JSON of {@code verify}. */
public record VerificationReport(
    boolean passed,
    int historyCount,
    int truncatedHistoryCount,
    int partitionCount,
    long acknowledgedCount,
    long refusedCount,
    long unknownCount,
    long storedRecordCount,
    long foreignRecordCount,
    long readRecordCount,
    long probeCount,
    double maxLatencyMs,
    List<Finding> violations) {
  public record Finding(String name, long count, List<String> examples) {}

  public String formatText() {
    var text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            """
        Histories  %,d (%,d truncated), %,d partitions
        Appends    %,d acknowledged, %,d refused, %,d unknown; max latency %.1f ms
        Log        %,d records, %,d of them from other runs
        Reads      %,d records, %,d probes
        """,
            historyCount,
            truncatedHistoryCount,
            partitionCount,
            acknowledgedCount,
            refusedCount,
            unknownCount,
            maxLatencyMs,
            storedRecordCount,
            foreignRecordCount,
            readRecordCount,
            probeCount));
    for (Finding finding : violations) {
      text.append(
          String.format(Locale.ROOT, "VIOLATION  %s: %,d\n", finding.name(), finding.count()));
      finding.examples().forEach(example -> text.append("  ").append(example).append('\n'));
    }
    return text.append(passed ? "Verification passed\n" : "Verification FAILED\n").toString();
  }
}
