package io.flotilla.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTlsTest {
  private static final String HOST = "127.0.0.1";

  @TempDir private Path directory;
  private CertificateAuthority authority;
  private TlsFiles files;

  @BeforeEach
  void issueFirstCertificate() throws IOException {
    authority = CertificateAuthority.create(directory);
    files = issueNodeCertificate("node", 30);
  }

  @Test
  void invalidFilesKeepTheCertificateAndValidOnesReplaceIt() throws IOException {
    try (NodeTls tls = NodeTls.start(files, HOST)) {
      X509Certificate first = tls.getCertificate();
      Files.writeString(files.keyFile(), "incomplete");
      await()
          .during(Duration.ofMillis(1200))
          .atMost(Duration.ofMinutes(1))
          .until(() -> tls.getCertificate().equals(first));
      issueNodeCertificate("node", 30);
      await().atMost(Duration.ofMinutes(1)).until(() -> !tls.getCertificate().equals(first));
    }
  }

  @Test
  void startRefusesFilesThatOtherNodesWouldRefuse() throws IOException {
    TlsFiles user = authority.issueCertificate("alice", CertificateKind.USER, List.of(), 30);
    Path otherDirectory = directory.resolve("other");
    CertificateAuthority.create(otherDirectory);
    Path otherCaFile = TlsFiles.locateFiles(otherDirectory, "node").caFile();

    assertRefused(user, HOST, "lacks OU=flotilla-node");
    assertRefused(files, "node-7.example", "node-7.example");
    assertRefused(issueNodeCertificate("expired", 0), HOST, "NotAfter");
    assertRefused(
        new TlsFiles(otherCaFile, files.certificateFile(), files.keyFile()), HOST, "not signed");
    assertRefused(
        new TlsFiles(files.caFile(), files.certificateFile(), user.keyFile()), HOST, "its key");
    assertRefused(
        new TlsFiles(files.caFile(), directory.resolve("absent"), files.keyFile()),
        HOST,
        "absent cannot be read");
  }

  @Test
  void jdkReadsPkcs8KeyAndNettyReadsOtherForms() throws Exception {
    X509Certificate certificate =
        Certificates.parsePem(Files.readString(files.certificateFile())).getFirst();
    PrivateKey key = Pkcs8Keys.findKey(Files.readString(files.keyFile()), certificate);
    assertThat(key).isNotNull();
    var sec1Key =
        new ECPrivateKey(
            /* orderBitLength= */ 256,
            ((java.security.interfaces.ECPrivateKey) key).getS(),
            SubjectPublicKeyInfo.getInstance(certificate.getPublicKey().getEncoded())
                .getPublicKeyData(),
            SECObjectIdentifiers.secp256r1);
    String sec1Text =
        "-----BEGIN EC PRIVATE KEY-----\n%s\n-----END EC PRIVATE KEY-----\n"
            .formatted(Base64.getMimeEncoder().encodeToString(sec1Key.getEncoded()));
    Files.writeString(files.keyFile(), sec1Text);

    assertThat(Pkcs8Keys.findKey(sec1Text, certificate)).isNull();
    try (NodeTls tls = NodeTls.start(files, HOST)) {
      assertThat(tls.getCertificate()).isEqualTo(certificate);
    }
  }

  @Test
  void keysArePrivateAndAnAuthorityIsNeverOverwritten() throws IOException {
    assertThat(Files.getPosixFilePermissions(files.keyFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> CertificateAuthority.create(directory))
        .hasMessageContaining("already holds");
    assertThatThrownBy(() -> issueNodeCertificate("ca", 30)).hasMessageContaining("but is 'ca'");
  }

  @Test
  void auditValuesCannotEndAFieldOrALine() {
    assertThat(AuditLog.quoteValue("a\" b=\\\n$1")).isEqualTo("\"a\\\" b=\\\\?$1\"");
  }

  private TlsFiles issueNodeCertificate(String name, int validityDays) throws IOException {
    return authority.issueCertificate(name, CertificateKind.NODE, List.of(HOST), validityDays);
  }

  private static void assertRefused(TlsFiles files, String host, String expectedMessagePart) {
    assertThatThrownBy(() -> NodeTls.start(files, host).close())
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessagePart);
  }
}
