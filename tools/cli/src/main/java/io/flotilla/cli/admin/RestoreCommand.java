package io.flotilla.cli.admin;

import io.flotilla.backup.BackupSelection;
import io.flotilla.backup.ClusterClient;
import io.flotilla.backup.Restore;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.TransferProgress;
import io.flotilla.client.EnvelopeClient;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla restore}. */
@Command(
    name = "restore",
    description =
        "Create the topics of a backup, at the same offsets. Run it again to continue after an interruption.")
public final class RestoreCommand implements Callable<Integer> {

  @Parameters(
      paramLabel = "TARGET",
      description = "The directory or s3://BUCKET/PREFIX of 'flotilla backup'.")
  private @Nullable String target;

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      arity = "1..*",
      description = "Only these topics and their committed offsets, without users and settings.")
  private Set<String> topicNames = new LinkedHashSet<>();

  @Option(
      names = "--number",
      paramLabel = "N",
      description =
          "The backup to restore (default: that of an interrupted restore, or the latest that has the topics).")
  private @Nullable Long number;

  @Mixin final ConfirmationOptions confirmation = new ConfirmationOptions();
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var reader = new BackupReader(BackupEndpoints.openStore(target));
    BackupSelection selection = BackupSelection.selectBackup(reader, number, topicNames);
    AdminConnection connection = admin.createConnection();
    var progress = new TransferProgress();
    long copiedBytes;
    try (progress;
        EnvelopeClient client = admin.createEnvelopeClient()) {
      var cluster =
          new ClusterClient(
              ClusterClient.createTransport(client),
              BackupEndpoints.listKafkaAddresses(connection));
      long defaultNumber = selection.manifest().number();
      if (number == null) {
        selection =
            selection.selectInterruptedBackup(reader, topicNames, cluster.readCatalog().topics());
      }
      BackupManifest manifest = selection.manifest();
      warnOfLaterBackup(reader, manifest, defaultNumber);
      PolicyRestore policy =
          topicNames.isEmpty()
              ? PolicyRestore.create(
                  connection, reader, manifest, cluster.readCatalog().clusterId())
              : null;
      copiedBytes =
          new Restore(cluster, reader, selection, progress::showProgress)
              .runRestore(
                  currentPolicy -> {
                    if (policy != null) {
                      policy.restorePolicy(currentPolicy);
                    }
                  });
    }
    var summary = BackupSummary.summarizeBackup(selection.manifest(), selection.topics());
    output.printResult(
        new BackupSummary.Transfer(summary, copiedBytes, progress.getElapsedMillis()),
        "Restored %s. Copied %s.%nThe partitions are read-only until 'flotilla partition resume --all'. New records then follow a gap in the offsets."
            .formatted(summary.formatText(), progress.formatSummary(copiedBytes)));
    return ExitCode.OK;
  }

  private static void warnOfLaterBackup(
      BackupReader reader, BackupManifest manifest, long defaultNumber) throws IOException {
    if (manifest.number() != defaultNumber) {
      System.err.printf(
          "warning: continuing the interrupted restore of backup %d. To restore backup %d instead, delete the topics.%n",
          manifest.number(), defaultNumber);
    } else if (manifest.number() == reader.requireBackupNumbers().last()
        && reader.hasIncompleteBackup(manifest)) {
      System.err.printf(
          "warning: backup %d is incomplete, so its records are not restored.%n",
          manifest.number() + 1);
    }
  }
}
