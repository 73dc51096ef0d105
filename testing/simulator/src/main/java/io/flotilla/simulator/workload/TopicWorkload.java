package io.flotilla.simulator.workload;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates one temporary topic after another, appends to it, extends it, and deletes it during a
 * move. No append that starts after the answer to a deletion may be acknowledged, and in the end no
 * group may own or hold a deleted partition.
 */
public final class TopicWorkload implements Workload {
  private static final long REQUEST_TIMEOUT_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final OperatorWorkload operator;
  private final AdminCaller admin;

  /** The partitions whose deletion has been answered. */
  private final BitSet deletedIds = new BitSet();

  /** The partitions of the current topic and of its predecessor. */
  private final List<Integer> appendTargetIds = new ArrayList<>();

  private int topicCount;
  private long nextProducerId;
  private @Nullable String topicName;
  private boolean stopping;

  public TopicWorkload(SimulatedCluster cluster, OperatorWorkload operator) {
    this.cluster = cluster;
    this.operator = operator;
    this.admin = new AdminCaller(cluster);
  }

  @Override
  public void start() {
    cluster.scheduleWithin(0, 2_000, this::createTopic);
    sendAppends();
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    if (topicName != null) {
      return "Topic is not deleted: name=" + topicName;
    }
    List<PartitionEpoch> copies =
        cluster.listNodes().stream()
            .flatMap(node -> node.listReplicas().stream())
            .flatMap(TopicWorkload::streamCopies)
            .filter(copy -> deletedIds.get(copy.partitionId()))
            .toList();
    return copies.isEmpty() ? null : "Deleted partitions remain: copies=" + copies;
  }

  private static Stream<PartitionEpoch> streamCopies(Replica replica) {
    if (!replica.isLeading() || !(replica.getGroup() instanceof DataGroup group)) {
      return Stream.empty();
    }
    GroupState state = group.getState();
    return Stream.concat(
        state.getPartitions().stream().map(OwnedPartition::getOwnership),
        state.getMoveTable().getHeldCopies().keySet().stream());
  }

  private void createTopic() {
    if (stopping) {
      return;
    }
    String name = "temporary-" + topicCount++;
    topicName = name;
    int partitionCount = cluster.getRandom().nextInt(1, 3);
    admin.execute(
        new AdminRequest.CreateTopics(name, List.of(name), partitionCount),
        response -> {
          AdminCaller.requireType(response, AdminResponse.TopicList.class);
          fetchTopic(name, partitionCount, this::extendTopic);
        });
  }

  private void extendTopic(Topic topic) {
    int partitionCount = topic.partitionIds().length + cluster.getRandom().nextInt(1, 3);
    // A repeated request is refused, so the topology shows the outcome.
    admin.execute(
        new AdminRequest.ExtendTopic(topic.name(), partitionCount),
        _ -> fetchTopic(topic.name(), partitionCount, this::moveAndDeleteTopic));
  }

  private void moveAndDeleteTopic(Topic topic) {
    admin.execute(
        new AdminRequest.GetStatus(),
        response -> {
          var status = AdminCaller.requireType(response, AdminResponse.Status.class);
          operator.moveTemporaryPartitions(
              IntStream.range(0, topic.partitionIds().length)
                  .mapToObj(index -> topic.name() + ":" + index)
                  .toList(),
              cluster.pickElement(status.groups()).id());
          cluster.scheduleWithin(0, 4 << cluster.getRandom().nextInt(9), () -> deleteTopic(topic));
        });
  }

  private void deleteTopic(Topic topic) {
    Arrays.stream(topic.partitionIds()).forEach(cluster::markPartitionDeleted);
    admin.execute(
        new AdminRequest.DeleteTopic(topic.name(), topic.topicId()),
        response -> {
          AdminCaller.requireType(response, AdminResponse.TopicDeleted.class);
          cluster.getLog().recordEvent("Topic deleted: name={}", topic.name());
          appendTargetIds.removeIf(deletedIds::get);
          Arrays.stream(topic.partitionIds()).forEach(deletedIds::set);
          topicName = null;
          cluster.scheduleWithin(500, 6_000, this::createTopic);
        });
  }

  /** Appends for a while to the topic once it has {@code partitionCount} partitions. */
  private void fetchTopic(String name, int partitionCount, Consumer<Topic> callback) {
    Runnable retry =
        () -> cluster.scheduleWithin(20, 200, () -> fetchTopic(name, partitionCount, callback));
    new ClientConnection(cluster, cluster.pickNode())
        .<Optional<Topic>>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                responder.accept(Optional.ofNullable(node.getClusterView().getTopics().get(name))),
            found ->
                found
                    .filter(topic -> topic.partitionIds().length == partitionCount)
                    .ifPresentOrElse(topic -> handleTopic(topic, callback), retry),
            retry);
  }

  private void handleTopic(Topic topic, Consumer<Topic> callback) {
    for (int partitionId : topic.partitionIds()) {
      if (deletedIds.get(partitionId)) {
        throw new PromiseViolation("Partition ID is issued twice", "partitionId=" + partitionId);
      }
      appendTargetIds.add(partitionId);
    }
    cluster.scheduleWithin(0, 1_500, () -> callback.accept(topic));
  }

  private void sendAppends() {
    if (stopping) {
      return;
    }
    if (!appendTargetIds.isEmpty()) {
      sendAppend(cluster.pickElement(appendTargetIds));
    }
    cluster.scheduleWithin(10, 100, this::sendAppends);
  }

  /** Follows the route of a random node, which can be outdated. */
  private void sendAppend(int partitionId) {
    SimulatedNode source = cluster.pickNode();
    Optional<Route> route =
        Optional.ofNullable(source.findNode())
            .map(node -> node.getClusterView().findRoute(partitionId));
    boolean deleted = deletedIds.get(partitionId);
    byte[] batch =
        ProducedBatch.create(
                partitionId, nextProducerId++, 0, cluster.getNanoTime(), cluster.getRandom())
            .bytes();
    new ClientConnection(
            cluster, route.map(known -> cluster.getNode(known.leaderNodeId())).orElse(source))
        .<LogError>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getLogService()
                    .append(partitionId, batch, (error, _, _, _) -> responder.accept(error)),
            error -> {
              cluster.getLog().recordEvent("Temporary append " + error + ": {}", partitionId);
              if (deleted && error == LogError.NONE) {
                throw new PromiseViolation(
                    "Deleted partition acknowledges an append", "partitionId=" + partitionId);
              }
            },
            () -> {});
  }
}
