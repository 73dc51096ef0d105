package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LocalRebootIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;

  @Test
  void onlyVoterStartsAfterRebootWithoutConfirmation() throws Exception {
    cluster = new TestCluster(directory);
    cluster.startCluster(1, 1);
    cluster.runJson("topic create events --partitions 1");
    cluster.startCommand("append events").writeInput("first\n").assertExitCode(0);
    cluster.killNodes(List.of(1));
    cluster.hideVolatileMarkers();

    cluster.startCluster(1, 1);

    assertThat(cluster.startCommand("read events").assertExitCode(0).readOutput())
        .contains("first");
  }
}
