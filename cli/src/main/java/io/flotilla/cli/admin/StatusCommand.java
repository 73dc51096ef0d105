package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.CatalogStatus;
import io.flotilla.catalog.admin.AdminResponse.GroupStatus;
import io.flotilla.catalog.admin.AdminResponse.NodeStatus;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import java.util.concurrent.Callable;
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

  @Override
  public Integer call() throws InterruptedException {
    Status status = admin.createConnection().execute(new AdminRequest.GetStatus(), Status.class);
    output.printResult(
        status,
        formatSummary(status) + "\n\n" + formatNodes(status) + "\n\n" + formatGroups(status));
    if (check && !status.healthy()) {
      throw new CommandException(
          "the cluster is not healthy: a group has no leader, or a voter is down or behind");
    }
    return ExitCode.OK;
  }

  private static String formatSummary(Status status) {
    return "The cluster is %s: %d nodes, %d groups, %d partitions.%s"
        .formatted(
            status.healthy() ? "healthy" : "NOT healthy",
            status.nodes().size(),
            status.groups().size(),
            status.groups().stream().mapToInt(GroupStatus::partitionCount).sum(),
            status.stale() ? "\nThe catalog did not answer, so this view may be stale." : "");
  }

  private static Table formatNodes(Status status) {
    var table = new Table().addRow("NODE", "STATE", "HOST", "ZONE", "KAFKA", "ADMIN", "REPLICAS");
    for (NodeStatus node : status.nodes()) {
      table.addRow(
          node.id(),
          node.state(),
          node.host(),
          node.zone(),
          node.kafkaAddress(),
          node.adminAddress(),
          node.replicaCount());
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
