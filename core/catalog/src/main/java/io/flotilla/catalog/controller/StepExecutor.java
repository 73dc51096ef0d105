package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.HeapLimits;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the steps that reconcilers ask for. A reconciler asks on every pass until the state
 * shows the effect. A step is skipped while one with an equal key is under way or has just ended.
 */
final class StepExecutor {
  private static final class TermState {
    final Set<Object> busyKeys = new HashSet<>();
    boolean stopped;
    long proposedPartitionCount;
  }

  private final ControllerEnvironment environment;
  private final CatalogState state;
  private final ReplicatedLog log;
  private final Runnable onStepEnded;
  private final TermState termState;
  private final ControllerFailures failures;
  private final Predicate<CatalogCommand> admitsCommand;

  StepExecutor(
      ControllerEnvironment environment,
      CatalogState state,
      ReplicatedLog log,
      Runnable onStepEnded) {
    this.environment = environment;
    this.state = state;
    this.log = log;
    this.onStepEnded = onStepEnded;
    termState = new TermState();
    failures = new ControllerFailures(environment.scheduler());
    admitsCommand = _ -> true;
  }

  /** Creates the steps of one request, which propose only what {@code admitsCommand} accepts. */
  StepExecutor(StepExecutor parent, Predicate<CatalogCommand> admitsCommand) {
    environment = parent.environment;
    state = parent.state;
    log = parent.log;
    onStepEnded = parent.onStepEnded;
    termState = parent.termState;
    failures = parent.failures;
    this.admitsCommand = admitsCommand;
  }

  Messenger getMessenger() {
    return environment.messenger();
  }

  ControllerFailures getFailures() {
    return failures;
  }

  long getCatalogTerm() {
    return log.getTerm();
  }

  /** Returns the value for {@link GroupRequest.PartitionRequest#generation}. */
  long getGeneration(int groupId) {
    CatalogGroup group = state.getNodeGroupTable().findGroup(groupId);
    return group == null ? 0 : Recovery.getGeneration(group.configuration().index());
  }

  /** Returns the value for {@link GroupRequest.FencedRequest#fenceEpoch}. */
  int getFenceEpoch() {
    return state.getRecovery().getFenceEpoch();
  }

  void stop() {
    termState.stopped = true;
  }

  boolean isStopped() {
    return termState.stopped;
  }

  /** {@code step} runs its argument once when it has ended. */
  void runStep(Object key, Consumer<Runnable> step) {
    if (!isStopped() && termState.busyKeys.add(key)) {
      Runnable onComplete =
          () -> {
            environment
                .scheduler()
                .schedule(
                    environment.tuning().reconcileIntervalNanos() / 2,
                    () -> termState.busyKeys.remove(key));
            onStepEnded.run();
          };
      failures.runGuarded(() -> step.accept(onComplete), _ -> onComplete.run());
    }
  }

  void propose(CatalogCommand command) {
    propose(command, command);
  }

  void propose(Object key, CatalogCommand command) {
    runStep(key, onComplete -> commitCommand(command, _ -> onComplete.run()));
  }

  /** Returns whether {@code command} may take effect now. */
  boolean tryAdmitCommand(CatalogCommand command) {
    return !isStopped() && admitsCommand.test(command);
  }

  /** Proposes without a key. {@code callback} gets true once the command is applied. */
  void commitCommand(CatalogCommand command, Consumer<Boolean> callback) {
    if (!tryAdmitCommand(command)) {
      callback.accept(false);
    } else {
      // A rolled-back catalog can reuse a term, but not the random process ID.
      long leadershipId = environment.processId() + log.getTerm();
      log.propose(
          CatalogCommand.CODEC.encode(
              command.withChangeId(leadershipId, getMessenger().getFormatVersion() >= 5)),
          applied -> failures.runGuarded(() -> callback.accept(applied)));
    }
  }

  /**
   * As {@link #commitCommand}, for a command that adds partitions. It fails while it would exceed
   * {@code limit} together with the unapplied ones.
   */
  void commitPartitions(
      CatalogCommand command,
      long addedCount,
      HeapLimits.PartitionLimit limit,
      Consumer<Boolean> callback) {
    long proposedCount = termState.proposedPartitionCount;
    if (addedCount > 0 && proposedCount > 0 && proposedCount + addedCount > limit.maxAddedCount()) {
      callback.accept(false);
      return;
    }
    termState.proposedPartitionCount += addedCount;
    commitCommand(
        command,
        applied -> {
          termState.proposedPartitionCount -= addedCount;
          callback.accept(applied);
        });
  }

  void callLeader(GroupRequest request) {
    runStep(request, onComplete -> sendToLeader(request, _ -> onComplete.run()));
  }

  /** Calls a group's leader, and commits the command that {@code handler} returns, if any. */
  void callLeader(
      Object key, GroupRequest request, Function<GroupResponse, @Nullable CatalogCommand> handler) {
    runStep(
        key,
        onComplete ->
            sendToLeader(
                request,
                response ->
                    failures.runGuarded(
                        () ->
                            commitIfPresent(
                                response == null ? null : handler.apply(response), onComplete),
                        _ -> onComplete.run())));
  }

  void commitIfPresent(@Nullable CatalogCommand command, Runnable onComplete) {
    if (command == null) {
      onComplete.run();
    } else {
      commitCommand(command, _ -> onComplete.run());
    }
  }

  /** Calls a group's leader without a key. */
  void sendToLeader(GroupRequest request, Messenger.Callback<GroupResponse> callback) {
    environment
        .groupClient()
        .call(
            request.groupId(),
            ControlEndpoints.GROUP,
            request,
            environment.tuning().callTimeoutNanos(),
            response -> failures.runGuarded(() -> callback.handleResponse(response)));
  }

  /** The effect shows in the node's next report, so the response is not needed. */
  <Q> void callNode(int nodeId, Endpoint<Q, GroupResponse> endpoint, Q request) {
    runStep(request, onComplete -> sendToNode(nodeId, endpoint, request, _ -> onComplete.run()));
  }

  void deleteReplica(int nodeId, ControlEndpoints.DeleteReplica request) {
    callNode(nodeId, ControlEndpoints.DELETE_REPLICA, request);
  }

  /** Calls a node without a key. */
  <Q> void sendToNode(
      int nodeId,
      Endpoint<Q, GroupResponse> endpoint,
      Q request,
      Messenger.Callback<GroupResponse> callback) {
    environment
        .groupClient()
        .callNode(
            nodeId,
            Topology.CATALOG_GROUP_ID,
            endpoint,
            request,
            environment.tuning().callTimeoutNanos(),
            response -> failures.runGuarded(() -> callback.handleResponse(response)));
  }
}
