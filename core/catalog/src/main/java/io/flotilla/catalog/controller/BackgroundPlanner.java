package io.flotilla.catalog.controller;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.Measurements;
import io.flotilla.catalog.planner.PlanSummary;
import io.flotilla.catalog.planner.Planner;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.OpenMove;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.runtime.IoExecutor;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Planner} on its own thread, on a copy of the state and the measurements. */
final class BackgroundPlanner {
  /** After a handoff, the time in which the new owner has measured too little of the load. */
  private static final long LOAD_MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * What must be unchanged when a plan starts. Owners change only through operations, open moves
   * and recoveries. A plan tolerates the creation and deletion of topics.
   */
  private record Basis(
      List<CatalogNode> nodes,
      List<CatalogGroup> groups,
      List<Integer> maintenanceNodeIds,
      List<CatalogOperation> startedOperations,
      List<OpenMove> openMoves,
      int fenceEpoch) {
    static Basis capture(CatalogState state) {
      List<CatalogNode> nodes = state.getNodeGroupTable().listNodes();
      return new Basis(
          nodes,
          state.getNodeGroupTable().listGroups(),
          nodes.stream()
              .map(CatalogNode::getNodeId)
              .filter(state.getMaintenance()::isInMaintenance)
              .toList(),
          state.getOperations().listUnfinished().stream().filter(o -> o.plan() != null).toList(),
          state.getPartitions().listOpenMoves(),
          state.getRecovery().getFenceEpoch());
    }
  }

  /** A plan, its summary and the loads of its moved partitions. */
  record Proposal(Plan plan, AdminResponse.Plan summary, Int2DoubleMap movedLoads) {}

  /** A proposal or a refusal. */
  static final class Result {
    private final Basis basis;
    private final @Nullable Proposal proposal;
    private final @Nullable RefusalException refusal;

    private Result(Basis basis, @Nullable Proposal proposal, @Nullable RefusalException refusal) {
      this.basis = basis;
      this.proposal = proposal;
      this.refusal = refusal;
    }

    Proposal getProposal() throws RefusalException {
      if (refusal != null) {
        throw refusal;
      }
      return requireNonNull(proposal);
    }

    boolean isStale(CatalogState state) {
      return !basis.equals(Basis.capture(state));
    }
  }

  private final ControllerContext context;
  private final IoExecutor executor;
  private Int2DoubleMap loadsBeforeMove = Int2DoubleMaps.EMPTY_MAP;
  private long movingOperationId;
  private long lastMovingNanos;

  BackgroundPlanner(ControllerContext context, IoExecutor executor) {
    this.context = context;
    this.executor = executor;
  }

  /**
   * Makes later plans use the loads in {@code proposal} until the new owners have measured them.
   */
  void recordStart(long operationId, Proposal proposal) {
    if (!proposal.movedLoads().isEmpty()) {
      loadsBeforeMove = proposal.movedLoads();
      movingOperationId = operationId;
      lastMovingNanos = context.scheduler().getNanoTime();
    }
  }

  void reconcile() {
    long nowNanos = context.scheduler().getNanoTime();
    CatalogOperation operation = context.getOperations().findUnfinished(movingOperationId);
    if (operation != null
        && operation.handoff() == null
        && operation.state() == OperationState.RUNNING) {
      lastMovingNanos = nowNanos;
    } else if (nowNanos - lastMovingNanos >= LOAD_MEASUREMENT_NANOS) {
      loadsBeforeMove = Int2DoubleMaps.EMPTY_MAP;
    }
  }

  /** Passes the result to {@code callback} on the node thread, also if the leadership is lost. */
  void createPlan(OperationSpec spec, Consumer<Result> callback) {
    Basis basis = Basis.capture(context.state());
    Supplier<CatalogState> stateCopy = context.state().captureCopy();
    var measurements = new MeasurementSnapshot(context, loadsBeforeMove);
    CatalogTuning tuning = context.tuning();
    ControllerFailures failures = context.steps().getFailures();
    executor.<Supplier<Result>>submit(
        () -> {
          try {
            Proposal proposal = createProposal(stateCopy.get(), measurements, tuning, spec);
            return () -> new Result(basis, proposal, null);
          } catch (RefusalException e) {
            return () -> new Result(basis, null, e);
          } catch (RuntimeException e) {
            // The node thread calls the supplier, and owns the failures.
            return () -> {
              AdminResponse.Failure failure = failures.recordFailure(e);
              return new Result(
                  basis, null, new RefusalException(failure.kind(), failure.message()));
            };
          }
        },
        result -> failures.runGuarded(() -> callback.accept(result.get())));
  }

  private static Proposal createProposal(
      CatalogState state, Measurements measurements, CatalogTuning tuning, OperationSpec spec)
      throws RefusalException {
    Plan plan = Planner.createPlan(state, measurements, spec);
    Int2DoubleMap movedLoads = new Int2DoubleOpenHashMap();
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      GroupResponse.PartitionStatus status = measurements.findPartition(move.partitionId());
      if (status != null) {
        movedLoads.put(move.partitionId(), measurements.getLoad(status));
      }
    }
    return new Proposal(
        plan,
        PlanSummary.summarizePlan(
            state, plan, new DurationEstimator(state, measurements, tuning).estimateMillis(plan)),
        movedLoads);
  }
}
