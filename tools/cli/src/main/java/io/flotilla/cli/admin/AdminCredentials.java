package io.flotilla.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.cli.console.CommandException;
import io.flotilla.client.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Base64;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** {@link Credentials} in the form that an HTTP connection takes. */
final class AdminCredentials {
  static final AdminCredentials NONE = new AdminCredentials(Credentials.NONE);

  private final @Nullable SSLSocketFactory socketFactory;
  private final @Nullable String authorization;

  AdminCredentials(Credentials credentials) {
    socketFactory = credentials.usesTls() ? createSocketFactory(credentials) : null;
    byte[] userAndPassword = (credentials.user() + ":" + credentials.password()).getBytes(UTF_8);
    authorization =
        credentials.user() == null
            ? null
            : "Basic " + Base64.getEncoder().encodeToString(userAndPassword);
  }

  String getScheme() {
    return socketFactory == null ? "http" : "https";
  }

  void applyTo(HttpURLConnection connection) {
    if (socketFactory != null) {
      ((HttpsURLConnection) connection).setSSLSocketFactory(socketFactory);
    }
    if (authorization != null) {
      connection.setRequestProperty("Authorization", authorization);
    }
  }

  /** Returns the cause if TLS itself failed, and null if only the connection was lost. */
  static @Nullable String findTlsRefusal(Throwable failure) {
    String refusal = null;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof EOFException
          || cause instanceof SocketException
          || cause instanceof SocketTimeoutException) {
        return null;
      }
      if (cause instanceof SSLException) {
        refusal =
            "TLS failed (%s). Check that the cluster uses TLS, and that --tls-ca and --tls-cert belong to it."
                .formatted(cause.getMessage());
      }
    }
    return refusal;
  }

  private static SSLSocketFactory createSocketFactory(Credentials credentials) {
    try {
      return ((JdkSslContext) credentials.createSslContext(SslProvider.JDK))
          .context()
          .getSocketFactory();
    } catch (IllegalArgumentException e) {
      throw CommandException.createUsageError(String.valueOf(e.getMessage()));
    }
  }
}
