package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that name a topic which has been deleted and created again. */
final class RecreatedTopicTest {
  private static final String GROUP_ID = "settlement";
  private static final short UNCONFIRMED_CODE = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();

  @AutoClose private final TestServers servers = new TestServers();
  private final InMemoryCluster cluster = servers.cluster;
  private final Topic predecessor = cluster.createTopic("auth", 1);
  private RawClient client;

  @BeforeEach
  void commitOffsetOfPredecessor() throws IOException {
    cluster.createTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
    client = servers.connectClient();
    assertThat(commitOffset(60)).isZero();
  }

  @Test
  void commitThroughStaleViewIsStoredForNewTopic() throws IOException {
    cluster.createUnpublishedTopic("auth", 1);

    assertThat(commitOffset(80)).isZero();

    assertThat(fetchOffset()).isEqualTo(80);
  }

  @Test
  void staleViewWithoutCatalogNeitherCommitsNorFetches() throws IOException {
    cluster.catalogAvailable = false;
    cluster.createUnpublishedTopic("auth", 1);

    assertThat(callOffsetFetch(createOffsetFetch()).errorCode()).isEqualTo(UNCONFIRMED_CODE);
    assertThat(callOffsetFetch(createOffsetFetch().setTopics(null)).errorCode())
        .isEqualTo(UNCONFIRMED_CODE);
    assertThat(commitOffset(80)).isEqualTo(UNCONFIRMED_CODE);
  }

  @Test
  void staleViewWithoutCatalogDoesNotDescribePredecessor() throws IOException {
    cluster.catalogAvailable = false;
    assertThat(describeConfigs()).isZero();

    cluster.createUnpublishedTopic("auth", 1);

    assertThat(describeConfigs()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 16})
  void fetchSessionEndsWithOneOfItsTopics(int version) throws IOException {
    var fullFetch = TestRequests.createFetch(predecessor, 0, 0).setSessionEpoch(0);
    int sessionId = client.call(fullFetch, version, FetchResponseData.class).sessionId();
    var fetch = TestRequests.createFetch(predecessor, 0).setSessionId(sessionId);
    cluster.createTopic("unrelated", 1);
    assertThat(client.call(fetch.setSessionEpoch(1), version, FetchResponseData.class).errorCode())
        .isZero();

    cluster.moveLeader(predecessor.partitionIds()[0], 2);
    cluster.createTopic("auth", 1);
    var forgotten =
        new FetchRequestData.ForgottenTopic()
            .setTopic("auth")
            .setTopicId(TestRequests.getTopicId(predecessor))
            .setPartitions(List.of(0));
    fetch.setSessionEpoch(2).setForgottenTopicsData(List.of(forgotten));
    FetchResponseData response = client.call(fetch, version, FetchResponseData.class);

    assertThat(response.responses()).isEmpty();
    assertThat(response.errorCode()).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
  }

  private short commitOffset(long offset) throws IOException {
    var commit = GroupRequests.createCommit(GROUP_ID);
    commit.topics().getFirst().partitions().getFirst().setCommittedOffset(offset);
    var response = client.call(commit, 8, OffsetCommitResponseData.class);
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  private long fetchOffset() throws IOException {
    var response = callOffsetFetch(createOffsetFetch());
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }

  private static OffsetFetchRequestData createOffsetFetch() {
    var topic = new OffsetFetchRequestTopic().setName("auth").setPartitionIndexes(List.of(0));
    return new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
  }

  private OffsetFetchResponseData callOffsetFetch(OffsetFetchRequestData request)
      throws IOException {
    return client.call(request, 7, OffsetFetchResponseData.class);
  }

  private short describeConfigs() throws IOException {
    var resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName("auth");
    var request = new DescribeConfigsRequestData().setResources(List.of(resource));
    return client
        .call(request, 4, DescribeConfigsResponseData.class)
        .results()
        .getFirst()
        .errorCode();
  }
}
