package io.flotilla.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.coordinator.GroupRecord.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rebalance protocol of one group. Members, the generation and assignments are stored, so a
 * stable group survives a change of coordinator; sessions and waiting requests are not.
 *
 * <p>The phase is written before a change of members and after their assignments, so a stored
 * stable group is always complete.
 */
final class Membership {
  /** Lets consumers that start together share the first generation. */
  private static final long FIRST_REBALANCE_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private static final byte[] NO_ASSIGNMENT = {};

  private static final int DELETED_NAMES_FORMAT_VERSION = 5;

  /** A member with a pattern can outlive any number of topics. */
  private static final int MAX_DELETED_NAME_COUNT = 100;

  private final CoordinatorContext context;
  private final Scheduler scheduler;
  private final GroupStore store;
  private final StoredGroup group;
  private final String groupId;

  // All keyed by member ID. A member that waits for a response does not lose its session.
  private final Map<String, Long> lastContactNanos = new HashMap<>();
  private final Map<String, Long> commitConnectionOrdinals = new HashMap<>();
  private final Map<String, Consumer<GroupResult<JoinResponse>>> joinWaiters =
      new LinkedHashMap<>();
  private final Map<String, Consumer<GroupResult<SyncResponse>>> syncWaiters =
      new LinkedHashMap<>();

  /** The member ID of a static leader that has restarted and has not sent SyncGroup yet, or "". */
  private String restartedLeaderId = "";

  private long phaseStartNanos;
  private long earliestGenerationNanos;

  /** See {@link GroupRecord.Header#partitionIdLimit}, which is stored from format version 3. */
  private int partitionIdLimit;

  Membership(CoordinatorContext context, GroupStore store, StoredGroup group) {
    this.context = context;
    scheduler = context.scheduler();
    this.store = store;
    this.group = group;
    groupId = group.getSummary().groupId();
    phaseStartNanos = scheduler.getNanoTime();
    earliestGenerationNanos = phaseStartNanos;
    partitionIdLimit = group.getHeader().partitionIdLimit();
    if (partitionIdLimit == 0 && !group.isEmpty() && !group.getMembers().isEmpty()) {
      partitionIdLimit = computePartitionIdLimit();
    }
    group.getMembers().forEach(member -> recordContact(member.getMemberId()));
  }

  boolean isEmpty() {
    return getPhase() == GroupPhase.EMPTY;
  }

  /** {@code memberId} is that of {@code request}, or newly issued if the request has none. */
  void joinGroup(
      String memberId, JoinRequest request, Consumer<GroupResult<JoinResponse>> responder) {
    Member previous = group.findMember(request.identity());
    if (!isCompatible(request, previous)) {
      responder.accept(GroupResult.createFailure(GroupError.INCONSISTENT_GROUP_PROTOCOL));
      return;
    }
    String instanceId = (previous == null ? request.identity() : previous.identity()).instanceId();
    var member =
        new Member(
            groupId,
            new MemberIdentity(memberId, instanceId),
            request.profile(),
            previous == null ? NO_ASSIGNMENT : previous.assignment(),
            previous == null ? List.of() : updateDeletedTopicNames(previous, request));
    boolean restarted = previous != null && !previous.getMemberId().equals(memberId);
    if (previous != null) {
      storeInitialOffsets(previous);
      endSession(
          previous.getMemberId(),
          restarted ? GroupError.FENCED_INSTANCE_ID : GroupError.REBALANCE_IN_PROGRESS);
    }
    resumePendingSubscriptions(request);
    recordContact(memberId);
    if (previous != null && keepsGeneration(previous, request, restarted)) {
      store.writeRecord(member);
      if (restarted && memberId.equals(group.getSummary().leaderId())) {
        restartedLeaderId = memberId;
      }
      responder.accept(createJoinResult(memberId, restarted));
      return;
    }
    if (isEmpty()) {
      earliestGenerationNanos = scheduler.getNanoTime() + FIRST_REBALANCE_DELAY_NANOS;
    }
    startRebalance();
    if (!request.protocolType().equals(group.getSummary().protocolType())) {
      writeHeader(getPhase(), group.getSummary().generation(), request.protocolType(), "", "");
    }
    store.writeRecord(member);
    joinWaiters.put(memberId, responder);
    advanceRebalance();
  }

  void syncGroup(
      MemberIdentity identity,
      int generation,
      Map<String, byte[]> assignments,
      Consumer<GroupResult<SyncResponse>> responder) {
    GroupError error = renewSession(identity, generation, GroupPhase.PREPARING_REBALANCE);
    if (error != GroupError.NONE) {
      responder.accept(GroupResult.createFailure(error));
      return;
    }
    failWaiter(syncWaiters, identity.memberId(), GroupError.REBALANCE_IN_PROGRESS);
    syncWaiters.put(identity.memberId(), responder);
    if (identity.memberId().equals(group.getSummary().leaderId())) {
      acceptAssignments(assignments);
    }
    if (getPhase() == GroupPhase.STABLE) {
      syncWaiters.forEach(
          (memberId, waiter) -> {
            recordContact(memberId);
            Member member = requireNonNull(group.findMember(new MemberIdentity(memberId, null)));
            waiter.accept(
                GroupResult.createSuccess(
                    new SyncResponse(group.getSummary(), member.assignment())));
          });
      syncWaiters.clear();
    }
  }

  /** Checks a member's request, which gets REBALANCE_IN_PROGRESS in {@code refusedPhase}. */
  GroupError renewSession(MemberIdentity identity, int generation, GroupPhase refusedPhase) {
    GroupError error = group.checkIdentity(identity);
    if (error != GroupError.NONE) {
      return error;
    }
    if (generation != group.getSummary().generation()) {
      return GroupError.ILLEGAL_GENERATION;
    }
    recordContact(identity.memberId());
    return getPhase() == refusedPhase ? GroupError.REBALANCE_IN_PROGRESS : GroupError.NONE;
  }

  /** Records the connection of a commit. Returns false if the member has used a later one. */
  boolean tryAdvanceConnection(String memberId, long connectionOrdinal) {
    return commitConnectionOrdinals.merge(memberId, connectionOrdinal, Math::max)
        == connectionOrdinal;
  }

  /**
   * Returns whether the member subscribes to {@code topic}, but got its assignment before that
   * topic was created. Any position that it has under that name is then from a deleted topic.
   */
  boolean isAssignedPredecessor(MemberIdentity identity, Topic topic) {
    if (!isNewerThanAssignments(topic)) {
      return false;
    }
    Member member = requireNonNull(group.findMember(identity));
    Set<String> names = Protocols.findTopics(group.getSummary().protocolType(), member.profile());
    return names != null && names.contains(topic.name());
  }

  /**
   * A member that subscribed to a topic before its creation gets all its records, also if the group
   * has rebalanced while a predecessor was absent. A restore and a mirror bring their own offsets.
   */
  private void storeInitialOffsets(Member member) {
    Set<String> names = Protocols.findTopics(group.getSummary().protocolType(), member.profile());
    if (names != null && member.assignment().length > 0) {
      Map<String, Topic> topics = context.clusterViews().get().getTopics();
      names.stream()
          .sorted()
          .flatMap(name -> Stream.ofNullable(topics.get(name)))
          .filter(topic -> topic.importState() == null && isNewerThanAssignments(topic))
          .forEach(topic -> store.storeInitialOffsets(group, topic));
    }
  }

  /**
   * Returns the {@link Member#deletedTopicNames} of a member that joins again. It gets all records
   * of those that exist again and that {@code request} names.
   */
  private List<String> updateDeletedTopicNames(Member previous, JoinRequest request) {
    Set<String> previousNames =
        Protocols.findTopics(group.getSummary().protocolType(), previous.profile());
    Set<String> names = Protocols.findTopics(request.protocolType(), request.profile());
    if (previousNames == null
        || names == null
        || context.getFormatVersion() < DELETED_NAMES_FORMAT_VERSION) {
      return List.of();
    }
    Map<String, Topic> topics = context.clusterViews().get().getTopics();
    List<String> deletedNames = new ArrayList<>();
    for (String name : previous.deletedTopicNames()) {
      Topic topic = topics.get(name);
      if (topic == null || !names.contains(name)) {
        deletedNames.add(name);
      } else if (topic.importState() == null) {
        store.storeInitialOffsets(group, topic);
      }
    }
    deletedNames.addAll(
        previousNames.stream()
            .filter(name -> !names.contains(name) && !topics.containsKey(name))
            .filter(
                name ->
                    name.length() <= CoordinatorLimits.MAX_NAME_CHARACTERS
                        && !deletedNames.contains(name))
            .sorted()
            .limit(MAX_DELETED_NAME_COUNT)
            .toList());
    return List.copyOf(
        deletedNames.subList(
            Math.max(0, deletedNames.size() - MAX_DELETED_NAME_COUNT), deletedNames.size()));
  }

  /**
   * The group gets all records of its pending topics that exist again and {@code request} names.
   */
  private void resumePendingSubscriptions(JoinRequest request) {
    PendingSubscriptions pending = store.getPendingSubscriptions();
    Set<String> names =
        pending.isEmpty() ? null : Protocols.findTopics(request.protocolType(), request.profile());
    if (names == null) {
      return;
    }
    Map<String, Topic> topics = context.clusterViews().get().getTopics();
    for (String name : names.stream().sorted().toList()) {
      Topic topic = topics.get(name);
      if (topic != null && pending.removeTopic(groupId, name) && topic.importState() == null) {
        store.storeInitialOffsets(group, topic);
      }
    }
  }

  private boolean isNewerThanAssignments(Topic topic) {
    return partitionIdLimit > 0 && topic.partitionIds()[0] >= partitionIdLimit;
  }

  /**
   * Removes the members that have partitions of a topic that has been created again, and returns
   * whether there were any. A cooperative member would keep its positions in the next generation.
   */
  private boolean removeMembersOfPredecessors() {
    boolean removed = false;
    for (Member member : List.copyOf(group.getMembers())) {
      List<Topic> topics = listRecreatedTopics(member);
      if (!topics.isEmpty()) {
        topics.forEach(topic -> store.storeInitialOffsets(group, topic));
        evictMember(member);
        removed = true;
      }
    }
    return removed;
  }

  private List<String> listAssignedTopicNames(Member member) {
    Set<PartitionName> partitions =
        Protocols.findPartitions(group.getSummary().protocolType(), List.of(member.assignment()));
    return partitions == null
        ? List.of()
        : partitions.stream().map(PartitionName::topicName).distinct().sorted().toList();
  }

  private List<Topic> listRecreatedTopics(Member member) {
    Map<String, Topic> topics = context.clusterViews().get().getTopics();
    return listAssignedTopicNames(member).stream()
        .flatMap(name -> Stream.ofNullable(topics.get(name)))
        .filter(this::isNewerThanAssignments)
        .toList();
  }

  /** Partition IDs only rise, so an outdated view can only make a topic seem newer. */
  private int computePartitionIdLimit() {
    return context.clusterViews().get().getFirstPartitionIdLimit();
  }

  GroupError leaveGroup(MemberIdentity identity) {
    Member member = group.findMember(identity);
    GroupError error =
        member != null && identity.memberId().isEmpty()
            ? GroupError.NONE
            : group.checkIdentity(identity);
    if (error == GroupError.NONE) {
      removeMember(requireNonNull(member));
      advanceRebalance();
    }
    return error;
  }

  /** Leaves the group in phase EMPTY, with a new generation. */
  void removeAllMembers() {
    startRebalance();
    removeMembers(_ -> true);
    advanceRebalance();
  }

  void checkTimeouts() {
    long nowNanos = scheduler.getNanoTime();
    removeMembers(
        member ->
            !isWaiting(member)
                && nowNanos - requireNonNull(lastContactNanos.get(member.getMemberId()))
                    > MILLISECONDS.toNanos(member.profile().sessionTimeoutMillis()));
    if (getPhase() == GroupPhase.COMPLETING_REBALANCE && isPhaseOverdue()) {
      removeMembers(member -> !isWaiting(member));
    } else if (getPhase() == GroupPhase.PREPARING_REBALANCE && isPhaseOverdue()) {
      // A static member stays until its session ends, and gets an assignment meanwhile.
      removeMembers(member -> !isWaiting(member) && member.identity().instanceId() == null);
      if (!joinWaiters.isEmpty() && nowNanos - earliestGenerationNanos >= 0) {
        startGeneration();
      }
    }
    advanceRebalance();
  }

  /** Answers the waiting requests when this node stops coordinating the group. */
  void failWaiters() {
    for (Member member : group.getMembers()) {
      endSession(member.getMemberId(), GroupError.NOT_COORDINATOR);
    }
  }

  private GroupPhase getPhase() {
    return group.getSummary().phase();
  }

  private boolean isCompatible(JoinRequest request, @Nullable Member previous) {
    return group.getMembers().size() == (previous == null ? 0 : 1)
        || (request.protocolType().equals(group.getSummary().protocolType())
            && !group.listCommonProtocolNames(request.profile(), previous).isEmpty());
  }

  /**
   * Returns whether a known member can join without a rebalance. Unlike in Kafka, this includes the
   * leader: {@link #acceptAssignments} starts the rebalance if its assignment differs. kafkajs
   * joins again after every change of a partition leader, which would otherwise stop the whole
   * group.
   */
  private boolean keepsGeneration(Member previous, JoinRequest request, boolean restarted) {
    String protocolType = group.getSummary().protocolType();
    if (getPhase() == GroupPhase.PREPARING_REBALANCE
        || !request.protocolType().equals(protocolType)) {
      return false;
    }
    if (!restarted) {
      return Protocols.haveEqualProtocols(previous.profile(), request.profile());
    }
    // The metadata of a restarted consumer lacks its former partitions and generation.
    return getPhase() == GroupPhase.STABLE
        && Protocols.listNames(previous.profile()).equals(Protocols.listNames(request.profile()))
        && Objects.equals(
            Protocols.findTopics(protocolType, previous.profile()),
            Protocols.findTopics(protocolType, request.profile()));
  }

  private void acceptAssignments(Map<String, byte[]> assignments) {
    List<Member> changedMembers =
        group.getMembers().stream()
            .filter(
                member -> !Arrays.equals(member.assignment(), getAssignment(assignments, member)))
            .toList();
    if (getPhase() == GroupPhase.STABLE) {
      // A restarted static leader sends no assignments or, below JoinGroup 9, ones that it has
      // computed from outdated metadata.
      boolean restarted = restartedLeaderId.equals(group.getSummary().leaderId());
      restartedLeaderId = "";
      if (!assignments.isEmpty()
          && !changedMembers.isEmpty()
          && (!restarted || hasUnassignedPartition(assignments))) {
        startRebalance();
      }
      return;
    }
    if (removeMembersOfPredecessors()) {
      advanceRebalance();
      return;
    }
    long growthBytes =
        changedMembers.stream()
            .mapToLong(
                member ->
                    (long) getAssignment(assignments, member).length - member.assignment().length)
            .sum();
    if (!store.hasRoom(growthBytes)) {
      failWaiter(syncWaiters, group.getSummary().leaderId(), GroupError.GROUP_MAX_SIZE_REACHED);
      startRebalance();
      return;
    }
    for (Member member : changedMembers) {
      store.writeRecord(
          new Member(
              groupId,
              member.identity(),
              member.profile(),
              getAssignment(assignments, member),
              member.deletedTopicNames()));
    }
    partitionIdLimit = computePartitionIdLimit();
    writePhase(GroupPhase.STABLE);
  }

  /** Returns whether {@code assignments} can have a partition that no member has now. */
  private boolean hasUnassignedPartition(Map<String, byte[]> assignments) {
    String protocolType = group.getSummary().protocolType();
    Set<PartitionName> proposed = Protocols.findPartitions(protocolType, assignments.values());
    Set<PartitionName> assigned =
        Protocols.findPartitions(
            protocolType, group.getMembers().stream().map(Member::assignment).toList());
    return proposed == null || assigned == null || !assigned.containsAll(proposed);
  }

  private static byte[] getAssignment(Map<String, byte[]> assignments, Member member) {
    return assignments.getOrDefault(member.getMemberId(), NO_ASSIGNMENT);
  }

  private void startRebalance() {
    if (getPhase() != GroupPhase.PREPARING_REBALANCE) {
      writePhase(GroupPhase.PREPARING_REBALANCE);
      for (String memberId : List.copyOf(syncWaiters.keySet())) {
        recordContact(memberId);
        failWaiter(syncWaiters, memberId, GroupError.REBALANCE_IN_PROGRESS);
      }
    }
  }

  private void advanceRebalance() {
    if (getPhase() != GroupPhase.PREPARING_REBALANCE) {
      return;
    }
    GroupSummary summary = group.getSummary();
    if (group.getMembers().isEmpty()) {
      writeHeader(GroupPhase.EMPTY, summary.generation() + 1, summary.protocolType(), "", "");
    } else if (joinWaiters.size() == group.getMembers().size()
        && scheduler.getNanoTime() - earliestGenerationNanos >= 0) {
      startGeneration();
    }
  }

  private void startGeneration() {
    GroupSummary summary = group.getSummary();
    writeHeader(
        GroupPhase.COMPLETING_REBALANCE,
        summary.generation() + 1,
        summary.protocolType(),
        Protocols.selectProtocol(group),
        joinWaiters.containsKey(summary.leaderId())
            ? summary.leaderId()
            : joinWaiters.keySet().iterator().next());
    joinWaiters.forEach(
        (memberId, waiter) -> {
          recordContact(memberId);
          waiter.accept(createJoinResult(memberId, /* assignmentKept= */ false));
        });
    joinWaiters.clear();
  }

  private GroupResult<JoinResponse> createJoinResult(String memberId, boolean assignmentKept) {
    GroupDescription description =
        memberId.equals(group.getSummary().leaderId())
            ? group.describeGroup()
            : new GroupDescription(group.getSummary(), List.of());
    return GroupResult.createSuccess(new JoinResponse(memberId, description, assignmentKept));
  }

  private boolean isWaiting(Member member) {
    return joinWaiters.containsKey(member.getMemberId())
        || syncWaiters.containsKey(member.getMemberId());
  }

  private boolean isPhaseOverdue() {
    long elapsedNanos = scheduler.getNanoTime() - phaseStartNanos;
    return group.getMembers().stream()
        .allMatch(
            member ->
                elapsedNanos > MILLISECONDS.toNanos(member.profile().rebalanceTimeoutMillis()));
  }

  private void removeMembers(Predicate<Member> condition) {
    group.getMembers().stream().filter(condition).toList().forEach(this::evictMember);
  }

  /** Removes a member that can return with a new ID, and keeps the names of its deleted topics. */
  private void evictMember(Member member) {
    PendingSubscriptions pending = store.getPendingSubscriptions();
    member.deletedTopicNames().forEach(name -> pending.addTopic(groupId, name));
    for (String name : listAssignedTopicNames(member)) {
      Topic topic = context.clusterViews().get().getTopics().get(name);
      if (topic == null || isNewerThanAssignments(topic)) {
        pending.addTopic(groupId, name);
      }
    }
    removeMember(member);
  }

  private void removeMember(Member member) {
    startRebalance();
    store.writeRecord(new GroupRecord.MemberRemoval(groupId, member.getMemberId()));
    endSession(member.getMemberId(), GroupError.UNKNOWN_MEMBER_ID);
  }

  private void recordContact(String memberId) {
    lastContactNanos.put(memberId, scheduler.getNanoTime());
  }

  private void endSession(String memberId, GroupError error) {
    lastContactNanos.remove(memberId);
    commitConnectionOrdinals.remove(memberId);
    failWaiter(joinWaiters, memberId, error);
    failWaiter(syncWaiters, memberId, error);
  }

  private static <T> void failWaiter(
      Map<String, Consumer<GroupResult<T>>> waiters, String memberId, GroupError error) {
    Consumer<GroupResult<T>> waiter = waiters.remove(memberId);
    if (waiter != null) {
      waiter.accept(GroupResult.createFailure(error));
    }
  }

  private void writePhase(GroupPhase phase) {
    GroupSummary old = group.getSummary();
    writeHeader(phase, old.generation(), old.protocolType(), old.protocolName(), old.leaderId());
  }

  private void writeHeader(
      GroupPhase phase, int generation, String protocolType, String protocolName, String leaderId) {
    phaseStartNanos = scheduler.getNanoTime();
    store.writeRecord(
        new GroupRecord.Header(
            new GroupSummary(groupId, phase, generation, protocolType, protocolName, leaderId),
            scheduler.getWallClockMillis(),
            /* idleMillis= */ 0,
            partitionIdLimit));
  }
}
