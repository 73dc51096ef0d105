package io.flotilla.storage.segment;

/**
 * The outcome of a read of batches. Codec-encodable.
 *
 * @param batches whole, verified batches; empty unless {@code status} is {@link Status#DATA}
 * @param nextOffset the offset after the last record in {@code batches}, or -1 if it is empty
 */
public record ReadResult(Status status, byte[] batches, long nextOffset) {
  /** After any status but {@link #DATA}, the caller can read from another node or retry. */
  public enum Status {
    DATA,
    /** The store does not hold the requested bytes. */
    MISSING,
    /** The stored bytes are unreadable or fail verification. */
    CORRUPT,
    /** Too many reads are waiting for the disk. */
    OVERLOADED
  }

  public static ReadResult createFailure(Status status) {
    return new ReadResult(status, new byte[0], -1);
  }
}
