package io.flotilla.cli.console;

import java.util.concurrent.TimeUnit;

/** Shows the progress of a copy, with its rate and the estimated time. */
public final class TransferProgress implements AutoCloseable {
  private final Progress progress = new Progress();
  private final long startNanos = System.nanoTime();

  public void showProgress(long copiedBytes, long remainingBytes) {
    progress.showStatus(
        "%s of about %s, %s, %s left"
            .formatted(
                Formats.formatBytes(copiedBytes),
                Formats.formatBytes(copiedBytes + remainingBytes),
                formatRate(copiedBytes),
                copiedBytes == 0
                    ? "unknown time"
                    : Formats.formatMillis(
                        (long) ((double) remainingBytes / copiedBytes * getElapsedMillis()))));
  }

  public long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  public String formatSummary(long copiedBytes) {
    return "%s in %s (%s)"
        .formatted(
            Formats.formatBytes(copiedBytes),
            Formats.formatMillis(getElapsedMillis()),
            formatRate(copiedBytes));
  }

  private String formatRate(long copiedBytes) {
    return Formats.formatBytes(copiedBytes * 1000 / Math.max(1, getElapsedMillis())) + "/s";
  }

  @Override
  public void close() {
    progress.close();
  }
}
