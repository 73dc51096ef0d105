package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.RequestSender;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class LateGroupRequestTest {
  private static final String GROUP_ID = "settlement";

  static List<ApiMessage> listChanges() {
    OffsetCommitRequestData commit = GroupRequests.createCommit(GROUP_ID);
    commit.topics().getFirst().partitions().getFirst().setCommittedOffset(3);
    var offsetDeletion = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
    offsetDeletion
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName("auth")
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
    return List.of(
        commit, offsetDeletion, new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void requestOfClosedConnectionKeepsCommittedOffset(ApiMessage request) throws IOException {
    try (var servers = new TestServers()) {
      servers.cluster.createTopic("auth", 1);
      servers.cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
      RawClient client = servers.connectClient();
      client.call(GroupRequests.createCommit(GROUP_ID), 2, OffsetCommitResponseData.class);

      var resumption = new Semaphore(0);
      servers.cluster.nodeThread.execute(resumption::acquireUninterruptibly);
      client.sendRequest(request, request.lowestSupportedVersion());
      client.shutDownOutput();
      resumption.release();
      assertThat(client.readUntilClosed()).isPositive();

      var topic = new OffsetFetchRequestTopic().setName("auth").setPartitionIndexes(List.of(0));
      var fetch = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
      OffsetFetchResponseData response =
          servers.connectClient().call(fetch, 7, OffsetFetchResponseData.class);
      assertThat(response.topics().getFirst().partitions().getFirst().committedOffset())
          .isEqualTo(9);
    }
  }

  @Test
  void commitOnEarlierConnectionOfMemberKeepsLaterCommit() throws IOException {
    try (var servers = new TestServers()) {
      servers.cluster.createTopic("auth", 1);
      servers.cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
      RawClient earlier = servers.connectClient();
      String memberId =
          earlier
              .call(GroupRequests.createJoin(GROUP_ID), 3, JoinGroupResponseData.class)
              .memberId();
      var sync =
          new SyncGroupRequestData().setGroupId(GROUP_ID).setMemberId(memberId).setGenerationId(1);
      earlier.call(sync, 2, SyncGroupResponseData.class);
      assertThat(commitOffset(earlier, memberId, 1)).isEqualTo(Errors.NONE);
      RawClient later = servers.connectClient();
      assertThat(commitOffset(later, memberId, 9)).isEqualTo(Errors.NONE);

      assertThat(commitOffset(earlier, memberId, 3)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);

      assertThat(earlier.readUntilClosed()).isZero();
      var fetch = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(null);
      OffsetFetchResponseData response = later.call(fetch, 7, OffsetFetchResponseData.class);
      assertThat(response.topics().getFirst().partitions().getFirst().committedOffset())
          .isEqualTo(9);
    }
  }

  @Test
  void javaClientRepeatsDeletionOfOffsetsOnIdleConnection() throws Exception {
    try (var servers = new TestServers()) {
      servers.cluster.createTopic("auth", 1);
      servers.cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
      var versions =
          new ApiVersionsRequestData()
              .setClientSoftwareName("apache-kafka-java")
              .setClientSoftwareVersion("1");
      List<RawClient> clients = List.of(servers.connectClient(), servers.connectClient());
      for (RawClient client : clients) {
        client.call(versions, 3, ApiVersionsResponseData.class);
        client.call(GroupRequests.createCommit(GROUP_ID), 2, OffsetCommitResponseData.class);
      }
      try (Admin admin = Admin.create(servers.createClientConfig(Map.of()))) {
        admin.listConsumerGroupOffsets(GROUP_ID).all().get();
        Thread.sleep(Duration.ofNanos(RequestSender.MIN_TIMEOUT_NANOS).plusMillis(100));

        for (int index = 0; index < clients.size(); index++) {
          clients.get(index).sendRequest(listChanges().get(index + 1), 0);
          assertThat(clients.get(index).readUntilClosed()).isZero();
        }
        admin.deleteConsumerGroups(List.of(GROUP_ID)).all().get();
      }
    }
  }

  private static Errors commitOffset(RawClient client, String memberId, long offset)
      throws IOException {
    OffsetCommitRequestData commit =
        GroupRequests.createCommit(GROUP_ID).setMemberId(memberId).setGenerationIdOrMemberEpoch(1);
    commit.topics().getFirst().partitions().getFirst().setCommittedOffset(offset);
    var response = client.call(commit, 8, OffsetCommitResponseData.class);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
