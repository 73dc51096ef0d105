package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.raft.Member;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has lost synced writes is rebuilt, and its old segments are safe until then. */
class LostWritesTest {
  private static final String LOST_WRITES =
      "The node has lost synced writes, and its replicas will be rebuilt";
  private static final String MANIFEST_PATH = "replicas/group-1.manifest";

  private ScenarioCluster cluster;

  @Test
  void keepsLastCopiesAcrossRestartsWhileGroupHasNoMajority() {
    cluster = ScenarioCluster.createWithTopic(1, 6, 2);
    int groupId = cluster.findGroupWithoutCatalogMajority();
    List<Integer> lostNodeIds = cluster.listVoterNodeIds(groupId).subList(0, 2);
    int nodeId = lostNodeIds.getFirst();
    cluster.getClient(groupId - 1).appendFillerBatches(200);
    cluster.runFor(CHECKPOINT_DURATION);
    List<String> expectedFiles = cluster.getClient(groupId - 1).listSegmentFiles(nodeId);

    lostNodeIds.forEach(
        lostNodeId -> damageDisk(lostNodeId, disk -> deleteFiles(disk, "wal/head")));
    cluster.listNodes().forEach(cluster::startNode);
    cluster.runFor(ofSeconds(5));
    cluster.getNode(nodeId).getMachine().losePower();
    cluster.startNode(cluster.getNode(nodeId));
    // A new replica makes the node checkpoint and sweep.
    cluster.submitOperation(
        new OperationSpec.ReplaceNode(cluster.listVoterNodeIds(3 - groupId).getFirst(), nodeId));
    cluster.waitUntil(() -> cluster.listVoterNodeIds(3 - groupId).contains(nodeId));
    cluster.getClient(2 - groupId).appendFillerBatches(200);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(cluster.getEventCount(LOST_WRITES)).isEqualTo(2);
    assertThat(cluster.getClient(groupId - 1).listSegmentFiles(nodeId))
        .isNotEmpty()
        .isEqualTo(expectedFiles);
  }

  @Test
  void deletesRetainedSegmentsOnceReplicasAreRebuilt() {
    cluster = ScenarioCluster.createWithTopic(2, 3, 2);
    cluster.getClient(0).appendFillerBatches(200);
    cluster.runFor(CHECKPOINT_DURATION);
    List<String> oldFiles = cluster.getClient(0).listSegmentFiles(1);
    damageDisk(1, disk -> deleteFiles(disk, "wal/head"));
    cluster.setRetentionBytes(TOPIC_NAME, 1);
    cluster.getClient(0).appendFillerBatches(200);
    cluster.runFor(CHECKPOINT_DURATION);

    cluster.startNode(cluster.getNode(1));

    assertThat(cluster.getClient(0).listSegmentFiles(1)).isNotEmpty().containsAll(oldFiles);
    cluster.waitUntil(
        () -> Collections.disjoint(cluster.getClient(0).listSegmentFiles(1), oldFiles));
    assertThat(cluster.getNode(1).getReplicaStatuses()).containsKeys(1, 2);
  }

  @ParameterizedTest(name = "laterAppendCount={0}")
  @ValueSource(ints = {0, 3})
  void keepsReplicasIfManifestsCoverDamagedWalRecords(int laterAppendCount) {
    cluster = ScenarioCluster.createWithTopic(9, 3, 1);
    cluster.getClient(0).appendBatches(5);
    cluster.runFor(CHECKPOINT_DURATION.multipliedBy(2));
    List<Member> expected = cluster.listVoterMembers(1);
    SimulatedDisk checkpointed = cluster.getDisk(1).copy();
    cluster.getClient(0).appendBatches(laterAppendCount);
    cluster.runFor(ofMillis(100));
    damageDisk(
        1,
        disk -> {
          for (String path : checkpointed.listAllFiles()) {
            if (path.endsWith(".wal")
                && Arrays.equals(
                    checkpointed.copyRange(path, 0, 64), disk.copyRange(path, 0, 64))) {
              disk.flipBit(path, 10, 0);
            }
          }
        });

    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.restartAfterPowerLoss(List.of(cluster.getNode(1)));
      cluster.getClient(0).appendBatches(1);
      cluster.waitForFullReplication();
    }

    assertThat(cluster.getEventCount(LOST_WRITES)).isZero();
    assertThat(cluster.listVoterMembers(1)).isEqualTo(expected);
    cluster.transferLeadership(1, cluster.getNode(1));
    cluster.getClient(0).assertCompleteLog(() -> cluster.getNode(1));
  }

  @ParameterizedTest(name = "rebooted={0}")
  @ValueSource(booleans = {false, true})
  void majorityServesAfterOneStartWithoutItsDataDisks(boolean rebooted) {
    cluster = ScenarioCluster.createWithTopic(10, 3, 1);
    cluster.getClient(0).appendBatches(5);
    List<SimulatedNode> nodes = List.of(cluster.getNode(2), cluster.getNode(3));
    nodes.forEach(node -> node.getMachine().crashProcess());
    List<SimulatedDisk> disks = List.of(cluster.getDisk(2).copy(), cluster.getDisk(3).copy());
    nodes.forEach(node -> node.getMachine().getDataDisk().erase());
    nodes.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));

    for (SimulatedNode node : nodes) {
      node.getMachine().crashProcess();
      if (rebooted) {
        node.getMachine().losePower();
      }
      node.getMachine().getDataDisk().restoreFrom(disks.get(nodes.indexOf(node)));
    }
    nodes.forEach(cluster::startNode);
    if (rebooted) {
      cluster.runFor(ofSeconds(10));
      assertThat(cluster.findLeader(1)).isNull();
      cluster.confirmDisks(nodes);
    }

    cluster.getClient(0).appendBatches(1);
    cluster.waitForFullReplication();
    cluster.getClient(0).assertCompleteLog(cluster.getClient(0)::findLeader);
  }

  @Test
  void rebuildsNodeWithoutAnyCopyOfItsRegistry() {
    cluster = ScenarioCluster.createWithTopic(3, 3, 1);
    cluster.getClient(0).appendFillerBatches(50);
    assertRebuiltAfter(disk -> deleteFiles(disk, "replicas/registry"));
  }

  @Test
  void rebuildsNodeWhoseWalIsOlderThanItsManifest() {
    cluster = ScenarioCluster.createWithTopic(4, 3, 1);
    SimulatedDisk backup = cluster.getDisk(1).copy();
    cluster.getClient(0).appendFillerBatches(50);
    cluster.runFor(CHECKPOINT_DURATION);
    assertRebuiltAfter(
        disk -> {
          cluster.getNode(1).getMachine().getStateDisk().erase();
          restoreFiles(backup, disk, "wal/");
        });
  }

  @Test
  void rebuildsNodeWhoseManifestIsOlderThanItsWal() {
    cluster = ScenarioCluster.createWithTopic(5, 3, 1);
    SimulatedDisk backup = cluster.getDisk(1).copy();
    cluster.getClient(0).appendFillerBatches(600);
    cluster.runFor(CHECKPOINT_DURATION);
    assertRebuiltAfter(disk -> restoreFiles(backup, disk, MANIFEST_PATH));
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 7, 8})
  void repairsReusedSegmentsBeforePromotion(long seed) throws IOException {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    cluster.getClient(0).appendFillerBatches(200);
    cluster.runFor(CHECKPOINT_DURATION);
    SimulatedDisk intact = cluster.getDisk(1).copy();
    List<String> paths = cluster.getClient(0).listSegmentFiles(1);
    List<Member> oldVoters = cluster.listVoterMembers(1);
    damageDisk(
        1,
        disk -> {
          deleteFiles(disk, "wal/head");
          for (String path : paths) {
            disk.flipBit(path, 60, 3);
          }
        });
    cluster.startNode(cluster.getNode(1));

    cluster.waitUntil(() -> !oldVoters.containsAll(cluster.listVoterMembers(1)));

    assertThat(paths).isNotEmpty();

    for (String path : paths) {
      // The old file can lack a tail that was still buffered, which the catch-up has added.
      ByteBuffer expected = readFile(intact, path);
      assertThat(readFile(cluster.getDisk(1), path).limit(expected.limit()))
          .as(path)
          .isEqualTo(expected);
    }
  }

  private void assertRebuiltAfter(ThrowingConsumer<SimulatedDisk> damage) {
    Member lost =
        cluster.listVoterMembers(1).stream()
            .filter(voter -> voter.nodeId() == 1)
            .findFirst()
            .orElseThrow();
    damageDisk(1, damage);
    cluster.startNode(cluster.getNode(1));

    cluster.waitUntil(() -> !cluster.listVoterMembers(1).contains(lost));
    cluster.waitForFullReplication();
    cluster.getClient(0).appendFillerBatches(1);

    assertThat(cluster.getEventCount(LOST_WRITES)).isEqualTo(1);
    assertThat(cluster.listVoterMembers(1))
        .hasSize(3)
        .noneMatch(voter -> voter.directoryId() == lost.directoryId());
  }

  /** Cuts the power of a node and applies {@code damage} to its data disk. */
  private void damageDisk(int nodeId, ThrowingConsumer<SimulatedDisk> damage) {
    cluster.getNode(nodeId).getMachine().losePower();
    damage.accept(cluster.getDisk(nodeId));
  }

  private static void deleteFiles(SimulatedDisk disk, String pathPrefix) throws IOException {
    for (String path : disk.listAllFiles()) {
      if (path.startsWith(pathPrefix)) {
        disk.delete(path);
      }
    }
  }

  private static void restoreFiles(SimulatedDisk backup, SimulatedDisk disk, String pathPrefix)
      throws IOException {
    deleteFiles(disk, pathPrefix);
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
