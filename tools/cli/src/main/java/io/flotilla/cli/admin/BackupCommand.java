package io.flotilla.cli.admin;

import io.flotilla.backup.Backup;
import io.flotilla.backup.BackupVerifier;
import io.flotilla.backup.ClusterClient;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.TransferProgress;
import io.flotilla.client.EnvelopeClient;
import io.flotilla.common.runtime.ClusterSetting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code flotilla backup}. */
@Command(
    name = "backup",
    description =
        "Add the records since the previous backup to TARGET, with topics, committed offsets, users and settings.")
public final class BackupCommand implements Callable<Integer> {
  private record Verification(
      List<BackupSummary> backups, boolean hasIncompleteBackup, long bytesTotal, long durationMs) {}

  @Parameters(paramLabel = "TARGET", arity = "0..1", description = "A directory.")
  private @Nullable String target;

  @Mixin final ConfirmationOptions confirmation = new ConfirmationOptions();
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectStore store = BackupEndpoints.openStore(target);
    AdminConnection connection = admin.createConnection();
    var progress = new TransferProgress();
    Backup.Result result;
    try (progress;
        EnvelopeClient client = admin.createEnvelopeClient()) {
      var cluster =
          new ClusterClient(
              ClusterClient.createTransport(client),
              BackupEndpoints.listKafkaAddresses(connection));
      var recovery =
          connection.execute(new AdminRequest.GetRecovery(), AdminResponse.RecoveryStatus.class);
      result =
          new Backup(cluster, store, progress::showProgress)
              .runBackup(readSettings(connection), Set.copyOf(recovery.readOnlyPartitions()));
    }
    var summary = BackupSummary.summarizeBackup(result.manifest(), result.manifest().topics());
    output.printResult(
        new BackupSummary.Transfer(summary, result.copiedBytes(), progress.getElapsedMillis()),
        "Completed %s. Copied %s."
            .formatted(summary.formatText(), progress.formatSummary(result.copiedBytes())));
    return ExitCode.OK;
  }

  @Command(
      name = "verify",
      description = "Check every byte of the backups in TARGET, and list them. Needs no cluster.")
  void verifyBackups(
      @Parameters(paramLabel = "TARGET") String verifiedTarget,
      @Mixin AdminOptions unusedAdmin,
      @Mixin OutputOptions verifyOutput)
      throws IOException, InterruptedException {
    var reader = new BackupReader(BackupEndpoints.openStore(verifiedTarget));
    List<BackupSummary> backups = new ArrayList<>();
    var progress = new TransferProgress();
    BackupManifest latest;
    try (progress) {
      latest =
          new BackupVerifier(reader, progress::showProgress)
              .verifyBackups(
                  manifest ->
                      backups.add(BackupSummary.summarizeBackup(manifest, manifest.topics())));
    }
    boolean incomplete = reader.hasIncompleteBackup(latest);
    verifyOutput.printResult(
        new Verification(backups, incomplete, latest.sumPackBytes(), progress.getElapsedMillis()),
        backups.stream()
                .map(backup -> "Intact: " + backup.formatText() + ".\n")
                .collect(Collectors.joining())
            + "Verified %s.".formatted(progress.formatSummary(latest.sumPackBytes()))
            + (incomplete
                ? "\nA later backup is incomplete, and cannot be restored. Unless it is running, 'flotilla backup' continues it."
                : ""));
  }

  private static Map<ClusterSetting, Long> readSettings(AdminConnection connection)
      throws InterruptedException {
    return connection
        .execute(new AdminRequest.ListSettings(), AdminResponse.SettingList.class)
        .settings()
        .stream()
        .filter(setting -> setting.value() != setting.defaultValue())
        .collect(Collectors.toMap(AdminResponse.Setting::key, AdminResponse.Setting::value));
  }
}
