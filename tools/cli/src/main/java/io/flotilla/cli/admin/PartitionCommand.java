package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla partition}. */
@Command(
    name = "partition",
    description = "Show the busiest partitions, and resume recovered ones.")
public final class PartitionCommand {
  @Command(name = "top", description = "Show the partitions with the highest append rates.")
  void listBusiestPartitions(
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "20",
              description = "Default: 20.")
          int limit,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws InterruptedException {
    CommandException.checkRange("--limit", limit, 1, Integer.MAX_VALUE);
    var loads =
        admin
            .createConnection()
            .execute(
                new AdminRequest.ListBusiestPartitions(limit),
                AdminResponse.PartitionLoadList.class);
    var table =
        new Table().addRow("PARTITION", "GROUP", "LEADER", "APPENDS/S", "THROUGHPUT", "SIZE");
    for (AdminResponse.PartitionLoad load : loads.partitions()) {
      table.addRow(
          load.partition(),
          load.group(),
          load.leader(),
          "%.1f".formatted(load.appendsPerSecond()),
          Formats.formatBytes((long) load.bytesPerSecond()) + "/s",
          Formats.formatBytes(load.sizeBytes()));
    }
    output.printResult(loads, table);
  }

  @Command(
      name = "resume",
      description = "Make partitions writable that a recovery or a restore has left read-only.")
  void resumePartitions(
      @Parameters(paramLabel = "PARTITION", arity = "0..*") @Nullable List<String> partitions,
      @Option(names = "--all", description = "Resume all read-only partitions.") boolean all,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    if (all == (partitions != null)) {
      throw CommandException.createUsageError("give either partitions or --all");
    }
    if (confirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "New records will follow a gap, and the lost records cannot be restored at their offsets.");
    }
    var status =
        admin
            .createConnection()
            .execute(
                new AdminRequest.ResumePartitions(
                    Objects.requireNonNullElse(partitions, List.of()), all),
                AdminResponse.RecoveryStatus.class);
    output.printResult(
        status,
        "Resumed. %d partitions remain read-only.".formatted(status.readOnlyPartitions().size()));
  }
}
