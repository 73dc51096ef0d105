package io.flotilla.cli.admin;

import static io.flotilla.cli.console.Formats.formatBytes;
import static io.flotilla.cli.console.Formats.formatMillis;
import static io.flotilla.cli.console.Formats.formatValue;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.Operation;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.catalog.admin.AdminResponse.Submitted;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Progress;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;

/** Submits operations and follows their progress. */
public final class Operations {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A wait ends with an error only after the cluster has not answered for this long. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  private Operations() {}

  /** Returns the ID of the new operation. */
  public static long submitOperation(AdminConnection connection, OperationSpec spec)
      throws InterruptedException {
    var request = new AdminRequest.SubmitOperation(UUID.randomUUID().toString(), spec, false);
    return connection.execute(request, Submitted.class).operationId();
  }

  /** Returns the final state, and passes each earlier one to {@code listener}. */
  public static Operation waitUntilFinished(
      AdminConnection connection, long operationId, Progress progress, Consumer<Operation> listener)
      throws InterruptedException {
    while (true) {
      Operation operation =
          connection.executeUntilTimeout(
              new AdminRequest.GetOperation(operationId),
              Operation.class,
              OUTAGE_TIMEOUT,
              progress);
      if (operation.state().isFinished()) {
        return operation;
      }
      listener.accept(operation);
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Throws {@link CommandException} unless the finished {@code operation} succeeded. */
  public static void checkSucceeded(Operation operation) {
    if (operation.state() != OperationState.SUCCEEDED) {
      throw new CommandException(
          "operation %d (%s) ended as %s%s"
              .formatted(
                  operation.operationId(),
                  operation.description(),
                  formatValue(operation.state()),
                  operation.blockedReason() == null ? "" : ": " + operation.blockedReason()));
    }
  }

  /** Returns one line with the state, the average copy rate and the estimated remaining time. */
  public static String formatProgress(Operation operation) {
    var line = new StringBuilder(formatValue(operation.state()));
    if (operation.partitionCount() > 0) {
      line.append(
          ", %d/%d partitions".formatted(operation.partitionsMoved(), operation.partitionCount()));
    }
    line.append(
        ", %s/%s"
            .formatted(formatBytes(operation.bytesCopied()), formatBytes(operation.bytesTotal())));
    if (operation.bytesCopied() > 0 && operation.durationMs() > 0) {
      double bytesPerMilli = (double) operation.bytesCopied() / operation.durationMs();
      long remainingBytes = Math.max(0, operation.bytesTotal() - operation.bytesCopied());
      line.append(
          " at %s/s, about %s left"
              .formatted(
                  formatBytes(Math.round(bytesPerMilli * 1000)),
                  formatMillis(Math.round(remainingBytes / bytesPerMilli))));
    }
    if (operation.blockedReason() != null) {
      line.append(" (").append(operation.blockedReason()).append(')');
    }
    return line.toString();
  }

  /** Makes {@code connection} independent of the nodes that the user named. */
  static void discoverNodes(AdminConnection connection) throws InterruptedException {
    connection.discoverAddresses(connection.execute(new AdminRequest.GetStatus(), Status.class));
  }
}
