package io.flotilla.cli.admin;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.OutputOptions;
import io.flotilla.common.security.Revocations;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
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

  @Parameters(paramLabel = "FILE", arity = "0..*", description = "A certificate in PEM format.")
  private List<Path> files = new ArrayList<>();

  @Option(names = "--serial", paramLabel = "HEX", description = "A serial number. Repeatable.")
  private List<String> serialTexts = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> serialNumbers =
        Stream.concat(
                files.stream().map(RevokeCommand::readSerialNumber),
                serialTexts.stream().map(RevokeCommand::parseSerialNumber))
            .map(number -> number.toString(16))
            .toList();
    if (serialNumbers.isEmpty()) {
      throw CommandException.createUsageError("give at least one certificate file or --serial");
    }
    if (confirmation.isRequired()) {
      ConfirmationOptions.requestConfirmation(
          "Every client and node that still uses one of these certificates will be disconnected.");
    }
    UserCommand.applyChange(
        admin.createConnection(),
        new AccessChange.RevokeCertificates(new Revocations(serialNumbers, Map.of())));
    output.printResult(new Result(serialNumbers), "Revoked " + String.join(", ", serialNumbers));
    return ExitCode.OK;
  }

  private static BigInteger readSerialNumber(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input))
          .getSerialNumber();
    } catch (IOException | CertificateException e) {
      throw CommandException.createUsageError(
          "cannot read a certificate from %s: %s".formatted(file, e));
    }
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
