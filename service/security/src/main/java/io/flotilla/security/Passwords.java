package io.flotilla.security;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.User;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** Derives and checks SCRAM verifiers. */
public final class Passwords {
  /** The same for an unknown user and a wrong password. */
  public static final String FAILURE_MESSAGE =
      "Authentication failed: the user name or the password is invalid";

  /** Stock clients repeat the derivation for every connection, so more would slow a failover. */
  static final int ITERATION_COUNT = 4096;

  static final int SALT_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final PasswordVerifier UNMATCHABLE_VERIFIER =
      new PasswordVerifier(
          ScramMechanism.SCRAM_SHA_256.mechanismName(),
          ITERATION_COUNT,
          new byte[SALT_BYTES],
          new byte[0],
          new byte[0]);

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

  /**
   * Returns the verifier of {@code userName}, or else a decoy that no password matches. Like a real
   * salt, the decoy's is the same on every call and on every node with {@code clusterSecret}.
   */
  public static PasswordVerifier getVerifierOrDecoy(
      AccessPolicy policy, byte[] clusterSecret, String userName, String mechanism) {
    // Derived in both cases, so that both take the same time.
    PasswordVerifier decoy = DecoyVerifiers.deriveDecoy(policy, clusterSecret, userName, mechanism);
    User user = policy.findUser(userName);
    return Objects.requireNonNullElse(user == null ? null : user.findVerifier(mechanism), decoy);
  }

  /** Takes as long for an absent {@code user}, or one without a password, as for any other. */
  public static boolean hasPassword(@Nullable User user, String password) {
    return isMatch(
        user == null || user.verifiers().isEmpty()
            ? UNMATCHABLE_VERIFIER
            : user.verifiers().getFirst(),
        password);
  }

  private static boolean isMatch(PasswordVerifier verifier, String password) {
    PasswordVerifier derived =
        deriveVerifier(verifier.mechanism(), password, verifier.salt(), verifier.iterationCount());
    return MessageDigest.isEqual(derived.storedKey(), verifier.storedKey());
  }

  private static PasswordVerifier deriveVerifier(
      String mechanism, String password, byte[] salt, int iterationCount) {
    try {
      var formatter = new ScramFormatter(ScramMechanism.forMechanismName(mechanism));
      return createVerifier(
          mechanism,
          formatter.saltedPassword(password, salt, iterationCount),
          salt,
          iterationCount);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK does not support mechanism=" + mechanism, e);
    }
  }

  /** {@code saltedPassword} is the result of the iterations, and is not empty. */
  public static PasswordVerifier createVerifier(
      String mechanism, byte[] saltedPassword, byte[] salt, int iterationCount) {
    try {
      var formatter = new ScramFormatter(ScramMechanism.forMechanismName(mechanism));
      ScramCredential credential =
          formatter.generateCredential(salt, saltedPassword, iterationCount);
      return new PasswordVerifier(
          mechanism, iterationCount, salt, credential.storedKey(), credential.serverKey());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK does not support mechanism=" + mechanism, e);
    }
  }
}
