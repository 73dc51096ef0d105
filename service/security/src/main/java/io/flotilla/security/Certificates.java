package io.flotilla.security;

import io.flotilla.common.security.Revocations;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads X.509 certificates, and relates them to their issuers. */
public final class Certificates {
  private static final Pattern PEM_BLOCK =
      Pattern.compile("-BEGIN [A-Z0-9 ]*CERTIFICATE-+([^-]+)-+END");
  private static final String AUTHORITY_KEY_IDENTIFIER_OID = "2.5.29.35";
  private static final int ISSUER_ID_BYTES = 8;

  private Certificates() {}

  /**
   * Returns the certificates of {@code text}, at least one. Other blocks, such as keys, are
   * skipped.
   */
  public static List<X509Certificate> parsePem(String text) throws CertificateException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Matcher block = PEM_BLOCK.matcher(text); block.find(); ) {
      ByteArrayInputStream input;
      try {
        input = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)));
      } catch (IllegalArgumentException e) {
        throw new CertificateException("a certificate of the file is not in Base64", e);
      }
      certificates.add(
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    if (certificates.isEmpty()) {
      throw new CertificateException("the file has no certificate in PEM format");
    }
    return certificates;
  }

  public static String formatSerialNumber(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /**
   * Returns the entry of {@link Revocations#serialNumbers} for exactly this certificate. The ID of
   * the issuer covers its name and its key identifier, because a new authority can reuse a name.
   */
  public static String formatQualifiedSerialNumber(X509Certificate certificate) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK does not support SHA-256", e);
    }
    digest.update(certificate.getIssuerX500Principal().getEncoded());
    byte[] keyIdentifier = certificate.getExtensionValue(AUTHORITY_KEY_IDENTIFIER_OID);
    if (keyIdentifier != null) {
      digest.update(keyIdentifier);
    }
    return formatSerialNumber(certificate)
        + Revocations.ISSUER_SEPARATOR
        + HexFormat.of().formatHex(digest.digest(), 0, ISSUER_ID_BYTES);
  }

  public static boolean isSelfIssued(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }

  public static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /**
   * Extends {@code presentedChain} by its intermediate authorities among {@code trusted}, which a
   * client does not have to present.
   */
  static List<X509Certificate> completeChain(
      List<X509Certificate> presentedChain, List<X509Certificate> trusted) {
    List<X509Certificate> chain = new ArrayList<>(presentedChain);
    for (int index = 0; index < chain.size(); index++) {
      for (X509Certificate issuer : trusted) {
        if (!isSelfIssued(issuer)
            && !chain.contains(issuer)
            && isSignedBy(chain.get(index), issuer)) {
          chain.add(issuer);
        }
      }
    }
    return chain;
  }
}
