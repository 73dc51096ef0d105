package io.flotilla.bench;

import io.flotilla.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The credentials of every command that connects to a cluster. No flag carries a secret. */
public final class CredentialFlags {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:FLOTILLA_TLS_CA}",
      description = "The cluster's certificate authority (default: FLOTILLA_TLS_CA).")
  private @Nullable Path caFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      defaultValue = "${env:FLOTILLA_TLS_CERT}",
      description = "A client certificate (default: FLOTILLA_TLS_CERT).")
  private @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      defaultValue = "${env:FLOTILLA_TLS_KEY}",
      description = "The key of --tls-cert (default: FLOTILLA_TLS_KEY).")
  private @Nullable Path keyFile;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      defaultValue = "${env:FLOTILLA_USER}",
      description = "Authenticate with this user's password (default: FLOTILLA_USER).")
  private @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds the password of --user (default: the value of FLOTILLA_PASSWORD).")
  private @Nullable Path passwordFile;

  /** Throws a usage error if the flags are incomplete or a file is not readable. */
  public Credentials createCredentials() {
    checkReadable("--tls-ca", caFile);
    checkReadable("--tls-cert", certificateFile);
    checkReadable("--tls-key", keyFile);
    if ((certificateFile == null) != (keyFile == null)) {
      throw createUsageError("--tls-cert and --tls-key must be given together");
    }
    if (user == null) {
      if (passwordFile != null) {
        throw createUsageError("--password-file needs --user");
      }
      return new Credentials(caFile, certificateFile, keyFile, null, null);
    }
    String password =
        passwordFile == null
            ? System.getenv("FLOTILLA_PASSWORD")
            : readPassword(spec, "--password-file", passwordFile);
    if (password == null || password.isEmpty()) {
      throw createUsageError(
          "--user %s needs --password-file or the variable FLOTILLA_PASSWORD".formatted(user));
    }
    return new Credentials(caFile, certificateFile, keyFile, user, password);
  }

  /** Returns the first line of {@code file}, without a byte order mark. */
  public static String readPassword(CommandSpec spec, String flag, Path file) {
    String problem;
    try {
      String line =
          Files.readString(file).replaceFirst("^\\uFEFF", "").lines().findFirst().orElse("");
      if (!line.isEmpty()) {
        return line;
      }
      problem = "has an empty first line";
    } catch (IOException e) {
      problem = "cannot be read as UTF-8 text (%s)".formatted(e.getClass().getSimpleName());
    }
    throw new ParameterException(spec.commandLine(), "%s %s %s".formatted(flag, file, problem));
  }

  private void checkReadable(String flag, @Nullable Path file) {
    if (file != null && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw createUsageError("%s %s is not a readable file".formatted(flag, file));
    }
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
