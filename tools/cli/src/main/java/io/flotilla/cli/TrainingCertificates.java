package io.flotilla.cli;

import io.flotilla.security.CertificateAuthority;
import io.flotilla.security.CertificateKind;
import io.flotilla.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Creates the certificates of {@link LoadTraining}. It runs in its own JVM, because every node
 * initializes the classes of its training, and no node issues certificates.
 */
public final class TrainingCertificates {
  static final String DIRECTORY_NAME = "tls";
  static final String OPERATOR_NAME = "operator";
  static final String NODE_NAME = "node";
  static final String RENEWED_NODE_NAME = "renewed-node";
  private static final int VALIDITY_DAYS = 1;

  private TrainingCertificates() {}

  /** The only argument is that of {@link LoadTraining}. */
  public static void main(String[] arguments) throws IOException {
    var authority = CertificateAuthority.create(Path.of(arguments[0], DIRECTORY_NAME));
    var _ =
        authority.issueCertificate(
            OPERATOR_NAME, CertificateKind.OPERATOR, List.of(), VALIDITY_DAYS);
    List<String> hosts = List.of(ServerOptions.DEFAULT_LISTEN_HOST);
    for (String name : List.of(NODE_NAME, RENEWED_NODE_NAME)) {
      var _ = authority.issueCertificate(name, CertificateKind.NODE, hosts, VALIDITY_DAYS);
    }
  }
}
