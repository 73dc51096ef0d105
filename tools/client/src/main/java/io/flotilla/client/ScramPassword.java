package io.flotilla.client;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;

/**
 * A password and its latest salted form. The derivation takes thousands of hash iterations, and all
 * nodes send the same salt, so the connections of a client share one result. Thread-safe.
 */
final class ScramPassword {
  final String user;

  private final String password;
  private byte[] salt = {};
  private int iterationCount;
  private byte[] saltedPassword = {};

  ScramPassword(String user, String password) {
    this.user = user;
    this.password = password;
  }

  synchronized byte[] getSaltedPassword(
      ScramFormatter formatter, byte[] serverSalt, int serverIterationCount)
      throws GeneralSecurityException {
    if (serverIterationCount != iterationCount || !Arrays.equals(serverSalt, salt)) {
      saltedPassword = formatter.saltedPassword(password, serverSalt, serverIterationCount);
      salt = serverSalt;
      iterationCount = serverIterationCount;
    }
    return saltedPassword;
  }
}
