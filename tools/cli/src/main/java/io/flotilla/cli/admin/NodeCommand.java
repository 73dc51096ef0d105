package io.flotilla.cli.admin;

import static java.util.stream.Collectors.joining;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla node}. */
@Command(
    name = "node",
    description = "Replace, retire, reinstate, maintain and scrub nodes, and confirm their disks.",
    subcommands = MaintenanceCommand.class)
public final class NodeCommand {
  @Command(name = "replace", description = "Move the replicas of a live or dead node to another.")
  void replaceNode(
      @Parameters(paramLabel = "ID", description = "The old node, which ends up retired.")
          int nodeId,
      @Option(names = "--with", paramLabel = "ID", required = true, description = "The new node.")
          int newNodeId,
      @Mixin SubmissionOptions submission)
      throws IOException, InterruptedException {
    submission.submitOperation(new OperationSpec.ReplaceNode(nodeId, newNodeId));
  }

  @Command(name = "retire", description = "Move everything off nodes, so they can be switched off.")
  void retireNodes(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") List<Integer> nodeIds,
      @Mixin SubmissionOptions submission)
      throws IOException, InterruptedException {
    submission.submitOperation(new OperationSpec.RetireNodes(nodeIds));
  }

  @Command(name = "reinstate", description = "Let retired nodes take replicas again.")
  void reinstateNodes(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") List<Integer> nodeIds,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    output.printResult(
        admin
            .createConnection()
            .execute(new AdminRequest.ReinstateNodes(nodeIds), AdminResponse.Status.class),
        "Nodes %s can take replicas again.".formatted(NameFormatter.formatList(nodeIds)));
  }

  @Command(
      name = "confirm-disk",
      description =
          "State that the disks of running nodes were not restored from a backup or snapshot. Ends"
              + " their wait for the other voters after a reboot. Needs no quorum.")
  void confirmDisks(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") List<Integer> nodeIds,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    if (confirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "Acknowledged appends can be lost if a disk of nodes %s was restored from a backup or snapshot, or if a copy of it on a former machine starts again."
              .formatted(NameFormatter.formatList(nodeIds)));
    }
    AdminResponse.DisksConfirmed response =
        admin
            .createConnection()
            .execute(new AdminRequest.ConfirmDisks(nodeIds), AdminResponse.DisksConfirmed.class);
    output.printResult(
        response,
        response.nodes().stream().map(NodeCommand::formatConfirmation).collect(joining("\n")));
  }

  private static String formatConfirmation(AdminResponse.ConfirmedDisk disk) {
    return "The disk of node %d is confirmed. %s."
        .formatted(
            disk.id(),
            disk.groups().isEmpty()
                ? "No replica was waiting"
                : disk.groups().stream()
                    .map(NameFormatter::formatGroup)
                    .collect(joining(", ", "It has stopped waiting in ", "")));
  }

  @Command(
      name = "scrub",
      description = "Verify all segments of a node, and repair damaged ones from other replicas.")
  void scrubNode(
      @Parameters(paramLabel = "ID") int nodeId,
      @Option(names = "--wait", description = "Return when all segments are verified.")
          boolean waitRequested,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    AdminResponse.Scrub scrub =
        admin
            .createConnection()
            .executeUntilSettled(
                new AdminRequest.ScrubNode(UUID.randomUUID().toString(), nodeId),
                AdminResponse.Scrub.class,
                progress ->
                    waitRequested && !progress.finished()
                        ? formatScrub(progress) + formatRate(progress, startNanos)
                        : null);
    output.printResult(
        scrub,
        "The scrub of node %d %s: %s."
            .formatted(
                nodeId,
                scrub.finished() ? "has finished" : "is running (--wait follows it)",
                formatScrub(scrub)));
  }

  private static String formatScrub(AdminResponse.Scrub scrub) {
    return "%s of %s verified, %d damaged segments sent for repair"
        .formatted(
            Formats.formatBytes(scrub.bytesChecked()),
            Formats.formatBytes(scrub.bytesTotal()),
            scrub.damagedSegmentCount());
  }

  private static String formatRate(AdminResponse.Scrub scrub, long startNanos) {
    double bytesPerMilli = scrub.bytesChecked() * 1e6 / (System.nanoTime() - startNanos);
    return scrub.bytesChecked() == 0
        ? ""
        : ", %s/s, %s left"
            .formatted(
                Formats.formatBytes((long) (1000 * bytesPerMilli)),
                Formats.formatMillis(
                    (long) ((scrub.bytesTotal() - scrub.bytesChecked()) / bytesPerMilli)));
  }
}
