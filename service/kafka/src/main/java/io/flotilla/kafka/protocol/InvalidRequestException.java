package io.flotilla.kafka.protocol;

/** A request that the protocol has no error response for. Its connection is closed. */
public final class InvalidRequestException extends RuntimeException {
  public InvalidRequestException(String message) {
    super(
        message,
        /* cause= */ null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
  }

  /** Throws unless {@code value} is between 0 and {@code max}. */
  public static void checkRange(String name, long value, long max) {
    if (value < 0 || value > max) {
      throw new InvalidRequestException(
          "%s=%d is not between 0 and %d".formatted(name, value, max));
    }
  }
}
