package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The scrubber verifies the footer of a closed segment in its file. */
final class FooterScrubTest {
  @Test
  void repairsFooterWhoseIndexIsCached() throws IOException {
    var cluster = new ScenarioCluster(1);
    cluster.initializeNodes(3, 1);
    ScenarioClient client = cluster.createTopic(TOPIC_NAME, 1).getFirst();
    while (client.listSegmentFiles(1).size() < 2) {
      client.appendBatches(5);
    }
    cluster.runFor(ofSeconds(15));
    SimulatedDisk disk = cluster.getDisk(1);
    String path = client.listSegmentFiles(1).getFirst();
    byte[] expectedBytes = disk.copyRange(path, 0, (int) disk.getSizeWithoutPadding(path));

    disk.flipBit(path, expectedBytes.length - 1, 0);
    cluster.runFor(ofSeconds(15));

    assertThat(disk.copyRange(path, 0, expectedBytes.length)).isEqualTo(expectedBytes);
  }
}
