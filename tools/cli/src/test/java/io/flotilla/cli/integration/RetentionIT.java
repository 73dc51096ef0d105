package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Retention limits advance the start offset, and every node deletes the expired files. */
class RetentionIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int NODE_COUNT = 3;

  /** 8 MB. Nodes with the heap of this test checkpoint after at most 16 MiB. */
  private static final String LINES = ("x".repeat(99_999) + "\n").repeat(80);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @Test
  void deletesRecordsBeyondSizeAndAgeLimits() throws Exception {
    cluster = new TestCluster(directory);
    cluster.runLocal(
        "start --nodes %d --groups 1 --node-heap-mb 128 --base-port %d"
            .formatted(NODE_COUNT, cluster.basePort));
    // Partition IDs follow the order of creation, and start the names of segment files.
    cluster.runJson("topic create sized --retention-bytes 1M");
    cluster.runJson("topic create aged --retention 120d --retention-bytes 10G");
    cluster.runJson("topic create kept");
    appendLines("aged", LINES);
    appendLines("kept", "first\n");
    appendLines("sized", LINES);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                listSegmentFiles("0-0-").size() == NODE_COUNT
                    && listSegmentFiles("1-0-").size() == NODE_COUNT);
    assertThat(getStartOffset("aged")).isZero();

    for (String limit : List.of("--retention 1s", "--retention-bytes 1")) {
      assertThat(cluster.startCommand("topic alter kept " + limit).assertExitCode(2).readErrors())
          .contains("topic 'kept'", "--yes");
    }
    JsonNode altered = cluster.runJson("topic alter aged --retention 1s --yes");

    assertThat(altered.get("retention_ms").asLong()).isEqualTo(1000);
    assertThat(altered.get("retention_bytes").asLong()).isEqualTo(10L << 30);
    await().atMost(TIMEOUT).until(() -> getStartOffset("aged") == 80);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              appendLines("sized", LINES);
              return getStartOffset("sized") > 0
                  && listSegmentFiles("0-0-").isEmpty()
                  && listSegmentFiles("1-").isEmpty();
            });
    assertThat(listSegmentFiles("2-0-")).hasSize(NODE_COUNT);
    assertThat(cluster.startCommand("read kept").assertExitCode(0).readOutput())
        .isEqualTo("first\n");

    cluster.runJson("topic alter aged --retention unlimited");
    assertThat(appendLines("aged", "next\n")).isEqualTo("80\n");
    assertThat(cluster.startCommand("read aged").assertExitCode(0).readOutput())
        .isEqualTo("next\n");
    assertThat(cluster.startCommand("topic describe aged").assertExitCode(0).readOutput())
        .contains("retention unlimited, retention-bytes 10G");
  }

  private String appendLines(String topic, String lines) throws Exception {
    return cluster.startCommand("append " + topic).writeInput(lines).assertExitCode(0).readOutput();
  }

  private long getStartOffset(String topic) throws Exception {
    return cluster.runJson("topic describe " + topic).at("/partitions/0/start_offset").asLong(0);
  }

  private List<Path> listSegmentFiles(String namePrefix) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (LocalNode node : cluster.openCluster().getNodes()) {
      try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("segments"))) {
        files
            .filter(path -> path.getFileName().toString().startsWith(namePrefix))
            .forEach(paths::add);
      }
    }
    return paths;
  }
}
