package io.flotilla.common.security;

import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a server stores to check a SCRAM password (RFC 5802). It does not contain the password.
 *
 * @param mechanism the SASL name, such as SCRAM-SHA-256
 */
public record PasswordVerifier(
    String mechanism, int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  private static final Map<String, Integer> KEY_BYTES_BY_MECHANISM =
      Map.of("SCRAM-SHA-256", 32, "SCRAM-SHA-512", 64);

  // The range of iteration counts that Kafka clients accept.
  private static final int MIN_ITERATION_COUNT = 4096;
  private static final int MAX_ITERATION_COUNT = 16_384;
  private static final int MIN_SALT_BYTES = 16;
  private static final int MAX_SALT_BYTES = 64;

  public @Nullable String findError() {
    Integer keyBytes = KEY_BYTES_BY_MECHANISM.get(mechanism);
    if (keyBytes == null) {
      return "mechanism must be SCRAM-SHA-256 or SCRAM-SHA-512, but is '%s'".formatted(mechanism);
    }
    if (iterationCount < MIN_ITERATION_COUNT || iterationCount > MAX_ITERATION_COUNT) {
      return "iteration_count must be from %d to %d, but is %d"
          .formatted(MIN_ITERATION_COUNT, MAX_ITERATION_COUNT, iterationCount);
    }
    if (salt.length < MIN_SALT_BYTES
        || salt.length > MAX_SALT_BYTES
        || storedKey.length != keyBytes
        || serverKey.length != keyBytes) {
      return "A verifier for %s needs a salt of %d to %d bytes and two keys of %d bytes"
          .formatted(mechanism, MIN_SALT_BYTES, MAX_SALT_BYTES, keyBytes);
    }
    return null;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PasswordVerifier verifier
        && mechanism.equals(verifier.mechanism)
        && iterationCount == verifier.iterationCount
        && Arrays.equals(salt, verifier.salt)
        && Arrays.equals(storedKey, verifier.storedKey)
        && Arrays.equals(serverKey, verifier.serverKey);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(salt);
  }

  /** Omits the keys, because catalog commands are logged. */
  @Override
  public String toString() {
    return mechanism;
  }
}
