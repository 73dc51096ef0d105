package io.flotilla.simulator.scenario;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;
import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage at the device: a sector that fails every read, or that the page cache hides. */
final class BadSectorTest {
  private final ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 3, 1);
  private final ScenarioClient client = cluster.getClient(0);
  private final SimulatedNode node = cluster.getNode(3);
  private final SimulatedDisk disk = cluster.getDisk(3);
  private long directoryId;

  @BeforeEach
  void writeSegments() {
    while (client.listSegmentFiles(3).size() < 2) {
      client.appendBatches(5);
    }
    cluster.runFor(CHECKPOINT_DURATION);
    directoryId = node.findNode().getDirectoryId();
  }

  @AfterEach
  void verifyLog() {
    client.assertCompleteLog(client::findLeader);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "segments/inventory",
        "replicas/group-1.manifest",
        "identity",
        "topology",
        "wal/head"
      })
  void unreadableSmallFileCostsOnlyWhatItHeld(String path) throws IOException {
    restartWithUnreadableBlock(disk, path, 0);
    assertThat(node.findNode().getDirectoryId()).isEqualTo(directoryId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal-marker", "wal-marker.mapped"})
  void unreadableMarkerCountsAsMissing(String path) throws IOException {
    restartWithUnreadableBlock(node.getMachine().getStateDisk(), path, 0);
    assertThat(node.findNode().getDirectoryId()).isEqualTo(directoryId);
  }

  @Test
  void unreadableSpareWalFileCostsNothing() throws IOException {
    String path = disk.listAllFiles().stream().filter(p -> p.endsWith(".wal")).toList().getLast();
    restartWithUnreadableBlock(disk, path, BLOCK_BYTES);
    assertThat(node.findNode().getDirectoryId()).isEqualTo(directoryId);
  }

  @ParameterizedTest(name = "open={0}")
  @ValueSource(booleans = {false, true})
  void unreadableEndOfSegmentIsRepaired(boolean open) throws IOException {
    var paths = client.listSegmentFiles(3);
    String path = open ? paths.getLast() : paths.getFirst();
    byte[] expectedBytes = readContents(path);
    restartWithUnreadableBlock(disk, path, expectedBytes.length - 1);
    assertThat(disk.copyRange(path, 0, expectedBytes.length)).isEqualTo(expectedBytes);
    long corruptionCount = cluster.getEventCount("A segment is corrupt");
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(cluster.getEventCount("A segment is corrupt"))
        .isPositive()
        .isEqualTo(corruptionCount);
  }

  @Test
  void scrubberVerifiesTheDeviceAndNotThePageCache() throws IOException {
    String path = client.listSegmentFiles(3).getFirst();
    byte[] expectedBytes = readContents(path);
    disk.cacheFile(path);
    disk.flipBit(path, 100, 0);
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(Arrays.mismatch(readContents(path), expectedBytes)).isEqualTo(-1);
  }

  private byte[] readContents(String path) throws IOException {
    return disk.copyRange(path, 0, (int) disk.getSizeWithoutPadding(path));
  }

  private void restartWithUnreadableBlock(SimulatedDisk target, String path, int position)
      throws IOException {
    node.getMachine().crashProcess();
    target.markUnreadable(path, position);
    cluster.startNode(node);
    client.appendBatches(5);
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(node.findDiskFault()).isNull();
    cluster.waitForFullReplication();
  }
}
