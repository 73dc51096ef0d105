package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.Lane;
import io.flotilla.raft.Member;
import io.flotilla.simulated.Latency;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.ActiveSegment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Single files are damaged on nodes 1 and 2, which are a majority of the catalog and of both data
 * groups. The partition at index i is in group i + 1.
 */
@ParameterizedClass(name = "{0}")
@EnumSource(FileDamageTest.Damage.class)
class FileDamageTest {
  enum Damage {
    DELETION,
    TRUNCATION
  }

  @Parameter Damage damage;
  private ScenarioCluster cluster;
  private PeerFrames frames;
  private List<Member> initialVoters;

  @BeforeEach
  void createCluster() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    frames = PeerFrames.install(cluster.getNetwork());
    for (int index = 0; index < 2; index++) {
      cluster.getClient(index).appendBytes(2L * cluster.getTuning().segmentBytes());
      while (findOpenSegment(index) == null) {
        cluster.getClient(index).appendBatches(1);
      }
    }
    cluster.runFor(CHECKPOINT_DURATION);
    initialVoters = listAllVoters();
  }

  @Test
  void repairsOpenSegmentsAndKeepsAllMemberships() throws IOException {
    restartAfterDamage(findOpenSegmentPath(1, 0), findOpenSegmentPath(2, 1));

    assertAllCopiesAreComplete();
    assertThat(listAllVoters()).isEqualTo(initialVoters);
  }

  @Test
  void repairsOpenSegmentFromItsLastCopy() throws IOException {
    restartAfterDamage(findOpenSegmentPath(1, 0), findOpenSegmentPath(2, 0));

    assertAllCopiesAreComplete();
    assertThat(listAllVoters()).isEqualTo(initialVoters);
  }

  @Test
  void appendsWhileNoPeerCanRepairAndRepairsAfterRestart() throws IOException {
    frames.dropFrames(frame -> frame.lane() == Lane.BULK);
    restartAfterDamage(findOpenSegmentPath(1, 0), findOpenSegmentPath(2, 0));
    cluster.waitForFullReplication();
    cluster.getClient(0).appendBytes(cluster.getTuning().segmentBytes());
    cluster.runFor(CHECKPOINT_DURATION);

    cluster.restartAfterPowerLoss(cluster.listNodes());
    frames.stopDropping();

    assertAllCopiesAreComplete();
    assertThat(listAllVoters()).isEqualTo(initialVoters);
  }

  /** A start or the scrubber finds the damage. */
  @ParameterizedTest(name = "open={0} restarted={1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void statusReportsSegmentUntilItsRepair(boolean open, boolean restarted) throws IOException {
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    damageFile(
        cluster.getDisk(1),
        open ? findOpenSegmentPath(1, 0) : cluster.getClient(0).listSegmentFiles(1).getFirst());
    if (restarted) {
      cluster.getNode(1).getMachine().crashProcess();
      cluster.startNode(cluster.getNode(1));
    }
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(listProblems().healthy()).isFalse();
    assertThat(listProblems().problems())
        .extracting(AdminResponse.Problem::cause)
        .singleElement()
        .asString()
        .contains("group 1 on node 1 has missing, damaged or unverified segments");

    frames.stopDropping();
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(listProblems().healthy()).isTrue();
    assertThat(listProblems().problems()).isEmpty();
  }

  @Test
  void readFromPeerEndsAtReportedEndOffset() throws IOException {
    ScenarioClient client = cluster.createTopic("small", 1).getFirst();
    client.appendBatches(1);
    cluster.runFor(CHECKPOINT_DURATION);
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.waitForFullReplication();
    SimulatedNode leader = client.findLeader();
    damageFile(
        leader.getMachine().getDataDisk(), client.listSegmentFiles(leader.getNodeId()).getFirst());
    long readNanos = Duration.ofMillis(200).toNanos();
    leader.getMachine().findProcess().setIoLatency(new Latency(readNanos, readNanos));
    var poll = client.startPoll(client.openReader(leader, 0), Duration.ZERO);
    cluster.runFor(Duration.ofMillis(20));
    client.appendBatches(1);

    LogReader.PartitionData data = cluster.waitForResult(poll).getFirst();
    assertThat(
            StoredBatch.parseBatches(client.getPartitionId(), data.batches())
                .getLast()
                .getEndOffset())
        .isEqualTo(data.endOffset());
  }

  @Test
  void scrubberRepairsFileWhoseBytesAreStillBuffered() throws IOException {
    ScenarioClient client = cluster.createTopic("small", 1).getFirst();
    client.appendBatches(1);
    cluster.runFor(CHECKPOINT_DURATION);
    SimulatedDisk disk = cluster.getDisk(1);
    String path = client.listSegmentFiles(1).getFirst();
    byte[] expectedBytes = disk.copyRange(path, 0, (int) disk.getFileSize(path));

    damageFile(disk, path);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(disk.copyRange(path, 0, expectedBytes.length)).isEqualTo(expectedBytes);
  }

  @Test
  void repairsClosedSegmentsAndKeepsAllMemberships() throws IOException {
    restartAfterDamage(
        cluster.getClient(0).listSegmentFiles(1).getFirst(),
        cluster.getClient(0).listSegmentFiles(2).getFirst());

    assertAllCopiesAreComplete();
    assertThat(listAllVoters()).isEqualTo(initialVoters);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"identity", "topology", "replicas/registry", "segments/inventory", "wal/head"})
  void restoresMetadataFileAndKeepsAllMemberships(String path) throws IOException {
    restartAfterDamage(path, path);

    assertAllCopiesAreComplete();
    assertThat(listAllVoters()).isEqualTo(initialVoters);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void replacesOnlyReplicasWhoseManifestsAreLost(int groupId) throws IOException {
    List<Member> lostMembers =
        List.of(
            ScenarioCluster.findReplica(cluster.getNode(1), 1).getMember(),
            ScenarioCluster.findReplica(cluster.getNode(2), groupId).getMember());

    restartAfterDamage("replicas/group-1.manifest", "replicas/group-" + groupId + ".manifest");
    cluster.runFor(ofSeconds(1));
    cluster.confirmDisks(cluster.listNodes());

    assertAllCopiesAreComplete();
    assertThat(initialVoters)
        .filteredOn(voter -> !listAllVoters().contains(voter))
        .containsExactlyInAnyOrderElementsOf(lostMembers);
  }

  /** The release of format version 1 renames this temporary file when it writes the registry. */
  @Test
  void distrustsRegistryCopyAfterEarlierReleaseHasWrittenRegistry() throws IOException {
    SimulatedNode node = cluster.getNode(1);
    long oldDirectoryId = node.findNode().getDirectoryId();
    node.getMachine().crashProcess();
    cluster.getDisk(1).delete("replicas/registry.tmp");
    damageFile(cluster.getDisk(1), "replicas/registry");

    cluster.startNode(node);

    assertThat(node.findNode().getDirectoryId()).isNotEqualTo(oldDirectoryId);
  }

  private void restartAfterDamage(String pathOnNode1, String pathOnNode2) throws IOException {
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    damageFile(cluster.getDisk(1), pathOnNode1);
    damageFile(cluster.getDisk(2), pathOnNode2);
    cluster.listNodes().forEach(cluster::startNode);
  }

  private void damageFile(SimulatedDisk disk, String path) throws IOException {
    long sizeBytes = disk.getSizeWithoutPadding(path);
    switch (damage) {
      case DELETION -> disk.delete(path);
      case TRUNCATION -> {
        try (DiskFile file = disk.open(path)) {
          file.truncate(sizeBytes / 2);
        }
      }
    }
  }

  /** Appends to both partitions, and reads them from each node while it can reach no other copy. */
  private void assertAllCopiesAreComplete() {
    cluster.waitForFullReplication();
    cluster.runFor(ofSeconds(2));
    for (int index = 0; index < 2; index++) {
      ScenarioClient client = cluster.getClient(index);
      client.appendBatches(3);
      for (SimulatedNode node : cluster.listNodes()) {
        cluster.transferLeadership(index + 1, node);
        frames.dropFrames(frame -> frame.lane() == Lane.BULK && frame.isAddressedTo(node));
        client.assertCompleteLog(() -> node);
        frames.stopDropping();
      }
    }
  }

  private AdminResponse.ProblemList listProblems() {
    return cluster.executeAdminRequest(
        new AdminRequest.ListProblems(), AdminResponse.ProblemList.class);
  }

  private List<Member> listAllVoters() {
    return Stream.of(0, 1, 2).flatMap(id -> cluster.listVoterMembers(id).stream()).toList();
  }

  private ActiveSegment findOpenSegment(int partitionIndex) {
    int groupId = partitionIndex + 1;
    return ScenarioCluster.getState(cluster.waitForLeader(groupId), groupId)
        .findPartition(cluster.getClient(partitionIndex).getPartitionId())
        .getActiveSegment();
  }

  private String findOpenSegmentPath(int nodeId, int partitionIndex) {
    long baseOffset = findOpenSegment(partitionIndex).getId().baseOffset();
    return cluster.getClient(partitionIndex).listSegmentFiles(nodeId).stream()
        .filter(path -> path.contains("-" + baseOffset + "-"))
        .findFirst()
        .orElseThrow();
  }
}
