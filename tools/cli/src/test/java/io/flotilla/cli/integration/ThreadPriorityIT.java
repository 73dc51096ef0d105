package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ThreadPriorityIT {
  private static final int MAX_NICE_VALUE = 19;

  /** Among the fields of {@code /proc/PID/stat} after the thread's name. */
  private static final int NICE_FIELD_INDEX = 16;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @Test
  void allOptimizingCompilerThreadsHaveLowerPriority() throws Exception {
    cluster = new TestCluster(directory);
    cluster.addJavaOptions("-Xmx256m -XX:TieredStopAtLevel=4 -XX:CICompilerCount=3");
    int port = cluster.basePort;
    TestProcess server =
        cluster.startCommand(
            "server --node-id 1 --data-directory data --kafka-port %d --peer-port %d --admin-port %d --join 127.0.0.1:%d"
                .formatted(port, port + 348, port + 548, port + 348));
    await().atMost(Duration.ofMinutes(10)).until(() -> server.readErrors().contains("listening"));

    int nodeValue = listNiceValues(server, "java").getFirst();
    int expectedValue = Math.min(nodeValue + 10, MAX_NICE_VALUE);
    assertThat(listNiceValues(server, "C2 Compiler")).containsExactly(expectedValue, expectedValue);
    assertThat(listNiceValues(server, "C1 Compiler")).containsExactly(nodeValue);
  }

  private static List<Integer> listNiceValues(TestProcess process, String threadNamePrefix)
      throws IOException {
    List<Integer> niceValues = new ArrayList<>();
    Path taskDirectory = Path.of("/proc/%d/task".formatted(process.getPid()));
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          if (stat.contains("(" + threadNamePrefix)) {
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            niceValues.add(Integer.parseInt(fields[NICE_FIELD_INDEX]));
          }
        } catch (IOException e) {
          assertThat(thread).as("a thread that cannot be read: %s", e).doesNotExist();
        }
      }
    }
    return niceValues;
  }
}
