package io.flotilla.backup.store;

/** Neither the cluster nor the target has refused anything, so a later run can succeed. */
public final class RetriableException extends BackupException {
  public RetriableException(String message) {
    super(message);
  }
}
