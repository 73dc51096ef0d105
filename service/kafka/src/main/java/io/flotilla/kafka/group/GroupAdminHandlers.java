package io.flotilla.kafka.group;

import static io.flotilla.kafka.group.GroupDispatcher.getErrorCode;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.GroupSummary;
import io.flotilla.common.consumer.ConsumerGroupService.MemberDescription;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.AuthorizedOperations;
import io.flotilla.kafka.api.Request;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;

/** ListGroups, DescribeGroups and DeleteGroups. */
public record GroupAdminHandlers(GroupDispatcher dispatcher) {
  private static final String GROUP_TYPE = "classic";

  /** Earlier versions of DescribeGroups report an absent group as a dead one. */
  private static final int FIRST_VERSION_REPORTING_ABSENCE = 6;

  /** The heap for the copies of 1,000 members, which share their metadata with the group. */
  private static final int DESCRIPTION_BYTES = 256 << 10;

  /** The heap for a list of 40,000 groups. */
  private static final int LISTING_BYTES = 4 << 20;

  public void listGroups(Request request) {
    ListGroupsRequestData body = request.parseBody(ListGroupsRequestData::new);
    Set<String> states = convertToLowerCase(body.statesFilter());
    Set<String> types = convertToLowerCase(body.typesFilter());
    request.reserveCopiedState(LISTING_BYTES, () -> sendListing(request, states, types));
  }

  private void sendListing(Request request, Set<String> states, Set<String> types) {
    ConsumerGroupService service = dispatcher.backend().requireConsumerGroups();
    // librdkafka and kafkajs concatenate the responses of the nodes.
    boolean duplicatesAllowed = request.client().profile.mergesGroupListings();
    IntPredicate omittedNodeIds =
        request.client().profile.listsGroupsOfCachedNodes(request.version())
            ? request
                .client()
                .omittedBrokers
                .startListing(dispatcher.backend().getView(), System.nanoTime())
            : _ -> false;
    request.<GroupResult<List<GroupSummary>>>callNode(
        callback -> service.listGroups(duplicatesAllowed, omittedNodeIds, callback),
        result -> {
          var response = new ListGroupsResponseData();
          List<GroupSummary> groups = result.value();
          if (groups == null) {
            response.setErrorCode(GroupDispatcher.getErrorCode(result.error()));
          } else if (matchesFilter(types, GROUP_TYPE)) {
            response.setGroups(
                groups.stream()
                    .filter(group -> matchesFilter(states, getStateName(group.phase())))
                    .filter(group -> request.isGroupAllowed(Permission.DESCRIBE, group.groupId()))
                    .map(GroupAdminHandlers::createListedGroup)
                    .toList());
          }
          request.sendResponse(response);
        });
  }

  public void describeGroups(Request request) {
    DescribeGroupsRequestData body = request.parseBody(DescribeGroupsRequestData::new);
    new GroupQuery<GroupDescription, DescribedGroup>(
            dispatcher,
            request,
            ConsumerGroupService::describeGroup,
            (groupId, result) ->
                createDescribedGroup(request.version(), result).setGroupId(groupId),
            groups -> {
              var response = new DescribeGroupsResponseData().setGroups(groups);
              if (body.includeAuthorizedOperations()) {
                response
                    .groups()
                    .forEach(
                        group ->
                            group.setAuthorizedOperations(
                                AuthorizedOperations.getGroupOperations(request, group.groupId())));
              }
              request.sendResponse(response);
            })
        .readGroups(body.groups(), DESCRIPTION_BYTES);
  }

  public void deleteGroups(Request request) {
    if (request.tryForceRepetition()) {
      return;
    }
    dispatcher.callGroups(
        request,
        Permission.MANAGE,
        request.parseBody(DeleteGroupsRequestData::new).groupsNames(),
        GroupDispatcher.requireSender(
            request.getConnection().createSender(/* timeoutMillis= */ 0),
            GroupDispatcher.wrapCommand(ConsumerGroupService::deleteGroup)),
        results -> {
          var response = new DeleteGroupsResponseData();
          results.forEach(
              (groupId, result) ->
                  response
                      .results()
                      .add(
                          new DeletableGroupResult()
                              .setGroupId(groupId)
                              .setErrorCode(getErrorCode(result.error()))));
          request.sendResponse(response);
        });
  }

  private static ListedGroup createListedGroup(GroupSummary group) {
    return new ListedGroup()
        .setGroupId(group.groupId())
        .setProtocolType(group.protocolType())
        .setGroupState(getStateName(group.phase()))
        .setGroupType(GROUP_TYPE);
  }

  private static DescribedGroup createDescribedGroup(
      short version, GroupResult<GroupDescription> result) {
    GroupDescription group = result.value();
    if (group == null) {
      return result.error() == GroupError.GROUP_ID_NOT_FOUND
              && version < FIRST_VERSION_REPORTING_ABSENCE
          ? new DescribedGroup().setGroupState("Dead")
          : new DescribedGroup().setErrorCode(getErrorCode(result.error()));
    }
    boolean stable = group.summary().phase() == GroupPhase.STABLE;
    return new DescribedGroup()
        .setGroupState(getStateName(group.summary().phase()))
        .setProtocolType(group.summary().protocolType())
        .setProtocolData(stable ? group.summary().protocolName() : "")
        .setMembers(
            group.members().stream().map(member -> createDescribedMember(member, stable)).toList());
  }

  private static DescribedGroupMember createDescribedMember(
      MemberDescription member, boolean stable) {
    var described =
        new DescribedGroupMember()
            .setMemberId(member.identity().memberId())
            .setGroupInstanceId(member.identity().instanceId())
            .setClientId(member.clientId())
            .setClientHost("/" + member.clientHost());
    return stable
        ? described.setMemberMetadata(member.metadata()).setMemberAssignment(member.assignment())
        : described;
  }

  private static String getStateName(GroupPhase phase) {
    return switch (phase) {
      case EMPTY -> "Empty";
      case PREPARING_REBALANCE -> "PreparingRebalance";
      case COMPLETING_REBALANCE -> "CompletingRebalance";
      case STABLE -> "Stable";
    };
  }

  private static Set<String> convertToLowerCase(List<String> values) {
    return values.stream().map(value -> value.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
  }

  private static boolean matchesFilter(Set<String> filter, String value) {
    return filter.isEmpty() || filter.contains(value.toLowerCase(Locale.ROOT));
  }
}
