package io.flotilla.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * How a client verifies the cluster and authenticates to it. Any value other than {@link #NONE}
 * uses TLS, so a password is never used without it. All files are in PEM format.
 *
 * @param caFile the authorities that sign node certificates; null selects those of the JDK
 * @param certificateFile the client's certificate, given together with {@code keyFile}
 * @param user the SCRAM user, given together with {@code password}; overrides the certificate
 */
public record Credentials(
    @Nullable Path caFile,
    @Nullable Path certificateFile,
    @Nullable Path keyFile,
    @Nullable String user,
    @Nullable String password) {
  /** For a cluster without TLS and authentication. */
  public static final Credentials NONE = new Credentials(null, null, null, null, null);

  public Credentials {
    if ((certificateFile == null) != (keyFile == null)) {
      throw new IllegalArgumentException(
          "A certificate and its key are needed together: certificateFile=%s keyFile=%s"
              .formatted(certificateFile, keyFile));
    }
    if ((user == null) != (password == null || password.isEmpty())) {
      throw new IllegalArgumentException(
          "A user and a non-empty password are needed together: user=" + user);
    }
  }

  public static Credentials createForPassword(Path caFile, String user, String password) {
    return new Credentials(caFile, null, null, user, password);
  }

  public static Credentials createForCertificate(Path caFile, Path certificateFile, Path keyFile) {
    return new Credentials(caFile, certificateFile, keyFile, null, null);
  }

  public boolean usesTls() {
    return caFile != null || certificateFile != null || user != null;
  }

  /** Reads the files. Throws {@link IllegalArgumentException} if one is missing or malformed. */
  public SslContext createSslContext(SslProvider provider) {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(provider)
              .endpointIdentificationAlgorithm("HTTPS");
      if (caFile != null) {
        builder.trustManager(caFile.toFile());
      }
      if (certificateFile != null && keyFile != null) {
        builder.keyManager(certificateFile.toFile(), keyFile.toFile());
      }
      return builder.build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("Cannot use %s: %s".formatted(this, e.getMessage()), e);
    }
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "Credentials[caFile=%s, certificateFile=%s, keyFile=%s, user=%s]"
        .formatted(caFile, certificateFile, keyFile, user);
  }
}
