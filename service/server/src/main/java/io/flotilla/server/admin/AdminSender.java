package io.flotilla.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Authorization;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The client of one HTTP request, which can date the request back to its first attempt. No result
 * depends on the difference between two machines' clocks.
 */
final class AdminSender implements RequestSender {
  /** The age of a time that another process has issued. Callers repeat one for this long. */
  private static final long FOREIGN_TIME_AGE_MILLIS = 30_000;

  private static final String PROCESS_ID =
      HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  private static final long START_NANOS = System.nanoTime();

  /** The wall clock, and from release 0.5 on the issuing process and its monotonic clock. */
  private static final Pattern TIME =
      Pattern.compile("(\\d{1,15})(?:-(\\p{XDigit}{16})-(\\d{1,12}))?");

  private static final Pattern DURATION = Pattern.compile("\\d{1,12}");

  private final RequestSender channelSender;

  /** Counts against later changes, but not towards the request's timeout. */
  private final long backdatingNanos;

  private volatile boolean attempted;

  /**
   * Throws {@link IllegalArgumentException} for a malformed header.
   *
   * @param senderFactory gets the earliest time at which this attempt can have been sent
   */
  AdminSender(HttpHeaders headers, long arrivalNanos, LongFunction<RequestSender> senderFactory) {
    long ageMillis = 0;
    long backdatingMillis = 0;
    Matcher time = matchHeader(headers, AdminCall.TIME_HEADER, TIME, "that of a response");
    if (time != null && PROCESS_ID.equals(time.group(2))) {
      ageMillis = getUptimeMillis() - Long.parseLong(time.group(3));
    } else if (time != null) {
      // The wall clocks only add a limit for a request that is held for longer.
      ageMillis = System.currentTimeMillis() - Long.parseLong(time.group(1));
      backdatingMillis =
          FOREIGN_TIME_AGE_MILLIS - Math.clamp(ageMillis, 0, FOREIGN_TIME_AGE_MILLIS);
    }
    Matcher retry = matchHeader(headers, AdminCall.RETRY_HEADER, DURATION, "milliseconds");
    backdatingMillis += retry == null ? 0 : Long.parseLong(retry.group());
    backdatingNanos = MILLISECONDS.toNanos(backdatingMillis);
    long nowNanos = System.nanoTime();
    channelSender =
        senderFactory.apply(
            nowNanos - Math.max(MILLISECONDS.toNanos(ageMillis), nowNanos - arrivalNanos));
  }

  /** Returns the value of {@link AdminCall#TIME_HEADER} for a response. */
  static String formatTime() {
    return "%d-%s-%d".formatted(System.currentTimeMillis(), PROCESS_ID, getUptimeMillis());
  }

  private static long getUptimeMillis() {
    return NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
  }

  private static @Nullable Matcher matchHeader(
      HttpHeaders headers, String name, Pattern pattern, String description) {
    String text = headers.get(name);
    Matcher matcher = text == null ? null : pattern.matcher(text);
    if (matcher != null && !matcher.matches()) {
      throw new IllegalArgumentException(
          "the header %s must be %s, but is '%s'".formatted(name, description, text));
    }
    return matcher;
  }

  /** Returns whether a check has passed, which precedes every change. */
  boolean isAttempted() {
    return attempted;
  }

  @Override
  public long getQueuedNanos() {
    return channelSender.getQueuedNanos() + backdatingNanos;
  }

  @Override
  public void checkWaiting(Consumer<Boolean> callback) {
    channelSender.checkWaiting(
        waiting -> {
          if (waiting) {
            attempted = true;
          }
          callback.accept(waiting);
        });
  }

  @Override
  public @Nullable Authorization findAuthorization() {
    return channelSender.findAuthorization();
  }
}
