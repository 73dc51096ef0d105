package io.flotilla.cli;

import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import ch.qos.logback.core.encoder.Encoder;
import io.flotilla.security.AuditLog;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * Writes log lines on its own thread, so that a blocked standard error stops no other thread.
 *
 * <p>While writes finish, a caller waits for its line, so an exit loses none. An event loop waits
 * only for errors and required lines. After one timeout, lines are buffered until the output has
 * caught up, and dropped if the buffer is half full. The other half is for lines with {@link
 * AuditLog#REQUIRED}, whose callers wait for space.
 */
public final class StandardErrorAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final long WRITE_TIMEOUT_MILLIS = 50;

  /** An error can be the last line of the process. */
  private static final long ERROR_WRITE_TIMEOUT_MILLIS = 1_000;

  private final Supplier<PrintStream> output;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());
  private final Semaphore freeBytes = new Semaphore(BUFFER_BYTES);
  private final AtomicLong droppedLineCount = new AtomicLong();
  private volatile CountDownLatch overdueWrite = new CountDownLatch(0);
  private @Nullable Encoder<ILoggingEvent> encoder;

  public StandardErrorAppender() {
    this(() -> System.err);
  }

  StandardErrorAppender(Supplier<PrintStream> output) {
    this.output = output;
  }

  public void setEncoder(Encoder<ILoggingEvent> encoder) {
    this.encoder = encoder;
  }

  @Override
  protected void append(ILoggingEvent event) {
    byte[] line = requireNonNull(encoder).encode(event);
    int reservedBytes = Math.min(line.length, BUFFER_BYTES / 4);
    if (freeBytes.availablePermits() < BUFFER_BYTES / 2 && !isRequired(event)) {
      droppedLineCount.incrementAndGet();
      return;
    }
    freeBytes.acquireUninterruptibly(reservedBytes);
    var write = new CountDownLatch(1);
    writer.execute(
        () -> {
          writeLine(line);
          freeBytes.release(reservedBytes);
          write.countDown();
        });
    if (overdueWrite.getCount() == 0 && !delaysAppends(event)) {
      awaitWrite(
          write,
          event.getLevel().equals(Level.ERROR) ? ERROR_WRITE_TIMEOUT_MILLIS : WRITE_TIMEOUT_MILLIS);
    }
  }

  /** An event loop serves appends. Its lines precede the last one of the process in the queue. */
  private static boolean delaysAppends(ILoggingEvent event) {
    return Thread.currentThread() instanceof FastThreadLocalThread
        && !event.getLevel().equals(Level.ERROR)
        && !isRequired(event);
  }

  private static boolean isRequired(ILoggingEvent event) {
    List<Marker> markers = event.getMarkerList();
    return markers != null && markers.contains(AuditLog.REQUIRED);
  }

  private void awaitWrite(CountDownLatch write, long timeoutMillis) {
    try {
      if (!write.await(timeoutMillis, TimeUnit.MILLISECONDS)) {
        overdueWrite = write;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeLine(byte[] line) {
    PrintStream stream = output.get();
    stream.writeBytes(line);
    long lineCount = droppedLineCount.getAndSet(0);
    if (lineCount > 0) {
      stream.println("Dropped log lines while standard error was blocked: lineCount=" + lineCount);
    }
    stream.flush();
  }
}
