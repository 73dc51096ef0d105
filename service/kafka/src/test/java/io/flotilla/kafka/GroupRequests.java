package io.flotilla.kafka;

import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Consumer group requests that every version of their API can encode. */
final class GroupRequests {
  private GroupRequests() {}

  static JoinGroupRequestData createJoin(String groupId) {
    var join =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[6]));
    return join;
  }

  /** Commits offset 9 of the first partition of the topic "auth". */
  static OffsetCommitRequestData createCommit(String groupId) {
    var partition = new OffsetCommitRequestPartition().setCommittedOffset(9);
    var topic = new OffsetCommitRequestTopic().setName("auth").setPartitions(List.of(partition));
    return new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(topic));
  }

  /** Returns one request of each API. */
  static List<ApiMessage> listRequests(String groupId) {
    return List.of(
        createJoin(groupId),
        createCommit(groupId),
        new SyncGroupRequestData().setGroupId(groupId),
        new HeartbeatRequestData().setGroupId(groupId),
        new LeaveGroupRequestData().setGroupId(groupId),
        new OffsetFetchRequestData(),
        new OffsetDeleteRequestData().setGroupId(groupId),
        new ListGroupsRequestData(),
        new DescribeGroupsRequestData().setGroups(List.of(groupId)),
        new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)));
  }
}
