package io.flotilla.kafka.metadata;

import io.flotilla.common.quota.ClientIdentity;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The Java clients to which a cut-off node gives no Metadata, so that they ask another node. After
 * a refusal a consumer would drop the topic and rebalance, and an admin client would take a stored
 * partition count for the present one. A client that keeps returning may know no other node, and is
 * answered. All event loops share one instance.
 */
public final class ClientDiversions {
  /** Enough for a client to try other nodes with its default backoff. */
  private static final long DIVERSION_NANOS = Duration.ofSeconds(3).toNanos();

  /** After this time, a client is diverted again. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  /** Further clients are answered at once. */
  private static final int MAX_CLIENT_COUNT = 10_000;

  /** By the hash of the identity, whose client ID can be long. The oldest entry is first. */
  private final SequencedMap<Integer, Long> startNanosByHash = new LinkedHashMap<>();

  /** Returns whether {@code client} must get no response, which begins its diversion. */
  synchronized boolean tryDivertClient(ClientIdentity client, long nowNanos) {
    while (!startNanosByHash.isEmpty()
        && nowNanos - startNanosByHash.firstEntry().getValue() >= RETENTION_NANOS) {
      var _ = startNanosByHash.pollFirstEntry();
    }
    if (startNanosByHash.size() < MAX_CLIENT_COUNT) {
      startNanosByHash.putIfAbsent(client.hashCode(), nowNanos);
    }
    Long startNanos = startNanosByHash.get(client.hashCode());
    return startNanos != null && nowNanos - startNanos < DIVERSION_NANOS;
  }
}
