package io.flotilla.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class CommandInputTest {
  @ParameterizedTest
  @CsvSource({
    "--rate 0, --rate must be between 1 and 100000000: 0",
    "--duration soon, is not a duration",
    "--record-size 8, --record-size must be between 32",
    "--client rust, --client must be light or stock: rust",
    "--process-index 1, --process-index must be between 0 and 0: 1",
    "--compression brotli, --compression must be one of",
    "--linger 5ms, need --client stock",
    "--poll-interval 1s, --poll-interval in microseconds must be between 0 and 10000",
    "--zipf NaN, --zipf must be"
  })
  void reportsAnInvalidFlagAsAUsageError(String arguments, String expectedMessage) {
    var errors = new StringWriter();
    // The address is malformed too, so no case can open a connection.
    int exitStatus =
        new CommandLine(new BenchCommand())
            .setErr(new PrintWriter(errors))
            .execute(("--bootstrap none " + arguments).split(" ", -1));
    assertThat(exitStatus).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"250ms, 250", "2S, 2000", "60, 60000", "1.5m, 90000", "1h, 3600000"})
  void parsesDurations(String text, long expectedMillis) {
    assertThat(new DurationConverter().convert(text)).hasMillis(expectedMillis);
  }

  @Test
  void readsEachCompletePhaseLineOnce(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("phases");
    var phases = new PhaseFile(file);
    assertThat(phases.readNewLines()).isEmpty();
    Files.writeString(file, "\uFEFFgrow\r\n\r\nshr");
    assertThat(phases.readNewLines()).containsExactly("grow");
    Files.writeString(file, "ink\n", StandardOpenOption.APPEND);
    assertThat(phases.readNewLines()).containsExactly("shrink");
  }
}
