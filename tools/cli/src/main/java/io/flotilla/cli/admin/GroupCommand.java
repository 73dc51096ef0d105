package io.flotilla.cli.admin;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla group}. */
@Command(name = "group", description = "Recover a Raft group that has lost its majority.")
public final class GroupCommand {
  /** The plan's fields, and those of the status after the recovery. */
  private record Outcome(
      @JsonUnwrapped @JsonIgnoreProperties("lost_offsets") AdminResponse.RecoveryPlan plan,
      @JsonUnwrapped AdminResponse.RecoveryStatus status) {}

  @Command(
      name = "recover",
      description =
          "Continue a group from its best surviving replica. Acknowledged appends can be lost.")
  void recoverGroup(
      @Parameters(paramLabel = "G|catalog") String group,
      @Option(names = "--accept-data-loss", description = "Required, except for a dry run.")
          boolean acceptDataLoss,
      @Option(names = "--dry-run", description = "Show the plan and change nothing.")
          boolean dryRun,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    int groupId = parseGroup(group);
    if (!acceptDataLoss && !dryRun) {
      throw CommandException.createUsageError(
          "a recovery can lose acknowledged appends. Start the group's nodes if their disks exist; otherwise add --accept-data-loss. --dry-run shows the plan.");
    }
    AdminConnection connection = admin.createConnection();
    var plan =
        connection.execute(
            new AdminRequest.RecoverGroup(groupId, acceptDataLoss, true),
            AdminResponse.RecoveryPlan.class);
    AdminResponse.AdoptedState adopted = plan.adopted();
    String adoptedText = adopted == null ? "" : formatAdoptedState(adopted);
    if (dryRun || confirmation.isRequired()) {
      String text =
          formatPlan(plan)
              + formatPartitions("may lose appends and will be read-only", plan.partitions())
              + (groupId == CATALOG_GROUP_ID ? adoptedText : formatLostOffsets(plan.lostOffsets()))
              + formatExportDirectories(plan.exportDirectories());
      if (dryRun) {
        output.printResult(plan, text);
        return;
      }
      ConfirmationOptions.requestConfirmation(text + "\nThe lost nodes must be switched off.");
    }
    LostNodeCheck.checkLostNodes(
        plan,
        connection.execute(new AdminRequest.GetStatus(), AdminResponse.Status.class),
        connection.findClusterId(),
        address -> admin.createConnection(List.of(address)));
    plan =
        connection.execute(
            new AdminRequest.RecoverGroup(
                groupId, true, false, plan.generation(), plan.planId(), plan.lostNodes()),
            AdminResponse.RecoveryPlan.class);
    var status =
        connection.executeUntilSettled(
            new AdminRequest.GetRecovery(),
            AdminResponse.RecoveryStatus.class,
            GroupCommand::findPendingWork);
    output.printResult(
        new Outcome(adopted == null ? plan : plan.withAdopted(adopted), status),
        formatPlan(plan) + adoptedText + formatStatus(status));
  }

  private static @Nullable String findPendingWork(AdminResponse.RecoveryStatus status) {
    if (status.running()) {
      return status.awaitedGroups().isEmpty() ? "the groups are reconciling their ownership" : null;
    }
    return status.copyingGroups().isEmpty()
        ? null
        : "groups %s are copying history that only one of their nodes has; keep those running"
            .formatted(Formats.formatValue(status.copyingGroups()));
  }

  private static int parseGroup(String group) {
    if (group.equalsIgnoreCase("catalog")) {
      return CATALOG_GROUP_ID;
    }
    if (!group.matches("[1-9][0-9]{0,8}")) {
      throw CommandException.createUsageError(
          "the group must be a positive integer or 'catalog', but is '%s'".formatted(group));
    }
    return Integer.parseInt(group);
  }

  private static String formatPlan(AdminResponse.RecoveryPlan plan) {
    return "Recovery of %s: it continues on node %d, %s. Lost members: %s."
        .formatted(
            NameFormatter.formatGroup(plan.group()),
            plan.node(),
            plan.hasReplica() ? "from that node's replica" : "EMPTY, because no replica survives",
            Formats.formatValue(plan.lostNodes()));
  }

  private static String formatAdoptedState(AdminResponse.AdoptedState adopted) {
    var topics = new Table().addRow("TOPIC", "RETENTION_MS", "RETENTION_BYTES");
    adopted
        .topics()
        .forEach(topic -> topics.addRow(topic.name(), topic.retentionMs(), topic.retentionBytes()));
    return "\nThe catalog adopts these users and retention limits (-1 is unlimited). A change that no running node has is lost, so check them.\n%s\n%s"
        .formatted(UserCommand.formatUsers(adopted.users()), topics);
  }

  private static String formatStatus(AdminResponse.RecoveryStatus status) {
    if (status.running()) {
      return "\nThe recovery waits for groups %s. Start their nodes that are down. For one without a leader whose nodes are lost or all run, continue with '%s'. 'flotilla status --problems' shows the causes."
          .formatted(
              Formats.formatValue(status.awaitedGroups()),
              NameFormatter.formatRecoveryCommand(status.awaitedGroups().getFirst()));
    }
    return formatPartitions(
            "may have lost appends and are read-only until 'flotilla partition resume'",
            status.readOnlyPartitions())
        + (status.readOnlyPartitions().isEmpty() ? "" : formatLostOffsets(status.lostOffsets()));
  }

  private static String formatExportDirectories(@Nullable Map<Integer, String> directoriesByNode) {
    if (directoriesByNode == null || directoriesByNode.isEmpty()) {
      return "";
    }
    return "\nThe group gives up its records of the partitions that another group owns. They are kept in:"
        + directoriesByNode.entrySet().stream()
            .map(entry -> "\n" + entry.getValue() + " on node " + entry.getKey())
            .collect(Collectors.joining());
  }

  private static String formatLostOffsets(@Nullable List<AdminResponse.LostOffsets> lostOffsets) {
    if (lostOffsets == null) {
      return "\nThe lost offsets are unknown, because not all running nodes have reported theirs.";
    }
    return lostOffsets.isEmpty()
        ? ""
        : lostOffsets.stream()
            .map(
                lost ->
                    "%s offsets %d to %d"
                        .formatted(lost.partition(), lost.startOffset(), lost.endOffset() - 1))
            .collect(
                Collectors.joining(
                    "\n", "\nThese records are LOST, besides any after the surviving logs:\n", ""));
  }

  private static String formatPartitions(String predicate, List<String> partitions) {
    return partitions.isEmpty()
        ? ""
        : "\nThese %d partitions %s:\n%s"
            .formatted(partitions.size(), predicate, String.join(" ", partitions));
  }
}
