package io.flotilla.cli.tls;

import io.flotilla.cli.admin.RevokeCommand;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.cli.console.Table;
import io.flotilla.security.CertificateAuthority;
import io.flotilla.security.CertificateKind;
import io.flotilla.security.TlsFiles;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla tls}. Only {@code revoke} needs a running cluster. */
@Command(
    name = "tls",
    description = "Create a certificate authority, and issue or revoke certificates.",
    subcommands = RevokeCommand.class)
public final class TlsCommand {
  /** The name of the operator certificate of a new authority. */
  public static final String FIRST_OPERATOR = "admin";

  private record Certificate(
      String name, CertificateKind kind, String tlsCa, String tlsCert, String tlsKey) {}

  private record CertificateList(List<Certificate> certificates) {}

  /** The flags of both subcommands. */
  static final class Holders {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        required = true,
        description = "Holds the authority and the certificates.")
    Path directory = Path.of("");

    @Option(
        names = "--node",
        paramLabel = "HOST[,ALIAS...]",
        description = "A node's advertised host, and other names that clients use. Repeatable.")
    List<String> nodes = new ArrayList<>();

    @Option(names = "--user", paramLabel = "NAME", description = "A user's name. Repeatable.")
    List<String> users = new ArrayList<>();

    @Option(
        names = "--operator",
        paramLabel = "NAME",
        description = "Has the operator role without being a user. Repeatable.")
    List<String> operators = new ArrayList<>();

    @Option(names = "--days", paramLabel = "N", description = "Validity (default: 365).")
    int validityDays = CertificateAuthority.DEFAULT_VALIDITY_DAYS;

    @Mixin final OutputOptions output = new OutputOptions();

    private final List<Certificate> issued = new ArrayList<>();

    void checkValues() {
      CommandException.checkRange("--days", validityDays, 1, 3650);
      if (nodes.isEmpty() && users.isEmpty() && operators.isEmpty()) {
        throw CommandException.createUsageError("give at least one --node, --user or --operator");
      }
      for (String node : nodes) {
        if (!splitHosts(node).stream().allMatch(HostAndPort::isValidHost)) {
          throw CommandException.createUsageError(
              "--node must list host names or IP addresses, without ports, but is '%s'"
                  .formatted(node));
        }
      }
    }

    void issueAll(CertificateAuthority authority) throws IOException {
      for (String node : nodes) {
        List<String> hosts = splitHosts(node);
        issueOne(authority, hosts.getFirst(), CertificateKind.NODE, hosts);
      }
      for (String user : users) {
        issueOne(authority, user, CertificateKind.USER, List.of());
      }
      for (String operator : operators) {
        issueOne(authority, operator, CertificateKind.OPERATOR, List.of());
      }
      var table = new Table().addRow("KIND", "--tls-ca", "--tls-cert", "--tls-key");
      issued.forEach(row -> table.addRow(row.kind(), row.tlsCa(), row.tlsCert(), row.tlsKey()));
      output.printResult(new CertificateList(issued), table);
    }

    private void issueOne(
        CertificateAuthority authority, String name, CertificateKind kind, List<String> hosts)
        throws IOException {
      TlsFiles files = authority.issueCertificate(name, kind, hosts, validityDays);
      issued.add(
          new Certificate(
              name,
              kind,
              files.caFile().toString(),
              files.certificateFile().toString(),
              files.keyFile().toString()));
    }

    private static List<String> splitHosts(String node) {
      return List.of(node.split(",", -1));
    }
  }

  @Command(
      name = "init",
      description = "Create an authority, the named certificates, and the operator 'admin'.")
  void createAuthority(@Mixin Holders holders) throws IOException {
    holders.checkValues();
    if (holders.operators.isEmpty()) {
      holders.operators.add(FIRST_OPERATOR);
    }
    holders.issueAll(CertificateAuthority.create(holders.directory));
    System.err.println(
        "Keep ca.key off the nodes: whoever has it can issue any certificate for this cluster.");
  }

  @Command(name = "issue", description = "Issue certificates, or renew them with new keys.")
  void issueCertificates(@Mixin Holders holders) throws IOException, InterruptedException {
    holders.checkValues();
    // A certificate has whole seconds, and must not predate a preceding 'user delete'.
    Thread.sleep(1000 - System.currentTimeMillis() % 1000);
    holders.issueAll(CertificateAuthority.open(holders.directory));
  }
}
