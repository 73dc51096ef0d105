package io.flotilla.simulator.workload;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import io.flotilla.simulator.checker.FetchesSeeCommits;
import io.flotilla.simulator.checker.MembershipIsConsistent;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the offsets topic, and then runs consumer groups with and without members on a permanent
 * topic and on one that is recreated.
 */
public final class ConsumerGroupWorkload implements Workload {
  private static final long REQUEST_TIMEOUT_MILLIS = 1_000;
  private static final String MEMBER_GROUP_ID = "subscribed";

  /** The group of each consumer that is not a member. The requests in the first group overlap. */
  private static final List<String> MEMBERLESS_GROUP_IDS =
      List.of("assigned-0", "assigned-0", "assigned-1", "assigned-2");

  private final SimulatedCluster cluster;
  private final Topic permanentTopic;
  private final FetchesSeeCommits offsetChecker;
  private final MembershipIsConsistent membershipChecker;
  private final List<PartitionName> partitions = new ArrayList<>();

  /** Empty until the offsets topic exists. */
  private final List<Workload> workloads = new ArrayList<>();

  private boolean stopping;

  /** A request that began up to {@code lastDataLossNanos} can have been undone by a recovery. */
  public ConsumerGroupWorkload(
      SimulatedCluster cluster, Topic permanentTopic, LongSupplier lastDataLossNanos) {
    this.cluster = cluster;
    this.permanentTopic = permanentTopic;
    offsetChecker = new FetchesSeeCommits(cluster::getNanoTime, lastDataLossNanos);
    membershipChecker = new MembershipIsConsistent(cluster::getNanoTime, lastDataLossNanos);
    partitions.add(new PartitionName(permanentTopic.name(), 0));
    for (int index = 0; index < RecreationWorkload.MAX_PARTITION_COUNT; index++) {
      partitions.add(new PartitionName(RecreationWorkload.TOPIC_NAME, index));
    }
  }

  @Override
  public void start() {
    Runnable retry = () -> cluster.scheduleWithin(20, 200, this::start);
    new ClientConnection(cluster, cluster.pickNode())
        .<ClusterView>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getConsumerGroups()
                    .createOffsetsTopic(() -> responder.accept(node.getClusterView())),
            view ->
                Optional.ofNullable(view.getTopics().get(OffsetsTopic.NAME))
                    .ifPresentOrElse(this::startConsumers, retry),
            retry);
  }

  @Override
  public void stop() {
    stopping = true;
    workloads.forEach(Workload::stop);
  }

  @Override
  public @Nullable String findPendingWork() {
    return workloads.isEmpty()
        ? "Topic is not created: name=" + OffsetsTopic.NAME
        : workloads.stream()
            .flatMap(workload -> Stream.ofNullable(workload.findPendingWork()))
            .findFirst()
            .orElse(null);
  }

  private void startConsumers(Topic offsetsTopic) {
    workloads.add(new RecreationWorkload(cluster, offsetChecker));
    workloads.add(
        new StaleCoordinatorWorkload(
            cluster,
            offsetChecker,
            permanentTopic,
            List.of(MEMBER_GROUP_ID, MEMBERLESS_GROUP_IDS.getFirst())));
    for (String groupId : MEMBERLESS_GROUP_IDS) {
      var client = new CoordinatorClient(cluster, offsetChecker, offsetsTopic, groupId);
      workloads.add(new OffsetWorkload(cluster, client, partitions));
    }
    for (int index = cluster.getRandom().nextInt(3); index >= 0; index--) {
      var client = new CoordinatorClient(cluster, offsetChecker, offsetsTopic, MEMBER_GROUP_ID);
      String instanceId = cluster.getRandom().nextBoolean() ? "instance-" + index : null;
      workloads.add(new MemberWorkload(cluster, client, membershipChecker, partitions, instanceId));
    }
    workloads.forEach(Workload::start);
    if (stopping) {
      stop();
    }
  }
}
