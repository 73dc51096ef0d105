package io.flotilla.simulator.workload;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Topic;
import io.flotilla.simulator.checker.FetchesSeeCommits;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Creates and deletes topics of one name, some with the request ID of their predecessor. */
final class RecreationWorkload implements Workload {
  static final String TOPIC_NAME = "recreated";
  static final int MAX_PARTITION_COUNT = 2;

  private static final long REQUEST_TIMEOUT_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final FetchesSeeCommits checker;
  private final AdminCaller admin;
  private int requestNumber;
  private boolean stopping;
  private boolean finished;

  RecreationWorkload(SimulatedCluster cluster, FetchesSeeCommits checker) {
    this.cluster = cluster;
    this.checker = checker;
    this.admin = new AdminCaller(cluster);
  }

  @Override
  public void start() {
    requestNumber += cluster.getRandom().nextInt(2);
    int partitionCount = 1 + cluster.getRandom().nextInt(MAX_PARTITION_COUNT);
    // A delayed attempt of an earlier request can create the topic first, so a refusal is valid.
    admin.execute(
        new AdminRequest.CreateTopics(
            TOPIC_NAME + requestNumber, List.of(TOPIC_NAME), partitionCount),
        _ -> cluster.scheduleWithin(200, 3_000, this::fetchTopic));
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return finished ? null : "Topic is not recreated: name=" + TOPIC_NAME;
  }

  private void fetchTopic() {
    finished = stopping;
    if (finished) {
      return;
    }
    new ClientConnection(cluster, cluster.pickNode())
        .<ResolvedTopics>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getTopicService().resolveNames(Map.of(TOPIC_NAME, 0), responder),
            resolved ->
                Optional.ofNullable(resolved.topics().get(TOPIC_NAME))
                    .ifPresentOrElse(this::deleteTopic, this::start),
            this::start);
  }

  private void deleteTopic(Topic topic) {
    Arrays.stream(topic.partitionIds()).forEach(cluster::markPartitionDeleted);
    Runnable acknowledgment = checker.startTopicDeletion(TOPIC_NAME);
    admin.execute(
        new AdminRequest.DeleteTopic(TOPIC_NAME, topic.topicId()),
        response -> {
          AdminCaller.requireType(response, AdminResponse.TopicDeleted.class);
          cluster.getLog().recordEvent("Topic deleted for recreation: topicId={}", topic.topicId());
          acknowledgment.run();
          cluster.scheduleWithin(0, 200, this::start);
        });
  }
}
