package io.flotilla.cli.admin;

import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One blocking HTTP exchange. It uses {@link HttpURLConnection}, which starts faster than {@code
 * HttpClient} because it does not initialize TLS.
 */
public final class AdminHttp {
  /** An HTTP response. */
  record Reply(int statusCode, byte[] body, @Nullable String nodeTime) {}

  private AdminHttp() {}

  /** Throws unless a GET of {@code path} returns status 200 within {@code timeout}. */
  public static void checkHealth(HostAndPort address, String path, Duration timeout)
      throws IOException {
    int statusCode =
        sendCall(address, AdminCall.createGet(path), AdminCredentials.NONE, timeout).statusCode();
    if (statusCode != HttpURLConnection.HTTP_OK) {
      throw new IOException("HTTP status %d for %s".formatted(statusCode, path));
    }
  }

  static Reply sendCall(
      HostAndPort address, AdminCall call, AdminCredentials credentials, Duration timeout)
      throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create(credentials.getScheme() + "://" + address + call.path())
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    try {
      credentials.applyTo(connection);
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      connection.setInstanceFollowRedirects(false);
      connection.setRequestMethod(call.method());
      if (call.method().equals("POST")) {
        connection.setRequestProperty("Content-Type", "application/json");
        String nodeTime =
            sendCall(
                    address,
                    AdminCall.createGet(AdminCall.LIVENESS_PATH),
                    AdminCredentials.NONE,
                    timeout)
                .nodeTime();
        if (nodeTime != null) {
          connection.setRequestProperty(AdminCall.TIME_HEADER, nodeTime);
        }
        connection.setDoOutput(true);
        try (OutputStream output = connection.getOutputStream()) {
          output.write(call.body());
        }
      }
      int statusCode = connection.getResponseCode();
      try (InputStream input =
          statusCode < HttpURLConnection.HTTP_BAD_REQUEST
              ? connection.getInputStream()
              : connection.getErrorStream()) {
        return new Reply(
            statusCode,
            input == null ? new byte[0] : input.readAllBytes(),
            connection.getHeaderField(AdminCall.TIME_HEADER));
      }
    } finally {
      connection.disconnect();
    }
  }
}
