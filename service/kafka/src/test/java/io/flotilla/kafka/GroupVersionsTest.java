package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.kafka.protocol.Api;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The older versions of the consumer group APIs, and invalid requests. */
final class GroupVersionsTest {
  private static final String GROUP_ID = "settlement";

  private final TestServers servers = new TestServers();
  private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    servers.cluster.createTopic("auth", 2);
    servers.cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
    client = servers.connectClient();
  }

  @AfterEach
  void closeServers() throws IOException {
    servers.close();
  }

  @Test
  void everyVersionCanReportGroupWithStaticMember() throws IOException {
    String memberId =
        joinGroup(GroupRequests.createJoin(GROUP_ID).setGroupInstanceId("worker")).memberId();
    var rejoin = GroupRequests.createJoin(GROUP_ID).setMemberId(memberId);
    var sync =
        new SyncGroupRequestData().setGroupId(GROUP_ID).setMemberId(memberId).setGenerationId(1);
    var describe = new DescribeGroupsRequestData().setGroups(List.of(GROUP_ID));

    for (int version = 0; version <= Api.JOIN_GROUP.getMaxVersion(); version++) {
      assertThat(client.call(rejoin, version, JoinGroupResponseData.class).members()).hasSize(1);
    }
    for (int version = 0; version <= Api.SYNC_GROUP.getMaxVersion(); version++) {
      assertThat(client.call(sync, version, SyncGroupResponseData.class).errorCode()).isZero();
    }
    for (int version = 0; version <= Api.DESCRIBE_GROUPS.getMaxVersion(); version++) {
      assertThat(client.call(describe, version, DescribeGroupsResponseData.class).groups())
          .singleElement()
          .matches(group -> group.groupState().equals("Stable") && group.members().size() == 1);
    }
    for (int version = 0; version <= Api.LIST_GROUPS.getMaxVersion(); version++) {
      assertThat(
              client
                  .call(new ListGroupsRequestData(), version, ListGroupsResponseData.class)
                  .groups())
          .hasSize(1);
    }
  }

  @Test
  void everyUnbatchedVersionFetchesCommittedAndAbsentOffsets() throws IOException {
    client.call(GroupRequests.createCommit(GROUP_ID), 2, OffsetCommitResponseData.class);
    var topic = new OffsetFetchRequestTopic().setName("auth").setPartitionIndexes(List.of(0, 1));
    var fetch = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));

    for (int version = 1; version <= 7; version++) {
      assertThat(
              client
                  .call(fetch, version, OffsetFetchResponseData.class)
                  .topics()
                  .getFirst()
                  .partitions())
          .extracting(OffsetFetchResponsePartition::committedOffset)
          .containsExactly(9L, -1L);
    }
  }

  @Test
  void commitOfVersionOneIsStored() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var request = new DataOutputStream(bytes);
    request.writeShort(Api.OFFSET_COMMIT.getKey());
    request.writeShort(1); // The version.
    request.writeInt(0); // The correlation ID.
    request.writeUTF("sarama");
    request.writeUTF(GROUP_ID);
    request.writeInt(-1); // The generation.
    request.writeUTF(""); // The member ID.
    request.writeInt(1);
    request.writeUTF("auth");
    request.writeInt(2);
    for (int index = 0; index < 2; index++) {
      request.writeInt(index);
      request.writeLong(100 + index);
      request.writeLong(-1); // The timestamp.
      request.writeUTF("metadata-" + index);
    }

    client.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.size()).array());
    client.sendBytes(bytes.toByteArray());

    var body = new ByteBufferAccessor(client.receiveFrame().position(Integer.BYTES));
    assertThat(new OffsetCommitResponseData(body, (short) 2).topics().getFirst().partitions())
        .extracting(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(Errors.NONE, Errors.NONE);
    var fetch = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(null);
    assertThat(
            client.call(fetch, 7, OffsetFetchResponseData.class).topics().getFirst().partitions())
        .extracting(partition -> partition.committedOffset() + " " + partition.metadata())
        .containsExactlyInAnyOrder("100 metadata-0", "101 metadata-1");
  }

  @Test
  void topicThatCatalogCannotConfirmHasNoAbsentOffset() throws IOException {
    servers.cluster.catalogAvailable = false;
    var topic = new OffsetFetchRequestTopic().setName("newer").setPartitionIndexes(List.of(0));
    var fetch = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));

    assertThat(client.call(fetch, 7, OffsetFetchResponseData.class).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void invalidJoinsAreRefused() throws IOException {
    var oversized = GroupRequests.createJoin(GROUP_ID);
    oversized.protocols().iterator().next().setMetadata(new byte[400 << 10]);

    assertRefusal(oversized, Errors.INVALID_REQUEST);
    assertRefusal(GroupRequests.createJoin(""), Errors.INVALID_GROUP_ID);
    assertRefusal(GroupRequests.createJoin("g".repeat(256)), Errors.INVALID_GROUP_ID);
    assertRefusal(
        GroupRequests.createJoin(GROUP_ID).setSessionTimeoutMs(999),
        Errors.INVALID_SESSION_TIMEOUT);
    assertRefusal(
        GroupRequests.createJoin(GROUP_ID).setProtocolType(""), Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertRefusal(
        GroupRequests.createJoin(GROUP_ID).setMemberId("unissued"), Errors.UNKNOWN_MEMBER_ID);
    assertRefusal(GroupRequests.createJoin(GROUP_ID), Errors.MEMBER_ID_REQUIRED);
  }

  private void assertRefusal(JoinGroupRequestData join, Errors expected) throws IOException {
    assertThat(Errors.forCode(joinGroup(join).errorCode())).isEqualTo(expected);
  }

  private JoinGroupResponseData joinGroup(JoinGroupRequestData join) throws IOException {
    return client.call(join, Api.JOIN_GROUP.getMaxVersion(), JoinGroupResponseData.class);
  }
}
