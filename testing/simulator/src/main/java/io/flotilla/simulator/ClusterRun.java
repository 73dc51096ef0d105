package io.flotilla.simulator;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.node.Node;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulator.checker.Checkers;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulationLog;
import io.flotilla.simulator.fault.ClockFaults;
import io.flotilla.simulator.fault.FaultInjector;
import io.flotilla.simulator.invariant.InvariantMonitor;
import io.flotilla.simulator.workload.AdminCaller;
import io.flotilla.simulator.workload.CompactionWorkload;
import io.flotilla.simulator.workload.ImportWorkload;
import io.flotilla.simulator.workload.LateRequestWorkload;
import io.flotilla.simulator.workload.OperatorWorkload;
import io.flotilla.simulator.workload.ReaderWorkload;
import io.flotilla.simulator.workload.UpgradeWorkload;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a whole cluster on the calling thread: initialization, workloads under faults, and a
 * liveness phase in which all work must finish and all history is read back. Some runs then repeat
 * the last two with a {@link RecoveryPhase}.
 */
public final class ClusterRun {
  private static final String TOPIC_NAME = "events";
  static final int REPLICATION_FACTOR = 3;
  private static final int RUNS_PER_RECOVERY = 3;
  private static final int RUNS_PER_UPGRADE = 5;

  /** Twice the longest time after which the controller replaces a dead node. */
  private static final long LIVENESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(240);

  private static final long INITIAL_FAULT_PHASE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer than a node keeps a request, so that no append is in progress during the final read. */
  private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final long MIN_UNREACHABLE_AGE_MILLIS = TimeUnit.HOURS.toMillis(2);

  private final Simulation simulation;
  private final SimulationLog log;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final boolean upgraded;
  private final boolean faultFree;
  private final Retention retention;
  private final Checkers checkers;

  private ClusterRun(long seed, @Nullable Consumer<String> printer) {
    simulation = new Simulation(seed);
    log = new SimulationLog(simulation, printer);
    random = simulation.getRandom();
    upgraded = random.nextInt(RUNS_PER_UPGRADE) == 0;
    int earlierVersion =
        FormatVersion.MIN_RUNNING
            + Math.floorMod(seed, FormatVersion.LATEST - FormatVersion.MIN_RUNNING);
    cluster =
        new SimulatedCluster(simulation, log, upgraded ? earlierVersion : FormatVersion.LATEST);
    faultFree = random.nextInt(8) == 0;
    retention = drawRetention(random);
    checkers = new Checkers(cluster, faultFree, retention);
  }

  /** Most runs keep everything, because an expired batch cannot be compared with its append. */
  private static Retention drawRetention(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0 -> new Retention(500L << random.nextInt(6), Retention.UNLIMITED);
      case 1 -> new Retention(Retention.UNLIMITED, 2048L << random.nextInt(6));
      // No run lasts this long, so only a wrong clock or timestamp can exceed the limit.
      case 2, 3, 4 ->
          new Retention(MIN_UNREACHABLE_AGE_MILLIS << random.nextInt(8), Retention.UNLIMITED);
      default -> Retention.FOREVER;
    };
  }

  /** Runs {@code seed}. {@code printer} gets the log, which does not affect the run. */
  public static RunResult runSeed(long seed, @Nullable Consumer<String> printer) {
    var run = new ClusterRun(seed, printer);
    Throwable failure = null;
    try {
      run.log.captureNodeLogs(run::runPhases);
    } catch (RuntimeException | Error e) {
      failure = e;
      run.log.recordEvent("Failure: replicas={}", run.cluster.describeReplicas());
    }
    return new RunResult(seed, run.simulation.getEventCount(), run.log.getCounters(), failure);
  }

  private void runPhases() {
    InvariantMonitor.install(cluster);
    var faults = new FaultInjector(cluster);
    UpgradeWorkload upgrade = upgraded ? new UpgradeWorkload(cluster) : null;
    Topic topic = initializeCluster(faults);
    var workloads = new Workloads(cluster, topic, checkers);
    if (upgrade != null) {
      workloads.startWorkload(upgrade);
    } else if (cluster.getRandom().nextBoolean()) {
      workloads.startProducerExpiry();
    }
    OperatorWorkload operator = workloads.startAdminWorkloads();
    // An import needs the latest format version, and ends before any recovery.
    if (!upgraded && random.nextBoolean()) {
      workloads.startWorkload(new ImportWorkload(cluster, operator));
    }
    if (!upgraded && random.nextBoolean()) {
      workloads.startWorkload(new CompactionWorkload(cluster, operator));
    }
    // A recovery can undo these changes, and an unfinished upgrade fences no request.
    if (!upgraded && random.nextBoolean()) {
      workloads.startWorkload(new LateRequestWorkload(cluster));
    }
    if (!upgraded && random.nextInt(4) == 0) {
      operator.enableReplicationFactorChanges(faults::mayHaveLatentDamage);
      faults.setVoterCountBound(operator::getMinReplicationFactor);
    }
    workloads.startClients();
    if (!faultFree && random.nextBoolean()) {
      ClockFaults.startJumps(cluster);
    }
    if (!faultFree) {
      faults.start();
    }
    simulation.runFor(TimeUnit.SECONDS.toNanos(random.nextInt(5, 40)));

    runLivenessPhase(faults, topic, workloads);
    if (!faultFree && random.nextInt(RUNS_PER_RECOVERY) == 0) {
      if (faults.mayHaveLatentDamage()) {
        exposeDamagedMetadata();
      }
      waitUntilDone(() -> faults.hasOutdatedNode() ? "Repair: a disk is not verified" : null);
      log.recordEvent("Recovery phase");
      new RecoveryPhase(cluster, faults, topic, workloads, this::waitUntilDone)
          .loseMajorityAndRecover();
      runLivenessPhase(faults, topic, workloads);
    }
    if (retention.maxAgeMillis() != Retention.UNLIMITED
        && retention.maxAgeMillis() < MIN_UNREACHABLE_AGE_MILLIS) {
      checkCompleteExpiry(topic, workloads);
    }
  }

  /**
   * A start finds a flipped bit in any file but a segment. Otherwise the catalog could lose its
   * last replica together with the majority.
   */
  private void exposeDamagedMetadata() {
    log.recordEvent("Restarts after a flipped bit");
    for (SimulatedNode node : cluster.listNodes()) {
      if (node.findNode() != null) {
        node.getMachine().crashProcess();
        node.start();
        simulation.runFor(TimeUnit.SECONDS.toNanos(1));
        waitForFullReplication();
      }
    }
  }

  private void waitForFullReplication() {
    waitUntilDone(
        () -> cluster.isFullyReplicated() ? null : "Replication: a voter is missing or lagging");
  }

  private void runLivenessPhase(FaultInjector faults, Topic topic, Workloads workloads) {
    log.recordEvent("Liveness phase");
    faults.stop();
    workloads.stopWorkloads().forEach(workload -> waitUntilDone(workload::findPendingWork));
    waitForFullReplication();
    waitUntilDone(faults::findPendingRepair);
    simulation.runFor(DRAIN_NANOS);
    readBackHistory(topic, workloads);
  }

  private Topic initializeCluster(FaultInjector faults) {
    int nodeCount = random.nextInt(3, 7);
    cluster.addNodes(nodeCount);
    boolean disturbed = !faultFree && random.nextInt(4) == 0;
    long calmNanos = disturbed ? INITIAL_FAULT_PHASE_NANOS : 0;
    if (disturbed) {
      faults.start();
      simulation.schedule(calmNanos, faults::stop);
    }
    var admin = new AdminCaller(cluster);
    admin.executeAndWait(
        new AdminRequest.Init(random.nextInt(1, 4), nodeCount, REPLICATION_FACTOR),
        AdminResponse.Initialized.class);
    admin.executeAndWait(
        new AdminRequest.CreateTopics(
            "setup",
            List.of(TOPIC_NAME),
            random.nextInt(1, 7),
            retention.maxAgeMillis(),
            retention.maxBytes()),
        AdminResponse.TopicList.class);
    simulation.runFor(Math.max(0, calmNanos - simulation.getNanoTime()));
    waitUntilDone(() -> findTopic() == null ? "Topic: not known on the first node" : null);
    return requireNonNull(findTopic());
  }

  private @Nullable Topic findTopic() {
    Node node = cluster.listNodes().getFirst().findNode();
    return node == null ? null : node.getClusterView().getTopics().get(TOPIC_NAME);
  }

  private void readBackHistory(Topic topic, Workloads workloads) {
    log.recordEvent("Final read");
    for (int partitionId : topic.partitionIds()) {
      Checkers partitionCheckers = workloads.getCheckers(partitionId);
      ReaderWorkload reader = readPartition(partitionCheckers, partitionId);
      partitionCheckers.checkFinalLog(partitionId, reader.getStartOffset(), reader.getBatches());
      if (hasGapInHistory(partitionId)) {
        log.recordEvent("Rare state - gap in a recovered partition: {}", partitionId);
      }
    }
  }

  private boolean hasGapInHistory(int partitionId) {
    return cluster.listNodes().stream()
        .flatMap(node -> node.listReplicas().stream())
        .flatMap(replica -> replica.getGroup().listGaps(partitionId).stream())
        .anyMatch(gap -> !ResumeOffsets.endsAtResumeOffset(gap));
  }

  /** No record timestamp or wall clock, which stays wrong after the faults, may block expiry. */
  private void checkCompleteExpiry(Topic topic, Workloads workloads) {
    log.recordEvent("Complete expiry");
    simulation.runFor(TimeUnit.MILLISECONDS.toNanos(retention.maxAgeMillis() * 3 / 2));
    for (int partitionId : topic.partitionIds()) {
      long batchCount =
          readPartition(workloads.getCheckers(partitionId), partitionId).getBatches().stream()
              .filter(batch -> !batch.isGap())
              .count();
      if (batchCount > 0) {
        throw new PromiseViolation(
            "Batch is not deleted",
            "partitionId=%d batchCount=%d retention=%s"
                .formatted(partitionId, batchCount, retention));
      }
    }
  }

  private ReaderWorkload readPartition(Checkers partitionCheckers, int partitionId) {
    var reader = new ReaderWorkload(cluster, partitionCheckers, partitionId);
    reader.start();
    reader.stop();
    waitUntilDone(reader::findPendingWork);
    return reader;
  }

  private void waitUntilDone(Supplier<@Nullable String> pendingWork) {
    long deadlineNanos = simulation.getNanoTime() + LIVENESS_TIMEOUT_NANOS;
    for (String pending = pendingWork.get(); pending != null; pending = pendingWork.get()) {
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new PromiseViolation("No progress without faults", pending);
      }
      simulation.runFor(POLL_INTERVAL_NANOS);
    }
  }
}
