package io.flotilla.cli.console;

import java.util.concurrent.TimeUnit;

/**
 * Progress on standard error: one line that is rewritten on a terminal, and a new line every few
 * seconds otherwise. Thread-safe.
 */
public final class Progress implements AutoCloseable {
  private static final long PLAIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final String ERASE_LINE = "\r\033[K";

  // A wrapped line could not be erased, so wrapping is off while it is written.
  private static final String DISABLE_WRAPPING = "\033[?7l";
  private static final String ENABLE_WRAPPING = "\033[?7h";

  /** Set by the launcher, because Java only detects a terminal on standard input and output. */
  private final boolean terminal = Boolean.getBoolean("flotilla.stderr.terminal");

  private long nextPlainLineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
  private boolean statusVisible;

  /** Shows a line that the next one supersedes. */
  public synchronized void showStatus(String status) {
    if (terminal) {
      System.err.print(ERASE_LINE + DISABLE_WRAPPING + status + ENABLE_WRAPPING);
      statusVisible = true;
    } else if (System.nanoTime() - nextPlainLineNanos >= 0) {
      System.err.println(status);
      nextPlainLineNanos = System.nanoTime() + PLAIN_INTERVAL_NANOS;
    }
  }

  /** Prints a line that stays. */
  public synchronized void printMessage(String message) {
    eraseStatus();
    System.err.println(message);
  }

  @Override
  public synchronized void close() {
    eraseStatus();
  }

  private void eraseStatus() {
    if (statusVisible) {
      System.err.print(ERASE_LINE);
      statusVisible = false;
    }
  }
}
