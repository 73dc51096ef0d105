package io.flotilla.backup.store;

import java.io.IOException;

/**
 * The message names the cause and the remedy. A retry repeats all but a {@link RetriableException}.
 */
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
