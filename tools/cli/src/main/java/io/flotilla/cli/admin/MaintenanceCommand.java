package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla node maintenance}. */
@Command(name = "maintenance", description = "Prepare nodes for a restart or a repair.")
final class MaintenanceCommand {
  /** The nodes, and whether to wait for them. */
  static final class Selection {
    @Mixin private final AdminOptions admin = new AdminOptions();
    @Mixin private final OutputOptions output = new OutputOptions();
    @Mixin final ConfirmationOptions confirmation = new ConfirmationOptions();

    @Parameters(paramLabel = "ID", arity = "0..*", split = ",")
    private List<Integer> nodeIds = new ArrayList<>();

    @Option(names = "--zone", paramLabel = "NAME", description = "All nodes of a zone.")
    private String zone = "";

    @Option(
        names = "--wait",
        description = "Return when the nodes lead nothing (start), or are up and current (stop).")
    private boolean waitRequested;
  }

  @Command(
      name = "start",
      description = "Move the leaderships off nodes, and keep their replicas while they are down.")
  void startMaintenance(@Mixin Selection selection) throws IOException, InterruptedException {
    setMaintenance(selection, true);
  }

  @Command(name = "stop", description = "Return nodes to normal service.")
  void stopMaintenance(@Mixin Selection selection) throws IOException, InterruptedException {
    setMaintenance(selection, false);
  }

  private static void setMaintenance(Selection selection, boolean enabled)
      throws IOException, InterruptedException {
    if (selection.nodeIds.isEmpty() == selection.zone.isEmpty()) {
      throw CommandException.createUsageError("give either node IDs or --zone");
    }
    if (enabled && selection.confirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "The nodes will give up their leaderships, and will not be replaced while they are down.");
    }
    AdminConnection connection = selection.admin.createConnection();
    var request = new AdminRequest.SetMaintenance(selection.nodeIds, selection.zone, enabled);
    AdminResponse.Maintenance result = connection.execute(request, AdminResponse.Maintenance.class);
    if (selection.waitRequested && result.pendingReason() != null) {
      Integer formatVersion =
          connection
              .execute(new AdminRequest.GetStatus(), AdminResponse.Status.class)
              .formatVersion();
      // Release 0.3 reports the progress only to a repetition, which undoes a concurrent command.
      AdminRequest poll =
          formatVersion != null && formatVersion >= 4
              ? new AdminRequest.GetMaintenanceProgress(result.nodes(), enabled)
              : request;
      result =
          connection.executeUntilSettled(
              poll, AdminResponse.Maintenance.class, AdminResponse.Maintenance::pendingReason);
    }
    selection.output.printResult(
        result,
        "Maintenance has %s on nodes %s.%s"
            .formatted(
                enabled ? "started" : "ended",
                Formats.formatValue(result.nodes()),
                result.pendingReason() == null
                    ? ""
                    : " Still pending: %s; --wait waits for that."
                        .formatted(result.pendingReason())));
  }
}
