package io.flotilla.simulator;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.simulator.checker.Checkers;
import io.flotilla.simulator.checker.SurvivorsStayReadable;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.workload.ConsumerGroupWorkload;
import io.flotilla.simulator.workload.ForwardedProducerWorkload;
import io.flotilla.simulator.workload.OperatorWorkload;
import io.flotilla.simulator.workload.ProducerExpiryWorkload;
import io.flotilla.simulator.workload.ProducerWorkload;
import io.flotilla.simulator.workload.ReaderWorkload;
import io.flotilla.simulator.workload.StaleRouteWorkload;
import io.flotilla.simulator.workload.SwitchingProducerWorkload;
import io.flotilla.simulator.workload.TopicWorkload;
import io.flotilla.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Chooses and starts the workloads of a run. */
final class Workloads {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Topic topic;
  private final Checkers checkers;
  private final List<Workload> runningWorkloads = new ArrayList<>();
  private final Map<Integer, List<ProducerWorkload>> producersByPartition = new HashMap<>();

  /** For the partitions that a recovery has listed. */
  private Checkers successorCheckers;

  // These workloads use fixed names, so each runs at most once.
  private boolean topicWorkloadStarted;
  private boolean consumerGroupsStarted;

  private long lastDataLossNanos = -1;

  Workloads(SimulatedCluster cluster, Topic topic, Checkers checkers) {
    this.cluster = cluster;
    this.random = cluster.getRandom();
    this.topic = topic;
    this.checkers = checkers;
    this.successorCheckers = checkers;
  }

  Checkers getCheckers(int partitionId) {
    return checkers.arePromisesSuspended(partitionId) ? successorCheckers : checkers;
  }

  SurvivorsStayReadable getSurvivors() {
    return checkers.getSurvivors();
  }

  /** A recovery can have undone the offset commits that began up to {@code timeNanos}. */
  void setLastDataLossNanos(long timeNanos) {
    lastDataLossNanos = timeNanos;
  }

  /** Starts the workloads that change the catalog, and returns the one that submits operations. */
  OperatorWorkload startAdminWorkloads() {
    var operator = new OperatorWorkload(cluster, topic);
    startWorkload(operator);
    if (!topicWorkloadStarted && random.nextBoolean()) {
      topicWorkloadStarted = true;
      startWorkload(new TopicWorkload(cluster, operator));
    }
    if (!consumerGroupsStarted && random.nextBoolean()) {
      consumerGroupsStarted = true;
      startWorkload(new ConsumerGroupWorkload(cluster, topic, () -> lastDataLossNanos));
    }
    return operator;
  }

  void startProducerExpiry() {
    startWorkload(new ProducerExpiryWorkload(cluster, topic, retainsRecords()));
  }

  private boolean retainsRecords() {
    return topic.retention().equals(Retention.FOREVER);
  }

  void startClients() {
    IntStream.of(topic.partitionIds()).forEach(this::startPartitionClients);
  }

  /** Replaces the clients that have ended because a recovery has listed their partition. */
  void restartClients() {
    successorCheckers = checkers.createSuccessor(cluster);
    IntStream.of(topic.partitionIds())
        .filter(checkers::arePromisesSuspended)
        .forEach(this::restartPartitionClients);
  }

  private void restartPartitionClients(int partitionId) {
    producersByPartition
        .getOrDefault(partitionId, List.of())
        .forEach(producer -> startWorkload(producer.createSuccessor(successorCheckers)));
    startReaders(successorCheckers, partitionId);
  }

  /** Returns the workloads that were running. */
  List<Workload> stopWorkloads() {
    List<Workload> workloads = List.copyOf(runningWorkloads);
    runningWorkloads.clear();
    workloads.forEach(Workload::stop);
    return workloads;
  }

  private void startPartitionClients(int partitionId) {
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      var producer =
          new ProducerWorkload(
              cluster,
              checkers,
              partitionId,
              random.nextInt(30) == 0 ? 5 : 40 << random.nextInt(6),
              retainsRecords());
      producersByPartition.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(producer);
      startWorkload(producer);
    }
    startReaders(checkers, partitionId);
  }

  private void startReaders(Checkers partitionCheckers, int partitionId) {
    startWorkload(new ReaderWorkload(cluster, partitionCheckers, partitionId));
    startWorkload(new StaleRouteWorkload(cluster, partitionCheckers, partitionId));
    startWorkload(
        switch (random.nextInt(5)) {
          case 0 ->
              new ProducerWorkload(
                      cluster,
                      partitionCheckers,
                      partitionId,
                      40 << random.nextInt(4),
                      retainsRecords())
                  .withForwarding();
          case 1 -> new ReaderWorkload(cluster, partitionCheckers, partitionId).withForwarding();
          case 2 -> new SwitchingProducerWorkload(cluster, partitionCheckers, partitionId);
          default -> new ForwardedProducerWorkload(cluster, partitionCheckers, partitionId);
        });
  }

  void startWorkload(Workload workload) {
    runningWorkloads.add(workload);
    workload.start();
  }
}
