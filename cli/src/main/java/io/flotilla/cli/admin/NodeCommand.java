package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.OperationSpec;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla node}. */
@Command(name = "node", description = "Replace and retire nodes.")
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
}
