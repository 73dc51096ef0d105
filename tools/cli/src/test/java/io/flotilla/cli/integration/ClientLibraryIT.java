package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.client.AppendResult;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.Producer;
import io.flotilla.client.RecordPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The client library and the life cycle of a topic, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ClientLibraryIT {
  private static final Path MANUAL =
      Path.of(TestCluster.LAUNCHER).resolveSibling("../docs/client-library.md");

  private Path directory;
  private TestCluster cluster;
  private FlotillaClient client;

  @BeforeAll
  void startNode(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws Exception {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory);
    cluster.startCluster(1, 1);
    client = new FlotillaClient(cluster.getBootstrapServers());
  }

  @AfterAll
  void stopNode() throws IOException {
    cluster.close();
    if (client != null) {
      client.close();
    }
  }

  @Test
  void exampleOfTheManualPrintsWhatTheManualSays() throws Exception {
    Files.writeString(directory.resolve("Example.java"), readCodeBlock("java"));
    String launcher = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    TestProcess example =
        cluster.startProcess(
            List.of(
                launcher,
                "--enable-native-access=ALL-UNNAMED",
                "--class-path",
                System.getProperty("java.class.path"),
                "Example.java",
                cluster.getBootstrapServers()));
    assertThat(example.assertExitCode(0).readOutput()).isEqualTo(readCodeBlock("text"));
  }

  @Test
  void readReturnsEveryAcknowledgedRecordInPagesAndRefusesOffsetBeyondTheEnd() {
    Partition partition = client.createTopics(List.of("paged"), 1).join().getFirst();
    assertThat(client.read(partition, 0).join()).isEqualTo(new RecordPage(List.of(), 0, 0));
    Producer producer = client.createProducer();
    for (int i = 0; i < 5; i++) {
      assertThat(producer.append(partition, new byte[400_000 + i]).join())
          .isEqualTo(new AppendResult.Acknowledged(i));
      assertThat(client.read(partition, 0).join().endOffset()).isEqualTo(i + 1);
    }
    RecordPage page = client.read(partition, 1).join();
    assertThat(page.hasMore()).isTrue();
    List<RecordPage.Entry> entries = new ArrayList<>(page.entries());
    while (page.hasMore()) {
      page = client.read(partition, page.nextOffset()).join();
      entries.addAll(page.entries());
    }
    assertThat(entries).extracting(RecordPage.Entry::offset).containsExactly(1L, 2L, 3L, 4L);
    assertThat(entries)
        .allSatisfy(entry -> assertThat(entry.value()).hasSize(400_000 + (int) entry.offset()));
    assertThatThrownBy(() -> client.read(partition, 6).join())
        .hasMessageContaining("paged:0 at offset 6: OFFSET_OUT_OF_RANGE");
  }

  @Test
  void topicIsExtendedDeletedAndCreatedAgainUnderOneClient() throws Exception {
    Partition partition = client.createTopics(List.of("cycled"), 1).join().getFirst();
    client.createProducer().append(partition, new byte[1]).join();
    cluster.runJson("topic extend cycled --partitions 3");
    assertThat(client.listPartitions(List.of("cycled")).join()).hasSize(3);

    assertThat(cluster.startCommand("topic delete cycled").assertExitCode(2).readErrors())
        .contains("3 partitions", "--yes");
    assertThat(client.read(partition, 0).join().entries()).hasSize(1);
    cluster.runJson("topic delete cycled --yes");
    assertThatThrownBy(() -> client.listPartitions(List.of("cycled")).join())
        .hasMessageContaining("does not exist");

    assertThat(client.createTopics(List.of("cycled"), 2).join()).hasSize(2);
    assertThat(client.createProducer().append(partition, new byte[1]).join())
        .isEqualTo(new AppendResult.Acknowledged(1));
  }

  private static String readCodeBlock(String language) throws IOException {
    Matcher matcher =
        Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(MANUAL));
    assertThat(matcher.find()).as("a %s block in %s", language, MANUAL).isTrue();
    return matcher.group(1);
  }
}
