package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cli.console.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla resize}. */
@Command(name = "resize", description = "Change the number of groups, or the replication factor.")
public final class ResizeCommand implements Callable<Integer> {
  @Option(names = "--groups", paramLabel = "G", description = "The new number of data groups.")
  private @Nullable Integer groupCount;

  @Option(
      names = "--replication-factor",
      paramLabel = "N",
      description = "The new number of voters of each group.")
  private @Nullable Integer replicationFactor;

  @Option(
      names = "--retire-nodes",
      paramLabel = "ID",
      arity = "1..*",
      split = ",",
      description = "Nodes to empty and retire.")
  private List<Integer> retiredNodeIds = new ArrayList<>();

  @Mixin private final SubmissionOptions submission = new SubmissionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    submission.submitOperation(createSpec());
    return ExitCode.OK;
  }

  private OperationSpec createSpec() {
    if (groupCount != null && replicationFactor == null) {
      CommandException.checkRange("--groups", groupCount, 1, Integer.MAX_VALUE);
      return new OperationSpec.Resize(groupCount, retiredNodeIds);
    }
    if (replicationFactor != null && groupCount == null && retiredNodeIds.isEmpty()) {
      CommandException.checkRange("--replication-factor", replicationFactor, 1, Integer.MAX_VALUE);
      return new OperationSpec.SetReplicationFactor(replicationFactor);
    }
    throw CommandException.createUsageError(
        "Give either --groups, optionally with --retire-nodes, or --replication-factor");
  }
}
