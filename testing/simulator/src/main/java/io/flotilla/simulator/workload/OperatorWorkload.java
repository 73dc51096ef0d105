package io.flotilla.simulator.workload;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.Topic;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Grows, shrinks and rebalances the cluster, replaces and retires nodes, and moves partitions. A
 * third of the moves return to an earlier owner. Operations can overlap. Some runs also change the
 * replication factor, and restore it at their end.
 */
public final class OperatorWorkload implements Workload {
  private static final int MAX_GROUP_COUNT = 4;
  private static final int MIN_NODE_COUNT = 4;
  private static final int MAX_NODE_COUNT = 8;
  private static final int MAX_CONCURRENT_OPERATIONS = 2;

  private static final int INITIAL_REPLICATION_FACTOR = 3;
  private static final int MAX_REPLICATION_FACTOR = 5;

  private final SimulatedCluster cluster;
  private final AdminCaller admin;
  private final Topic topic;
  private final List<OperationRun> runs = new ArrayList<>();
  private final List<OperationSpec.Move> earlierMoves = new ArrayList<>();

  /** Nodes that some operation has been asked to retire. */
  private final Set<Integer> leavingNodeIds = new HashSet<>();

  /** Whether partitions also move into a group during the short time in which it has a learner. */
  private final boolean movesToLearners;

  private boolean stopping;
  private boolean changesReplicationFactor;
  private int minDrawnFactor;
  private BooleanSupplier hasLatentDamage = () -> false;

  /** The latest change of the replication factor. */
  private @Nullable OperationRun factorChange;

  /** Whether an earlier change can take effect after {@link #factorChange}. */
  private boolean factorChangesOverlap;

  private int requestedFactor = INITIAL_REPLICATION_FACTOR;

  /** The lowest factor that can be in effect if {@link #factorChange} does not succeed. */
  private int previousFactor = INITIAL_REPLICATION_FACTOR;

  /** The operation that restores the replication factor at the end. */
  private @Nullable OperationRun restoration;

  public OperatorWorkload(SimulatedCluster cluster, Topic topic) {
    this.cluster = cluster;
    this.admin = new AdminCaller(cluster);
    this.topic = topic;
    this.movesToLearners = cluster.getRandom().nextBoolean();
  }

  /** Returns the lowest replication factor that is in effect or requested. */
  public int getMinReplicationFactor() {
    return factorChange != null && factorChange.hasSucceeded() && !factorChangesOverlap
        ? requestedFactor
        : Math.min(previousFactor, requestedFactor);
  }

  /**
   * Needs the latest format version. No reduction verifies the WAL, so the factor stays at 3 or
   * more while {@code latentDamage} holds.
   */
  public void enableReplicationFactorChanges(BooleanSupplier latentDamage) {
    hasLatentDamage = latentDamage;
    // Two disks are lost together only while every group has five voters.
    minDrawnFactor = cluster.getRandom().nextInt(3) == 0 ? MAX_REPLICATION_FACTOR : 1;
    changesReplicationFactor = true;
    cluster.addNodes(Math.max(0, MAX_REPLICATION_FACTOR + 1 - cluster.listNodes().size()));
  }

  @Override
  public void start() {
    cluster.scheduleWithin(
        0, 1_500, () -> admin.execute(new AdminRequest.GetStatus(), this::handleStatus));
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    runs.removeIf(OperationRun::isFinished);
    if (runs.isEmpty()
        && changesReplicationFactor
        && (restoration == null || !restoration.hasSucceeded())) {
      startOperation(new OperationSpec.SetReplicationFactor(INITIAL_REPLICATION_FACTOR));
      restoration = runs.getLast();
    }
    return runs.isEmpty() ? null : runs.toString();
  }

  static List<Integer> listRetiredNodes(OperationSpec spec) {
    return switch (spec) {
      case OperationSpec.Resize resize -> resize.retireNodes();
      case OperationSpec.ReplaceNode replace -> List.of(replace.node());
      case OperationSpec.RetireNodes retire -> retire.nodes();
      case OperationSpec.Move _, OperationSpec.Rebalance _, OperationSpec.SetReplicationFactor _ ->
          List.of();
    };
  }

  private void handleStatus(AdminResponse response) {
    if (stopping) {
      return;
    }
    runs.removeIf(OperationRun::isFinished);
    if (runs.isEmpty()) {
      leavingNodeIds.clear();
    }
    AdminResponse.Status status = AdminCaller.requireType(response, AdminResponse.Status.class);
    if (runs.isEmpty()
        || (runs.size() < MAX_CONCURRENT_OPERATIONS && cluster.getRandom().nextInt(3) == 0)) {
      OperationSpec spec = drawOperation(status);
      startOperation(spec);
      if (spec instanceof OperationSpec.Move move && cluster.getRandom().nextInt(4) == 0) {
        chainMoves(move, status);
      }
    }
    if (movesToLearners && runs.size() <= MAX_CONCURRENT_OPERATIONS) {
      moveToGroupWithLearner(status);
    }
    start();
  }

  /** Moves partitions whose topic can be deleted meanwhile. */
  void moveTemporaryPartitions(List<String> partitions, int groupId) {
    if (!stopping) {
      runs.removeIf(OperationRun::isFinished);
      startOperation(new OperationSpec.Move(partitions, groupId));
    }
  }

  private void startOperation(OperationSpec spec) {
    leavingNodeIds.addAll(listRetiredNodes(spec));
    var run = new OperationRun(cluster, spec);
    if (spec instanceof OperationSpec.SetReplicationFactor(int factor)) {
      previousFactor = getMinReplicationFactor();
      requestedFactor = factor;
      factorChangesOverlap = runs.stream().anyMatch(OperationRun::changesReplicationFactor);
      factorChange = run;
    }
    runs.forEach(run::markOverlapped);
    runs.add(run);
    run.start();
  }

  /** Queued moves begin at the previous handoff, and so before its history is adopted. */
  private void chainMoves(OperationSpec.Move first, AdminResponse.Status status) {
    for (int count = cluster.getRandom().nextInt(1, 3); count > 0; count--) {
      startOperation(
          new OperationSpec.Move(first.partitions(), cluster.pickElement(status.groups()).id()));
    }
  }

  private void moveToGroupWithLearner(AdminResponse.Status status) {
    List<AdminResponse.GroupStatus> groups =
        status.groups().stream().filter(group -> !group.learners().isEmpty()).toList();
    if (!groups.isEmpty()) {
      startOperation(new OperationSpec.Move(drawPartitions(), cluster.pickElement(groups).id()));
    }
  }

  private OperationSpec drawOperation(AdminResponse.Status status) {
    RandomGenerator random = cluster.getRandom();
    List<Integer> nodeIds =
        cluster.listNodes().stream()
            .map(SimulatedNode::getNodeId)
            .filter(id -> !leavingNodeIds.contains(id))
            .toList();
    if (cluster.listNodes().size() < MAX_NODE_COUNT && random.nextInt(3) == 0) {
      cluster.addNodes(1);
    }
    for (AdminResponse.NodeStatus node : status.nodes()) {
      if (node.state() == AdminResponse.NodeState.DOWN
          && cluster.getNode(node.id()).isDecommissioned()
          && random.nextBoolean()) {
        return drawReplacement(status, nodeIds, node.id());
      }
    }
    if (changesReplicationFactor
        && ((runs.isEmpty() && getMinReplicationFactor() < minDrawnFactor)
            || random.nextInt(3) == 0)) {
      int minFactor =
          Math.max(minDrawnFactor, hasLatentDamage.getAsBoolean() ? INITIAL_REPLICATION_FACTOR : 1);
      return new OperationSpec.SetReplicationFactor(
          random.nextInt(minFactor, MAX_REPLICATION_FACTOR + 1));
    }
    boolean canRetire =
        nodeIds.size() > (changesReplicationFactor ? MAX_REPLICATION_FACTOR + 1 : MIN_NODE_COUNT);
    int nodeId = cluster.pickElement(nodeIds);
    return switch (random.nextInt(10)) {
      case 0, 1 ->
          new OperationSpec.Resize(
              random.nextInt(1, MAX_GROUP_COUNT + 1),
              canRetire && random.nextInt(4) == 0 ? List.of(nodeId) : List.of());
      case 2, 3 ->
          canRetire ? drawReplacement(status, nodeIds, nodeId) : new OperationSpec.Rebalance();
      case 4 -> new OperationSpec.Rebalance();
      default -> drawMove(status);
    };
  }

  private OperationSpec drawReplacement(
      AdminResponse.Status status, List<Integer> nodeIds, int nodeId) {
    return status.nodes().stream()
        .filter(
            node -> node.replicaCount() == 0 && node.id() != nodeId && nodeIds.contains(node.id()))
        .findFirst()
        .<OperationSpec>map(spare -> new OperationSpec.ReplaceNode(nodeId, spare.id()))
        .orElseGet(() -> new OperationSpec.RetireNodes(List.of(nodeId)));
  }

  private OperationSpec drawMove(AdminResponse.Status status) {
    RandomGenerator random = cluster.getRandom();
    if (!earlierMoves.isEmpty() && random.nextInt(3) == 0) {
      return cluster.pickElement(earlierMoves);
    }
    earlierMoves.add(
        new OperationSpec.Move(drawPartitions(), cluster.pickElement(status.groups()).id()));
    return earlierMoves.getLast();
  }

  private List<String> drawPartitions() {
    RandomGenerator random = cluster.getRandom();
    int firstIndex = random.nextInt(topic.partitionIds().length);
    return IntStream.range(firstIndex, topic.partitionIds().length)
        .filter(index -> index == firstIndex || random.nextBoolean())
        .mapToObj(index -> topic.name() + ":" + index)
        .toList();
  }
}
