package io.flotilla.security;

import io.netty.channel.Channel;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;

/**
 * Records administrative calls and refused access, one line each. Thread-safe.
 *
 * <p>Anyone who reaches a port can cause a refusal, so their rate is limited, and a later line
 * counts the omitted ones. Administrative calls are never omitted.
 */
public final class AuditLog {
  /** The port at which an event occurred. */
  public enum Port {
    CLIENT,
    ADMIN,
    PEER
  }

  public static final String NO_PRINCIPAL = "";

  /** Marks the lines that an appender must not drop. */
  public static final Marker REQUIRED = MarkerFactory.getMarker("REQUIRED");

  private static final Logger LOGGER = LoggerFactory.getLogger("io.flotilla.audit");
  private static final int MAX_VALUE_LENGTH = 2000;
  private static final int MAX_REFUSALS_PER_SECOND = 50;
  private static final long PEER_REPETITION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Pattern ESCAPED_CHARACTERS = Pattern.compile("[\"\\\\\\p{C}\\p{Zl}\\p{Zp}]");

  private static long windowStartNanos = System.nanoTime();
  private static int windowCount;
  private static long omittedCount;
  private static String lastPeerRefusal = "";
  private static long lastPeerNanos;

  private AuditLog() {}

  public static void recordAdminCall(Port port, Channel channel, String principal, String call) {
    // The admin API has bounded the call, and any part of it can be what matters.
    writeLine(
        "admin_call", port, channel, principal, port == Port.ADMIN ? call : shortenValue(call));
  }

  public static void recordFailedAuthentication(
      Port port, Channel channel, String principal, String reason) {
    if (!(port == Port.PEER && isRepeatedPeerRefusal(principal + reason)) && tryAdmitRefusal()) {
      writeLine("authentication_failed", port, channel, principal, shortenValue(reason));
    }
  }

  public static void recordDenial(Port port, Channel channel, String principal, String access) {
    if (tryAdmitRefusal()) {
      writeLine("access_denied", port, channel, principal, shortenValue(access));
    }
  }

  /** A misconfigured node reconnects many times a second, for as long as it runs. */
  private static synchronized boolean isRepeatedPeerRefusal(String refusal) {
    long nowNanos = System.nanoTime();
    if (refusal.equals(lastPeerRefusal) && nowNanos - lastPeerNanos < PEER_REPETITION_NANOS) {
      omittedCount++;
      return true;
    }
    lastPeerRefusal = refusal;
    lastPeerNanos = nowNanos;
    return false;
  }

  private static synchronized boolean tryAdmitRefusal() {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
      if (omittedCount > 0) {
        LOGGER.info("event=refusals_omitted count={}", omittedCount);
      }
      windowStartNanos = nowNanos;
      windowCount = 0;
      omittedCount = 0;
    }
    if (windowCount == MAX_REFUSALS_PER_SECOND) {
      omittedCount++;
      return false;
    }
    windowCount++;
    return true;
  }

  private static void writeLine(
      String event, Port port, Channel channel, String principal, String detail) {
    LOGGER.info(
        event.equals("admin_call") ? REQUIRED : null,
        "event={} port={} remoteAddress={} principal={} detail={}",
        event,
        port.name().toLowerCase(Locale.ROOT),
        channel.remoteAddress(),
        quoteValue(shortenValue(principal)),
        quoteValue(detail));
  }

  private static String shortenValue(String value) {
    return value.length() > MAX_VALUE_LENGTH ? value.substring(0, MAX_VALUE_LENGTH) + "..." : value;
  }

  /** Clients choose these values, so they must not be able to end a field or a line. */
  static String quoteValue(String value) {
    return '"'
        + ESCAPED_CHARACTERS
            .matcher(value)
            .replaceAll(match -> "\"\\".contains(match.group()) ? "\\\\$0" : "?")
        + '"';
  }
}
