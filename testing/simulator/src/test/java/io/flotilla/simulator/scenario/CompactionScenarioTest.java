package io.flotilla.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.runtime.Lane;
import io.flotilla.partition.CleaningStep;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.schema.Tag;
import io.flotilla.simulator.checker.KeyedLog;
import io.flotilla.simulator.checker.KeyedLog.KeyedRecord;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cleaner, on a topic of its own whose partition is in the source group. */
class CompactionScenarioTest extends RecoveryScenarioBase {
  private static final String NAME = "compacted";
  private static final int KEY_COUNT = 200;

  /** Three quarters of the reserve. */
  private static final long FULL_DISK_BYTES = 3 << 18;

  private final KeyedLog log = new KeyedLog();
  private ScenarioClient keyedClient;

  @BeforeEach
  void createCompactedTopic() {
    keyedClient = cluster.createTopic(NAME, 1).getFirst();
    moveTo(SOURCE);
    cluster.setTopicSettings(
        NAME,
        Map.of(
            "segment.ms",
            "500",
            "min.compaction.lag.ms",
            "0",
            "min.cleanable.dirty.ratio",
            "0",
            "delete.retention.ms",
            "1000"));
    cluster.runFor(ofMillis(500));
  }

  @Test
  void tombstoneStaysForItsRetentionAfterTheValueIsRemoved() {
    cluster.setTopicSettings(NAME, Map.of("delete.retention.ms", "20000"));
    appendRecord(1, 7);
    KeyedRecord tombstone = appendRecord(1, null);
    KeyedRecord last = appendRecord(2, 8);
    cluster.runFor(ofSeconds(30));

    startCompaction();
    waitForScan(scanned -> scanned.size() < 3);
    moveTo(DESTINATION);
    cluster.runFor(ofSeconds(12));
    assertThat(scanLog()).containsExactly(tombstone, last);

    waitForScan(KeyedLog::isClean);
    assertThat(scanLog()).containsExactly(last);
  }

  @Test
  void recordsStayForTheMinimumLag() {
    cluster.setTopicSettings(NAME, Map.of("min.compaction.lag.ms", "15000"));
    startCompaction();
    ProducedBatch first =
        KeyedLog.encodeBatch(
            keyedClient.getPartitionId(), List.of(log.addRecord(1, 7), log.addRecord(2, 7)));
    appendBatch(first);
    appendRecord(1, 8);
    cluster.runFor(ofSeconds(14));
    appendBatch(first);
    assertThat(scanLog()).hasSize(3);

    waitForScan(KeyedLog::isClean);

    assertThat(keyedClient.tryAppend(keyedClient.findLeader(), first).error())
        .isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(appendRecord(3, 9).offset()).isEqualTo(3);
  }

  @Test
  void passSurvivesPowerLossOfAllVoters() {
    appendRandomBatches(300);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    startCompaction();
    cluster.waitUntil(() -> getPartition(voters.getFirst()).findCleanerOutput() != null);

    cluster.restartAfterPowerLoss(voters);

    assertCleanOnEveryVoter(SOURCE);
  }

  @Test
  void checkpointDuringPassKeepsItsOutput() {
    appendRandomBatches(300);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode follower = voters.getLast();
    startCompaction();
    cluster.waitUntil(() -> getPartition(follower).findCleanerOutput() != null);
    cluster.isolateNode(follower);
    cluster.runFor(ofMillis(100));
    ActiveSegment.State output = getPartition(follower).findCleanerOutput();
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    cluster.restartAfterPowerLoss(List.of(follower));

    if (output != null) {
      assertThat(follower.findNode().getSegmentStore().getDurableLength(output.id()))
          .isEqualTo(output.sizeBytes());
    }
    cluster.getNetwork().heal();
    assertCleanOnEveryVoter(SOURCE);
  }

  @Test
  void cleanedSegmentsAreRepairedReplacedAndMoved() throws Exception {
    appendRandomBatches(300);
    startCompaction();
    assertCleanOnEveryVoter(SOURCE);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    OwnedPartition partition = getPartition(follower);
    assertThat(partition.listGaps()).isEmpty();
    assertThat(keyedClient.listSegmentFiles(follower.getNodeId()))
        .hasSameSizeAs(partition.getClosedSegments());
    String path =
        follower
            .findNode()
            .getSegmentStore()
            .findPath(partition.getClosedSegments().getFirst().id());
    follower.getMachine().crashProcess();
    cluster.getDisk(follower.getNodeId()).flipBit(path, SegmentStore.FILE_HEADER_BYTES + 30, 0);
    cluster.startNode(follower);

    cluster.waitUntil(
        () ->
            cluster.getEventCount("A segment is corrupt") > 0
                && follower.findNode().getSegmentStore().listPendingRepairs().isEmpty());
    cluster.waitForSuccess(
        cluster.submitReplacement(
            cluster.listVoters(SOURCE).getFirst(), cluster.addNodes(1).getFirst()));
    assertCleanOnEveryVoter(SOURCE);
    appendRandomBatches(100);
    moveTo(DESTINATION);
    assertCleanOnEveryVoter(DESTINATION);
  }

  @Test
  void fullDisksAreCleanedWhateverTheDirtyRatio() {
    cluster.setTopicSettings(NAME, Map.of("min.cleanable.dirty.ratio", "1"));
    startCompaction();
    appendRecord(1, 7);
    appendRecord(1, 8);
    waitForScan(KeyedLog::isClean);
    IntStream.range(0, 100).forEach(value -> appendRecord(2, value));
    cluster.runFor(ofSeconds(5));
    assertThat(scanLog()).hasSize(101);

    fillDisks();

    waitForScan(scanned -> scanned.size() < 50);
    enlargeDisks();
  }

  @Test
  void passThatFreesNoSpaceOnFullDisksIsReportedUntilItFinishes() {
    IntStream.range(0, 100).forEach(key -> appendRecord(key, 7));
    fillDisks();
    startCompaction();

    waitForStalls(List.of(NAME + ":0"));

    enlargeDisks();
    waitForStalls(List.of());
  }

  @Test
  void passWaitsForMemberThatIsBehind() {
    appendRandomBatches(300);
    cluster.runFor(ofSeconds(3));
    PeerFrames frames = dropEntriesFor(findFollower());
    appendRandomBatches(1);
    cluster.runFor(ofSeconds(3));
    startCompaction();

    waitForStalls(List.of(NAME + ":0"));

    assertThat(scanLog()).hasSize((int) log.getEndOffset());
    frames.stopDropping();
    assertCleanOnEveryVoter(SOURCE);
    waitForStalls(List.of());
  }

  @Test
  void replacementThatHasWaitedConfirmsThePolicyAgain() {
    appendBatch(
        KeyedLog.encodeBatch(
            keyedClient.getPartitionId(), List.of(log.addRecord(1, 7), log.addRecord(1, 8))));
    cluster.runFor(ofSeconds(3));
    SimulatedNode leader = keyedClient.findLeader();
    SimulatedNode follower = findFollower();
    byte[] writeTag =
        ByteBuffer.allocate(Integer.BYTES)
            .putInt(CleaningStep.Write.class.getAnnotation(Tag.class).value())
            .array();
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(
        frame ->
            frame.isAddressedTo(follower)
                && new String(frame.bytes(), ISO_8859_1)
                    .contains(new String(writeTag, ISO_8859_1)));
    startCompaction();
    cluster.waitUntil(() -> getPartition(leader).findCleanerOutput() != null);
    cluster.runFor(ofSeconds(1));

    cluster.setTopicSettings(NAME, Map.of("cleanup.policy", "delete"));
    frames.stopDropping();
    cluster.runFor(ofSeconds(5));

    assertThat(scanLog()).hasSize(2);
  }

  @Test
  void fullVoterKeepsReplacedSegmentsWhileItsReserveHasRoom() {
    appendRandomBatches(300);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    SimulatedNode follower = findFollower();
    List<String> expectedFiles = keyedClient.listSegmentFiles(follower.getNodeId());
    follower.setAvailableBytes(FULL_DISK_BYTES);
    PeerFrames frames = dropEntriesFor(follower);
    startCompaction();

    waitForScan(KeyedLog::isClean);
    cluster.runFor(ofSeconds(10));

    assertThat(keyedClient.listSegmentFiles(follower.getNodeId())).isEqualTo(expectedFiles);
    frames.stopDropping();
    enlargeDisks();
  }

  @Test
  void rebuiltNodeDeletesReplacedSegmentsToMakeRoom() {
    appendRandomBatches(300);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    SimulatedNode follower = findFollower();
    int nodeId = follower.getNodeId();
    List<String> formerFiles = keyedClient.listSegmentFiles(nodeId);
    cluster.setAdminNode(keyedClient.findLeader());
    follower.getMachine().losePower();
    cluster.getDisk(nodeId).listAllFiles().stream()
        .filter(path -> path.startsWith("wal/"))
        .forEach(cluster.getDisk(nodeId)::loseFile);
    startCompaction();
    waitForScan(KeyedLog::isClean);
    follower.setAvailableBytes(FULL_DISK_BYTES);
    // The successors cannot be copied, so no promotion releases the segments.
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(frame -> frame.hasEndpoint("capture-snapshot"));

    cluster.startNode(follower);

    cluster.waitUntil(() -> !keyedClient.listSegmentFiles(nodeId).contains(formerFiles.getFirst()));
    frames.stopDropping();
    enlargeDisks();
    assertCleanOnEveryVoter(SOURCE);
  }

  @Test
  void ageMarksOfCleanedSegmentsAreMerged() {
    startCompaction();
    for (int value = 0; value < 60; value++) {
      appendRecord(1, value);
      cluster.runFor(ofSeconds(1));
    }

    assertThat(getPartition(keyedClient.findLeader()).getAges().marks()).hasSizeLessThan(10);
  }

  private SimulatedNode findFollower() {
    List<SimulatedNode> voters = new ArrayList<>(cluster.listVoters(SOURCE));
    voters.remove(keyedClient.findLeader());
    return voters.getLast();
  }

  /** Heartbeats still arrive. */
  private PeerFrames dropEntriesFor(SimulatedNode node) {
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(frame -> frame.isAddressedTo(node) && frame.lane() == Lane.REPLICATION);
    return frames;
  }

  private void enlargeDisks() {
    cluster
        .listNodes()
        .forEach(node -> cluster.getDisk(node.getNodeId()).setCapacityBytes(1L << 40));
  }

  private void fillDisks() {
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    for (SimulatedNode voter : cluster.listVoters(SOURCE)) {
      voter.setAvailableBytes(FULL_DISK_BYTES);
    }
    cluster.runFor(ofSeconds(2));
  }

  private void waitForStalls(List<String> expected) {
    Supplier<List<String>> listStalledPartitions =
        () ->
            cluster
                .executeAdminRequest(
                    new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
                .problems()
                .stream()
                .filter(problem -> problem.kind() == AdminResponse.ProblemKind.COMPACTION_STALLED)
                .flatMap(problem -> problem.partitions().stream())
                .toList();
    for (int attempt = 0;
        attempt < 30 && !listStalledPartitions.get().equals(expected);
        attempt++) {
      cluster.runFor(ofSeconds(1));
    }
    assertThat(listStalledPartitions.get()).isEqualTo(expected);
  }

  @Test
  void recoveryDuringPassKeepsLatestValues() {
    appendRandomBatches(300);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    startCompaction();
    cluster.waitUntil(() -> getPartition(voters.getLast()).findCleanerOutput() != null);
    crashNodes(voters.subList(0, 2));

    recoverGroups(SOURCE);
    resumePartitions();

    waitForScan(KeyedLog::isClean);
  }

  @Test
  void ageLimitRemovesOldKeyFromMergedSegment() {
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(
            NAME, 10_000L, null, Map.of("cleanup.policy", "compact,delete")),
        AdminResponse.TopicDescription.class);
    appendRecord(1, 7);
    for (int value = 0; value < 20; value++) {
      appendRecord(2, value);
      cluster.runFor(ofSeconds(1));
    }

    LogService.Offsets offsets = keyedClient.getOffsets(keyedClient.findLeader());
    assertThat(offsets.startOffset()).isBetween(1L, 12L);
    assertThat(readRecords(keyedClient.findLeader(), offsets.startOffset()))
        .extracting(KeyedRecord::key)
        .containsOnly((byte) 2);
  }

  @Test
  void epochEndsAtFirstRemainingRecordOfLaterEpoch() {
    appendRecord(1, 7);
    int firstEpoch = keyedClient.getOffsets(keyedClient.findLeader()).route().leaderEpoch();
    cluster.transferLeadership(SOURCE, cluster.listVoters(SOURCE).getLast());
    IntStream.range(0, 40).forEach(value -> appendRecord(2, value));
    startCompaction();
    waitForScan(KeyedLog::isClean);

    var result = new CompletableFuture<LogService.Offsets>();
    ScenarioClient.sendRequest(
        keyedClient.findLeader(),
        service ->
            service.findEpochEnd(
                keyedClient.getPartitionId(),
                LogService.ANY_LEADER_EPOCH,
                firstEpoch,
                result::complete));

    assertThat(cluster.waitForResult(result).endOffset()).isEqualTo(40);
  }

  private void startCompaction() {
    cluster.setTopicSettings(NAME, Map.of("cleanup.policy", "compact"));
  }

  private void moveTo(int groupId) {
    if (keyedClient.getOffsets(keyedClient.findLeader()).route().groupId() != groupId) {
      cluster.waitForSuccess(
          cluster.submitOperation(new OperationSpec.Move(List.of(NAME), groupId)));
    }
  }

  private OwnedPartition getPartition(SimulatedNode node) {
    return ScenarioCluster.getState(node, SOURCE).findPartition(keyedClient.getPartitionId());
  }

  private KeyedRecord appendRecord(int key, Integer value) {
    KeyedRecord record = log.addRecord(key, value);
    appendBatch(KeyedLog.encodeBatch(keyedClient.getPartitionId(), List.of(record)));
    return record;
  }

  private void appendRandomBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      appendBatch(
          log.createBatch(
              keyedClient.getPartitionId(), KEY_COUNT, cluster.getSimulation().getRandom()));
    }
  }

  private void appendBatch(ProducedBatch batch) {
    assertThat(cluster.waitForResult(keyedClient.sendWithRetries(batch)).baseOffset())
        .isEqualTo(batch.baseSequence());
  }

  private List<KeyedRecord> readRecords(SimulatedNode leader, long startOffset) {
    List<KeyedRecord> records = new ArrayList<>();
    for (long offset = startOffset;
        offset < log.getEndOffset();
        offset = records.getLast().offset() + 1) {
      LogReader.PartitionData data = keyedClient.readBatches(leader, offset);
      assertThat(data.error()).isEqualTo(LogError.NONE);
      List<KeyedRecord> parsed = log.parseRecords(data.batches(), offset);
      assertThat(parsed).isNotEmpty();
      records.addAll(parsed);
    }
    return records;
  }

  private List<KeyedRecord> scanLog() {
    List<KeyedRecord> scanned = readRecords(keyedClient.findLeader(), 0);
    log.checkScan(scanned, log.getEndOffset(), /* timely= */ true);
    return scanned;
  }

  private void waitForScan(Predicate<List<KeyedRecord>> condition) {
    for (int attempt = 0; attempt < 60 && !condition.test(scanLog()); attempt++) {
      cluster.runFor(ofSeconds(1));
    }
    assertThat(condition).accepts(scanLog());
  }

  private void assertCleanOnEveryVoter(int groupId) {
    cluster.waitForFullReplication();
    waitForScan(KeyedLog::isClean);
    List<KeyedRecord> expected = scanLog();
    for (SimulatedNode voter : cluster.listVoters(groupId)) {
      cluster.transferLeadership(groupId, voter);
      assertThat(readRecords(voter, 0)).isEqualTo(expected);
    }
  }
}
