package io.flotilla.cli.admin;

import static io.flotilla.cli.console.Formats.formatBytes;
import static io.flotilla.cli.console.Formats.formatMillis;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminRequest.Action;
import io.flotilla.catalog.admin.AdminResponse.Operation;
import io.flotilla.catalog.admin.AdminResponse.OperationList;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Progress;
import io.flotilla.cli.console.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla operation}. */
@Command(name = "operation", description = "Follow and control resizes, moves and replacements.")
public final class OperationCommand {
  /** The arguments of a command about one operation. */
  static final class Target {
    @Parameters(paramLabel = "ID")
    long operationId;

    @Option(names = "--yes", hidden = true) // Accepted for scripts; these commands never ask.
    boolean confirmed;

    @Mixin final AdminOptions admin = new AdminOptions();
    @Mixin final OutputOptions output = new OutputOptions();
  }

  @Command(name = "list", description = "List unfinished and recent operations.")
  void listOperations(@Mixin AdminOptions admin, @Mixin OutputOptions output)
      throws InterruptedException {
    OperationList list =
        admin.createConnection().execute(new AdminRequest.ListOperations(), OperationList.class);
    var table = new Table().addRow("ID", "STATE", "PARTITIONS", "COPIED", "DURATION", "GOAL");
    for (Operation operation : list.operations()) {
      table.addRow(
          operation.operationId(),
          operation.state(),
          operation.partitionsMoved() + "/" + operation.partitionCount(),
          formatBytes(operation.bytesCopied()),
          formatMillis(operation.durationMs()),
          operation.description());
    }
    output.printResult(list, table);
  }

  @Command(name = "show", description = "Show the progress of an operation.")
  void showOperation(@Mixin Target target) throws InterruptedException {
    executeAndPrint(new AdminRequest.GetOperation(target.operationId), target);
  }

  @Command(name = "wait", description = "Wait for the end. Exits with 0 only if it succeeded.")
  void waitForOperation(@Mixin Target target) throws InterruptedException {
    AdminConnection connection = target.admin.createConnection();
    Operations.discoverNodes(connection);
    waitAndPrint(connection, target.operationId, target.output);
  }

  @Command(name = "pause", description = "Start no further steps until resumed.")
  void pauseOperation(@Mixin Target target) throws InterruptedException {
    executeAndPrint(new AdminRequest.ControlOperation(target.operationId, Action.PAUSE), target);
  }

  @Command(name = "resume", description = "Continue a paused operation.")
  void resumeOperation(@Mixin Target target) throws InterruptedException {
    executeAndPrint(new AdminRequest.ControlOperation(target.operationId, Action.RESUME), target);
  }

  @Command(name = "cancel", description = "Start no further steps. Nothing is reversed.")
  void cancelOperation(@Mixin Target target) throws InterruptedException {
    executeAndPrint(new AdminRequest.ControlOperation(target.operationId, Action.CANCEL), target);
  }

  static void waitAndPrint(AdminConnection connection, long operationId, OutputOptions output)
      throws InterruptedException {
    Operation result;
    try (var progress = new Progress()) {
      result =
          Operations.waitUntilFinished(
              connection,
              operationId,
              progress,
              operation ->
                  progress.showStatus(
                      "Operation " + operationId + ": " + Operations.formatProgress(operation)));
    }
    printOperation(result, output);
    Operations.checkSucceeded(result);
  }

  private static void executeAndPrint(AdminRequest request, Target target)
      throws InterruptedException {
    printOperation(
        target.admin.createConnection().execute(request, Operation.class), target.output);
  }

  private static void printOperation(Operation operation, OutputOptions output) {
    Long handoffMillis = operation.handoffMs();
    output.printResult(
        operation,
        new Table()
            .addRow("Operation", operation.operationId())
            .addRow("Goal", operation.description())
            .addRow("State", operation.state())
            .addRow("Blocked by", operation.blockedReason())
            .addRow("Partitions", operation.partitionsMoved() + " of " + operation.partitionCount())
            .addRow(
                "Copied",
                formatBytes(operation.bytesCopied()) + " of " + formatBytes(operation.bytesTotal()))
            .addRow("Handoff", handoffMillis == null ? null : formatMillis(handoffMillis))
            .addRow("Duration", formatMillis(operation.durationMs())));
  }
}
