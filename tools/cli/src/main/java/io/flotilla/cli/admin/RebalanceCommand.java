package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.OperationSpec;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code flotilla rebalance}. */
@Command(name = "rebalance", description = "Even out partitions, replicas and leaders.")
public final class RebalanceCommand implements Callable<Integer> {

  @Mixin private final SubmissionOptions submission = new SubmissionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    submission.submitOperation(new OperationSpec.Rebalance());
    return ExitCode.OK;
  }
}
