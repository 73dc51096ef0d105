package io.flotilla.common.security;

import java.util.Arrays;

/**
 * What a server stores to check a SCRAM password (RFC 5802). It does not contain the password.
 *
 * @param mechanism the SASL name, such as SCRAM-SHA-256
 */
public record PasswordVerifier(
    String mechanism, int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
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
