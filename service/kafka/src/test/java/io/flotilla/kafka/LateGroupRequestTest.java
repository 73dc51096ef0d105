package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.OffsetsTopic;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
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
}
