package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminRequest.Action;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec.Move;
import io.flotilla.catalog.admin.OperationSpec.ReplaceNode;
import io.flotilla.catalog.admin.OperationSpec.Resize;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans and repairs respect disk space and maintenance. */
class PlacementTest {
  private static final long FULL_DISK_BYTES = -1;
  private static final long REPLICA_BYTES = 60 * FakeGroup.PARTITION_BYTES;

  private FakeCluster cluster;

  /** Groups 1 and 2 are on nodes 1 to 6, and the catalog on 1 to 3. Nodes 7 to 10 are empty. */
  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.create(/* seed= */ 1, /* nodeCount= */ 6, /* groupCount= */ 2);
    cluster.addNodes(4);
  }

  @ParameterizedTest
  @ValueSource(longs = {FULL_DISK_BYTES, 10_000})
  void newGroupAvoidsNodeWithoutSpace(long freeBytes) {
    setFreeBytes(7, freeBytes);
    cluster.runOperation(new Resize(3, List.of()));
    assertThat(cluster.listVoterNodeIds(3)).containsExactly(8, 9, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveCountsUncopiedHistoryOfEarlierMove(boolean cancelled) {
    setFreeBytes(4, FakeGroup.PARTITION_BYTES * 3 / 2);
    cluster.copyingEnabled = false;
    long operationId = cluster.submitOperation(new Move(List.of("t:0"), 2));
    if (cancelled) {
      cluster.runFor(Duration.ofSeconds(1));
      cluster.execute(new AdminRequest.ControlOperation(operationId, Action.CANCEL));
    }
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.getRefusal(new Move(List.of("t:2"), 2)))
        .contains("overfill the disk of node 4", "pending_copy_bytes=1000");
  }

  @Test
  void moveToGroupWithFullVoterNeedsSuccessorWithSpace() {
    var move = new Move(List.of("t:0"), 2);
    setFreeBytes(4, FULL_DISK_BYTES);
    List.of(1, 2, 3, 7, 8, 9, 10).forEach(nodeId -> setFreeBytes(nodeId, REPLICA_BYTES / 2));
    assertThat(cluster.getRefusal(move)).contains("overfill the disk of node 4");

    setFreeBytes(10, 2 * REPLICA_BYTES);
    cluster.runOperation(move);
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(5, 6, 10);
  }

  @Test
  void repairSkipsNodesWithoutSpace() {
    setFreeBytes(7, REPLICA_BYTES / 2);
    setFreeBytes(8, REPLICA_BYTES / 2);
    cluster.getNode(4).kill();
    cluster.runOperation(new Move(List.of("t:0"), 2));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(5, 6, 9);
  }

  @Test
  void fullNodeIsReplacedOnlyAfterItsMaintenance() {
    setFreeBytes(4, FULL_DISK_BYTES);
    setMaintenance(4, true);
    cluster.runFor(Duration.ofMinutes(16));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(4, 5, 6);

    setMaintenance(4, false);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(5, 6, 7);
  }

  @Test
  void refusesSuccessorInMaintenance() {
    setMaintenance(7, true);
    assertThat(cluster.getRefusal(new ReplaceNode(4, 7))).contains("Node 7", "in maintenance");
  }

  @Test
  void replacementWaitsForMaintenanceOfNamedSuccessor() throws IOException {
    cluster.copyingEnabled = false;
    long operationId = cluster.submitOperation(new ReplaceNode(4, 7));
    cluster.runFor(Duration.ofSeconds(2));
    setMaintenance(7, true);
    cluster.getNode(7).kill();
    cluster.copyingEnabled = true;
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(cluster.getOperation(operationId).blockedReason())
        .contains("node 7 is in maintenance");

    cluster.getNode(7).start(/* dataLost= */ false);
    setMaintenance(7, false);
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(5, 6, 7);
  }

  private void setFreeBytes(int nodeId, long freeBytes) {
    cluster.getNode(nodeId).freeDiskBytes = freeBytes;
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void setMaintenance(int nodeId, boolean enabled) {
    cluster.execute(
        new AdminRequest.SetMaintenance(List.of(nodeId), "", enabled),
        AdminResponse.Maintenance.class);
  }
}
