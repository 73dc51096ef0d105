package io.flotilla.kafka.group;

import static io.flotilla.kafka.group.GroupDispatcher.getErrorCode;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberDescription;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;

/** JoinGroup, SyncGroup, Heartbeat and LeaveGroup. */
public record GroupMemberHandlers(GroupDispatcher dispatcher) {
  private static final int FIRST_VERSION_REQUIRING_MEMBER_ID = 4;
  private static final int FIRST_VERSION_SKIPPING_ASSIGNMENT = 9;
  private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

  public void joinGroup(Request request) {
    String clientId = request.getClientId();
    JoinGroupRequestData body = request.parseBody(JoinGroupRequestData::new);
    var join =
        new JoinRequest(
            new MemberIdentity(body.memberId(), body.groupInstanceId()),
            body.protocolType(),
            new MemberProfile(
                clientId,
                request.getConnection().getRemoteHost(),
                body.sessionTimeoutMs(),
                request.version() == 0 ? body.sessionTimeoutMs() : body.rebalanceTimeoutMs(),
                body.protocols().stream()
                    .map(protocol -> new Protocol(protocol.name(), protocol.metadata()))
                    .toList()),
            request.version() >= FIRST_VERSION_REQUIRING_MEMBER_ID);
    dispatcher.<JoinResponse>callGroup(
        request,
        Permission.READ,
        body.groupId(),
        (service, groupId, callback) -> service.joinGroup(groupId, join, callback),
        result ->
            request.sendResponse(createJoinResponse(request.version(), body.memberId(), result)));
    // The rebalance waits for the requests of other members, and the group's limit applies now.
    request.client().memory.releaseAfterSubmittedTasks();
  }

  public void syncGroup(Request request) {
    SyncGroupRequestData body = request.parseBody(SyncGroupRequestData::new);
    var identity = new MemberIdentity(body.memberId(), body.groupInstanceId());
    Map<String, byte[]> assignments = new HashMap<>();
    body.assignments().forEach(entry -> assignments.put(entry.memberId(), entry.assignment()));
    dispatcher.<SyncResponse>callGroup(
        request,
        Permission.READ,
        body.groupId(),
        (service, groupId, callback) ->
            service.syncGroup(groupId, identity, body.generationId(), assignments, callback),
        result -> {
          var response = new SyncGroupResponseData().setErrorCode(getErrorCode(result.error()));
          SyncResponse sync = result.value();
          if (sync != null) {
            response
                .setProtocolType(sync.summary().protocolType())
                .setProtocolName(sync.summary().protocolName())
                .setAssignment(sync.assignment());
          }
          request.sendResponse(response);
        });
    request.client().memory.releaseAfterSubmittedTasks();
  }

  public void renewSession(Request request) {
    HeartbeatRequestData body = request.parseBody(HeartbeatRequestData::new);
    var identity = new MemberIdentity(body.memberId(), body.groupInstanceId());
    dispatcher.callGroup(
        request,
        Permission.READ,
        body.groupId(),
        GroupDispatcher.wrapCommand(
            (service, groupId, callback) ->
                service.renewSession(groupId, identity, body.generationId(), callback)),
        result ->
            request.sendResponse(
                new HeartbeatResponseData().setErrorCode(getErrorCode(result.error()))));
  }

  public void leaveGroup(Request request) {
    LeaveGroupRequestData body = request.parseBody(LeaveGroupRequestData::new);
    List<MemberIdentity> identities =
        request.version() < FIRST_BATCHED_LEAVE_VERSION
            ? List.of(new MemberIdentity(body.memberId(), null))
            : body.members().stream()
                .map(member -> new MemberIdentity(member.memberId(), member.groupInstanceId()))
                .toList();
    dispatcher.<List<GroupError>>callGroup(
        request,
        Permission.READ,
        body.groupId(),
        (service, groupId, callback) -> service.removeMembers(groupId, identities, callback),
        result -> request.sendResponse(createLeaveResponse(request.version(), identities, result)));
  }

  private static JoinGroupResponseData createJoinResponse(
      short version, String requestedMemberId, GroupResult<JoinResponse> result) {
    JoinResponse join = result.value();
    var response =
        new JoinGroupResponseData()
            .setErrorCode(getErrorCode(result.error()))
            .setGenerationId(ConsumerGroupService.NO_GENERATION)
            .setMemberId(join == null ? requestedMemberId : join.memberId());
    GroupDescription group = join == null ? null : join.group();
    if (join == null || group == null) {
      return response;
    }
    for (MemberDescription member : group.members()) {
      response
          .members()
          .add(
              new JoinGroupResponseMember()
                  .setMemberId(member.identity().memberId())
                  .setGroupInstanceId(member.identity().instanceId())
                  .setMetadata(member.metadata()));
    }
    return response
        .setGenerationId(group.summary().generation())
        .setProtocolType(group.summary().protocolType())
        .setProtocolName(group.summary().protocolName())
        .setLeader(group.summary().leaderId())
        .setSkipAssignment(
            version >= FIRST_VERSION_SKIPPING_ASSIGNMENT
                && join.assignmentKept()
                && !group.members().isEmpty());
  }

  private static LeaveGroupResponseData createLeaveResponse(
      short version, List<MemberIdentity> identities, GroupResult<List<GroupError>> result) {
    var response = new LeaveGroupResponseData();
    List<GroupError> errors = result.value();
    if (errors == null || version < FIRST_BATCHED_LEAVE_VERSION) {
      return response.setErrorCode(
          getErrorCode(errors == null ? result.error() : errors.getFirst()));
    }
    for (int index = 0; index < identities.size(); index++) {
      response
          .members()
          .add(
              new MemberResponse()
                  .setMemberId(identities.get(index).memberId())
                  .setGroupInstanceId(identities.get(index).instanceId())
                  .setErrorCode(getErrorCode(errors.get(index))));
    }
    return response;
  }
}
