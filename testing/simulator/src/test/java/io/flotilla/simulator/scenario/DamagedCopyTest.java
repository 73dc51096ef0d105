package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move, a learner and a repair count only the bytes that they have downloaded or verified. */
final class DamagedCopyTest extends ScenarioBase {
  private static final int DAMAGED_POSITION = SegmentStore.FILE_HEADER_BYTES + 30;

  private SegmentInfo segment;
  private byte[] expectedBytes;

  @BeforeEach
  void closeFirstSegment() throws IOException {
    client.appendBytes(cluster.getTuning().segmentBytes() + 1L);
    cluster.runFor(CHECKPOINT_DURATION);
    segment = findPartition(SOURCE).getClosedSegments().getFirst();
    expectedBytes = readSegment(cluster.waitForLeader(SOURCE));
  }

  @Test
  void moveRepairsLeftoverFilesFromHolderBeforeAdoption() throws IOException {
    List<PeerFrames.Frame> chunks = frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    long operationId = activateMove(DESTINATION);
    cluster.waitUntil(() -> !chunks.isEmpty());
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    // After a restart, a file of an earlier process is as unknown as one of an earlier ownership.
    for (SimulatedNode voter : voters) {
      storeDamagedCopy(voter);
    }
    cluster.runFor(CHECKPOINT_DURATION);
    cluster.restartAfterPowerLoss(voters);
    frames.stopDropping();

    cluster.waitForSuccess(operationId);

    for (SimulatedNode voter : voters) {
      assertThat(readSegment(voter)).isEqualTo(expectedBytes);
    }
  }

  @Test
  void moveBackRepairsReleasedFilesBeforeAdoption() throws IOException {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    // Without the release, the files stay however often the nodes take checkpoints.
    frames.dropFrames(frame -> frame.hasCommand(GroupCommand.ReleaseRange.class));
    activateMove(DESTINATION);
    cluster.waitUntil(() -> findPartition(DESTINATION).getRemoteHistory().isEmpty());
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    for (SimulatedNode voter : voters) {
      damageSegment(voter);
    }

    long operationId = activateMove(SOURCE);
    cluster.runFor(ofSeconds(10));

    assertThat(findPartition(SOURCE).getRemoteHistory()).isNotEmpty();
    frames.stopDropping();
    cluster.waitForSuccess(operationId);
    for (SimulatedNode voter : voters) {
      assertThat(readSegment(voter)).isEqualTo(expectedBytes);
    }
  }

  @Test
  void learnerIsNotPromotedWithDamagedLeftoverFile() throws IOException {
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    SimulatedNode outgoing = cluster.listVoters(SOURCE).getLast();
    storeDamagedCopy(spare);

    cluster.submitReplacement(outgoing, spare);
    cluster.waitUntil(() -> cluster.listVoterNodeIds(SOURCE).contains(spare.getNodeId()));

    assertThat(readSegment(spare)).isEqualTo(expectedBytes);
  }

  @Test
  void repairContinuesAfterRestart() throws IOException {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    damageSegment(follower);
    cluster.runFor(CHECKPOINT_DURATION);

    cluster.restartAfterPowerLoss(List.of(follower));
    cluster.waitUntil(() -> ScenarioCluster.findReplica(follower, SOURCE) != null);

    assertThat(ScenarioCluster.findReplica(follower, SOURCE).getIncompleteBytes())
        .isGreaterThanOrEqualTo(segment.sizeBytes());
    frames.stopDropping();
    cluster.waitUntil(() -> getStore(follower).listPendingRepairs().isEmpty());
    assertThat(readSegment(follower)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest(name = "rebalance={0}")
  @ValueSource(booleans = {false, true})
  void repeatedOperationWaitsForHistory(boolean rebalance) {
    // An exchange keeps the groups balanced, so that a rebalance has nothing to move.
    int otherIndex = getPartitionIndex(DESTINATION);
    cluster.waitForSuccess(
        cluster.submitOperation(
            new OperationSpec.Move(List.of(TOPIC_NAME + ":" + otherIndex), SOURCE)));
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    cluster.cancelOperation(activateMove(DESTINATION));
    cluster.runFor(ofSeconds(5));

    long operationId =
        rebalance
            ? cluster.submitOperation(new OperationSpec.Rebalance())
            : submitMove(DESTINATION);
    cluster.runFor(ofSeconds(10));

    AdminResponse.Operation operation = cluster.getOperation(operationId);
    assertThat(operation.state()).isEqualTo(OperationState.RUNNING);
    assertThat(operation.bytesCopied()).isLessThan(operation.bytesTotal());
    frames.stopDropping();
    cluster.waitForSuccess(operationId);
    assertThat(findPartition(DESTINATION).getRemoteHistory()).isEmpty();
  }

  private int getPartitionIndex(int groupId) {
    int partitionId = getState(groupId).getPartitions().iterator().next().getPartitionId();
    int[] partitionIds =
        cluster.getNode(1).findNode().getClusterView().getTopics().get(TOPIC_NAME).partitionIds();
    return Arrays.stream(partitionIds).boxed().toList().indexOf(partitionId);
  }

  /** Gives {@code node} a durable copy of the segment, and damages its file. */
  private void storeDamagedCopy(SimulatedNode node) throws IOException {
    SegmentStore store = getStore(node);
    var durable = new CompletableFuture<Boolean>();
    store.write(segment.id(), 0, expectedBytes, 0, expectedBytes.length);
    store.syncUrgently(List.of(segment.id()), () -> durable.complete(true));
    cluster.waitForResult(durable);
    damageSegment(node);
  }

  private void damageSegment(SimulatedNode node) throws IOException {
    node.getMachine()
        .getDataDisk()
        .flipBit(getStore(node).findPath(segment.id()), DAMAGED_POSITION, 0);
  }

  private byte[] readSegment(SimulatedNode node) throws IOException {
    return node.getMachine()
        .getDataDisk()
        .copyRange(
            getStore(node).findPath(segment.id()),
            SegmentStore.FILE_HEADER_BYTES,
            (int) segment.sizeBytes());
  }

  private static SegmentStore getStore(SimulatedNode node) {
    return node.findNode().getSegmentStore();
  }
}
