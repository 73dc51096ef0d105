package io.flotilla.cli.admin;

import io.flotilla.backup.BackupSelection;
import io.flotilla.backup.ClusterClient;
import io.flotilla.backup.Restore;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.TransferProgress;
import io.flotilla.client.EnvelopeClient;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.User;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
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
  private static final int MAX_GRANTS_PER_REQUEST = 100;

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
      description = "The backup to restore (default: the latest that has the topics).")
  private @Nullable Long number;

  @Mixin final ConfirmationOptions confirmation = new ConfirmationOptions();
  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var reader = new BackupReader(BackupEndpoints.openStore(target));
    BackupSelection selection = BackupSelection.selectBackup(reader, number, topicNames);
    BackupManifest manifest = selection.manifest();
    if (manifest.number() == reader.requireBackupNumbers().last()
        && reader.hasIncompleteBackup(manifest)) {
      System.err.printf(
          "warning: backup %d is incomplete, so its records are not restored.%n",
          manifest.number() + 1);
    }
    AdminConnection connection = admin.createConnection();
    var progress = new TransferProgress();
    long copiedBytes;
    try (progress;
        EnvelopeClient client = admin.createEnvelopeClient()) {
      var cluster =
          new ClusterClient(
              ClusterClient.createTransport(client),
              BackupEndpoints.listKafkaAddresses(connection));
      copiedBytes =
          new Restore(cluster, reader, selection, progress::showProgress)
              .runRestore(
                  currentPolicy -> {
                    if (topicNames.isEmpty()) {
                      restoreUsers(connection, manifest.accessPolicy(), currentPolicy);
                      restoreSettings(connection, manifest.settings());
                    }
                  });
    }
    var summary = BackupSummary.summarizeBackup(manifest, selection.topics());
    output.printResult(
        new BackupSummary.Transfer(summary, copiedBytes, progress.getElapsedMillis()),
        "Restored %s. Copied %s.%nThe partitions are read-only until 'flotilla partition resume --all'. New records then follow a gap in the offsets."
            .formatted(summary.formatText(), progress.formatSummary(copiedBytes)));
    return ExitCode.OK;
  }

  private static void restoreUsers(
      AdminConnection connection, AccessPolicy savedPolicy, AccessPolicy currentPolicy)
      throws InterruptedException {
    if (!savedPolicy.getRevocations().equals(AccessPolicy.EMPTY.getRevocations())) {
      changeAccess(connection, new AccessChange.RevokeCertificates(savedPolicy.getRevocations()));
    }
    if (!savedPolicy.getQuotas().isEmpty() && currentPolicy.getQuotas().isEmpty()) {
      changeAccess(connection, new AccessChange.SetQuotas(savedPolicy.getQuotas()));
    }
    for (User user : savedPolicy.usersByName().values()) {
      User existing = currentPolicy.findUser(user.name());
      if (existing == null) {
        changeAccess(
            connection, new AccessChange.CreateUser(user.name(), user.role(), user.verifiers()));
      } else if (existing.role() != user.role() || !existing.verifiers().equals(user.verifiers())) {
        System.err.printf(
            "warning: user '%s' exists with another role or password, and is not restored.%n",
            user.name());
        continue;
      }
      for (List<Grant> grants :
          user.grants().stream().gather(Gatherers.windowFixed(MAX_GRANTS_PER_REQUEST)).toList()) {
        changeAccess(connection, new AccessChange.AddGrants(user.name(), grants));
      }
    }
  }

  private static void changeAccess(AdminConnection connection, AccessChange change)
      throws InterruptedException {
    connection.execute(new AdminRequest.ChangeAccess(change), AdminResponse.AccessChanged.class);
  }

  private static void restoreSettings(
      AdminConnection connection, Map<ClusterSetting, Long> settings) throws InterruptedException {
    for (Map.Entry<ClusterSetting, Long> setting : settings.entrySet()) {
      connection.execute(
          new AdminRequest.SetSetting(setting.getKey(), setting.getValue()),
          AdminResponse.SettingList.class);
    }
  }
}
