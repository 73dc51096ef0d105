package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cli.console.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla resize}. */
@Command(
    name = "resize",
    description = "Change the number of groups: grow onto the emptiest nodes, or shrink.")
public final class ResizeCommand implements Callable<Integer> {
  @Option(
      names = "--groups",
      paramLabel = "G",
      required = true,
      description = "The new number of data groups.")
  private int groupCount;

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
    CommandException.checkRange("--groups", groupCount, 1, Integer.MAX_VALUE);
    submission.submitOperation(new OperationSpec.Resize(groupCount, retiredNodeIds));
    return ExitCode.OK;
  }
}
