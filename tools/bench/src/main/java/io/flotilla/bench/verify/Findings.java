package io.flotilla.bench.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** The counters and violations of a verification. Thread-safe. */
final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  final LongAdder storedRecordCount = new LongAdder();
  final LongAdder foreignRecordCount = new LongAdder();
  final LongAdder readRecordCount = new LongAdder();
  final LongAdder probeCount = new LongAdder();
  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
  private final Map<Violation, List<String>> examples = new EnumMap<>(Violation.class);

  synchronized void addViolation(Violation violation, Supplier<String> example) {
    if (counts.merge(violation, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.computeIfAbsent(violation, _ -> new ArrayList<>()).add(example.get());
    }
  }

  synchronized List<VerificationReport.Finding> listViolations() {
    return counts.entrySet().stream()
        .map(
            entry ->
                new VerificationReport.Finding(
                    entry.getKey().getName(),
                    entry.getValue(),
                    examples.getOrDefault(entry.getKey(), List.of())))
        .toList();
  }
}
