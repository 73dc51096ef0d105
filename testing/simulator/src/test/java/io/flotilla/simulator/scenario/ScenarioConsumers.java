package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioConsumers.NO_MEMBER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.OffsetService;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import io.flotilla.coordinator.Coordinator;
import io.flotilla.coordinator.CoordinatorContext;
import io.flotilla.coordinator.CoordinatorLimits;
import io.flotilla.node.Node;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends the requests of one consumer group to the coordinators of a {@link ScenarioCluster}. */
final class ScenarioConsumers {
  static final String GROUP_ID = "settlement";
  static final MemberIdentity NO_MEMBER = new MemberIdentity("", null);
  static final int SESSION_TIMEOUT_MILLIS = 10_000;
  static final int REBALANCE_TIMEOUT_MILLIS = 4000;

  private static final int MAX_ATTEMPT_COUNT = 200;

  /** A request, as a function of the coordinator and the callback. */
  interface Call<R> extends BiConsumer<ConsumerGroupService, Consumer<R>> {}

  /** A coordinator and the node on whose thread it runs. */
  record Target(SimulatedNode node, ConsumerGroupService service) {
    Target(SimulatedNode node) {
      this(node, node.findNode().getConsumerGroups());
    }

    <R> CompletableFuture<R> startCall(Call<R> call) {
      CompletableFuture<R> result = new CompletableFuture<>();
      node.getMachine()
          .findProcess()
          .getScheduler()
          .execute(() -> call.accept(service, result::complete));
      return result;
    }
  }

  private record MonotonicClock(Scheduler scheduler) implements AgeClock {
    @Override
    public long getStartMillis() {
      return NANOSECONDS.toMillis(scheduler.getNanoTime());
    }

    @Override
    public long getElapsedMillis(long startMillis) {
      return getStartMillis() - startMillis;
    }
  }

  private final ScenarioCluster cluster;
  private final int partitionId;
  private final PartitionKey partitionKey;

  ScenarioConsumers(ScenarioCluster cluster) {
    this.cluster = cluster;
    this.<Boolean>callTarget(
        new Target(cluster.getNode(1)),
        (service, callback) -> service.createOffsetsTopic(() -> callback.accept(true)));
    cluster.runFor(ofMillis(500));
    ClusterView view = cluster.getNode(1).findNode().getClusterView();
    partitionId = view.getTopics().get(OffsetsTopic.NAME).partitionIds()[getPartitionIndex()];
    partitionKey = new PartitionKey(view.getTopics().get(ScenarioCluster.TOPIC_NAME).topicId(), 0);
  }

  static int getPartitionIndex() {
    return OffsetsTopic.getPartitionIndex(GROUP_ID);
  }

  PartitionKey getPartitionKey() {
    return partitionKey;
  }

  /** Returns the newest route that a running node has for the partition that stores the group. */
  Route getRoute() {
    return cluster.listNodes().stream()
        .map(SimulatedNode::findNode)
        .filter(Objects::nonNull)
        .map(node -> node.getClusterView().findRoute(partitionId))
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(Route::leaderEpoch))
        .orElseThrow();
  }

  Target findCoordinator() {
    return new Target(cluster.waitForLeader(getRoute().groupId()));
  }

  /** Starts a second coordinator on the same node, which competes for the same log. */
  Target startCoordinator(CoordinatorLimits limits) {
    SimulatedNode host = findCoordinator().node();
    Node node = host.findNode();
    var runtime = host.getMachine().findProcess();
    var context =
        new CoordinatorContext(
            host.getNodeId(),
            runtime.getScheduler(),
            new MonotonicClock(runtime.getScheduler()),
            runtime.getRandom(),
            node.getLogService(),
            /* trimmer= */ (_, _) -> {},
            node.getTopicService(),
            node::getClusterView,
            () -> FormatVersion.LATEST,
            limits);
    return new Target(host, Coordinator.start(context));
  }

  <R> R callTarget(Target target, Call<R> call) {
    return cluster.waitForResult(target.startCall(call));
  }

  /** Repeats {@code call} while it gets NOT_COORDINATOR, as a client does. */
  <T> GroupResult<T> callCoordinator(Call<GroupResult<T>> call) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      GroupResult<T> result = callTarget(findCoordinator(), call);
      if (result.error() != GroupError.NOT_COORDINATOR) {
        return result;
      }
      cluster.runFor(ofMillis(50));
    }
    throw new AssertionError("No coordinator: attemptCount=" + MAX_ATTEMPT_COUNT);
  }

  GroupError executeCommand(Call<GroupError> command) {
    return this.<Boolean>callCoordinator(
            (service, callback) ->
                command.accept(service, error -> callback.accept(new GroupResult<>(error, true))))
        .error();
  }

  Call<GroupError> createCommit(MemberIdentity member, int generation, long offset) {
    return createCommit(
        member, generation, Map.of(partitionKey, new CommittedOffset(offset, -1, "")));
  }

  static Call<GroupError> createCommit(
      MemberIdentity member, int generation, Map<PartitionKey, CommittedOffset> offsets) {
    return (service, callback) ->
        service.commitOffsets(GROUP_ID, member, generation, offsets, callback);
  }

  static Call<GroupResult<Map<PartitionKey, CommittedOffset>>> createFetch() {
    return (service, callback) -> service.fetchOffsets(GROUP_ID, null, callback);
  }

  void commitOffset(long offset) {
    assertThat(executeCommand(createCommit(NO_MEMBER, -1, offset))).isEqualTo(GroupError.NONE);
  }

  /** Commits for partition 0 of the topic that has {@code topicName}, as a Kafka client does. */
  GroupError commitNamedOffset(String topicName, long offset) {
    var partition = new PartitionName(topicName, 0);
    var offsets = Map.of(partition, new CommittedOffset(offset, -1, ""));
    GroupResult<Map<PartitionName, GroupError>> result =
        callCoordinator(
            (_, callback) ->
                createOffsetService().commitOffsets(GROUP_ID, NO_MEMBER, -1, offsets, callback));
    return result.value() == null
        ? result.error()
        : result.value().getOrDefault(partition, GroupError.NONE);
  }

  GroupResult<List<Long>> fetchNamedOffset(String topicName) {
    var partitions = List.of(new PartitionName(topicName, 0));
    return extractOffsets(
        callCoordinator(
            (_, callback) -> createOffsetService().fetchOffsets(GROUP_ID, partitions, callback)));
  }

  GroupResult<List<Long>> fetchAllNamedOffsets() {
    return extractOffsets(
        callCoordinator(
            (_, callback) -> createOffsetService().fetchAllOffsets(GROUP_ID, callback)));
  }

  private static GroupResult<List<Long>> extractOffsets(
      GroupResult<Map<PartitionName, CommittedOffset>> result) {
    return result.error() == GroupError.NONE
        ? GroupResult.createSuccess(
            result.value().values().stream().map(CommittedOffset::offset).toList())
        : GroupResult.createFailure(result.error());
  }

  private OffsetService createOffsetService() {
    Node node = cluster.findLeader(getRoute().groupId()).findNode();
    return new OffsetService(
        node.getConsumerGroups(), node.getTopicService(), node::getClusterView);
  }

  Map<PartitionKey, CommittedOffset> fetchOffsets() {
    return callCoordinator(createFetch()).value();
  }

  long fetchOffset() {
    return fetchOffsets().get(partitionKey).offset();
  }

  GroupError renewSession(MemberIdentity member, int generation) {
    return executeCommand(
        (service, callback) -> service.renewSession(GROUP_ID, member, generation, callback));
  }

  GroupResult<GroupDescription> describeGroup() {
    return callCoordinator((service, callback) -> service.describeGroup(GROUP_ID, callback));
  }

  CompletableFuture<GroupResult<JoinResponse>> startJoin(
      MemberIdentity member, String... protocolNames) {
    List<Protocol> protocols =
        Arrays.stream(protocolNames).map(name -> new Protocol(name, new byte[6])).toList();
    var profile =
        new MemberProfile(
            "client", "", SESSION_TIMEOUT_MILLIS, REBALANCE_TIMEOUT_MILLIS, protocols);
    var request = new JoinRequest(member, "consumer", profile, /* memberIdRequired= */ false);
    return findCoordinator()
        .startCall((service, callback) -> service.joinGroup(GROUP_ID, request, callback));
  }

  /** Assigns to each of {@code members} the text of {@code prefix} and its index. */
  GroupResult<SyncResponse> syncGroup(
      MemberIdentity sender, int generation, String prefix, List<MemberIdentity> members) {
    Map<String, byte[]> assignments = new HashMap<>();
    for (MemberIdentity member : members) {
      assignments.put(member.memberId(), (prefix + assignments.size()).getBytes(UTF_8));
    }
    return callCoordinator(
        (service, callback) ->
            service.syncGroup(GROUP_ID, sender, generation, assignments, callback));
  }

  /** Forms generation 1 of two members, and returns them, the leader first. */
  List<MemberIdentity> formGroup(String followerInstanceId) {
    var leaderJoin = startJoin(NO_MEMBER, "range");
    cluster.runFor(ofMillis(200));
    var followerJoin = startJoin(new MemberIdentity("", followerInstanceId), "range");
    List<MemberIdentity> members =
        List.of(
            new MemberIdentity(cluster.waitForResult(leaderJoin).value().memberId(), null),
            new MemberIdentity(
                cluster.waitForResult(followerJoin).value().memberId(), followerInstanceId));
    assertThat(syncGroup(members.getFirst(), 1, "first-", members).error())
        .isEqualTo(GroupError.NONE);
    return members;
  }
}
