package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.TopicChange;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** librdkafka, and any member with a pattern, names only existing topics in JoinGroup. */
final class DeletedSubscriptionTest {
  private static final String GROUP_ID = "settlement";

  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private RawClient client;
  private String memberId = "";

  @ParameterizedTest
  @CsvSource({"true, 0", "false, -1"})
  void memberReadsSuccessorFromStartUnlessItHadUnsubscribed(
      boolean deletedWhileSubscribed, long expectedOffset) throws IOException {
    cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
    cluster.createTopic("auth", 1);
    cluster.createTopic("other", 1);
    client = servers.connectClient();
    joinGroup("auth", "other");
    if (!deletedWhileSubscribed) {
      joinGroup("other");
    }
    var deletion = new TopicChange("auth", null, new TopicChange.Delete());
    cluster.runOnNodeThread(() -> cluster.changeTopics(List.of(deletion), false, _ -> {}));
    joinGroup("other");
    cluster.createTopic("auth", 1);
    // A rebalance before the member notices the successor.
    joinGroup("other", "third");

    joinGroup("auth", "other");

    var topic = new OffsetFetchRequestTopic().setName("auth").setPartitionIndexes(List.of(0));
    var fetch = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
    var response = client.call(fetch, 7, OffsetFetchResponseData.class);
    assertThat(response.topics().getFirst().partitions().getFirst().committedOffset())
        .isEqualTo(expectedOffset);
  }

  private void joinGroup(String... topicNames) throws IOException {
    var join = GroupRequests.createJoin(GROUP_ID).setMemberId(memberId);
    var subscription = new Subscription(List.of(topicNames));
    join.protocols()
        .find("range")
        .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription)));
    JoinGroupResponseData joined = client.call(join, 3, JoinGroupResponseData.class);
    memberId = joined.memberId();
    byte[] assignment =
        Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(List.of())));
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId(memberId)
            .setGenerationId(joined.generationId())
            .setAssignments(
                List.of(
                    new SyncGroupRequestAssignment()
                        .setMemberId(memberId)
                        .setAssignment(assignment)));
    assertThat(client.call(sync, 2, SyncGroupResponseData.class).errorCode()).isZero();
  }
}
