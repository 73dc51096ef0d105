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
  record Reply(
      int statusCode,
      byte[] body,
      @Nullable String nodeTime,
      @Nullable String clusterId,
      boolean hasNoEffect) {}

  private AdminHttp() {}

  /**
   * Throws unless a GET of {@code path} returns status 200 within {@code timeout}. Returns the ID
   * of the node's cluster, if it names one.
   */
  public static @Nullable String checkHealth(HostAndPort address, String path, Duration timeout)
      throws IOException {
    Reply reply = sendCall(address, AdminCall.createGet(path), AdminCredentials.NONE, timeout);
    if (reply.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException("HTTP status %d for %s".formatted(reply.statusCode(), path));
    }
    return reply.clusterId();
  }

  static Reply sendCall(
      HostAndPort address, AdminCall call, AdminCredentials credentials, Duration timeout)
      throws IOException {
    return sendCall(address, call, credentials, timeout, new RetryTimer());
  }

  static Reply sendCall(
      HostAndPort address,
      AdminCall call,
      AdminCredentials credentials,
      Duration timeout,
      RetryTimer retryTimer)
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
        retryTimer
            .findAgeMillis()
            .ifPresent(
                age -> connection.setRequestProperty(AdminCall.RETRY_HEADER, Long.toString(age)));
        connection.setDoOutput(true);
        try (OutputStream output = connection.getOutputStream()) {
          retryTimer.recordAttempt();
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
            connection.getHeaderField(AdminCall.TIME_HEADER),
            connection.getHeaderField(AdminCall.CLUSTER_ID_HEADER),
            connection.getHeaderField(AdminCall.NO_EFFECT_HEADER) != null);
      }
    } finally {
      connection.disconnect();
    }
  }
}
