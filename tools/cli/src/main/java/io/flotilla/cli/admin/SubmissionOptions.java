package io.flotilla.cli.admin;

import static io.flotilla.cli.console.Formats.formatBytes;
import static io.flotilla.cli.console.Formats.formatMillis;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.Plan;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.catalog.admin.AdminResponse.Submitted;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cli.console.OutputOptions;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that all commands that start an operation share, and their effect. */
final class SubmissionOptions {
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Mixin private final ConfirmationOptions confirmation = new ConfirmationOptions();

  @Option(names = "--dry-run", description = "Print the plan and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--wait",
      description = "Wait until it has finished, history included. Interrupting cancels nothing.")
  private boolean waitUntilFinished;

  void submitOperation(OperationSpec spec) throws IOException, InterruptedException {
    AdminConnection connection = admin.createConnection();
    if (dryRun) {
      Plan plan = fetchPlan(connection, spec);
      output.printResult(plan, formatPlan(plan));
      return;
    }
    if (confirmation.isRequired() && removesCapacity(connection, spec)) {
      ConfirmationOptions.requestConfirmation(
          formatPlan(fetchPlan(connection, spec)) + "\nThis removes groups, nodes or copies.");
    }
    if (waitUntilFinished) {
      Operations.discoverNodes(connection);
    }
    long operationId = Operations.submitOperation(connection, spec);
    if (waitUntilFinished) {
      System.err.printf("Submitted operation %d.%n", operationId);
      OperationCommand.waitAndPrint(connection, operationId, output);
    } else {
      output.printResult(
          new Submitted(operationId),
          "Submitted operation %1$d. To follow it: flotilla operation wait %1$d"
              .formatted(operationId));
    }
  }

  private static boolean removesCapacity(AdminConnection connection, OperationSpec spec)
      throws InterruptedException {
    return switch (spec) {
      case OperationSpec.Resize resize ->
          !resize.retireNodes().isEmpty()
              || resize.groups()
                  < connection.execute(new AdminRequest.GetStatus(), Status.class).groups().size();
      case OperationSpec.SetReplicationFactor(int factor) ->
          connection.execute(new AdminRequest.GetStatus(), Status.class).groups().stream()
              .anyMatch(group -> group.voters().size() > factor);
      case OperationSpec.RetireNodes _, OperationSpec.ReplaceNode _ -> true;
      case OperationSpec.Rebalance _, OperationSpec.Move _ -> false;
    };
  }

  private static Plan fetchPlan(AdminConnection connection, OperationSpec spec)
      throws InterruptedException {
    return connection.execute(
        new AdminRequest.SubmitOperation(UUID.randomUUID().toString(), spec, true), Plan.class);
  }

  private static String formatPlan(Plan plan) {
    var text = new StringBuilder();
    plan.steps().forEach(step -> text.append("- ").append(step).append('\n'));
    return text
        + "The plan moves %d partitions and %d replicas, copies %s and takes about %s."
            .formatted(
                plan.partitionCount(),
                plan.replicaCount(),
                formatBytes(plan.bytesTotal()),
                formatMillis(plan.estimatedMs()));
  }
}
