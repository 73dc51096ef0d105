package io.flotilla.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A certificate authority in a directory: {@code ca.crt}, {@code ca.key}, and {@code NAME.crt} and
 * {@code NAME.key} for each holder. All keys are ECDSA P-256.
 */
public final class CertificateAuthority {
  public static final String AUTHORITY_NAME = "ca";
  public static final int DEFAULT_VALIDITY_DAYS = 365;

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);
  private static final String AUTHORITY_PREFIX = "CN=Flotilla CA ";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory, X509CertificateHolder certificate, PrivateKey key) {
    this.directory = directory;
    this.certificate = certificate;
    this.key = key;
  }

  /** Throws if {@code directory} already has an authority. */
  public static CertificateAuthority create(Path directory) throws IOException {
    TlsFiles files = TlsFiles.locateFiles(directory, AUTHORITY_NAME);
    if (Files.exists(files.keyFile()) || Files.exists(files.caFile())) {
      throw new IOException(
          "%s already holds a certificate authority; 'flotilla tls issue' adds certificates to it"
              .formatted(directory));
    }
    Files.createDirectories(directory);
    try {
      KeyPair keys = generateKeys();
      var subject = new X500Name(AUTHORITY_PREFIX + UUID.randomUUID());
      X509v3CertificateBuilder builder =
          createBuilder(subject, subject, keys, AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      X509CertificateHolder certificate = signCertificate(builder, keys.getPrivate());
      writeFiles(files, certificate, keys.getPrivate());
      return new CertificateAuthority(directory, certificate, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create a certificate authority: " + e.getMessage(), e);
    }
  }

  public static CertificateAuthority open(Path directory) throws IOException {
    TlsFiles files = TlsFiles.locateFiles(directory, AUTHORITY_NAME);
    if (!Files.exists(files.keyFile())) {
      throw new IOException(
          "%s does not exist; 'flotilla tls init' creates a certificate authority"
              .formatted(files.keyFile()));
    }
    return new CertificateAuthority(
        directory,
        readPem(files.caFile(), X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(files.keyFile(), PrivateKeyInfo.class)));
  }

  /**
   * Writes a new key and certificate for {@code name}, and replaces any earlier ones.
   *
   * @param hosts the host names and IP addresses of a node; empty for the other kinds
   */
  public TlsFiles issueCertificate(
      String name, CertificateKind kind, List<String> hosts, int validityDays) throws IOException {
    return issueCertificate(name, kind, hosts, Duration.ofDays(validityDays));
  }

  TlsFiles issueCertificate(
      String name, CertificateKind kind, List<String> hosts, Duration validity) throws IOException {
    if (!name.matches("[A-Za-z0-9._@:-]{1,64}") || name.equals(AUTHORITY_NAME)) {
      throw new IOException(
          "A certificate's name has 1 to 64 letters, digits and characters of '._@:-' and is not '%s', but is '%s'"
              .formatted(AUTHORITY_NAME, name));
    }
    try {
      KeyPair keys = generateKeys();
      X500Name subject =
          new X500NameBuilder()
              .addRDN(BCStyle.OU, kind.getOrganizationalUnit())
              .addRDN(BCStyle.CN, name)
              .build();
      X509v3CertificateBuilder builder =
          createBuilder(certificate.getSubject(), subject, keys, validity);
      addHolderExtensions(builder, kind, hosts);
      TlsFiles files = TlsFiles.locateFiles(directory, name);
      writeFiles(files, signCertificate(builder, key), keys.getPrivate());
      return files;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot issue the certificate '%s': %s".formatted(name, e), e);
    }
  }

  /**
   * Returns the start of the validity, corrected by the time that this class backdates it. Other
   * tools can sign with the same key, so only a validity of whole days plus that time counts.
   */
  static Instant getIssueTime(X509Certificate certificate) {
    Instant notBefore = certificate.getNotBefore().toInstant();
    Duration validity = Duration.between(notBefore, certificate.getNotAfter().toInstant());
    return certificate.getIssuerX500Principal().getName().startsWith(AUTHORITY_PREFIX)
            && validity.minusDays(validity.toDays()).equals(MAX_CLOCK_SKEW)
        ? notBefore.plus(MAX_CLOCK_SKEW)
        : notBefore;
  }

  private void addHolderExtensions(
      X509v3CertificateBuilder builder, CertificateKind kind, List<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPurposeId[] purposes =
        kind == CertificateKind.NODE
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    builder
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new JcaX509ExtensionUtils()
                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream().map(CertificateAuthority::convertHost).toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
  }

  private static GeneralName convertHost(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey signingKey) throws OperatorCreationException {
    return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      Object value = parser.readObject();
      if (!type.isInstance(value)) {
        throw new IOException("%s was not written by 'flotilla tls init'".formatted(file));
      }
      return type.cast(value);
    }
  }

  private static void writeFiles(TlsFiles files, X509CertificateHolder certificate, PrivateKey key)
      throws IOException {
    writePem(files.keyFile(), new JcaPKCS8Generator(key, null), "rw-------");
    writePem(files.certificateFile(), certificate, "rw-r--r--");
  }

  /** The temporary file is readable only by its owner, and a running node sees no partial file. */
  private static void writePem(Path file, Object value, String permissions) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
    Files.writeString(temporaryFile, text.toString(), StandardOpenOption.DSYNC);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
