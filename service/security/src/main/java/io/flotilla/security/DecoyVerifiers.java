package io.flotilla.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PasswordVerifier;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * The verifiers of unknown users, which no password matches. Kafka's admin clients choose their own
 * salts and iteration counts, so each decoy imitates one of the forms that are stored.
 */
final class DecoyVerifiers {
  /** Kafka's Java client writes this many random bits in base 36. */
  private static final int TEXT_SALT_BITS = 130;

  private static final Pattern TEXT_SALT = Pattern.compile("[0-9a-z]{16,26}");
  private static final int TEXT_SALT_LENGTH = 0;
  private static final int HMAC_BYTES = 32;

  /** {@code saltLength} is {@link #TEXT_SALT_LENGTH} for a salt in base 36. */
  private record Form(int iterationCount, int saltLength) {
    static Form describeVerifier(PasswordVerifier verifier) {
      boolean isText = TEXT_SALT.matcher(new String(verifier.salt(), ISO_8859_1)).matches();
      return new Form(
          verifier.iterationCount(), isText ? TEXT_SALT_LENGTH : verifier.salt().length);
    }
  }

  private record PolicyForms(AccessPolicy policy, Map<String, Set<Form>> formsByMechanism) {}

  private static final Set<Form> DEFAULT_FORMS =
      Set.of(new Form(Passwords.ITERATION_COUNT, Passwords.SALT_BYTES));

  private static volatile PolicyForms latestForms = new PolicyForms(AccessPolicy.EMPTY, Map.of());

  private DecoyVerifiers() {}

  /** The result is the same on every node with {@code clusterSecret}. */
  static PasswordVerifier deriveDecoy(
      AccessPolicy policy, byte[] clusterSecret, String userName, String mechanism) {
    // Rendezvous hashing: a new form changes only the decoys that take it.
    Form form =
        getForms(policy).getOrDefault(mechanism, DEFAULT_FORMS).stream()
            .max(
                Comparator.comparing(
                    candidate ->
                        ByteBuffer.wrap(
                            computeHmac(
                                clusterSecret,
                                "form:"
                                    + candidate.iterationCount
                                    + ":"
                                    + candidate.saltLength
                                    + ":"
                                    + userName))))
            .orElseThrow();
    String subject = mechanism + ":" + userName;
    byte[] first = computeHmac(clusterSecret, subject);
    byte[] salt =
        form.saltLength == TEXT_SALT_LENGTH
            ? new BigInteger(1, first)
                .shiftRight(Byte.SIZE * HMAC_BYTES - TEXT_SALT_BITS)
                .toString(Character.MAX_RADIX)
                .getBytes(UTF_8)
            : Arrays.copyOf(
                ByteBuffer.allocate(2 * HMAC_BYTES)
                    .put(first)
                    .put(computeHmac(clusterSecret, "more:" + subject))
                    .array(),
                form.saltLength);
    return new PasswordVerifier(mechanism, form.iterationCount, salt, new byte[0], new byte[0]);
  }

  @SuppressWarnings("ReferenceEquality") // Policies are immutable, and comparing them is expensive.
  private static Map<String, Set<Form>> getForms(AccessPolicy policy) {
    PolicyForms forms = latestForms;
    if (forms.policy != policy) {
      forms =
          new PolicyForms(
              policy,
              policy.usersByName().values().stream()
                  .flatMap(user -> user.verifiers().stream())
                  .collect(
                      Collectors.groupingBy(
                          PasswordVerifier::mechanism,
                          Collectors.mapping(Form::describeVerifier, Collectors.toSet()))));
      latestForms = forms;
    }
    return forms.formsByMechanism;
  }

  private static byte[] computeHmac(byte[] key, String text) {
    try {
      return new ScramFormatter(ScramMechanism.SCRAM_SHA_256).hmac(key, text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK does not support HmacSHA256", e);
    }
  }
}
