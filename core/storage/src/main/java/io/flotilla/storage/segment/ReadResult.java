package io.flotilla.storage.segment;

import io.flotilla.schema.Tag;

/**
 * The outcome of a read of batches. Codec-encodable.
 *
 * @param batches whole, verified batches; empty unless {@code status} is {@link Status#DATA}
 * @param nextOffset the offset after the last record in {@code batches}, or -1 if it is empty
 */
public record ReadResult(Status status, byte[] batches, long nextOffset) {
  /** After any status but {@link #DATA}, the caller can read from another node or retry. */
  public enum Status {
    @Tag(0x001fe7aa)
    DATA,
    /** The store does not hold the requested bytes. */
    @Tag(0x6a8a0d46)
    MISSING,
    /** The stored bytes are unreadable or fail verification. */
    @Tag(0x63ba71ed)
    CORRUPT,
    /** Too many reads are waiting for the disk. */
    @Tag(0xa93f69d9)
    OVERLOADED
  }

  public static ReadResult createFailure(Status status) {
    return new ReadResult(status, new byte[0], -1);
  }
}
