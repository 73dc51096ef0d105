package io.flotilla.kafka.batch;

import org.apache.kafka.common.protocol.Errors;

/** The reason why a batch is refused, with the error code for the producer. */
public final class InvalidBatchException extends Exception {
  private final Errors error;

  InvalidBatchException(Errors error, String message) {
    super(
        message,
        /* cause= */ null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
    this.error = error;
  }

  InvalidBatchException(String message) {
    this(Errors.INVALID_RECORD, message);
  }

  public Errors getError() {
    return error;
  }
}
