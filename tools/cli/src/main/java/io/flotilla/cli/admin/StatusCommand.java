package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.CatalogStatus;
import io.flotilla.catalog.admin.AdminResponse.GroupStatus;
import io.flotilla.catalog.admin.AdminResponse.NodeState;
import io.flotilla.catalog.admin.AdminResponse.NodeStatus;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla status}. */
@Command(name = "status", description = "Show the health of the cluster, its nodes and its groups.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--check", description = "Exit with status 1 unless the cluster is healthy.")
  private boolean check;

  @Option(
      names = "--problems",
      description =
          "List each problem with its cause, the affected partitions and the next command.")
  private boolean problemsRequested;

  private boolean printStatus() throws InterruptedException {
    Status status = admin.createConnection().execute(new AdminRequest.GetStatus(), Status.class);
    output.printResult(
        status,
        formatSummary(status) + "\n\n" + formatNodes(status) + "\n\n" + formatGroups(status));
    return status.healthy();
  }

  private boolean printProblems() throws InterruptedException {
    var list =
        admin
            .createConnection()
            .execute(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class);
    output.printResult(
        list,
        list.problems().isEmpty()
            ? "No problems."
            : list.problems().stream()
                .map(StatusCommand::formatProblem)
                .collect(Collectors.joining("\n\n")));
    return list.healthy();
  }

  private static String formatProblem(AdminResponse.Problem problem) {
    List<String> examples = problem.partitions().stream().limit(5).toList();
    return "%s: %s\n  Partitions: %d%s\n  Next: %s"
        .formatted(
            Formats.formatValue(problem.kind()),
            problem.cause(),
            problem.partitionCount(),
            examples.isEmpty()
                ? ""
                : " (%s%s)"
                    .formatted(
                        String.join(" ", examples),
                        examples.size() < problem.partitionCount() ? " ..." : ""),
            problem.nextCommand());
  }

  @Override
  public Integer call() throws InterruptedException {
    boolean healthy = problemsRequested ? printProblems() : printStatus();
    if (check && !healthy) {
      throw new CommandException(
          "the cluster is not healthy: a group has no leader, or a voter is down, behind or damaged; 'flotilla status --problems' has the details");
    }
    return ExitCode.OK;
  }

  private static String formatSummary(Status status) {
    return "The cluster is %s: %s, %s, %s. Format version: %s.%s"
        .formatted(
            status.healthy() ? "healthy" : "NOT healthy",
            Formats.formatCount(
                status.nodes().stream().filter(node -> node.state() != NodeState.RETIRED).count(),
                "node"),
            Formats.formatCount(status.groups().size(), "group"),
            Formats.formatCount(
                status.groups().stream().mapToInt(GroupStatus::partitionCount).sum(), "partition"),
            Formats.formatValue(status.formatVersion()),
            status.stale() ? "\nThe catalog did not answer, so this view may be stale." : "");
  }

  private static Table formatNodes(Status status) {
    var table =
        new Table()
            .addRow("NODE", "STATE", "HOST", "ZONE", "KAFKA", "ADMIN", "REPLICAS", "RELEASE");
    for (NodeStatus node : status.nodes()) {
      table.addRow(
          node.id(),
          node.state(),
          node.host(),
          node.zone(),
          node.kafkaAddress(),
          node.adminAddress(),
          node.replicaCount(),
          node.release() == null
              ? null
              : "%s (format %d)".formatted(node.release().name(), node.release().formatVersion()));
    }
    return table;
  }

  private static Table formatGroups(Status status) {
    CatalogStatus catalog = status.catalog();
    var table =
        new Table()
            .addRow("GROUP", "LEADER", "TERM", "VOTERS", "OUTGOING", "LEARNERS", "PARTITIONS");
    table.addRow(
        "catalog", catalog.leader(), catalog.term(), catalog.voters(), "", catalog.learners(), "");
    for (GroupStatus group : status.groups()) {
      table.addRow(
          group.id(),
          group.leader(),
          group.term(),
          group.voters(),
          group.outgoingVoters(),
          group.learners(),
          group.partitionCount());
    }
    return table;
  }
}
