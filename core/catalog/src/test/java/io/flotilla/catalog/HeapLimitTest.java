package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeapLimitTest {
  private FakeCluster cluster;

  /** Node 5 has one of two groups, and a heap for 1,500 more partitions in the cluster. */
  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.create(/* seed= */ 1, /* nodeCount= */ 6, /* groupCount= */ 2);
    cluster.getNode(5).maxHeapBytes = (512 << 10) + (FakeCluster.PARTITION_COUNT + 1500) * 3328L;
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void refusesCreationAndExtensionBeyondSmallestHeap() {
    assertRefused(new AdminRequest.CreateTopics("a", List.of("u"), 1501), "node 5", "limit=1500");
    assertRefused(new AdminRequest.CreateTopics("b", List.of("u", "v"), 751), "limit=1500");
    assertRefused(
        new AdminRequest.ExtendTopic("t", FakeCluster.PARTITION_COUNT + 1501), "limit=1500");

    cluster.execute(
        new AdminRequest.CreateTopics("c", List.of("u"), 1500), AdminResponse.TopicList.class);
  }

  @Test
  void longNamesAndSettingsCountUntilTheirTopicIsDeleted() {
    String name = "u".repeat(249);
    assertRefused(new AdminRequest.CreateTopics("a", List.of(name), 1500), "text_bytes=217");
    cluster.execute(
        new AdminRequest.CreateTopics("b", List.of(name), 1490), AdminResponse.TopicList.class);
    assertRefused(new AdminRequest.CreateTopics("c", List.of("v"), 10), "limit=9");

    Map<String, String> settings =
        Map.of("leader.replication.throttled.replicas", "0:1,".repeat(1000) + "0:1");
    assertThat(changeTopic(name, new TopicChange.SetRetention(null, null, settings, List.of())))
        .contains("text_bytes=4048");

    assertThat(changeTopic(name, new TopicChange.Delete())).isEmpty();
    cluster.runFor(Duration.ofSeconds(5));
    assertRefused(new AdminRequest.CreateTopics("d", List.of("v"), 1501), "limit=1500");
  }

  private String changeTopic(String name, TopicChange.Action action) {
    var change = new TopicChange(name, /* topicId= */ null, action);
    return cluster
        .<List<TopicChange.Result>>waitForResult(
            callback -> cluster.getAdminClient().changeTopics(List.of(change), false, callback))
        .getFirst()
        .message();
  }

  @Test
  void createsOnlyTopicsOfBatchThatFit() {
    List<TopicService.NewTopic> topics =
        List.of(new TopicService.NewTopic("u", 2000), new TopicService.NewTopic("v", 10));

    cluster.<List<TopicService.CreationResult>>waitForResult(
        callback -> cluster.getAdminClient().createTopics(topics, false, callback));

    assertThat(listTopicNames()).containsExactly("t", "v");
  }

  @Test
  void concurrentCreationsShareTheLimit() {
    List<AdminResponse> responses = new ArrayList<>();
    for (String name : List.of("u", "v")) {
      cluster
          .getAdminClient()
          .execute(new AdminRequest.CreateTopics(name, List.of(name), 1000), responses::add);
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(responses).hasSize(2).hasAtLeastOneElementOfType(AdminResponse.Failure.class);
    assertThat(listTopicNames()).hasSize(2);
  }

  @Test
  void refusesResizeBeyondHeapButNotOneThatRelievesIt() {
    assertRefused(
        cluster.createSubmission(new OperationSpec.Resize(40, List.of())), "node 5", "heap_bytes");

    cluster.getNode(5).maxHeapBytes = 1;
    cluster.runFor(Duration.ofSeconds(1));
    cluster.runOperation(new OperationSpec.Move(List.of("t:1"), 1));
  }

  @Test
  void automaticReplacementWaitsForNodeWithEnoughHeap() throws IOException {
    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).maxHeapBytes = 1 << 20);
    cluster.getNode(4).kill();

    cluster.runFor(Duration.ofMinutes(16));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(4, 5, 6);

    cluster.getNode(3).maxHeapBytes = 2 << 20;
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(3, 5, 6);
  }

  /** Release 0.4 has accepted such names without counting them. */
  @Test
  void replacementMayExceedHeapByNamesAsFarAsRunningNodesDo() throws IOException {
    List<String> names =
        IntStream.range(0, 500).mapToObj(index -> "u".repeat(240) + index).toList();
    cluster.execute(new AdminRequest.CreateTopics("a", names, 1), AdminResponse.TopicList.class);
    List.of(1, 2, 3, 4, 5, 6).forEach(nodeId -> cluster.getNode(nodeId).maxHeapBytes = 1400 << 10);
    int newNodeId = 7;
    cluster.addNodes(1);
    cluster.getNode(newNodeId).maxHeapBytes = 1399 << 10;
    cluster.getNode(4).kill();
    cluster.runFor(Duration.ofMinutes(16));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(4, 5, 6);

    cluster.getNode(newNodeId).maxHeapBytes = 1400 << 10;
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(5, 6, 7);
  }

  /** Release 0.4 has accepted 1,500 partitions for heaps of this size. */
  @Test
  void replacementMayExceedHeapByPartitionsAsFarAsRunningNodesDo() throws IOException {
    cluster.execute(
        new AdminRequest.CreateTopics("a", List.of("u"), 1500), AdminResponse.TopicList.class);
    cluster.addNodes(1);
    long heapBytes = (512 << 10) + (FakeCluster.PARTITION_COUNT + 1500) * 1280L;
    IntStream.rangeClosed(1, 7).forEach(nodeId -> cluster.getNode(nodeId).maxHeapBytes = heapBytes);
    cluster.getNode(4).kill();

    cluster.runFor(Duration.ofMinutes(16));

    assertThat(cluster.listVoterNodeIds(2)).containsExactly(5, 6, 7);
  }

  @Test
  void failedCatalogLeaderRaisesNoLimitOfSmallerHeap() throws IOException {
    cluster.execute(
        new AdminRequest.CreateTopics("a", List.of("u"), 1500), AdminResponse.TopicList.class);
    cluster.addNodes(1);
    long heapBytes = (512 << 10) + (FakeCluster.PARTITION_COUNT + 1500) * 3400L;
    IntStream.rangeClosed(1, 6).forEach(nodeId -> cluster.getNode(nodeId).maxHeapBytes = heapBytes);
    cluster.getNode(7).maxHeapBytes = heapBytes / 2;
    cluster.runFor(Duration.ofSeconds(1));
    int leaderId = cluster.groups.get(Topology.CATALOG_GROUP_ID).leader.nodeId();
    cluster.getNode(leaderId).kill();

    cluster.runFor(Duration.ofMinutes(16));
    assertThat(cluster.listVoterNodeIds(1)).containsExactly(1, 2, 3);

    cluster.getNode(7).maxHeapBytes = heapBytes;
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listVoterNodeIds(1)).contains(7).doesNotContain(leaderId);
  }

  @Test
  void refusesFoundingBeyondHeap() {
    assertRefused(new AdminRequest.Init(10_000, 3, 3), "replicas_per_node=10000", "limit=2047");
  }

  @Test
  void concurrentAndQueuedMovesShareTheLimitOfNames() {
    long pausedId = cluster.submitOperation(new OperationSpec.Move(List.of("t:0"), 2));
    cluster.execute(new AdminRequest.ControlOperation(pausedId, AdminRequest.Action.PAUSE));
    cluster.getNode(2).maxHeapBytes = 32 * 200;
    cluster.runFor(Duration.ofSeconds(1));
    var move = new OperationSpec.Move(List.of("t:1", "t:3"), 2);

    List<AdminResponse> responses = new ArrayList<>();
    cluster.getAdminClient().execute(cluster.createSubmission(move), responses::add);
    cluster.getAdminClient().execute(cluster.createSubmission(move), responses::add);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(responses)
        .hasSize(2)
        .filteredOn(AdminResponse.Submitted.class::isInstance)
        .hasSize(1);
    assertRefused(cluster.createSubmission(move), "needed_bytes=255", "limit_bytes=200");
  }

  private void assertRefused(AdminRequest request, String... expectedTexts) {
    assertThat(cluster.execute(request, AdminResponse.Failure.class).message())
        .contains(expectedTexts);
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
