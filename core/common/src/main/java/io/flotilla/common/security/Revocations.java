package io.flotilla.common.security;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The certificates that authenticate no one any more.
 *
 * @param serialNumbers in lower-case hexadecimal, without leading zeros. {@code SERIAL@ISSUER_ID}
 *     revokes one certificate and all below it, and needs format version 5. {@code SERIAL} revokes
 *     the holders' certificates with that number of every issuer
 * @param deletedAtMsByUser a certificate of that name is revoked unless it was issued later
 */
public record Revocations(List<String> serialNumbers, Map<String, Long> deletedAtMsByUser) {
  public static final Revocations NONE = new Revocations(List.of(), Map.of());

  public static final String ISSUER_SEPARATOR = "@";

  public boolean containsAny(List<String> candidates) {
    return candidates.stream().anyMatch(serialNumbers::contains);
  }

  public boolean namesIssuer() {
    return serialNumbers.stream().anyMatch(number -> number.contains(ISSUER_SEPARATOR));
  }

  /** Returns 0 if the user was never deleted. */
  public long getDeletionMillis(String user) {
    return deletedAtMsByUser.getOrDefault(user, 0L);
  }

  public Revocations addAll(Revocations other) {
    Map<String, Long> times = new TreeMap<>(deletedAtMsByUser);
    other.deletedAtMsByUser.forEach((user, millis) -> times.merge(user, millis, Math::max));
    return new Revocations(
        Stream.concat(serialNumbers.stream(), other.serialNumbers.stream()).distinct().toList(),
        Collections.unmodifiableMap(times));
  }
}
