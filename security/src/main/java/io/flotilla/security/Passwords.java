package io.flotilla.security;

import io.flotilla.common.security.PasswordVerifier;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Derives and checks SCRAM verifiers. */
public final class Passwords {
  /** The same for an unknown user and a wrong password. */
  public static final String FAILURE_MESSAGE =
      "Authentication failed: the user name or the password is invalid";

  /** Stock clients repeat the derivation for every connection, so more would slow a failover. */
  private static final int ITERATION_COUNT = 4096;

  private static final int SALT_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Passwords() {}

  /** Returns 130 random bits in base 36. */
  public static String generatePassword() {
    return ScramFormatter.secureRandomString(RANDOM);
  }

  /** Returns a verifier with a new salt for each mechanism. */
  public static List<PasswordVerifier> createVerifiers(String password) {
    return Stream.of(ScramMechanism.values())
        .map(
            mechanism -> {
              byte[] salt = new byte[SALT_BYTES];
              RANDOM.nextBytes(salt);
              return deriveVerifier(mechanism.mechanismName(), password, salt, ITERATION_COUNT);
            })
        .toList();
  }

  public static boolean isMatch(PasswordVerifier verifier, String password) {
    PasswordVerifier derived =
        deriveVerifier(verifier.mechanism(), password, verifier.salt(), verifier.iterationCount());
    return MessageDigest.isEqual(derived.storedKey(), verifier.storedKey());
  }

  private static PasswordVerifier deriveVerifier(
      String mechanism, String password, byte[] salt, int iterationCount) {
    try {
      var formatter = new ScramFormatter(ScramMechanism.forMechanismName(mechanism));
      ScramCredential credential =
          formatter.generateCredential(
              salt, formatter.saltedPassword(password, salt, iterationCount), iterationCount);
      return new PasswordVerifier(
          mechanism, iterationCount, salt, credential.storedKey(), credential.serverKey());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK does not support mechanism=" + mechanism, e);
    }
  }
}
