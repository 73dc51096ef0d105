package io.flotilla.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulated.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks, and the deletions that free them. */
class DiskSpaceTest {
  private static final long RESERVED_BYTES =
      NodeTuning.createSmall(new SplittableRandom(0)).reservedDiskBytes();
  private static final int CHECKPOINT_SECONDS = 20;

  @Test
  void refusesAppendsOnFullDisksUntilRetentionFreesSpace() {
    Scenario.runScenario(
        1,
        3,
        1,
        scenario -> {
          scenario.appendBatches(0, 1000);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          for (int nodeId = 1; nodeId <= 3; nodeId++) {
            setFreeBytes(scenario, nodeId, RESERVED_BYTES * 3 / 4);
          }
          assertThat(scenario.tryAppend(0)).isEqualTo(LogError.UNAVAILABLE);

          scenario.setRetentionBytes(10_000);

          scenario.appendBatches(0, 100);
        });
  }

  @Test
  void exhaustedFollowerResumesWhenSpaceIsFreed() {
    Scenario.runScenario(
        2,
        3,
        1,
        scenario -> {
          int nodeId = exhaustFollower(scenario);

          scenario.getDisk(nodeId).setCapacityBytes(1L << 40);

          scenario.waitUntilReplicated();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4, 5})
  void exhaustedFollowerDeletesExpiredSegmentsAndResumes(long seed) {
    Scenario.runScenario(
        seed,
        3,
        1,
        scenario -> {
          exhaustFollower(scenario);
          List<Member> expectedVoters = scenario.listVoters(1);

          scenario.setRetentionBytes(10_000);

          scenario.waitUntilReplicated();
          assertThat(scenario.listVoters(1)).isEqualTo(expectedVoters);
        });
  }

  @Test
  void replacesExhaustedFollowerOnlyWhenAnotherNodeHasRoom() {
    Scenario.runScenario(
        6,
        4,
        1,
        scenario -> {
          int spareNodeId =
              IntStream.rangeClosed(1, 4)
                  .filter(id -> !scenario.listVoterNodeIds(1).contains(id))
                  .findFirst()
                  .orElseThrow();
          setFreeBytes(scenario, spareNodeId, RESERVED_BYTES * 3 / 2);
          int nodeId = exhaustFollower(scenario);
          scenario.runForSeconds(150);
          assertThat(scenario.cluster.getNode(spareNodeId).getReplicaStatuses())
              .doesNotContainKey(1);

          scenario.getDisk(spareNodeId).setCapacityBytes(1L << 40);

          scenario.waitUntil("deletion", () -> scenario.listSegmentFiles(nodeId, 0).isEmpty());
          assertThat(scenario.listVoterNodeIds(1)).contains(spareNodeId).doesNotContain(nodeId);
        });
  }

  @Test
  void moveFinishesAlthoughVoterOfDestinationIsExhausted() {
    Scenario.runScenario(
        8,
        7,
        2,
        scenario -> {
          scenario.appendBatches(1, 100);
          int sourceNodeId = scenario.listVoterNodeIds(2).getFirst();
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          assertThat(scenario.listSegmentFiles(sourceNodeId, 1)).isNotEmpty();
          int nodeId = exhaustFollower(scenario);

          scenario.submitOperation(new OperationSpec.Move(List.of(Scenario.TOPIC_NAME + ":1"), 1));

          scenario.waitUntil("release", () -> scenario.listSegmentFiles(sourceNodeId, 1).isEmpty());
          assertThat(scenario.listVoterNodeIds(1)).doesNotContain(nodeId);
        });
  }

  @Test
  void deletesSegmentsWhileAnotherGroupOfTheNodeHasNoQuorum() {
    Scenario.runScenario(
        7,
        6,
        2,
        scenario -> {
          List<Integer> catalogNodeIds = scenario.listVoterNodeIds(0);
          int lostGroupId =
              scenario.listVoterNodeIds(1).stream().filter(catalogNodeIds::contains).count() < 2
                  ? 1
                  : 2;
          int liveGroupId = 3 - lostGroupId;
          List<Integer> lostNodeIds = scenario.listVoterNodeIds(lostGroupId);
          int nodeId = lostNodeIds.getFirst();
          scenario.submitOperation(
              new OperationSpec.ReplaceNode(
                  scenario.listVoterNodeIds(liveGroupId).getFirst(), nodeId));
          scenario.waitUntil(
              "shared node", () -> scenario.listVoterNodeIds(liveGroupId).contains(nodeId));
          scenario.appendBatches(liveGroupId - 1, 200);
          scenario.runForSeconds(CHECKPOINT_SECONDS);
          // These entries are in the log that the node recovers, and it cannot commit them alone.
          scenario.appendBatches(lostGroupId - 1, 5);
          lostNodeIds.forEach(id -> scenario.cluster.getNode(id).getMachine().losePower());
          scenario.cluster.getNode(nodeId).start();
          List<String> oldFiles = scenario.listSegmentFiles(nodeId, liveGroupId - 1);

          scenario.setRetentionBytes(1);
          scenario.appendBatches(liveGroupId - 1, 200);

          assertThat(oldFiles).isNotEmpty();
          scenario.waitUntil(
              "deletion",
              () ->
                  Collections.disjoint(
                      scenario.listSegmentFiles(nodeId, liveGroupId - 1), oldFiles));
          RaftStatus status =
              requireNonNull(
                  scenario.cluster.getNode(nodeId).getReplicaStatuses().get(lostGroupId));
          assertThat(status.appliedIndex()).isLessThan(status.lastIndex());
        });
  }

  /**
   * Returns the node of a follower of group 1 that has 2 MB of segments and has stopped storing
   * entries.
   */
  private static int exhaustFollower(Scenario scenario) {
    scenario.appendBatches(0, 2000);
    scenario.runForSeconds(CHECKPOINT_SECONDS);
    int nodeId = scenario.findFollower(1).nodeId();
    setFreeBytes(scenario, nodeId, RESERVED_BYTES * 2 / 5);
    scenario.appendBatches(0, 400);
    scenario.runForSeconds(5);
    assertThat(scenario.cluster.isFullyReplicated()).isFalse();
    return nodeId;
  }

  private static void setFreeBytes(Scenario scenario, int nodeId, long freeBytes) {
    SimulatedDisk disk = scenario.getDisk(nodeId);
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    scenario.runForSeconds(3);
  }
}
