package io.flotilla.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.NodeRuntime.CpuTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessorStatisticsTest {
  @TempDir Path directory;

  @Test
  void countsStealAndOmitsGuestColumns() throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("stat"), "cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 1 1 1 1 1 1 1 1\n");
    assertThat(ProcessorStatistics.readCpuTimes(path)).isEqualTo(new CpuTimes(255, 128));
  }

  @Test
  void hiddenFileGivesUnknownTimes() throws IOException {
    Path path = directory.resolve("stat");
    assertThat(ProcessorStatistics.readCpuTimes(path)).isEqualTo(CpuTimes.UNKNOWN);
    assertThat(ProcessorStatistics.readCpuTimes(Files.createFile(path)))
        .isEqualTo(CpuTimes.UNKNOWN);
  }
}
