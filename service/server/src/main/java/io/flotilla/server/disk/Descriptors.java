package io.flotilla.server.disk;

import io.flotilla.common.runtime.IoExecutor.IoTask;
import io.flotilla.common.runtime.OpenFileLimits;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for a file descriptor. {@link OpenFileLimits} cannot bound the connections of peers, nor
 * the files of other processes, and all members of a group would exit together.
 */
final class Descriptors {
  private static final Logger LOGGER = LoggerFactory.getLogger(Descriptors.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int ATTEMPTS_PER_WARNING = 500;

  private Descriptors() {}

  /** Repeats {@code opener} while it fails with EMFILE or ENFILE, until an interrupt. */
  static <T> T openWhenAvailable(IoTask<T> opener) throws IOException {
    for (long attempt = 0; ; attempt++) {
      try {
        return opener.run();
      } catch (IOException e) {
        if (!String.valueOf(e.getMessage()).contains("Too many open files")
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (attempt % ATTEMPTS_PER_WARNING == 0) {
          LOGGER.warn(
              "Waiting for a file descriptor; raise the open-file limit: limit={} cause={}",
              OpenFileLimits.PROCESS.totalCount(),
              e.getMessage());
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }
}
