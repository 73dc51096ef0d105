package io.flotilla.cli.admin;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Revocations;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Restores the users, revocations, quotas and settings of a backup. It undoes no removal that the
 * cluster or a later backup knows, and prints what it skips.
 *
 * @param latestPolicy that of the latest readable backup
 * @param isOriginalCluster then its quotas and settings are the later ones, also if they are
 *     defaults
 */
record PolicyRestore(
    AdminConnection connection,
    BackupManifest manifest,
    AccessPolicy latestPolicy,
    boolean isOriginalCluster) {
  /** The longest array that the admin port accepts. */
  private static final int MAX_GRANTS_PER_REQUEST = 10_000;

  static PolicyRestore create(
      AdminConnection connection, BackupReader reader, BackupManifest manifest, long clusterId)
      throws IOException {
    return new PolicyRestore(
        connection,
        manifest,
        readLatestPolicy(reader, manifest),
        clusterId == manifest.clusterId());
  }

  void restorePolicy(AccessPolicy currentPolicy) throws InterruptedException {
    Revocations savedRevocations =
        manifest.accessPolicy().getRevocations().addAll(latestPolicy.getRevocations());
    Revocations revocations = currentPolicy.getRevocations().addAll(savedRevocations);
    if (!revocations.equals(currentPolicy.getRevocations())) {
      List<Integer> nodeIds =
          UserCommand.submitChange(
              connection, new AccessChange.RevokeCertificates(savedRevocations));
      if (!nodeIds.isEmpty()) {
        System.err.printf(
            "warning: nodes %s have not confirmed the restored revocations.%n", nodeIds);
      }
    }
    restoreQuotas(currentPolicy.getQuotas());
    restoreUsers(currentPolicy, revocations);
    restoreSettings();
  }

  /** A damaged later backup can be the reason for --number, so it does not end the restore. */
  private static AccessPolicy readLatestPolicy(BackupReader reader, BackupManifest manifest)
      throws IOException {
    for (long number :
        reader.requireBackupNumbers().tailSet(manifest.number(), false).descendingSet()) {
      try {
        return reader.readManifest(number).accessPolicy();
      } catch (IOException e) {
        System.err.printf(
            "warning: the removals of users and grants in backup %d are unknown; check 'flotilla user list' and 'flotilla acl list': %s%n",
            number, e.getMessage());
      }
    }
    return manifest.accessPolicy();
  }

  private void restoreUsers(AccessPolicy currentPolicy, Revocations revocations)
      throws InterruptedException {
    boolean isAtomic = UserCommand.hasFormatVersion(connection, 5);
    int restoredCount = 0;
    for (User saved : manifest.accessPolicy().usersByName().values()) {
      String name = saved.name();
      User existing = currentPolicy.findUser(name);
      User user = intersectAccess(saved, latestPolicy.findUser(name));
      long deletedAtMs = manifest.accessPolicy().getRevocations().getDeletionMillis(name);
      if (existing != null) {
        if (!existing.equals(user)) {
          printSkipped(
              "user '%s'".formatted(name),
              "it exists with another role, password or set of grants");
        }
      } else if (user == null || revocations.getDeletionMillis(name) > deletedAtMs) {
        printSkipped("user '%s'".formatted(name), "it was deleted after the backup");
      } else {
        if (!user.equals(saved)) {
          printSkipped(
              "part of the access of user '%s'".formatted(name),
              "a later backup lacks that role, password or grant");
        }
        createUser(user, deletedAtMs, isAtomic);
        restoredCount++;
      }
    }
    if (restoredCount > 0) {
      System.err.printf(
          "Restored %d of %d users.%n",
          restoredCount, manifest.accessPolicy().usersByName().size());
    }
  }

  /** Returns the access that both versions of the user have, with the later password. */
  private static @Nullable User intersectAccess(User saved, @Nullable User latest) {
    if (latest == null) {
      return null;
    }
    Role role = latest.role().includes(saved.role()) ? saved.role() : latest.role();
    List<Grant> grants =
        saved.grants().stream().filter(Set.copyOf(latest.grants())::contains).toList();
    return new User(saved.name(), role, latest.verifiers(), grants);
  }

  /** A repeated restore skips an existing user, so it is created complete if {@code isAtomic}. */
  private void createUser(User user, long deletedAtMs, boolean isAtomic)
      throws InterruptedException {
    List<Grant> firstGrants =
        user.grants().stream().limit(isAtomic ? MAX_GRANTS_PER_REQUEST : 0).toList();
    changeAccess(
        isAtomic
            ? new AccessChange.RestoreUser(
                user.name(), user.role(), user.verifiers(), firstGrants, deletedAtMs)
            : new AccessChange.CreateUser(user.name(), user.role(), user.verifiers()));
    for (List<Grant> grants :
        user.grants().stream()
            .skip(firstGrants.size())
            .gather(Gatherers.windowFixed(MAX_GRANTS_PER_REQUEST))
            .toList()) {
      changeAccess(new AccessChange.AddGrants(user.name(), grants));
    }
  }

  private void restoreQuotas(List<Quota> currentQuotas) throws InterruptedException {
    List<Quota> savedQuotas = manifest.accessPolicy().getQuotas();

    if (savedQuotas.isEmpty() || savedQuotas.equals(currentQuotas)) {
      return;
    }
    if (isOriginalCluster || !currentQuotas.isEmpty()) {
      printSkipped("the quotas", "the cluster has later ones");
    } else {
      changeAccess(new AccessChange.SetQuotas(savedQuotas));
    }
  }

  private void restoreSettings() throws InterruptedException {
    for (AdminResponse.Setting current :
        connection
            .execute(new AdminRequest.ListSettings(), AdminResponse.SettingList.class)
            .settings()) {
      Long savedValue = manifest.settings().get(current.key());
      if (savedValue == null || savedValue == current.value()) {
        continue;
      }
      if (isOriginalCluster || current.value() != current.defaultValue()) {
        printSkipped("the setting " + current.key().getKey(), "the cluster has a later value");
      } else {
        connection.execute(
            new AdminRequest.SetSetting(current.key(), savedValue),
            AdminResponse.SettingList.class);
      }
    }
  }

  private void changeAccess(AccessChange change) throws InterruptedException {
    var _ = UserCommand.submitChange(connection, change);
  }

  private static void printSkipped(String subject, String reason) {
    System.err.printf("warning: skipped %s, because %s.%n", subject, reason);
  }
}
