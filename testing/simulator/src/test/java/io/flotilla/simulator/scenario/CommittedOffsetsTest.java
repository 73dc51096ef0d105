package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioConsumers.NO_MEMBER;
import static io.flotilla.simulator.scenario.ScenarioConsumers.createCommit;
import static io.flotilla.simulator.scenario.ScenarioConsumers.createFetch;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Route;
import io.flotilla.coordinator.CoordinatorLimits;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioConsumers.Target;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The durability, linearizability and size of committed offsets. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.flotilla.simulator.scenario.ScenarioBase#listSeeds")
final class CommittedOffsetsTest {
  @Parameter long seed;
  private ScenarioCluster cluster;
  private ScenarioConsumers consumers;

  @BeforeEach
  void createCluster() {
    cluster = ScenarioCluster.createWithTopic(seed, 6, 2);
    consumers = new ScenarioConsumers(cluster);
  }

  @Test
  void offsetSurvivesDeletionOfItsDataGroupAndPowerLoss() {
    consumers.commitOffset(17);
    if (consumers.getRoute().groupId() == 1) {
      cluster.waitForSuccess(submitMove());
    }
    List<Integer> nodeIds = cluster.listVoterNodeIds(2);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(1, nodeIds)));

    assertThat(consumers.getRoute().groupId()).isEqualTo(1);
    assertThat(consumers.fetchOffset()).isEqualTo(17);
    consumers.commitOffset(18);
    cluster.restartAfterPowerLoss(cluster.listVoters(1));
    assertThat(consumers.fetchOffset()).isEqualTo(18);
  }

  @Test
  void concurrentCommitsAndFaultsLoseNoAcknowledgedOffset() {
    var random = new SplittableRandom(seed);
    long minOffset = 0;
    consumers.commitOffset(minOffset);
    for (long offset = 1; offset <= 24; offset++) {
      long moveId = offset % 4 == 0 ? submitMove() : -1;
      cluster.runFor(ofMillis(random.nextInt(30)));
      Target target = consumers.findCoordinator();
      var commit = target.startCall(consumers.createCommit(NO_MEMBER, -1, offset));
      cluster.runFor(ofMillis(random.nextInt(30)));
      if (random.nextBoolean()) {
        cluster.restartAfterPowerLoss(List.of(target.node()));
      } else {
        cluster.waitForResult(commit);
      }
      minOffset = commit.getNow(null) == GroupError.NONE ? offset : minOffset;

      long fetchedOffset = consumers.fetchOffset();
      assertThat(fetchedOffset).isBetween(minOffset, offset);
      minOffset = fetchedOffset;
      if (moveId >= 0) {
        cluster.waitForSuccess(moveId);
      }
    }
  }

  @Test
  void deposedCoordinatorNeitherReadsNorCommits() {
    Target deposed = deposeCoordinator();
    var fetch = deposed.startCall(createFetch());
    var commit = deposed.startCall(consumers.createCommit(NO_MEMBER, -1, 1));
    deposed.node().getMachine().findProcess().resume();

    assertThat(cluster.waitForResult(fetch).error()).isEqualTo(GroupError.NOT_COORDINATOR);
    assertThat(cluster.waitForResult(commit)).isEqualTo(GroupError.NOT_COORDINATOR);
    assertThat(consumers.fetchOffset()).isEqualTo(2);
  }

  /** A concurrent commit shares the fetch's flush, whose failed append then fails both. */
  @Test
  void deposedCoordinatorRefusesFetchWithoutConcurrentCommit() {
    Target deposed = deposeCoordinator();
    var fetch = deposed.startCall(createFetch());
    deposed.node().getMachine().findProcess().resume();

    assertThat(cluster.waitForResult(fetch).error()).isEqualTo(GroupError.NOT_COORDINATOR);
  }

  @Test
  void coordinatorWithStaleViewDoesNotConfuseRecreatedTopicWithPredecessor() {
    int otherGroupId = 3 - moveCoordinatorAwayFromCatalog();
    cluster.createTopic("orders", 1);
    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.Move(List.of("orders:0"), otherGroupId)));
    assertThat(consumers.commitNamedOffset("orders", 60)).isEqualTo(GroupError.NONE);
    isolateCoordinatorGroup();
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic("orders", null), AdminResponse.TopicDeleted.class);
    // Only the partition in the reachable group gets a leader, so the request is not answered.
    SimulatedNode catalogLeader = cluster.waitForLeader(Topology.CATALOG_GROUP_ID);
    var creation = new AdminRequest.CreateTopics("successor", List.of("orders"), 2);
    catalogLeader
        .getMachine()
        .findProcess()
        .execute(() -> catalogLeader.findNode().getAdminClient().execute(creation, _ -> {}));
    cluster.waitUntil(
        () -> catalogLeader.findNode().getClusterView().getTopics().containsKey("orders"));

    assertThat(consumers.fetchNamedOffset("orders"))
        .isEqualTo(GroupResult.createFailure(GroupError.COORDINATOR_LOAD_IN_PROGRESS));
    assertThat(consumers.fetchAllNamedOffsets().error())
        .isEqualTo(GroupError.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(consumers.commitNamedOffset("orders", 80))
        .isEqualTo(GroupError.COORDINATOR_LOAD_IN_PROGRESS);

    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(3));
    assertThat(consumers.fetchNamedOffset("orders").value()).isEmpty();
    assertThat(consumers.commitNamedOffset("orders", 80)).isEqualTo(GroupError.NONE);
    assertThat(consumers.fetchAllNamedOffsets().value()).containsExactly(80L);
  }

  @Test
  void offsetsAreCommittedAndFetchedWithoutCatalogOrDelay() {
    moveCoordinatorAwayFromCatalog();
    isolateCoordinatorGroup();
    String topicName = ScenarioCluster.TOPIC_NAME;

    Duration duration =
        cluster.measureDuration(
            () -> {
              assertThat(consumers.commitNamedOffset(topicName, 7)).isEqualTo(GroupError.NONE);
              assertThat(consumers.fetchNamedOffset(topicName).value()).containsExactly(7L);
              assertThat(consumers.fetchAllNamedOffsets().value()).containsExactly(7L);
            });

    assertThat(duration).isLessThan(ofMillis(20));
  }

  @Test
  void entryOfCoordinatorThatMissedAnotherEntryIsVoid() {
    Target outdated = consumers.startCoordinator(CoordinatorLimits.DEFAULT);
    assertThat(consumers.callTarget(outdated, createFetch()).value()).isEmpty();
    consumers.commitOffset(2);

    assertThat(consumers.callTarget(outdated, consumers.createCommit(NO_MEMBER, -1, 1)))
        .isEqualTo(GroupError.NOT_COORDINATOR);
    assertThat(consumers.fetchOffset()).isEqualTo(2);
  }

  @Test
  void compactionBoundsLogAndKeepsOldState() {
    consumers.commitOffset(5);
    List<MemberIdentity> members = consumers.formGroup("worker");
    MemberIdentity leader = members.getFirst();
    Map<PartitionKey, CommittedOffset> offsets = Map.of();
    // 5 MiB of commits, with a move while the log is being compacted and trimmed.
    for (int round = 0; round < 320; round++) {
      offsets = createOffsets(/* count= */ 4, round, "x".repeat(4096));
      assertThat(consumers.executeCommand(createCommit(leader, 1, offsets)))
          .isEqualTo(GroupError.NONE);
      if (round == 150) {
        var _ = submitMove();
      }
      assertThat(consumers.renewSession(members.getLast(), 1)).isEqualTo(GroupError.NONE);
    }
    cluster.runFor(ofSeconds(1));
    Route route = consumers.getRoute();
    OwnedPartition partition =
        ScenarioCluster.getState(consumers.findCoordinator().node(), route.groupId())
            .findPartition(route.partitionId());
    assertThat(partition.getLocalBytes() + partition.getRemoteBytes()).isLessThan(5 << 19);

    cluster.restartAfterPowerLoss(cluster.listVoters(route.groupId()));
    assertThat(consumers.fetchOffsets()).hasSize(5).containsAllEntriesOf(offsets);
    assertThat(consumers.fetchOffset()).isEqualTo(5);
    assertThat(consumers.syncGroup(leader, 1, "", List.of()).value().assignment())
        .asString()
        .isEqualTo("first-0");
  }

  @Test
  void fullPartitionRefusesNewOffsetsAndAcceptsUpdates() {
    Target target =
        consumers.startCoordinator(new CoordinatorLimits(2048, 1 << 20, ofDays(1), ofDays(1)));

    assertThat(consumers.callTarget(target, createCommit(NO_MEMBER, -1, createOffsets(8, 1, ""))))
        .isEqualTo(GroupError.NONE);
    assertThat(consumers.callTarget(target, createCommit(NO_MEMBER, -1, createOffsets(9, 2, ""))))
        .isEqualTo(GroupError.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(consumers.fetchOffsets()).isEqualTo(createOffsets(8, 2, ""));
    assertThat(consumers.callTarget(target, createCommit(NO_MEMBER, -1, createOffsets(8, 3, ""))))
        .isEqualTo(GroupError.NONE);
    assertThat(consumers.fetchOffsets()).isEqualTo(createOffsets(8, 3, ""));
  }

  @Test
  void offsetsOfDeletedTopicAndOfIdleGroupExpire() {
    var offsets = createOffsets(1, 1, "");
    offsets.put(new PartitionKey(new UUID(1, 1), 0), new CommittedOffset(1, -1, ""));
    consumers.executeCommand(createCommit(NO_MEMBER, -1, offsets));
    consumers.startCoordinator(createLimits(ofSeconds(5)));

    cluster.runFor(ofSeconds(3));
    assertThat(consumers.fetchOffsets()).isEqualTo(createOffsets(1, 1, ""));
    cluster.runFor(ofSeconds(4));
    assertThat(consumers.describeGroup().error()).isEqualTo(GroupError.GROUP_ID_NOT_FOUND);
  }

  @Test
  void wallClockThatJumpsForwardDeletesNoOffset() {
    consumers.commitOffset(17);
    Target target = consumers.startCoordinator(createLimits(ofDays(30)));

    target.node().getMachine().findProcess().shiftWallClock(ofDays(40).toMillis());
    cluster.runFor(ofSeconds(5));

    assertThat(consumers.fetchOffsets()).hasSize(1);
  }

  @Test
  void wallClockThatIsBehindDuringCommitDeletesNoOffset() {
    SimulatedProcess process = consumers.findCoordinator().node().getMachine().findProcess();
    process.shiftWallClock(-ofDays(40).toMillis());
    consumers.commitOffset(17);
    process.shiftWallClock(ofDays(40).toMillis());

    consumers.startCoordinator(createLimits(ofDays(30)));
    cluster.runFor(ofSeconds(5));

    assertThat(consumers.fetchOffsets()).hasSize(1);
  }

  @Test
  void partitionStoresHundredsOfGroupsWithThousandsOfOffsets() {
    var offsets = createOffsets(/* count= */ 4000, 1, "");

    for (int index = 0; index < 250; index++) {
      assertThat(commitGroup(consumers.findCoordinator(), index, offsets))
          .as("groupIndex=%d", index)
          .isEqualTo(GroupError.NONE);
    }

    cluster.restartAfterPowerLoss(List.of(consumers.findCoordinator().node()));
    assertThat(fetchGroup(0)).isEqualTo(offsets);
    cluster.runFor(ofSeconds(3));
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
                .problems())
        .filteredOn(problem -> problem.kind() == AdminResponse.ProblemKind.CONSUMER_GROUP_LIMIT)
        .flatExtracting(AdminResponse.Problem::partitions)
        .containsExactly(OffsetsTopic.NAME + ":" + ScenarioConsumers.getPartitionIndex());
  }

  @Test
  void idleTimeSurvivesChangeOfCoordinatorAndRestartsAtCommit() {
    consumers.commitOffset(17);
    assertThat(commitGroup(consumers.findCoordinator(), 0, createOffsets(1, 1, "")))
        .isEqualTo(GroupError.NONE);
    Target first = consumers.startCoordinator(createLimits(ofSeconds(20)));
    cluster.runFor(ofSeconds(15));
    cluster.restartAfterPowerLoss(List.of(first.node()));
    cluster.runFor(ofSeconds(15));

    consumers.commitOffset(17);
    assertThat(fetchGroup(0)).hasSize(1);
    consumers.startCoordinator(createLimits(ofSeconds(20)));
    cluster.runFor(ofSeconds(12));

    assertThat(fetchGroup(0)).isEmpty();
    assertThat(consumers.fetchOffset()).isEqualTo(17);
  }

  @Test
  void nearlyFullPartitionKeepsUnusedGroups() {
    var offsets = createOffsets(1, 1, "");
    // Ten groups fill 94% of the limit.
    Target target =
        consumers.startCoordinator(
            new CoordinatorLimits(12_200, 1 << 20, ofDays(30), ofSeconds(1)));
    for (int index = 0; index < 10; index++) {
      assertThat(commitGroup(target, index, offsets)).isEqualTo(GroupError.NONE);
    }
    cluster.runFor(ofSeconds(8));
    assertThat(commitGroup(target, 10, offsets)).isEqualTo(GroupError.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(commitGroup(target, 0, offsets)).isEqualTo(GroupError.NONE);

    cluster.runFor(ofSeconds(5));

    assertThat(IntStream.range(0, 10).filter(index -> fetchGroup(index).isEmpty())).isEmpty();
    assertThat(commitGroup(target, 10, offsets)).isEqualTo(GroupError.INVALID_COMMIT_OFFSET_SIZE);
  }

  @Test
  void formerCoordinatorStillListsItsGroupsForTwoSeconds() {
    consumers.commitOffset(17);
    Target former = consumers.findCoordinator();
    var listing = createListing(/* duplicatesAllowed= */ false);
    assertThat(consumers.callTarget(former, listing).value()).hasSize(1);

    submitMove();
    cluster.waitUntil(() -> consumers.getRoute().leaderNodeId() != former.node().getNodeId());
    cluster.runFor(ofMillis(500));
    assertThat(consumers.callTarget(former, listing).value()).hasSize(1);

    cluster.runFor(ofSeconds(2));
    assertThat(consumers.callTarget(former, listing).value()).isEmpty();
    assertThat(consumers.callTarget(consumers.findCoordinator(), listing).value()).hasSize(1);
  }

  @Test
  void nodeListsGroupsOfNodesThatClientMayNotKnow() {
    consumers.commitOffset(17);
    int coordinatorId = consumers.findCoordinator().node().getNodeId();
    List<SimulatedNode> otherNodes =
        cluster.listNodes().stream().filter(node -> node.getNodeId() != coordinatorId).toList();
    var other = new Target(otherNodes.getLast());
    cluster.runFor(ofSeconds(3));
    ScenarioConsumers.Call<GroupResult<List<GroupSummary>>> listing =
        (service, callback) -> service.listGroups(false, id -> id == coordinatorId, callback);

    assertThat(consumers.callTarget(other, createListing(false)).value()).isEmpty();
    assertThat(consumers.callTarget(other, listing).value()).hasSize(1);
  }

  @Test
  void formerCoordinatorListsItsGroupsForOneMinuteIfDuplicatesAreAllowed() {
    consumers.commitOffset(17);
    Target former = consumers.findCoordinator();
    var listing = createListing(/* duplicatesAllowed= */ true);

    submitMove();
    cluster.waitUntil(() -> consumers.getRoute().leaderNodeId() != former.node().getNodeId());
    cluster.runFor(ofSeconds(55));
    assertThat(consumers.callTarget(former, listing).value()).hasSize(1);

    cluster.runFor(ofSeconds(10));
    assertThat(consumers.callTarget(former, listing).value()).isEmpty();
  }

  @Test
  void formerCoordinatorListsItsGroupsWithoutLinkToItsSuccessor() {
    consumers.commitOffset(17);
    Target former = consumers.findCoordinator();
    var listing = createListing(/* duplicatesAllowed= */ true);
    cluster.waitForSuccess(submitMove());
    cluster.runFor(ofSeconds(8));

    cluster
        .getNetwork()
        .partition(
            List.of(former.node().getMachine().getAddress()),
            List.of(consumers.findCoordinator().node().getMachine().getAddress()));
    assertThat(consumers.callTarget(former, listing).value()).hasSize(1);

    cluster.isolateNode(former.node());
    assertThat(consumers.callTarget(former, listing).error())
        .isEqualTo(GroupError.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void restartedCoordinatorStillListsItsGroupsForThirtySeconds() {
    consumers.commitOffset(17);
    SimulatedNode node = consumers.findCoordinator().node();
    cluster.waitForSuccess(submitMove());
    cluster.restartAfterPowerLoss(List.of(node));
    cluster.runFor(ofSeconds(10));
    var restarted = new Target(node);

    assertThat(consumers.callTarget(restarted, createListing(false)).value()).isEmpty();
    assertThat(consumers.callTarget(restarted, createListing(true)).value()).hasSize(1);
    cluster.runFor(ofSeconds(25));
    assertThat(consumers.callTarget(restarted, createListing(true)).value()).isEmpty();
  }

  private static ScenarioConsumers.Call<GroupResult<List<GroupSummary>>> createListing(
      boolean duplicatesAllowed) {
    return (service, callback) -> service.listGroups(duplicatesAllowed, _ -> false, callback);
  }

  @Test
  void adminApiHidesOffsetsTopic() {
    assertThat(
            cluster
                .executeAdminRequest(new AdminRequest.ListTopics(), AdminResponse.TopicList.class)
                .topics())
        .extracting(AdminResponse.TopicSummary::name)
        .containsExactly(ScenarioCluster.TOPIC_NAME);
  }

  @Test
  void offsetsTopicCannotBeCreatedWithAnotherLayout() {
    ScenarioCluster newCluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    var request = new AdminRequest.CreateTopics("request", List.of(OffsetsTopic.NAME), 1);

    assertThat(newCluster.executeAdminRequest(request, AdminResponse.Failure.class).message())
        .isEqualTo(OffsetsTopic.READ_ONLY_MESSAGE);
  }

  private static CoordinatorLimits createLimits(Duration retention) {
    return new CoordinatorLimits(1 << 20, 1 << 20, retention, ofSeconds(1));
  }

  /** Returns the ID of another group in the same partition of the offsets topic. */
  private static String getGroupId(int groupIndex) {
    return Stream.iterate(0, suffix -> suffix + 1)
        .map(suffix -> "group-" + groupIndex + "-" + suffix)
        .filter(
            groupId ->
                OffsetsTopic.getPartitionIndex(groupId) == ScenarioConsumers.getPartitionIndex())
        .findFirst()
        .orElseThrow();
  }

  private GroupError commitGroup(
      Target target, int groupIndex, Map<PartitionKey, CommittedOffset> offsets) {
    return consumers.callTarget(
        target,
        (service, callback) ->
            service.commitOffsets(getGroupId(groupIndex), NO_MEMBER, -1, offsets, callback));
  }

  private Map<PartitionKey, CommittedOffset> fetchGroup(int groupIndex) {
    GroupResult<Map<PartitionKey, CommittedOffset>> result =
        consumers.callCoordinator(
            (service, callback) -> service.fetchOffsets(getGroupId(groupIndex), null, callback));
    return result.value();
  }

  /** Returns offsets for the partition indexes from 1 to {@code count}. */
  private Map<PartitionKey, CommittedOffset> createOffsets(
      int count, long offset, String metadata) {
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    for (int index = 1; index <= count; index++) {
      offsets.put(
          new PartitionKey(consumers.getPartitionKey().topicId(), index),
          new CommittedOffset(offset, -1, metadata));
    }
    return offsets;
  }

  /** Returns the data group that then stores the consumer group. */
  private int moveCoordinatorAwayFromCatalog() {
    if (consumers.getRoute().groupId() != cluster.findGroupWithoutCatalogMajority()) {
      cluster.waitForSuccess(submitMove());
    }
    return consumers.getRoute().groupId();
  }

  /** Cuts the nodes of that data group off from the others, which then get the admin requests. */
  private void isolateCoordinatorGroup() {
    List<SimulatedNode> voters = cluster.listVoters(consumers.getRoute().groupId());
    List<SimulatedNode> others =
        cluster.listNodes().stream().filter(node -> !voters.contains(node)).toList();
    cluster.getNetwork().partition(listAddresses(voters), listAddresses(others));
    cluster.setAdminNode(others.getFirst());
    cluster.runFor(ofSeconds(3));
  }

  private static List<String> listAddresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.getMachine().getAddress()).toList();
  }

  /** Moves the partition that stores the consumer group to the other data group. */
  private long submitMove() {
    return cluster.submitOperation(
        new OperationSpec.Move(
            List.of(OffsetsTopic.NAME + ":" + ScenarioConsumers.getPartitionIndex()),
            3 - consumers.getRoute().groupId()));
  }

  /** Returns a paused, isolated coordinator that has offset 1, while its successor has offset 2. */
  private Target deposeCoordinator() {
    consumers.commitOffset(1);
    Target deposed = consumers.findCoordinator();
    cluster.isolateNode(deposed.node());
    deposed.node().getMachine().findProcess().pause();
    cluster.waitUntil(() -> !consumers.findCoordinator().node().equals(deposed.node()));
    consumers.commitOffset(2);
    return deposed;
  }
}
