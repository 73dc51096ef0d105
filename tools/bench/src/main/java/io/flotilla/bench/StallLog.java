package io.flotilla.bench;

import io.flotilla.bench.load.BenchRun;
import io.flotilla.client.StallMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/** The file of {@code --stall-log}: one JSON line for each interval that had stalls. */
final class StallLog {
  private record Line(long epochMs, String phase, List<StallMonitor.Stalls> stalls) {}

  private final Path file;
  private final BenchRun run;

  StallLog(Path file, Duration threshold, BenchRun run) throws IOException {
    this.file = file;
    this.run = run;
    Files.writeString(file, "");
    run.getStallMonitor().setThreshold(threshold);
  }

  void writeStalls() throws IOException {
    List<StallMonitor.Stalls> stalls = run.getStallMonitor().removeStalls();
    if (!stalls.isEmpty()) {
      var line = new Line(System.currentTimeMillis(), run.getProgress().phase(), stalls);
      Files.writeString(
          file, MeasurementCommand.JSON.writeValueAsString(line) + "\n", StandardOpenOption.APPEND);
    }
  }
}
