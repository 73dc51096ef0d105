package io.flotilla.catalog.controller;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.HeapLimits;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.OperationTable;
import io.flotilla.common.messaging.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the admin requests about operations. A null response means that the leadership is lost.
 */
final class OperationRequests {
  private static final int MAX_REQUEST_ID_LENGTH = 200;

  private final ControllerContext context;
  private final OperationStarter starter;
  private final BackgroundPlanner planner;
  private final OperationReporter reporter;

  /**
   * A node repeats a request while it waits, and no duplicate may start a refused operation. A
   * refusal is kept, by request ID, until the fences of those duplicates have expired.
   */
  private final Map<String, RefusalException> recentRefusals = new HashMap<>();

  /** By request ID, the names of the submissions that are being planned or committed. */
  private final Map<String, Long> pendingNameBytes = new HashMap<>();

  OperationRequests(
      ControllerContext context,
      OperationStarter starter,
      BackgroundPlanner planner,
      OperationReporter reporter) {
    this.planner = planner;
    this.context = context;
    this.starter = starter;
    this.reporter = reporter;
  }

  AdminResponse listOperations() {
    return new AdminResponse.OperationList(
        context.getOperations().listAll().stream().map(reporter::describeOperation).toList());
  }

  AdminResponse describeOperation(long operationId) throws RefusalException {
    return reporter.describeOperation(getOperation(operationId));
  }

  void submitOperation(
      AdminRequest.SubmitOperation request,
      StepExecutor steps,
      Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    if (request.requestId().isEmpty() || request.requestId().length() > MAX_REQUEST_ID_LENGTH) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "request_id must have 1 to %d characters: length=%d"
              .formatted(MAX_REQUEST_ID_LENGTH, request.requestId().length()));
    }
    // The spec of an accepted request can have become invalid since.
    if (!request.dryRun() && context.getOperations().findByRequestId(request.requestId()) != null) {
      callback.handleResponse(describeSubmission(request.requestId()));
      return;
    }
    SpecChecks.checkSpec(context.state(), request.spec());
    reserveNames(request);
    Messenger.Callback<AdminResponse> releasingCallback =
        response -> {
          pendingNameBytes.remove(request.requestId());
          callback.handleResponse(response);
        };
    long submittedAtMillis = context.scheduler().getWallClockMillis();
    Consumer<BackgroundPlanner.@Nullable Result> respond =
        result -> {
          try {
            if (request.dryRun()) {
              releasingCallback.handleResponse(requireNonNull(result).getProposal().summary());
            } else {
              commitSubmission(request, result, submittedAtMillis, steps, releasingCallback);
            }
          } catch (RefusalException e) {
            releasingCallback.handleResponse(context.steps().isStopped() ? null : e.toFailure());
          }
        };
    starter.measureCluster(
        request.spec(),
        () -> {
          if (request.dryRun() || canPlanNow(request.spec())) {
            planner.createPlan(request.spec(), result -> respond.accept(result));
          } else {
            respond.accept(null);
          }
        });
  }

  private void reserveNames(AdminRequest.SubmitOperation request) throws RefusalException {
    long nameBytes = request.spec().estimateNameBytes();
    if (nameBytes == 0 || pendingNameBytes.containsKey(request.requestId())) {
      return;
    }
    long usedBytes =
        pendingNameBytes.values().stream().mapToLong(Long::longValue).sum()
            + context.getOperations().listUnfinished().stream()
                .mapToLong(operation -> operation.spec().estimateNameBytes())
                .sum();
    long limitBytes = HeapLimits.computeMaxMoveNameBytes(context.state(), context);
    if (usedBytes > 0 && usedBytes + nameBytes > limitBytes) {
      throw recordRefusal(
          request,
          new RefusalException(
              AdminResponse.FailureKind.REFUSED,
              "The unfinished moves name too many partitions for the heaps of the catalog's nodes: needed_bytes=%d limit_bytes=%d; wait for or cancel some"
                  .formatted(usedBytes + nameBytes, limitBytes)));
    }
    pendingNameBytes.put(request.requestId(), nameBytes);
  }

  private RefusalException recordRefusal(
      AdminRequest.SubmitOperation request, RefusalException refusal) {
    String requestId = request.requestId();
    if (!request.dryRun()) {
      recentRefusals.put(requestId, refusal);
      context
          .scheduler()
          .schedule(
              RequestFences.PROPOSAL_TIMEOUT_NANOS,
              () -> recentRefusals.remove(requestId, refusal));
    }
    return refusal;
  }

  private void commitSubmission(
      AdminRequest.SubmitOperation request,
      BackgroundPlanner.@Nullable Result result,
      long atMillis,
      StepExecutor steps,
      Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    if (context.getOperations().findByRequestId(request.requestId()) == null) {
      checkSubmission(request, result);
    }
    steps.commitCommand(
        new CatalogCommand.SubmitOperation(
            request.requestId(),
            SpecChecks.removeDuplicates(context.state(), request.spec()),
            atMillis),
        applied ->
            callback.handleResponse(applied ? describeSubmission(request.requestId()) : null));
  }

  private void checkSubmission(
      AdminRequest.SubmitOperation request, BackgroundPlanner.@Nullable Result result)
      throws RefusalException {
    RefusalException refusal = recentRefusals.get(request.requestId());
    if (refusal != null) {
      throw refusal;
    }
    if (result != null && canPlanNow(request.spec())) {
      try {
        var _ = result.getProposal();
      } catch (RefusalException e) {
        throw recordRefusal(request, e);
      }
    }
  }

  /** Returns whether a refusal now would still hold when the operation's turn has come. */
  private boolean canPlanNow(OperationSpec spec) {
    List<CatalogOperation> earlier = context.getOperations().listUnfinished();
    return starter.findPredecessor(Long.MAX_VALUE, spec) == null
        || (spec instanceof OperationSpec.Move
            && earlier.stream().noneMatch(o -> o.spec() instanceof OperationSpec.Resize));
  }

  private AdminResponse describeSubmission(String requestId) {
    CatalogOperation operation = context.getOperations().findByRequestId(requestId);
    if (operation == null) {
      return new AdminResponse.Failure(
          AdminResponse.FailureKind.REFUSED,
          "Too many unfinished operations: limit=%d; wait for or cancel some"
              .formatted(OperationTable.MAX_UNFINISHED_COUNT));
    }
    return new AdminResponse.Submitted(operation.operationId());
  }

  void controlOperation(
      AdminRequest.ControlOperation request,
      StepExecutor steps,
      Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    long operationId = request.operationId();
    CatalogOperation operation = getOperation(operationId);
    CatalogCommand command =
        switch (request.action()) {
          case PAUSE -> new CatalogCommand.SetPaused(operationId, true);
          case RESUME -> new CatalogCommand.SetPaused(operationId, false);
          case CANCEL ->
              new CatalogCommand.FinishOperation(
                  operationId,
                  new CatalogOperation.Outcome(
                      OperationState.CANCELLED,
                      context.scheduler().getWallClockMillis(),
                      reporter.measureProgress(operation),
                      null));
        };
    steps.commitCommand(
        command, applied -> callback.handleResponse(applied ? describeControl(request) : null));
  }

  private AdminResponse describeControl(AdminRequest.ControlOperation request) {
    try {
      CatalogOperation operation = getOperation(request.operationId());
      OperationState state = operation.state();
      boolean cancelled =
          request.action() == AdminRequest.Action.CANCEL && state == OperationState.CANCELLED;
      if (state.isFinished() && !cancelled) {
        return new AdminResponse.Failure(
            AdminResponse.FailureKind.REFUSED,
            "Operation %d has already finished: state=%s"
                .formatted(request.operationId(), state.name().toLowerCase(Locale.ROOT)));
      }
      return reporter.describeOperation(operation);
    } catch (RefusalException e) {
      return e.toFailure();
    }
  }

  private CatalogOperation getOperation(long operationId) throws RefusalException {
    CatalogOperation operation = context.getOperations().findOperation(operationId);
    if (operation == null) {
      throw new RefusalException(
          AdminResponse.FailureKind.NOT_FOUND,
          "Operation %d does not exist; 'flotilla operation list' lists the operations"
              .formatted(operationId));
    }
    return operation;
  }
}
