package io.flotilla.cli.local;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cli.admin.AdminConnection;
import io.flotilla.cli.admin.UserCommand;
import io.flotilla.cli.tls.TlsCommand;
import io.flotilla.client.Credentials;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.security.CertificateAuthority;
import io.flotilla.security.CertificateKind;
import io.flotilla.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The certificates of a local cluster, which is secure if it has this {@code directory}. */
public record LocalSecurity(Path directory) {
  public static LocalSecurity createFor(Path clusterDirectory) {
    return new LocalSecurity(clusterDirectory.toAbsolutePath().normalize().resolve("tls"));
  }

  public boolean isEnabled() {
    return Files.exists(directory);
  }

  /** Creates the authority and the operator's certificate, unless they exist. */
  public void enable() throws IOException {
    if (!isEnabled()) {
      var _ =
          CertificateAuthority.create(directory)
              .issueCertificate(
                  TlsCommand.FIRST_OPERATOR,
                  CertificateKind.OPERATOR,
                  List.of(),
                  CertificateAuthority.DEFAULT_VALIDITY_DAYS);
    }
  }

  public TlsFiles getOperatorFiles() {
    return TlsFiles.locateFiles(directory, TlsCommand.FIRST_OPERATOR);
  }

  /** Returns {@link Credentials#NONE} unless the cluster is secure. */
  public Credentials getOperatorCredentials() {
    TlsFiles files = getOperatorFiles();
    return isEnabled()
        ? Credentials.createForCertificate(files.caFile(), files.certificateFile(), files.keyFile())
        : Credentials.NONE;
  }

  /** Writes a new key and certificate, which the node loads while it runs. */
  public TlsFiles issueNodeCertificate(LocalNode node) throws IOException {
    return CertificateAuthority.open(directory)
        .issueCertificate(
            "node-" + node.id(),
            CertificateKind.NODE,
            List.of(node.getPeerAddress().host(), "localhost"),
            CertificateAuthority.DEFAULT_VALIDITY_DAYS);
  }

  /** Returns the TLS flags of {@code node}. Each start renews its certificate. */
  List<String> prepareServerFlags(LocalNode node) throws IOException {
    if (!isEnabled()) {
      return List.of();
    }
    TlsFiles files = issueNodeCertificate(node);
    return List.of(
        "--tls-ca=" + files.caFile(),
        "--tls-cert=" + files.certificateFile(),
        "--tls-key=" + files.keyFile());
  }

  /** Lets the operator's certificate append and read too, so that every command works at once. */
  void grantOperatorAllAccess(AdminConnection admin) throws InterruptedException {
    String name = TlsCommand.FIRST_OPERATOR;
    UserCommand.applyChange(admin, new AccessChange.CreateUser(name, Role.OPERATOR, List.of()));
    UserCommand.applyChange(
        admin,
        new AccessChange.AddGrants(
            name,
            List.of(
                new Grant(ResourceType.TOPIC, Grant.WILDCARD, Permission.READ),
                new Grant(ResourceType.TOPIC, Grant.WILDCARD, Permission.WRITE),
                new Grant(ResourceType.CONSUMER_GROUP, Grant.WILDCARD, Permission.READ))));
  }
}
