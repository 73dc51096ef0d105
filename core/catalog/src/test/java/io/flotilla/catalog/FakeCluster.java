package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.simulated.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An initialized cluster of {@link FakeNode}s with the topic "t", in simulated time. */
final class FakeCluster {
  static final int PARTITION_COUNT = 120;

  final Simulation simulation;
  final SortedMap<Integer, FakeGroup> groups = new TreeMap<>();
  final List<byte[]> catalogLog = new ArrayList<>();
  final Map<Integer, Double> ratesByPartition = new HashMap<>();
  boolean handoffsEnabled = true;
  boolean copyingEnabled = true;

  private final List<FakeNode> nodes = new ArrayList<>();
  private int requestCount;

  private FakeCluster(long seed) {
    simulation = new Simulation(seed);
  }

  static FakeCluster create(long seed, int nodeCount, int groupCount) throws IOException {
    FakeCluster cluster = new FakeCluster(seed);
    cluster.advanceGroups();
    cluster.addNodes(nodeCount);
    assertThat(cluster.execute(new AdminRequest.Init(groupCount, nodeCount, 3)))
        .isEqualTo(new AdminResponse.Initialized(false, nodeCount, groupCount));
    assertThat(
            cluster.execute(new AdminRequest.CreateTopics("first", List.of("t"), PARTITION_COUNT)))
        .isInstanceOf(AdminResponse.TopicList.class);
    return cluster;
  }

  private void advanceGroups() {
    groups.values().forEach(FakeGroup::advance);
    simulation.schedule(Duration.ofMillis(300).toNanos(), this::advanceGroups);
  }

  void addNodes(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      nodes.add(new FakeNode(this, nodes.size() + 1));
      nodes.getLast().start(/* dataLost= */ false);
    }
    runFor(Duration.ofSeconds(2));
  }

  FakeNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  List<FakeNode> listRunningNodes() {
    return nodes.stream().filter(FakeNode::isRunning).toList();
  }

  List<Integer> listVoterNodeIds(int groupId) {
    return CatalogState.listNodeIds(groups.get(groupId).configuration.voters());
  }

  void runFor(Duration duration) {
    simulation.runFor(duration.toNanos());
  }

  <T> T waitForResult(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1).toNanos());
    return results.getFirst();
  }

  AdminClient getAdminClient() {
    return listRunningNodes().getFirst().catalogHost.getAdminClient();
  }

  AdminResponse execute(AdminRequest request) {
    return waitForResult(callback -> getAdminClient().execute(request, callback));
  }

  <T extends AdminResponse> T execute(AdminRequest request, Class<T> expectedType) {
    AdminResponse response = execute(request);
    assertThat(response).isInstanceOf(expectedType);
    return expectedType.cast(response);
  }

  AdminResponse.Status getStatus() {
    return execute(new AdminRequest.GetStatus(), AdminResponse.Status.class);
  }

  AdminResponse.Operation getOperation(long operationId) {
    return execute(new AdminRequest.GetOperation(operationId), AdminResponse.Operation.class);
  }

  AdminRequest createSubmission(OperationSpec spec) {
    return new AdminRequest.SubmitOperation("request-" + ++requestCount, spec, false);
  }

  long submitOperation(OperationSpec spec) {
    return execute(createSubmission(spec), AdminResponse.Submitted.class).operationId();
  }

  String getRefusal(OperationSpec spec) {
    return execute(createSubmission(spec), AdminResponse.Failure.class).message();
  }

  AdminResponse.Operation waitForSuccess(long operationId) {
    for (int i = 0; i < 1500 && !getOperation(operationId).state().isFinished(); i++) {
      runFor(Duration.ofMillis(100));
    }
    AdminResponse.Operation operation = getOperation(operationId);
    assertThat(operation.state()).as("%s", operation).isEqualTo(OperationState.SUCCEEDED);
    return operation;
  }

  AdminResponse.Operation runOperation(OperationSpec spec) {
    return waitForSuccess(submitOperation(spec));
  }

  /** Checks that the catalog and the groups agree on the owners, and returns their counts. */
  List<Integer> checkOwnership() {
    var description =
        execute(new AdminRequest.DescribeTopic("t"), AdminResponse.TopicDescription.class);
    assertThat(description.partitions())
        .hasSize(PARTITION_COUNT)
        .allSatisfy(
            partition -> {
              assertThat(groups.get(partition.group()).getPartitionIds())
                  .contains(partition.index());
              assertThat(partition.endOffset()).isEqualTo(partition.index());
            });
    List<AdminResponse.GroupStatus> statuses = getStatus().groups();
    assertThat(statuses)
        .allSatisfy(
            group ->
                assertThat(groups.get(group.id()).getPartitionIds())
                    .hasSize(group.partitionCount()));
    return statuses.stream().map(AdminResponse.GroupStatus::partitionCount).toList();
  }
}
