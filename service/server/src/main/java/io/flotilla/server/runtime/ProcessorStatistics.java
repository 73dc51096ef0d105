package io.flotilla.server.runtime;

import io.flotilla.common.runtime.NodeRuntime.CpuTimes;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** Reads the first line of /proc/stat; see proc_stat(5). */
final class ProcessorStatistics {
  /** The later columns are the times of guests, which the earlier ones include. */
  private static final int COLUMN_COUNT = 8;

  private static final int STEAL_INDEX = 7;

  private ProcessorStatistics() {}

  /** Returns {@link CpuTimes#UNKNOWN} if a sandbox hides the file or its column of steal. */
  static CpuTimes readCpuTimes(Path path) {
    try (BufferedReader reader = Files.newBufferedReader(path)) {
      long[] ticks =
          Arrays.stream(Objects.toString(reader.readLine(), "").split(" +"))
              .skip(1)
              .limit(COLUMN_COUNT)
              .mapToLong(Long::parseLong)
              .toArray();
      return ticks.length == COLUMN_COUNT
          ? new CpuTimes(Arrays.stream(ticks).sum(), ticks[STEAL_INDEX])
          : CpuTimes.UNKNOWN;
    } catch (IOException | NumberFormatException _) {
      return CpuTimes.UNKNOWN;
    }
  }
}
