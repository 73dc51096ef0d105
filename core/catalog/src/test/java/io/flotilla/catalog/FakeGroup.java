package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.common.log.Route;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A group without Raft: one shared object whose leader needs a majority of running replicas. */
final class FakeGroup {
  static final long PARTITION_BYTES = 1000;

  /** An owned partition. {@code holders} still have a sealed copy of its history. */
  private record Owned(int epoch, List<FakeGroup> holders) {}

  final int groupId;
  final Set<Member> regressedMembers = new HashSet<>();
  double appendsPerSecond;
  Configuration configuration;
  Member leader;
  long term;

  private final FakeCluster cluster;
  private final SortedMap<Integer, Owned> partitions = new TreeMap<>();
  private final Map<Integer, Integer> highestEpochs = new HashMap<>();
  private final Map<GroupRequest.Move, GroupResponse.MoveState> decisions = new HashMap<>();
  private int heldCount;

  FakeGroup(FakeCluster cluster, int groupId, List<Member> voters) {
    this.cluster = cluster;
    this.groupId = groupId;
    this.configuration = new Configuration(0, voters, List.of(), List.of());
  }

  Set<Integer> getPartitionIds() {
    return partitions.keySet();
  }

  boolean isDrained() {
    return partitions.isEmpty() && heldCount == 0;
  }

  boolean hasRemoteHistory() {
    return partitions.values().stream().anyMatch(owned -> !owned.holders().isEmpty());
  }

  boolean isAlive(Member member) {
    return cluster.getNode(member.nodeId()).runsReplica(groupId, member)
        && !regressedMembers.contains(member);
  }

  private boolean canCopy(Member member) {
    return isAlive(member) && cluster.getNode(member.nodeId()).freeDiskBytes >= 0;
  }

  boolean canCommit() {
    return leader != null && isAlive(leader) && configuration.hasQuorum(this::isAlive);
  }

  /** Holds an election if one is needed, and otherwise adopts history. */
  void advance() {
    if (!canCommit()) {
      List<Member> candidates = configuration.voters().stream().filter(this::isAlive).toList();
      setLeader(
          configuration.hasQuorum(this::isAlive)
              ? candidates.get(cluster.simulation.getRandom().nextInt(candidates.size()))
              : null);
    } else if (cluster.copyingEnabled && configuration.voters().stream().allMatch(this::canCopy)) {
      for (Owned owned : partitions.values()) {
        List<FakeGroup> released = owned.holders().stream().filter(FakeGroup::canCommit).toList();
        released.forEach(holder -> holder.heldCount--);
        owned.holders().removeAll(released);
      }
    }
  }

  void setLeader(Member member) {
    if (!Objects.equals(leader, member)) {
      leader = member;
      term++;
      if (groupId == CATALOG_GROUP_ID) {
        cluster.listRunningNodes().forEach(FakeNode::updateCatalogReplica);
      }
    }
  }

  NodeReport.Leadership describeLeadership() {
    long remoteCount =
        partitions.values().stream().filter(owned -> !owned.holders().isEmpty()).count();
    return new NodeReport.Leadership(
        configuration,
        true,
        configuration.listMembers().stream()
            .map(
                member ->
                    new NodeReport.MemberStatus(
                        member, isAlive(member), 0, regressedMembers.contains(member)))
            .toList(),
        partitions.size(),
        partitions.size() * PARTITION_BYTES,
        remoteCount * PARTITION_BYTES,
        appendsPerSecond
            + partitions.keySet().stream()
                .mapToDouble(id -> cluster.ratesByPartition.getOrDefault(id, 0.0))
                .sum(),
        List.of(),
        0);
  }

  GroupResponse handleRequest(GroupRequest request) {
    return switch (request) {
      case GroupRequest.Reconcile _, GroupRequest.ResumePartitions _ ->
          throw new AssertionError("Unexpected recovery: " + request);
      case GroupRequest.AddLearner add ->
          changeConfiguration(
              add.configurationIndex(), (_, learners) -> learners.add(add.learner()));
      case GroupRequest.RemoveLearner remove ->
          changeConfiguration(
              remove.configurationIndex(),
              (_, learners) ->
                  learners.removeIf(learner -> learner.replicaId() == remove.replicaId()));
      case GroupRequest.ReplaceVoter replace -> replaceVoter(replace);
      case GroupRequest.RemoveVoter _ -> throw new UnsupportedOperationException();
      case GroupRequest.TransferLeadership transfer -> {
        configuration.voters().stream()
            .filter(v -> v.replicaId() == transfer.replicaId() && isAlive(v))
            .forEach(this::setLeader);
        yield new GroupResponse.Accepted();
      }
      case GroupRequest.EndImports _ -> throw new UnsupportedOperationException();
      case GroupRequest.CreatePartitions create -> {
        Arrays.stream(create.partitionIds())
            .forEach(id -> acquirePartition(id, new Owned(1, new ArrayList<>())));
        yield new GroupResponse.Accepted();
      }
      case GroupRequest.DeletePartitions delete -> {
        Arrays.stream(delete.partitionIds())
            .mapToObj(id -> partitions.remove(id))
            .filter(Objects::nonNull)
            .forEach(owned -> owned.holders().forEach(holder -> holder.heldCount--));
        yield new GroupResponse.Accepted();
      }
      case GroupRequest.StartMoves start ->
          new GroupResponse.Moves(
              start.moves().stream()
                  .map(move -> startMove(move, cluster.groups.get(start.destinationGroupId())))
                  .toList());
      case GroupRequest.CancelMoves cancel ->
          new GroupResponse.Moves(
              cancel.moves().stream()
                  .map(
                      move ->
                          decisions.computeIfAbsent(move, _ -> GroupResponse.MoveState.CANCELLED))
                  .toList());
      case GroupRequest.DiscardPrepared _ -> new GroupResponse.Accepted();
      case GroupRequest.DescribePartitions _ -> describePartitions();
    };
  }

  private GroupResponse replaceVoter(GroupRequest.ReplaceVoter request) {
    Member learner = configuration.findMember(request.learnerReplicaId());
    Member outgoing = configuration.findMember(request.outgoingReplicaId());
    if (request.configurationIndex() != configuration.index()
        || !isAlive(learner)
        || !cluster.copyingEnabled) {
      return new GroupResponse.Refused("learner lagging");
    }
    List<Member> remaining =
        configuration.voters().stream().filter(voter -> !voter.equals(outgoing)).toList();
    if (!remaining.stream().allMatch(this::isAlive)) {
      return new GroupResponse.Refused("voter unavailable");
    }
    if (outgoing.equals(leader)) {
      setLeader(remaining.getFirst());
      return new GroupResponse.Refused("leader would be demoted");
    }
    assertThat(remaining).noneMatch(voter -> voter.nodeId() == learner.nodeId());
    return changeConfiguration(
        request.configurationIndex(),
        (voters, learners) -> {
          voters.set(voters.indexOf(outgoing), learner);
          learners.set(learners.indexOf(learner), outgoing);
        });
  }

  private GroupResponse changeConfiguration(
      long expectedIndex, BiConsumer<List<Member>, List<Member>> change) {
    if (expectedIndex != configuration.index()) {
      return new GroupResponse.Refused("stale configuration");
    }
    List<Member> voters = new ArrayList<>(configuration.voters());
    List<Member> learners = new ArrayList<>(configuration.learners());
    change.accept(voters, learners);
    configuration = new Configuration(expectedIndex + 1, voters, List.of(), learners);
    return new GroupResponse.Accepted();
  }

  private GroupResponse.MoveState startMove(GroupRequest.Move move, FakeGroup destination) {
    if (!decisions.containsKey(move) && cluster.handoffsEnabled && destination.canCommit()) {
      assertThat(partitions)
          .as("partitions of groupId=%d", groupId)
          .containsKey(move.partitionId());
      Owned owned = partitions.remove(move.partitionId());
      owned.holders().add(this);
      heldCount++;
      assertThat(
              destination.acquirePartition(
                  move.partitionId(), new Owned(move.epoch(), owned.holders())))
          .isTrue();
      decisions.put(move, GroupResponse.MoveState.ACTIVATED);
    }
    return decisions.getOrDefault(move, GroupResponse.MoveState.PENDING);
  }

  private boolean acquirePartition(int partitionId, Owned owned) {
    if (highestEpochs.getOrDefault(partitionId, 0) >= owned.epoch()) {
      return false;
    }
    highestEpochs.put(partitionId, owned.epoch());
    partitions.put(partitionId, owned);
    Route route = new Route(partitionId, owned.epoch(), groupId, leader.nodeId());
    cluster
        .listRunningNodes()
        .forEach(node -> node.membership.getRouteTable().mergeRoutes(List.of(route)));
    return true;
  }

  private GroupResponse describePartitions() {
    List<GroupResponse.PartitionStatus> statuses = new ArrayList<>();
    partitions.forEach(
        (id, owned) -> {
          long remoteBytes = owned.holders().isEmpty() ? 0 : PARTITION_BYTES;
          statuses.add(
              new GroupResponse.PartitionStatus(
                  id,
                  owned.epoch(),
                  0,
                  id,
                  PARTITION_BYTES,
                  remoteBytes,
                  remoteBytes,
                  remoteBytes == 0,
                  cluster.ratesByPartition.getOrDefault(id, 1.0),
                  0));
        });
    return new GroupResponse.Partitions(
        statuses, heldCount * PARTITION_BYTES, new int[0], isDrained(), List.of(), false);
  }
}
