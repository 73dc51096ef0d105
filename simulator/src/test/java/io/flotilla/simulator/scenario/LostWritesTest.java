package io.flotilla.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.raft.Member;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has lost synced writes is rebuilt, and its old segments are safe until then. */
class LostWritesTest {
  private static final String LOST_WRITES =
      "The node has lost synced writes, and its replicas will be rebuilt";
  private static final String MANIFEST_PATH = "replicas/group-1.manifest";
  private static final int CHECKPOINT_SECONDS = 20;

  @Test
  void keepsLastCopiesAcrossRestartsWhileGroupHasNoMajority() {
    Scenario.runScenario(
        1,
        6,
        2,
        scenario -> {
          List<Integer> catalogNodeIds = scenario.listVoterNodeIds(0);
          int groupId =
              scenario.listVoterNodeIds(1).stream().filter(catalogNodeIds::contains).count() < 2
                  ? 1
                  : 2;
          List<Integer> lostNodeIds = scenario.listVoterNodeIds(groupId).subList(0, 2);
          int nodeId = lostNodeIds.getFirst();
          scenario.appendBatches(groupId - 1, 200);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          List<String> expectedFiles = scenario.listSegmentFiles(nodeId, groupId - 1);

          lostNodeIds.forEach(
              lostNodeId -> scenario.damageDisk(lostNodeId, disk -> disk.delete("wal/head")));
          scenario.cluster.listNodes().forEach(SimulatedNode::start);
          scenario.runForSeconds(5);
          scenario.cluster.getNode(nodeId).getMachine().losePower();
          scenario.cluster.getNode(nodeId).start();
          // A new replica makes the node checkpoint and sweep.
          scenario.submitOperation(
              new OperationSpec.ReplaceNode(
                  scenario.listVoterNodeIds(3 - groupId).getFirst(), nodeId));
          scenario.waitUntil(
              "new voter", () -> scenario.listVoterNodeIds(3 - groupId).contains(nodeId));
          scenario.appendBatches(2 - groupId, 200);
          scenario.runForSeconds(CHECKPOINT_SECONDS);

          assertThat(scenario.getEventCount(LOST_WRITES)).isEqualTo(2);
          assertThat(scenario.listSegmentFiles(nodeId, groupId - 1))
              .isNotEmpty()
              .isEqualTo(expectedFiles);
        });
  }

  @Test
  void deletesRetainedSegmentsOnceReplicasAreRebuilt() {
    Scenario.runScenario(
        2,
        3,
        2,
        scenario -> {
          scenario.appendBatches(0, 200);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          List<String> oldFiles = scenario.listSegmentFiles(1, 0);
          scenario.damageDisk(1, disk -> disk.delete("wal/head"));
          scenario.setRetentionBytes(1);
          scenario.appendBatches(0, 200);
          scenario.runForSeconds(CHECKPOINT_SECONDS);

          scenario.cluster.getNode(1).start();

          assertThat(scenario.listSegmentFiles(1, 0)).isNotEmpty().containsAll(oldFiles);
          scenario.waitUntil(
              "deletion", () -> Collections.disjoint(scenario.listSegmentFiles(1, 0), oldFiles));
          assertThat(scenario.cluster.getNode(1).getReplicaStatuses()).containsKeys(1, 2);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {MANIFEST_PATH, "replicas/registry"})
  void rebuildsNodeWhoseFileIsMissing(String path) {
    Scenario.runScenario(
        3,
        3,
        1,
        scenario -> {
          scenario.appendBatches(0, 50);
          assertRebuiltAfter(scenario, disk -> disk.delete(path));
        });
  }

  @Test
  void rebuildsNodeWhoseWalIsOlderThanItsManifest() {
    Scenario.runScenario(
        4,
        3,
        1,
        scenario -> {
          SimulatedDisk backup = scenario.getDisk(1).copy();
          scenario.appendBatches(0, 50);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          assertRebuiltAfter(
              scenario,
              disk -> {
                scenario.cluster.getNode(1).getMachine().getStateDisk().erase();
                restoreFiles(backup, disk, "wal/");
              });
        });
  }

  @Test
  void rebuildsNodeWhoseManifestIsOlderThanItsWal() {
    Scenario.runScenario(
        5,
        3,
        1,
        scenario -> {
          SimulatedDisk backup = scenario.getDisk(1).copy();
          scenario.appendBatches(0, 600);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          assertRebuiltAfter(scenario, disk -> restoreFiles(backup, disk, MANIFEST_PATH));
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 7, 8})
  void repairsReusedSegmentsBeforePromotion(long seed) {
    Scenario.runScenario(
        seed,
        3,
        1,
        scenario -> {
          scenario.appendBatches(0, 200);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          SimulatedDisk intact = scenario.getDisk(1).copy();
          List<String> paths = scenario.listSegmentFiles(1, 0);
          List<Member> oldVoters = scenario.listVoters(1);
          scenario.damageDisk(
              1,
              disk -> {
                disk.delete("wal/head");
                for (String path : paths) {
                  disk.flipBit(path, 60, 3);
                }
              });
          scenario.cluster.getNode(1).start();

          scenario.simulation.runUntil(
              () -> !oldVoters.containsAll(scenario.listVoters(1)), Scenario.TIMEOUT_NANOS);

          assertThat(paths).isNotEmpty();
          scenario.changeDisk(
              1,
              disk -> {
                for (String path : paths) {
                  // The old file can lack a tail that was still buffered, which the catch-up has
                  // added.
                  ByteBuffer expected = readFile(intact, path);
                  assertThat(readFile(disk, path).limit(expected.limit()))
                      .as(path)
                      .isEqualTo(expected);
                }
              });
        });
  }

  private static void assertRebuiltAfter(Scenario scenario, Scenario.DiskAction damage) {
    Member lost =
        scenario.listVoters(1).stream()
            .filter(voter -> voter.nodeId() == 1)
            .findFirst()
            .orElseThrow();
    scenario.damageDisk(1, damage);
    scenario.cluster.getNode(1).start();

    scenario.waitUntil("replacement", () -> !scenario.listVoters(1).contains(lost));
    scenario.waitUntilReplicated();
    scenario.appendBatches(0, 1);

    assertThat(scenario.getEventCount(LOST_WRITES)).isEqualTo(1);
    assertThat(scenario.listVoters(1))
        .hasSize(3)
        .noneMatch(voter -> voter.directoryId() == lost.directoryId());
  }

  private static void restoreFiles(SimulatedDisk backup, SimulatedDisk disk, String pathPrefix)
      throws IOException {
    for (String path : disk.listAllFiles()) {
      if (path.startsWith(pathPrefix)) {
        disk.delete(path);
      }
    }
    for (String path : backup.listAllFiles()) {
      if (path.startsWith(pathPrefix)) {
        try (DiskFile file = disk.open(path)) {
          file.write(0, readFile(backup, path));
        }
      }
    }
  }

  private static ByteBuffer readFile(SimulatedDisk disk, String path) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate((int) disk.getFileSize(path));
    try (DiskFile file = disk.open(path)) {
      file.read(0, bytes);
    }
    return bytes.flip();
  }
}
