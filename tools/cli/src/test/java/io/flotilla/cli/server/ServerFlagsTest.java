package io.flotilla.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.kafka.ClientLimits;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ServerFlagsTest {
  @TempDir Path directory;

  @Test
  void commandLineOverridesConfigFile() throws IOException {
    ServerOptions options =
        parseOptions(
            "node-id=1\ndata-directory=/data\nzone=a\nlisten-host=10.0.0.1\ninsecure=true",
            "--node-id=2",
            "--kafka-port=7000");

    assertThat(options.nodeId()).isEqualTo(2);
    assertThat(options.kafkaPort()).isEqualTo(7000);
    assertThat(options.zone()).isEqualTo("a");
    assertThat(options.host()).isEqualTo("10.0.0.1");
    assertThat(options.insecure()).isTrue();
  }

  @Test
  void acceptsByteOrderMarkAndCrlfAndUpperCase() throws IOException {
    assertThat(
            parseOptions(
                "\uFEFFNode-Id = 1 \r\n\r\n# seeds\r\njoin: a:1, b:2\r\ndata-directory=/data\r\n"))
        .isEqualTo(parseOptions("", "--node-id=1", "--data-directory=/data", "--join=a:1,b:2"));
  }

  @Test
  void rejectsListOfDataDirectories() {
    assertThatThrownBy(() -> parseOptions("node-id=1\ndata-directory=d1,d2"))
        .hasMessageContaining("takes one directory");
  }

  @Test
  void rejectsUnknownKeyByName() {
    assertThatThrownBy(() -> parseOptions("node-id=1\nkafka_port=1"))
        .hasMessageContaining("unknown key 'kafka_port'");
  }

  @Test
  void rejectsInvalidValueWithFlagAndValue() {
    assertThatThrownBy(() -> parseOptions("kafka-port=high"))
        .hasMessageContainingAll("--kafka-port", "high");
  }

  @Test
  void suggestsKeyThatDiffersOnlyInSeparators() {
    assertThatThrownBy(() -> parseOptions("data.directory=/data"))
        .hasMessageContaining("Did you mean 'data-directory'?");
  }

  @Test
  void rejectsRepeatedKeyInAnyLetterCase() {
    assertThatThrownBy(() -> parseOptions("zone=a\nZone=b"))
        .hasMessageContaining("sets the key 'zone' twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/data # the fast disk",
        "/data# the fast disk",
        "/data#fast disk",
        "/data ; fast",
        "\"/data\"",
        "'/data'",
        ""
      })
  void rejectsValueThatWouldNameAnotherDirectory(String value) {
    assertThatThrownBy(() -> parseOptions("node-id=1\ndata-directory=" + value))
        .hasMessageContainingAll("data-directory", "'" + value + "'");
  }

  @Test
  void ignoresNoBreakSpacesAndKeepsANumberSignInAName() throws IOException {
    assertThat(parseOptions("\u00a0node-id\u00a0= 1\n\u00a0\ndata-directory=\u00a0/disk#1\u202f"))
        .isEqualTo(parseOptions("", "--node-id=1", "--data-directory=/disk#1"));
  }

  @Test
  void acceptsFalseForSwitch() throws IOException {
    assertThat(parseOptions("node-id=1\ndata-directory=/data\ninsecure=false").insecure())
        .isFalse();
  }

  @Test
  void namesEncodingOfFileThatIsNotUtf8() throws IOException {
    Path file = Files.writeString(directory.resolve("utf16"), "node-id=1", StandardCharsets.UTF_16);

    assertThatThrownBy(() -> new ServerFlags().applyConfigFile(file, _ -> false))
        .hasMessageContaining("is not UTF-8");
  }

  @Test
  void readsAndChecksClientLimits() throws IOException {
    String required = "node-id=1\ndata-directory=/data\n";
    assertThat(
            parseOptions(
                    required + "max-request-bytes=2M\nmax-connections=5", "--max-connections=7")
                .clientLimits())
        .isEqualTo(new ClientLimits(7L, null, 2L << 20, null, null));
    assertThatThrownBy(() -> parseOptions(required + "max-decompressed-bytes=1K"))
        .hasMessageContainingAll("--max-decompressed-bytes", "1024");
    assertThatThrownBy(
            () -> new ClientLimits(null, null, 32L << 20, null, null).checkHeapSize(128 << 20))
        .hasMessageContainingAll("--max-request-bytes", "-Xmx");
  }

  @Test
  void namesMissingFlag() {
    assertThatThrownBy(() -> parseOptions("node-id=1")).hasMessageContaining("--data-directory");
  }

  private ServerOptions parseOptions(String configText, String... arguments) throws IOException {
    var flags = new ServerFlags();
    CommandLine.ParseResult parseResult = new CommandLine(flags).parseArgs(arguments);
    Path file = Files.writeString(directory.resolve("node.properties"), configText);
    flags.applyConfigFile(file, parseResult::hasMatchedOption);
    return flags.createOptions();
  }
}
