package io.flotilla.cli.demo;

import io.flotilla.bench.load.BenchProgress;
import io.flotilla.bench.load.BenchRun;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.GroupStatus;
import io.flotilla.catalog.admin.AdminResponse.NodeStatus;
import io.flotilla.catalog.admin.AdminResponse.Operation;
import io.flotilla.catalog.admin.AdminResponse.PartitionStatus;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.catalog.admin.AdminResponse.TopicDescription;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cli.admin.AdminConnection;
import io.flotilla.cli.admin.Operations;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.Progress;
import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The operator's side of the season: it changes the cluster while {@link BenchRun} loads it. */
final class ResizeScenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String FIRST_PHASE = "steady";

  private interface PhaseAction {
    void runAction() throws IOException, InterruptedException;
  }

  private final DemoOptions options;
  private final LocalCluster cluster;
  private final NodePool nodePool;
  private final BenchRun load;
  private final Progress progress;
  private final AdminConnection admin;
  private final CpuMeter cpuMeter;
  private final List<ResizeScenarioReport.OperationResult> operations = new ArrayList<>();
  private final List<ResizeScenarioReport.CpuUsage> cpuUsage = new ArrayList<>();

  /** The nodes that the shrink retires. */
  private final List<LocalNode> addedNodes = new ArrayList<>();

  private List<LocalNode> killedNodes = List.of();

  ResizeScenario(
      DemoOptions options,
      LocalCluster cluster,
      NodePool nodePool,
      BenchRun load,
      Progress progress) {
    this.options = options;
    this.cluster = cluster;
    this.nodePool = nodePool;
    this.load = load;
    this.progress = progress;
    admin = cluster.createAdminConnection();
    cpuMeter = new CpuMeter(cluster);
  }

  void runPhases() throws IOException, InterruptedException {
    waitUntil(() -> load.getProgress().phase().equals(FIRST_PHASE));
    runPhase(FIRST_PHASE, () -> announcePhase("no change, to measure the baseline"));
    runPhase("grow", this::growCluster);
    if (options.killsLeader) {
      runPhase("kill", this::killLeaderNode);
      runPhase("restart", this::restartKilledNode);
    }
    if (options.secure) {
      runPhase("rotate", this::rotateCertificates);
    }
    runPhase("replace", this::replaceLeaderNode);
    runPhase("move", this::movePartitions);
    runPhase("shrink", this::shrinkCluster);
    runPhase("final", () -> announcePhase("steady again, at the original size"));
  }

  List<ResizeScenarioReport.OperationResult> getOperations() {
    return operations;
  }

  List<ResizeScenarioReport.CpuUsage> getCpuUsage() {
    return cpuUsage;
  }

  private void runPhase(String name, PhaseAction action) throws IOException, InterruptedException {
    if (!name.equals(FIRST_PHASE)) {
      load.beginPhase(name);
    }
    Deadline end = Deadline.createAfter(options.phaseDuration);
    BenchProgress loadAtStart = load.getProgress();
    double cpuSecondsAtStart = cpuMeter.readTotalSeconds();
    action.runAction();
    waitUntil(end::isExpired);
    BenchProgress loadAtEnd = load.getProgress();
    cpuUsage.add(
        ResizeScenarioReport.CpuUsage.computeUsage(
            name,
            loadAtEnd.elapsedSeconds() - loadAtStart.elapsedSeconds(),
            cpuMeter.readTotalSeconds() - cpuSecondsAtStart,
            loadAtEnd.acknowledgedCount() - loadAtStart.acknowledgedCount()));
  }

  private void growCluster() throws IOException, InterruptedException {
    announcePhase(
        "to %d nodes and %d groups"
            .formatted(
                options.nodeCount + options.getAddedNodeCount(), options.getGrownGroupCount()));
    nodePool.provideNodes(options.getAddedNodeCount());
    runOperation(new OperationSpec.Resize(options.getGrownGroupCount(), List.of()));
  }

  private void killLeaderNode() throws InterruptedException {
    announcePhase("the node of a group's leader, with SIGKILL");
    killedNodes = List.of(cluster.getNode(fetchFirstLeaderId()));
    cpuMeter.readTotalSeconds();
    LocalCluster.killNodes(killedNodes);
  }

  private void restartKilledNode() throws IOException, InterruptedException {
    announcePhase("the killed node, which catches up");
    cluster.startNodes(killedNodes, progress);
    killedNodes = List.of();
  }

  private int fetchFirstLeaderId() throws InterruptedException {
    return fetchGroups().stream()
        .filter(group -> group.leader() != null)
        .map(GroupStatus::leader)
        .findFirst()
        .orElseThrow(() -> new CommandException("no group has a leader"));
  }

  private void rotateCertificates() throws IOException, InterruptedException {
    announcePhase("the key and the certificate of every node, without a restart");
    ResizeScenarioSecurity.rotateCertificates(cluster);
  }

  private void replaceLeaderNode() throws IOException, InterruptedException {
    announcePhase("the node of a group's leader, by a spare node");
    nodePool.provideNodes(1);
    LocalNode spareNode = findSpareNode();
    int leaderId = fetchFirstLeaderId();
    runOperation(new OperationSpec.ReplaceNode(leaderId, spareNode.id()));
    cluster.getNodes().stream()
        .filter(node -> node.id() > options.nodeCount)
        .forEach(addedNodes::add);
    // The cluster returns to its first size, so an added node stays in place of an original one.
    addedNodes.remove(leaderId > options.nodeCount ? cluster.getNode(leaderId) : spareNode);
    destroyNodes(List.of(cluster.getNode(leaderId)));
  }

  /** Returns the newest of the added nodes with the fewest replicas. */
  private LocalNode findSpareNode() throws InterruptedException {
    return cluster.getNode(
        admin.execute(new AdminRequest.GetStatus(), Status.class).nodes().stream()
            .filter(node -> node.id() > options.nodeCount)
            .min(
                Comparator.comparingInt(NodeStatus::replicaCount)
                    .thenComparingInt(node -> -node.id()))
            .orElseThrow()
            .id());
  }

  private void movePartitions() throws InterruptedException {
    int destinationId = fetchGroups().getFirst().id();
    List<PartitionStatus> candidates =
        admin
            .execute(new AdminRequest.DescribeTopic(DemoOptions.TOPIC), TopicDescription.class)
            .partitions()
            .stream()
            .filter(partition -> partition.group() != destinationId)
            .toList();
    int moveCount = Math.min(options.getMoveCount(), candidates.size());
    announcePhase("%d partitions at once, to group %d".formatted(moveCount, destinationId));
    // Evenly spaced indexes include busy and quiet partitions.
    List<String> partitions =
        IntStream.range(0, moveCount)
            .mapToObj(step -> candidates.get((int) ((long) step * candidates.size() / moveCount)))
            .map(partition -> DemoOptions.TOPIC + ":" + partition.index())
            .toList();
    runOperation(new OperationSpec.Move(partitions, destinationId));
  }

  private void shrinkCluster() throws IOException, InterruptedException {
    announcePhase(
        "to %d nodes and %d groups".formatted(options.nodeCount, options.getGroupCount()));
    runOperation(
        new OperationSpec.Resize(
            options.getGroupCount(), addedNodes.stream().map(LocalNode::id).toList()));
    destroyNodes(addedNodes);
  }

  /** Verification then proves that nothing depended on the retired {@code nodes}. */
  private void destroyNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    cpuMeter.readTotalSeconds();
    nodePool.retireNodes(nodes);
  }

  private void runOperation(OperationSpec spec) throws InterruptedException {
    Operation operation =
        Operations.waitUntilFinished(
            admin,
            Operations.submitOperation(admin, spec),
            progress,
            current -> showLoad(" | " + Operations.formatProgress(current)));
    Operations.checkSucceeded(operation);
    operations.add(
        ResizeScenarioReport.OperationResult.createResult(load.getProgress().phase(), operation));
    progress.printMessage(
        "  finished in %s, after copying %s"
            .formatted(
                Formats.formatMillis(operation.durationMs()),
                Formats.formatBytes(operation.bytesCopied())));
  }

  private List<GroupStatus> fetchGroups() throws InterruptedException {
    return admin.execute(new AdminRequest.GetStatus(), Status.class).groups();
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      showLoad("");
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void announcePhase(String description) {
    progress.printMessage("Phase %s: %s".formatted(load.getProgress().phase(), description));
  }

  private void showLoad(String suffix) {
    checkProcesses();
    BenchProgress current = load.getProgress();
    progress.showStatus(
        "  %3.0f s  %s  %,d appends/s  p99 %.1f ms  max %.1f ms%s%s"
            .formatted(
                current.elapsedSeconds(),
                current.phase(),
                current.rate(),
                current.p99Ms(),
                current.maxMs(),
                current.errorCount() == 0 ? "" : "  %,d errors".formatted(current.errorCount()),
                suffix));
  }

  /** Replication would hide the crash of one node, so the season checks for it. */
  private void checkProcesses() {
    for (LocalNode node : cluster.getNodes()) {
      if (!nodePool.isRetired(node) && !killedNodes.contains(node)) {
        node.checkRunning();
      }
    }
    if (load.isFinished()) {
      load.awaitMeasurements(); // Throws the cause, if there is one.
      throw new CommandException("the load ended before the season");
    }
  }
}
