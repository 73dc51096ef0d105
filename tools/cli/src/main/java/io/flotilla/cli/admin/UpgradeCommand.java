package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.schema.FormatVersion;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla upgrade}. */
@Command(name = "upgrade", description = "Finish an upgrade to a new release.")
public final class UpgradeCommand {
  @Command(
      name = "finish",
      description = "Raise the cluster's format version, once every node runs the new release.")
  void finishUpgrade(
      @Option(
              names = "--without-nodes",
              arity = "1..*",
              paramLabel = "ID",
              description = "Lost nodes, which need not answer.")
          @Nullable List<Integer> lostNodeIds,
      @Mixin ConfirmationOptions confirmation,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    confirmation.requireExplicitConfirmation("No node can return to an older release afterwards.");
    var result =
        admin
            .createConnection()
            .execute(
                new AdminRequest.FinishUpgrade(lostNodeIds == null ? List.of() : lostNodeIds),
                AdminResponse.UpgradeFinished.class);
    if (result.formatVersion() < FormatVersion.LATEST) {
      throw new CommandException(
          "the upgrade is not finished, because the node that answered runs an earlier release: format_version=%d expected=%d. Restart every node with this release first."
              .formatted(result.formatVersion(), FormatVersion.LATEST));
    }
    output.printResult(
        result, "The cluster has format version %d.".formatted(result.formatVersion()));
  }
}
