package io.flotilla.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.common.security.Revocations;
import io.flotilla.security.Certificates;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla tls revoke}. */
@Command(
    name = "revoke",
    description = "Make the cluster refuse certificates of users, operators or nodes permanently.")
public final class RevokeCommand implements Callable<Integer> {
  private record Result(List<String> serialNumbers) {}

  @Mixin private final AdminOptions admin = new AdminOptions();
  @Mixin private final OutputOptions output = new OutputOptions();
  @Mixin private final ConfirmationOptions confirmation = new ConfirmationOptions();

  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      description =
          "Certificates in PEM format. An intermediate authority, in a file of its own, ends every chain that has it.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--serial",
      paramLabel = "HEX",
      description = "The serial number of a holder's certificate, of any authority. Repeatable.")
  private List<String> serialTexts = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<X509Certificate> certificates =
        files.stream().flatMap(file -> selectCertificates(file).stream()).toList();
    List<String> typedNumbers =
        serialTexts.stream().map(text -> parseSerialNumber(text).toString(16)).toList();
    if (certificates.isEmpty() && typedNumbers.isEmpty()) {
      throw CommandException.createUsageError("give at least one certificate file or --serial");
    }
    certificates.forEach(
        certificate -> System.err.printf("Revoking '%s'%n", certificate.getSubjectX500Principal()));
    if (confirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "Every client and node that still uses one of these certificates will be disconnected.");
    }
    AdminConnection connection = admin.createConnection();
    boolean namesIssuers = UserCommand.hasFormatVersion(connection, 5);
    List<String> entries = new ArrayList<>(typedNumbers);
    for (X509Certificate certificate : certificates) {
      if (!namesIssuers && isAuthority(certificate)) {
        throw new CommandException(
            "'%s' is an authority, whose revocation needs format version 5; run 'flotilla upgrade finish'"
                .formatted(certificate.getSubjectX500Principal()));
      }
      entries.add(
          namesIssuers
              ? Certificates.formatQualifiedSerialNumber(certificate)
              : Certificates.formatSerialNumber(certificate));
    }
    UserCommand.applyChange(
        connection, new AccessChange.RevokeCertificates(new Revocations(entries, Map.of())));
    List<String> serialNumbers =
        Stream.concat(
                certificates.stream().map(Certificates::formatSerialNumber), typedNumbers.stream())
            .toList();
    output.printResult(new Result(serialNumbers), "Revoked " + String.join(", ", serialNumbers));
    return ExitCode.OK;
  }

  /** Selects an authority only if it is alone, because holders' files often have whole bundles. */
  private static List<X509Certificate> selectCertificates(Path file) {
    List<X509Certificate> certificates;
    try {
      certificates = Certificates.parsePem(Files.readString(file, ISO_8859_1));
    } catch (IOException | CertificateException e) {
      throw CommandException.createUsageError(
          "cannot read a certificate from %s: %s".formatted(file, e));
    }
    List<X509Certificate> holders =
        certificates.stream().filter(certificate -> !isAuthority(certificate)).toList();
    if (!holders.isEmpty()) {
      if (holders.size() < certificates.size()) {
        System.err.printf(
            "The authorities in %s stay valid; to revoke one, give it in a file of its own.%n",
            file);
      }
      return holders;
    }
    if (certificates.size() > 1) {
      throw CommandException.createUsageError(
          "%s has %d authorities; give the one to revoke in a file of its own"
              .formatted(file, certificates.size()));
    }
    if (Certificates.isSelfIssued(certificates.getFirst())) {
      throw CommandException.createUsageError(
          "%s is a root authority, which cannot be revoked; remove it from the --tls-ca file of every node"
              .formatted(file));
    }
    return certificates;
  }

  private static boolean isAuthority(X509Certificate certificate) {
    return certificate.getBasicConstraints() >= 0 || Certificates.isSelfIssued(certificate);
  }

  private static BigInteger parseSerialNumber(String text) {
    try {
      return new BigInteger(text.replace(":", ""), 16);
    } catch (NumberFormatException _) {
      throw CommandException.createUsageError(
          "--serial must be hexadecimal, but is '%s'".formatted(text));
    }
  }
}
