package io.flotilla.coordinator;

import static io.flotilla.coordinator.CoordinatorLimits.MAX_MEMBER_FIELD_BYTES;
import static io.flotilla.coordinator.CoordinatorLimits.MAX_NAME_CHARACTERS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.Topic;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Validates the membership requests of one loaded partition, and passes them to their groups. */
final class MemberRequests {
  private static final int MAX_ISSUED_ID_COUNT = 4096;

  private final CoordinatorContext context;
  private final GroupStore store;

  /** The groups that are not empty, by group ID. */
  private final Map<String, Membership> memberships = new LinkedHashMap<>();

  /** The member IDs that no consumer has joined with yet, oldest first. */
  private final SequencedSet<String> issuedMemberIds = new LinkedHashSet<>();

  MemberRequests(CoordinatorContext context, GroupStore store) {
    this.context = context;
    this.store = store;
    for (StoredGroup group : store.getTable().getGroups()) {
      if (group.isEmpty() != group.getMembers().isEmpty()) {
        // A recovery has left a gap in the log, which had the header or the members.
        new Membership(context, store, group).removeAllMembers();
      } else if (!group.isEmpty()) {
        memberships.put(group.getSummary().groupId(), new Membership(context, store, group));
      }
    }
  }

  void joinGroup(
      String groupId, JoinRequest request, Consumer<GroupResult<JoinResponse>> responder) {
    StoredGroup group = store.getTable().findGroup(groupId);
    GroupError error = checkJoin(group == null ? new StoredGroup(groupId) : group, request);
    if (error != GroupError.NONE) {
      responder.accept(GroupResult.createFailure(error));
      return;
    }
    String memberId = request.identity().memberId();
    issuedMemberIds.remove(memberId);
    if (memberId.isEmpty()) {
      memberId = createMemberId(request);
      if (request.memberIdRequired() && request.identity().instanceId() == null) {
        if (issuedMemberIds.size() == MAX_ISSUED_ID_COUNT) {
          issuedMemberIds.removeFirst();
        }
        issuedMemberIds.add(memberId);
        responder.accept(
            new GroupResult<>(
                GroupError.MEMBER_ID_REQUIRED, new JoinResponse(memberId, null, false)));
        return;
      }
    }
    if (group == null) {
      store.writeRecord(new GroupRecord.Header(new StoredGroup(groupId).getSummary(), 0));
    }
    Membership membership = memberships.get(groupId);
    // The membership of an empty group can belong to a group that has been deleted since.
    if (membership == null || membership.isEmpty()) {
      membership =
          new Membership(context, store, requireNonNull(store.getTable().findGroup(groupId)));
      memberships.put(groupId, membership);
    }
    membership.joinGroup(memberId, request, responder);
  }

  void syncGroup(
      String groupId,
      MemberIdentity identity,
      int generation,
      Map<String, byte[]> assignments,
      Consumer<GroupResult<SyncResponse>> responder) {
    Membership membership = memberships.get(groupId);
    if (membership == null) {
      responder.accept(GroupResult.createFailure(GroupError.UNKNOWN_MEMBER_ID));
    } else if (assignments.values().stream()
        .anyMatch(assignment -> assignment.length > MAX_MEMBER_FIELD_BYTES)) {
      responder.accept(GroupResult.createFailure(GroupError.INVALID_REQUEST));
    } else {
      membership.syncGroup(identity, generation, assignments, responder);
    }
  }

  /** See {@link Membership#renewSession}. */
  GroupError renewSession(
      String groupId, MemberIdentity identity, int generation, GroupPhase refusedPhase) {
    Membership membership = memberships.get(groupId);
    return membership == null
        ? GroupError.UNKNOWN_MEMBER_ID
        : membership.renewSession(identity, generation, refusedPhase);
  }

  /** See {@link Membership#isAssignedPredecessor}. {@code identity} must be that of a member. */
  boolean isAssignedPredecessor(String groupId, MemberIdentity identity, Topic topic) {
    return requireNonNull(memberships.get(groupId)).isAssignedPredecessor(identity, topic);
  }

  /** See {@link Membership#tryAdvanceConnection}. {@code identity} must be that of a member. */
  boolean tryAdvanceConnection(String groupId, MemberIdentity identity, long connectionOrdinal) {
    return requireNonNull(memberships.get(groupId))
        .tryAdvanceConnection(identity.memberId(), connectionOrdinal);
  }

  GroupError leaveGroup(String groupId, MemberIdentity identity) {
    if (issuedMemberIds.remove(identity.memberId())) {
      return GroupError.NONE;
    }
    Membership membership = memberships.get(groupId);
    return membership == null ? GroupError.UNKNOWN_MEMBER_ID : membership.leaveGroup(identity);
  }

  void checkTimeouts() {
    memberships.values().forEach(Membership::checkTimeouts);
    memberships.values().removeIf(Membership::isEmpty);
  }

  /** For a request that depends on the members, so that it sees no session that has just ended. */
  void checkTimeouts(String groupId) {
    Membership membership = memberships.get(groupId);
    if (membership != null && !membership.isEmpty()) {
      membership.checkTimeouts();
    }
  }

  void failWaiters() {
    memberships.values().forEach(Membership::failWaiters);
  }

  private GroupError checkJoin(StoredGroup group, JoinRequest request) {
    MemberProfile profile = request.profile();
    MemberIdentity identity = request.identity();
    if (profile.sessionTimeoutMillis() < CoordinatorLimits.MIN_SESSION_TIMEOUT_MILLIS
        || profile.sessionTimeoutMillis() > CoordinatorLimits.MAX_SESSION_TIMEOUT_MILLIS) {
      return GroupError.INVALID_SESSION_TIMEOUT;
    }
    if (request.protocolType().isEmpty() || profile.protocols().isEmpty()) {
      return GroupError.INCONSISTENT_GROUP_PROTOCOL;
    }
    if (isOversized(request)) {
      return GroupError.INVALID_REQUEST;
    }
    boolean newMember =
        identity.memberId().isEmpty()
            || (identity.instanceId() == null && issuedMemberIds.contains(identity.memberId()));
    GroupError error = newMember ? GroupError.NONE : group.checkIdentity(identity);
    if (error != GroupError.NONE) {
      return error;
    }
    GroupRecord.Member previous = group.findMember(identity);
    long replacedBytes = previous == null ? 0 : StoredGroup.estimateBytes(previous.profile());
    return store.hasRoom(StoredGroup.estimateBytes(profile) - replacedBytes)
        ? GroupError.NONE
        : GroupError.GROUP_MAX_SIZE_REACHED;
  }

  private static boolean isOversized(JoinRequest request) {
    MemberProfile profile = request.profile();
    return profile.protocols().size() > CoordinatorLimits.MAX_PROTOCOL_COUNT
        || StoredGroup.estimateBytes(profile) > MAX_MEMBER_FIELD_BYTES
        || Stream.concat(
                Protocols.listNames(profile).stream(),
                Stream.of(
                    request.protocolType(),
                    requireNonNullElse(request.identity().instanceId(), "")))
            .anyMatch(name -> name.length() > MAX_NAME_CHARACTERS);
  }

  /** Assignors sort by member ID, so the prefix keeps a restarted consumer at its position. */
  private String createMemberId(JoinRequest request) {
    return requireNonNullElse(request.identity().instanceId(), request.profile().clientId())
        + "-"
        + new UUID(context.random().nextLong(), context.random().nextLong());
  }
}
