package io.flotilla.common.quota;

import io.flotilla.schema.Tag;
import java.util.Locale;

/** What a quota limits, per second and node. */
public enum QuotaKey {
  /** The bytes of Produce requests. */
  @Tag(5700)
  PRODUCER_BYTE_RATE,
  /** The bytes of Fetch responses. */
  @Tag(5701)
  CONSUMER_BYTE_RATE,
  /** The requests of all APIs. */
  @Tag(5702)
  REQUEST_RATE,
  /**
   * The time in which the requests are parsed, submitted and answered, in percent of one thread.
   */
  @Tag(5703)
  REQUEST_PERCENTAGE;

  /** Returns the name in Kafka's APIs and in JSON. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
