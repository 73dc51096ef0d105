package io.flotilla.simulator.workload;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulatedSender;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sets a topic's size limit to ever higher numbers, and gives up many requests after a short
 * timeout. Some of them are read late, as by a paused node. No read may return a lower number than
 * an earlier read or an acknowledged request has shown.
 */
public final class LateRequestWorkload implements Workload {
  private static final long FIRST_VALUE = 1L << 40;

  private static final String TOPIC_NAME = "late";

  private final SimulatedCluster cluster;
  private final AdminCaller admin;
  private long lastSentValue = FIRST_VALUE;
  private long minValue = Long.MIN_VALUE;
  private boolean stopping;
  private boolean finished;

  public LateRequestWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.admin = new AdminCaller(cluster);
  }

  @Override
  public void start() {
    admin.execute(
        new AdminRequest.CreateTopics(TOPIC_NAME, List.of(TOPIC_NAME), 1), _ -> sendChange());
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return finished ? null : "Late requests: the last read is not answered";
  }

  private void sendChange() {
    finished = stopping;
    if (finished) {
      return;
    }
    long value = ++lastSentValue;
    long readDelayNanos =
        cluster.getRandom().nextInt(4) == 0
            ? MILLISECONDS.toNanos(cluster.getRandom().nextInt(3_000))
            : 0;
    var sender = new SimulatedSender(cluster.getSimulation());
    SimulatedNode target = cluster.pickNode();
    new ClientConnection(cluster, target)
        .<AdminResponse>call(
            50L << cluster.getRandom().nextInt(6),
            (node, responder) ->
                requireNonNull(target.getMachine().findProcess())
                    .schedule(
                        readDelayNanos,
                        () ->
                            node.getAdminClient()
                                .bindSender(sender)
                                .execute(
                                    new AdminRequest.AlterTopic(TOPIC_NAME, null, value),
                                    responder)),
            response -> {
              if (response instanceof AdminResponse.TopicDescription topic) {
                checkValue(value, topic);
              }
              readValue();
            },
            () -> {
              cluster.getLog().recordEvent("Request given up: value={}", value);
              sender.closeConnection();
              cluster.scheduleWithin(0, 10, this::sendChange);
            });
  }

  private void readValue() {
    cluster.scheduleWithin(
        0,
        600,
        () ->
            admin.execute(
                new AdminRequest.DescribeTopic(TOPIC_NAME),
                response -> {
                  checkValue(
                      minValue,
                      AdminCaller.requireType(response, AdminResponse.TopicDescription.class));
                  sendChange();
                }));
  }

  private void checkValue(long expectedMinValue, AdminResponse.TopicDescription topic) {
    if (topic.retentionBytes() < expectedMinValue) {
      throw new PromiseViolation(
          "Late request has undone a later one",
          "retentionBytes=%d expectedMinValue=%d"
              .formatted(topic.retentionBytes(), expectedMinValue));
    }
    minValue = topic.retentionBytes();
  }
}
