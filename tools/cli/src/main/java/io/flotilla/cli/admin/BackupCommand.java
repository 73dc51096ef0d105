package io.flotilla.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.backup.Backup;
import io.flotilla.backup.BackupVerifier;
import io.flotilla.backup.ClusterClient;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.backup.store.RetriableException;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Formats;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.TransferProgress;
import io.flotilla.client.EnvelopeClient;
import io.flotilla.common.runtime.ClusterSetting;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla backup}. */
@Command(
    name = "backup",
    description =
        "Add the records since the previous backup to TARGET, with topics, committed offsets, users and settings.")
public final class BackupCommand implements Callable<Integer> {
  private static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final int MAX_LISTED_BACKUP_COUNT = 50;

  private record Verification(
      List<BackupSummary> backups, boolean hasIncompleteBackup, long bytesTotal, long durationMs) {}

  /** {@code lagMs} is the longest time for which the target has lacked an acknowledged append. */
  private record FollowReport(long number, long completeUntilMs, long bytesCopied, long lagMs) {}

  @Parameters(
      paramLabel = "TARGET",
      arity = "0..1",
      description = "A directory, or s3://BUCKET/PREFIX with the AWS_* variables.")
  private @Nullable String target;

  @Option(
      names = "--follow",
      description = "Keep adding backups, through outages of the cluster and of S3.")
  private boolean follow;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "How often --follow begins a backup (default: 5s).")
  private @Nullable Duration interval;

  @Mixin final ConfirmationOptions confirmation = new ConfirmationOptions();
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  /** Whether the first backup of --follow has ended. Later ones show no progress. */
  private boolean following;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (interval != null && (!follow || !interval.isPositive())) {
      throw CommandException.createUsageError(
          "--interval=%s needs --follow, and must be above 0"
              .formatted(Formats.formatMillis(interval.toMillis())));
    }
    ObjectStore store = BackupEndpoints.openStore(target);
    AdminConnection connection = admin.createConnection();
    var progress = new TransferProgress();
    try (EnvelopeClient client = admin.createEnvelopeClient();
        var backup =
            new Backup(
                new ClusterClient(
                    ClusterClient.createTransport(client),
                    BackupEndpoints.listKafkaAddresses(connection)),
                store,
                (copiedBytes, remainingBytes) -> {
                  if (!following) {
                    progress.showProgress(copiedBytes, remainingBytes);
                  }
                })) {
      long startedAtMillis = System.currentTimeMillis();
      Backup.Result result;
      try (progress) {
        result = follow ? retryBackup(backup, connection) : runBackup(backup, connection);
      }
      if (follow) {
        followCluster(backup, connection, result, startedAtMillis);
      }
      var summary = BackupSummary.summarizeBackup(result.manifest(), result.manifest().topics());
      output.printResult(
          new BackupSummary.Transfer(summary, result.copiedBytes(), progress.getElapsedMillis()),
          "Completed %s. Copied %s."
              .formatted(summary.formatText(), progress.formatSummary(result.copiedBytes())));
    }
    return ExitCode.OK;
  }

  /** Reports {@code firstResult} and each later one. Ends only with an exception. */
  private void followCluster(
      Backup backup, AdminConnection connection, Backup.Result firstResult, long startedAtMillis)
      throws IOException, InterruptedException {
    following = true;
    long intervalMillis = requireNonNullElse(interval, DEFAULT_INTERVAL).toMillis();
    long previousStartMillis = startedAtMillis;
    for (Backup.Result result = firstResult; ; result = retryBackup(backup, connection)) {
      long nowMillis = System.currentTimeMillis();
      var report =
          new FollowReport(
              result.manifest().number(),
              result.startedAtMillis(),
              result.copiedBytes(),
              nowMillis - previousStartMillis);
      output.printLine(
          report,
          "Backup %d is complete until %s. Copied %s, with a lag of at most %s."
              .formatted(
                  report.number,
                  Instant.ofEpochSecond(report.completeUntilMs / 1000),
                  Formats.formatBytes(report.bytesCopied),
                  Formats.formatMillis(report.lagMs)));
      previousStartMillis = result.startedAtMillis();
      Thread.sleep(Math.clamp(previousStartMillis + intervalMillis - nowMillis, 0, intervalMillis));
    }
  }

  private static Backup.Result retryBackup(Backup backup, AdminConnection connection)
      throws IOException, InterruptedException {
    while (true) {
      try {
        // All nodes can be replaced in the time of one command.
        connection.discoverAddresses(
            connection.execute(new AdminRequest.GetStatus(), AdminResponse.Status.class));
        return runBackup(backup, connection);
      } catch (CredentialsRefusedException e) {
        throw e;
      } catch (RetriableException | CommandException e) {
        System.err.println("warning: the backup is retried after this failure: " + e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static Backup.Result runBackup(Backup backup, AdminConnection connection)
      throws IOException, InterruptedException {
    return backup.runBackup(
        () -> {
          var recovery =
              connection.execute(
                  new AdminRequest.GetRecovery(), AdminResponse.RecoveryStatus.class);
          return new Backup.AdminState(
              readSettings(connection), Set.copyOf(recovery.readOnlyPartitions()));
        });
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
    BackupVerifier.Result result;
    try (progress) {
      result =
          new BackupVerifier(reader, progress::showProgress)
              .verifyBackups(
                  manifest ->
                      backups.add(BackupSummary.summarizeBackup(manifest, manifest.topics())));
    }
    boolean incomplete = reader.hasIncompleteBackup(result.latest());
    int omittedCount = Math.max(0, backups.size() - MAX_LISTED_BACKUP_COUNT);
    verifyOutput.printResult(
        new Verification(backups, incomplete, result.totalBytes(), progress.getElapsedMillis()),
        (omittedCount == 0
                ? ""
                : "Intact: backups 1 to %d, which --json lists.\n".formatted(omittedCount))
            + backups.stream()
                .skip(omittedCount)
                .map(backup -> "Intact: " + backup.formatText() + ".\n")
                .collect(Collectors.joining())
            + "Verified %s.".formatted(progress.formatSummary(result.totalBytes()))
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
