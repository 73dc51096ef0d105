package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.OperationSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla move}. */
@Command(
    name = "move",
    description = "Move partitions to a group: writes first, history afterwards.")
public final class MoveCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PARTITION",
      arity = "1..*",
      description = "TOPIC:INDEX, or TOPIC if it has one partition.")
  private List<String> partitions = new ArrayList<>();

  @Option(names = "--to-group", paramLabel = "G", required = true, description = "The destination.")
  private int destinationGroupId;

  @Mixin private final SubmissionOptions submission = new SubmissionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    submission.submitOperation(new OperationSpec.Move(partitions, destinationGroupId));
    return ExitCode.OK;
  }
}
