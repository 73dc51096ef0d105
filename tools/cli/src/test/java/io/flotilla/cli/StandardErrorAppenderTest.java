package io.flotilla.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.encoder.EchoEncoder;
import io.flotilla.security.AuditLog;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class StandardErrorAppenderTest {
  @Test
  void blockedOutputDropsOrdinaryLinesAndKeepsAdministrativeCalls() {
    var output = new ByteArrayOutputStream();
    var appender = new StandardErrorAppender(() -> new PrintStream(output, false, UTF_8));
    appender.setEncoder(new EchoEncoder<>());
    appender.start();
    synchronized (output) { // Blocks the writes of other threads.
      for (int index = 0; index < 5_000; index++) {
        appender.doAppend(createEvent("x".repeat(1_000)));
      }
      LoggingEvent call = createEvent("admin_call");
      call.addMarker(AuditLog.REQUIRED);
      appender.doAppend(call);
      assertThat(output.size()).isZero();
    }
    await().until(() -> output.toString(UTF_8).contains("admin_call"));
    assertThat(output.toString(UTF_8)).contains("Dropped log lines").hasSizeLessThan(3_000_000);
  }

  @Test
  void eventLoopDoesNotWaitForItsLine() throws InterruptedException {
    var output = new ByteArrayOutputStream();
    var appender = new StandardErrorAppender(() -> new PrintStream(output, false, UTF_8));
    appender.setEncoder(new EchoEncoder<>());
    appender.start();
    var loop = new FastThreadLocalThread(() -> appender.doAppend(createEvent("leading")));
    synchronized (output) { // Blocks the writes of other threads.
      loop.start();
      while (loop.isAlive()) {
        assertThat(loop.getState()).isNotEqualTo(Thread.State.TIMED_WAITING);
        loop.join(1);
      }
    }
    await().until(() -> output.toString(UTF_8).contains("leading"));
  }

  private static LoggingEvent createEvent(String message) {
    var event = new LoggingEvent();
    event.setLevel(Level.INFO);
    event.setMessage(message);
    return event;
  }
}
