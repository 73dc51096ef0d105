package io.flotilla.catalog.planner;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminResponse;

/** An operator's request cannot be carried out. The message names the cause and the remedy. */
public final class RefusalException extends Exception {
  private final AdminResponse.FailureKind kind;

  public RefusalException(AdminResponse.FailureKind kind, String message) {
    super(message);
    this.kind = kind;
  }

  RefusalException(String message) {
    this(AdminResponse.FailureKind.REFUSED, message);
  }

  public AdminResponse.Failure toFailure() {
    return new AdminResponse.Failure(kind, requireNonNull(getMessage()));
  }
}
