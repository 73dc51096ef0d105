package io.flotilla.catalog;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.controller.Controller;
import io.flotilla.catalog.controller.ControllerEnvironment;
import io.flotilla.catalog.controller.RecentChanges;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.Planner;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.cluster.protocol.StateMachine;
import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.security.Authorization;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one catalog replica. It publishes the topology from its applied state, and
 * runs a controller while it leads.
 */
public final class CatalogService implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogService.class);

  private final Cluster cluster;
  private final ControllerEnvironment environment;
  private final ReplicatedLog log;
  private final RecentChanges recentChanges;
  private CatalogState state = CatalogState.createEmpty();
  private @Nullable Controller controller;
  private boolean leading;
  private boolean closed;
  private boolean publicationScheduled;

  CatalogService(Cluster cluster, ControllerEnvironment environment, ReplicatedLog log) {
    this.cluster = cluster;
    this.environment = environment;
    this.log = log;
    recentChanges = new RecentChanges(environment.scheduler());
  }

  @Override
  public void applyCommand(long index, long term, byte[] bytes) {
    CatalogCommand command = CatalogCommand.CODEC.decode(bytes);
    state.applyCommand(index, command);
    recentChanges.recordCommand(command);
    schedulePublication();
    if (leading) {
      logCommand(command);
      runController();
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    if (leading) {
      throw new InvariantViolationError(
          "Snapshot restored on the catalog's leader: term=" + log.getTerm());
    }
    state = CatalogState.decodeSnapshot(snapshot);
    recentChanges.recordSnapshot();
    schedulePublication();
  }

  @Override
  public void startLeading() {
    leading = true;
    runController();
    environment.scheduler().execute(this::proposeBootstrapRecord);
  }

  @Override
  public void stopLeading() {
    leading = false;
    if (controller != null) {
      controller.stop();
      controller = null;
    }
  }

  @Override
  public void close() {
    stopLeading();
    closed = true;
  }

  /** Returns null unless the replica leads a founded catalog. */
  @Nullable Controller findController() {
    return controller;
  }

  int getLeaderNodeId() {
    return closed ? GroupResponse.NO_LEADER : log.getLeaderNodeId();
  }

  long getTopologyVersion() {
    return state.getTopologyVersion();
  }

  @Nullable CatalogState findLeaderState() {
    return findController() == null ? null : state;
  }

  boolean isGranted(@Nullable Authorization authorization) {
    return authorization == null || authorization.isGrantedBy(state.getAccessPolicy());
  }

  void confirmRead(Consumer<Boolean> callback) {
    log.confirmRead(callback);
  }

  private void runController() {
    if (state.isFounded()) {
      if (controller == null) {
        controller = new Controller(environment, state, log, recentChanges);
      }
      controller.requestPass();
    }
  }

  private void proposeBootstrapRecord() {
    if (leading && !state.isFounded()) {
      BootstrapRecord bootstrapRecord =
          requireNonNull(cluster.findBootstrapRecord(), "A catalog replica leads before init");
      log.propose(
          CatalogCommand.CODEC.encode(Planner.planBootstrap(bootstrapRecord)),
          _ ->
              environment
                  .scheduler()
                  .schedule(
                      environment.tuning().reconcileIntervalNanos(), this::proposeBootstrapRecord));
    }
  }

  /** Publishes once for a run of commands, because a topology lists every topic. */
  private void schedulePublication() {
    if (!publicationScheduled) {
      publicationScheduled = true;
      environment
          .scheduler()
          .execute(
              () -> {
                publicationScheduled = false;
                if (state.isFounded()
                    && state.getTopologyVersion() > cluster.getTopology().version()) {
                  cluster.publish(state.createTopology());
                }
              });
    }
  }

  private static void logCommand(CatalogCommand command) {
    switch (command) {
      case CatalogCommand.SubmitOperation submit ->
          LOGGER.info("Operation submitted: {}", NameFormatter.formatSpec(submit.spec()));
      case CatalogCommand.StartOperation(long operationId, Plan plan) ->
          LOGGER.info(
              "Operation planned: operationId={} partitionCount={} replicaCount={} bytesTotal={}",
              operationId,
              plan.partitionMoves().size(),
              plan.replicaMoves().size(),
              plan.getBytesTotal());
      case CatalogCommand.Found _,
          CatalogCommand.FinishRecovery _,
          CatalogCommand.MergeTopology _,
          CatalogCommand.RecoverCatalog _,
          CatalogCommand.SetDecoyKey _,
          CatalogCommand.CreateTopics _,
          CatalogCommand.ConfirmPartitions _,
          CatalogCommand.ConfirmDeletion _,
          CatalogCommand.BeginMoves _,
          CatalogCommand.EndMoves _,
          CatalogCommand.ForgetMoves _ -> {}
      default -> LOGGER.info("Catalog command applied: {}", command);
    }
  }
}
