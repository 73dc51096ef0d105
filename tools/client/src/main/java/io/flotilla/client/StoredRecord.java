package io.flotilla.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record with all its fields. The receiver owns the arrays.
 *
 * @param timestamp the producer's, in milliseconds since the Unix epoch
 */
public record StoredRecord(
    Partition partition,
    long offset,
    long timestamp,
    byte @Nullable [] key,
    byte @Nullable [] value,
    List<Header> headers) {
  /** One header. Keys can repeat. */
  public record Header(String key, byte @Nullable [] value) {}
}
