package io.flotilla.backup.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Function;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The AWS SDK's client, with retries and with errors that name a remedy. Thread-safe. */
final class S3Connection {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  /** Applies until the first success, so that a wrong endpoint is reported quickly. */
  private static final Duration FIRST_RETRY_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);

  /** Ends an upload that the server does not read, because a write has no socket timeout. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(3);

  private static final long MIN_DELAY_MILLIS = 50;
  private static final long MAX_DELAY_MILLIS = 1000;
  private static final int MAX_CONNECTION_COUNT = 128;

  /** Request Timeout, Conflict (of two conditional writes) and Too Many Requests. */
  private static final Set<Integer> RETRIABLE_CLIENT_ERRORS = Set.of(408, 409, 429);

  private final String location;
  private final S3Client client;
  private volatile Duration retryTimeout = FIRST_RETRY_TIMEOUT;

  S3Connection(String location) throws BackupException {
    this.location = location;
    try {
      client =
          S3Client.builder()
              .httpClientBuilder(
                  Apache5HttpClient.builder()
                      .maxConnections(MAX_CONNECTION_COUNT)
                      .socketTimeout(SOCKET_TIMEOUT))
              // Other servers than AWS rarely have a DNS name for each bucket.
              .forcePathStyle(
                  System.getenv("AWS_ENDPOINT_URL") != null
                      || System.getenv("AWS_ENDPOINT_URL_S3") != null)
              // The SDK's retries end after a number of attempts, however quickly they fail.
              .overrideConfiguration(
                  configuration ->
                      configuration
                          .retryStrategy(AwsRetryStrategy.doNotRetry())
                          .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
              .build();
    } catch (SdkException | IllegalArgumentException | NullPointerException e) {
      // The last one is how the SDK refuses an endpoint without a scheme.
      throw new BackupException(
          "cannot open %s: %s. Check AWS_REGION, and that AWS_ENDPOINT_URL is unset or a URL"
              .formatted(location, e.getMessage()));
    }
  }

  /** {@code request} is idempotent. {@code action} completes the words "cannot ...". */
  <T> T executeRequest(String action, Function<S3Client, T> request) throws IOException {
    long firstFailureNanos = 0;
    for (long delayMillis = MIN_DELAY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
      try {
        T result = request.apply(client);
        retryTimeout = RETRY_TIMEOUT;
        return result;
      } catch (SdkException e) {
        String message = "cannot %s in %s: %s".formatted(action, location, describeFailure(e));
        if (!isRetriable(e)) {
          throw new BackupException(
              message
                  + ". Check the bucket, its permissions, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        firstFailureNanos = delayMillis == MIN_DELAY_MILLIS ? System.nanoTime() : firstFailureNanos;
        if (System.nanoTime() - firstFailureNanos > retryTimeout.toNanos()) {
          throw new RetriableException(
              message
                  + ". Check the server and AWS_ENDPOINT_URL, and run the command again to continue");
        }
      }
      try {
        Thread.sleep(delayMillis);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }

  static boolean isRetriable(SdkException failure) {
    if (failure instanceof S3Exception response) {
      return response.statusCode() >= 500
          || RETRIABLE_CLIENT_ERRORS.contains(response.statusCode())
          || "RequestTimeout".equals(response.awsErrorDetails().errorCode());
    }
    // A response that ends within its headers and an untrusted certificate both yield an
    // IOException with another cause.
    return failure instanceof ApiCallAttemptTimeoutException
        || (hasCause(failure, IOException.class)
            && !hasCause(failure, GeneralSecurityException.class));
  }

  private static String describeFailure(SdkException failure) {
    if (failure instanceof S3Exception response) {
      String errorCode = response.awsErrorDetails().errorCode();
      return "the server answered HTTP status %d%s"
          .formatted(response.statusCode(), errorCode == null ? "" : " (" + errorCode + ")");
    }
    return String.valueOf(failure.rawMessage());
  }

  private static boolean hasCause(Throwable failure, Class<? extends Exception> type) {
    return type.isInstance(failure)
        || (failure.getCause() != null && hasCause(failure.getCause(), type));
  }
}
