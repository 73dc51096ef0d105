package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.TopicService.CreationResult;
import io.flotilla.common.log.TopicService.NewTopic;
import io.flotilla.common.log.TopicService.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicTest {
  private FakeCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.create(/* seed= */ 1, /* nodeCount= */ 6, /* groupCount= */ 4);
  }

  @Test
  void singlePartitionTopicsAreSpreadAndARetrySucceeds() {
    var request =
        new AdminRequest.CreateTopics(
            "many", IntStream.range(0, 4000).mapToObj(i -> "p" + i).toList(), 1);
    assertThat(cluster.execute(request, AdminResponse.TopicList.class).topics()).hasSize(4000);
    assertThat(cluster.execute(request, AdminResponse.TopicList.class).topics()).hasSize(4000);
    assertThat(cluster.checkOwnership()).containsExactly(1030, 1030, 1030, 1030);
  }

  @Test
  void adminRequestCreatesNothingIfOneNameExists() {
    var failure =
        cluster.execute(
            new AdminRequest.CreateTopics("second", List.of("u", "t"), 1),
            AdminResponse.Failure.class);
    assertThat(failure.message()).isEqualTo("Topic 't' already exists");
    assertThat(listTopicNames()).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientRequestHasAnOutcomeForEachTopic(boolean validateOnly) {
    List<NewTopic> topics =
        List.of(
            new NewTopic("u", 2),
            new NewTopic("t", 1),
            new NewTopic("a b", 1),
            new NewTopic("..", 1),
            new NewTopic("v", 0),
            new NewTopic("w", Integer.MAX_VALUE));
    List<CreationResult> results =
        cluster.waitForResult(
            callback -> cluster.getAdminClient().createTopics(topics, validateOnly, callback));
    assertThat(results)
        .extracting(CreationResult::outcome)
        .containsExactly(
            Outcome.CREATED,
            Outcome.ALREADY_EXISTS,
            Outcome.INVALID_NAME,
            Outcome.INVALID_NAME,
            Outcome.INVALID_PARTITION_COUNT,
            Outcome.INVALID_PARTITION_COUNT);
    assertThat(listTopicNames()).isEqualTo(validateOnly ? List.of("t") : List.of("t", "u"));

    FakeNode other = cluster.getNode(6);
    assertThat(cluster.<Boolean>waitForResult(other.catalogHost.getAdminClient()::refreshTopics))
        .isTrue();
    assertThat(other.membership.getView().getTopics().containsKey("u")).isEqualTo(!validateOnly);
  }

  @Test
  void offsetsTopicCannotBeDeletedExtendedOrLimited() {
    var topic = new NewTopic(OffsetsTopic.NAME, OffsetsTopic.PARTITION_COUNT);
    cluster.<List<CreationResult>>waitForResult(
        callback -> cluster.getAdminClient().createTopics(List.of(topic), false, callback));
    for (AdminRequest request :
        List.of(
            new AdminRequest.DeleteTopic(topic.name(), null),
            new AdminRequest.ExtendTopic(topic.name(), 100),
            new AdminRequest.AlterTopic(topic.name(), 1L, null))) {
      assertThat(cluster.execute(request, AdminResponse.Failure.class).message())
          .isEqualTo(OffsetsTopic.READ_ONLY_MESSAGE);
    }
  }

  @Test
  void retryOfCreationDoesNotRecreateDeletedTopic() {
    var creation = new AdminRequest.CreateTopics("fixed", List.of("u"), 1);
    cluster.execute(creation, AdminResponse.TopicList.class);
    UUID firstId = fetchTopicId("u");
    cluster.execute(new AdminRequest.DeleteTopic("u", firstId), AdminResponse.TopicDeleted.class);

    assertThat(cluster.execute(creation, AdminResponse.Failure.class).message())
        .contains("deleted since", "request_id");

    cluster.execute(
        new AdminRequest.CreateTopics("other", List.of("u"), 1), AdminResponse.TopicList.class);
    assertThat(fetchTopicId("u")).isNotEqualTo(firstId);
  }

  private UUID fetchTopicId(String name) {
    ResolvedTopics resolved =
        cluster.waitForResult(
            callback -> cluster.getAdminClient().resolveNames(Map.of(name, 0), callback));
    return resolved.topics().get(name).topicId();
  }

  private List<String> listTopicNames() {
    return cluster
        .execute(new AdminRequest.ListTopics(), AdminResponse.TopicList.class)
        .topics()
        .stream()
        .map(AdminResponse.TopicSummary::name)
        .toList();
  }
}
