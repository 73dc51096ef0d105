package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.runtime.Lane;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The progress of an operation follows the bytes that its receivers have stored. */
class ProgressScenarioTest extends ScenarioBase {
  private static final long BYTES_PER_SECOND = 2048;

  /** A seal adds a footer to the open segment, after the plan has measured it. */
  private static final long MAX_FOOTER_BYTES = 1024;

  @Test
  void moveCountsBytesBeforeTheyAreSynced() {
    prepareSlowCopy();
    List<SegmentExtent> segments = listSegments();

    long operationId = activateMove(DESTINATION);

    assertProgressFollowsCopy(operationId, segments, cluster.listVoters(DESTINATION));
  }

  @Test
  void replacementDoesNotCountSegmentListAsRemainingCopy() {
    prepareSlowCopy();
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    // Keeps the download of the segment list open across several reports.
    frames.dropFrames(frame -> frame.lane() == Lane.BULK && frame.isAddressedTo(spare));

    long operationId = cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), spare);

    for (int sampleIndex = 0; sampleIndex < 20; sampleIndex++) {
      cluster.runFor(ofMillis(100));
      assertThat(cluster.getOperation(operationId).bytesCopied()).isZero();
    }
    frames.stopDropping();
    assertProgressFollowsCopy(operationId, listSegments(), List.of(spare));
  }

  private void prepareSlowCopy() {
    client.appendBytes(200_000);
    setTransferRate(BYTES_PER_SECOND);
    cluster.runFor(ofSeconds(2));
  }

  /** Each sample lies between the stored bytes of one second earlier and the current ones. */
  private void assertProgressFollowsCopy(
      long operationId, List<SegmentExtent> segments, List<SimulatedNode> receivers) {
    for (int second = 0; second < 20; second++) {
      long earlierBytes = getMinStoredBytes(segments, receivers);
      cluster.runFor(ofSeconds(1));
      long bytesCopied = cluster.getOperation(operationId).bytesCopied();
      assertThat(bytesCopied)
          .isBetween(earlierBytes - MAX_FOOTER_BYTES, getMinStoredBytes(segments, receivers));
    }
    assertThat(cluster.getOperation(operationId).bytesCopied()).isGreaterThan(BYTES_PER_SECOND);
    setTransferRate(ClusterSetting.UNLIMITED);
    cluster.waitForSuccess(operationId);
  }

  private List<SegmentExtent> listSegments() {
    return ScenarioCluster.findReplica(cluster.waitForLeader(SOURCE), SOURCE)
        .getGroup()
        .listStoredSegments();
  }

  private static long getMinStoredBytes(List<SegmentExtent> segments, List<SimulatedNode> nodes) {
    return nodes.stream()
        .map(node -> node.findNode().getSegmentStore())
        .mapToLong(
            store -> segments.stream().mapToLong(segment -> store.getLength(segment.id())).sum())
        .min()
        .orElseThrow();
  }

  private void setTransferRate(long bytesPerSecond) {
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, bytesPerSecond),
        AdminResponse.SettingList.class);
  }
}
