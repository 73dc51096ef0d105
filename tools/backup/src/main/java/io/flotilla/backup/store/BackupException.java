package io.flotilla.backup.store;

import java.io.IOException;

/** A failure that a retry would only repeat. The message names the cause and the remedy. */
public class BackupException extends IOException {
  public BackupException(String message) {
    super(message);
  }

  static BackupException createForDamage(ObjectStore store, String cause) {
    return new BackupException(
        "the backup in %s is damaged: %s. Repair it from a copy, or use another target"
            .formatted(store.getLocation(), cause));
  }
}
