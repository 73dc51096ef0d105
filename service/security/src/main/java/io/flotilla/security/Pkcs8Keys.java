package io.flotilla.security;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the common form of private keys with the JDK. Netty reads every form, but first creates
 * Bouncy Castle's provider, which is a sixth of a node's start
 * (journal/experiments/restart-under-load.md).
 */
final class Pkcs8Keys {
  private static final Pattern PEM_BLOCK = Pattern.compile("-BEGIN ([A-Z ]*)PRIVATE KEY-+([^-]*)");

  private Pkcs8Keys() {}

  /**
   * Returns the first key of {@code text} if it is plain PKCS #8 of the certificate's algorithm.
   */
  static @Nullable PrivateKey findKey(String text, X509Certificate certificate) {
    Matcher block = PEM_BLOCK.matcher(text);
    if (!block.find() || !block.group(1).isEmpty()) {
      return null;
    }
    try {
      return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(2))));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return null; // Netty then reads the key, or reports its defect.
    }
  }
}
