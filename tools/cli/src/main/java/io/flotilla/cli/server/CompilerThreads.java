package io.flotilla.cli.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flotilla.kafka.network.ThreadPriorities;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads of the JVM's two compilers, as {@code /proc} shows them. The launcher starts all of
 * them with the JVM (journal/experiments/jvm-warm-up.md).
 */
final class CompilerThreads {
  /**
   * A third of the weight of a handshake loop, and a ninth of that of other threads. So a saturated
   * node still compiles, and a safepoint does not wait long for a compiler thread.
   */
  private static final int C2_NICE_INCREMENT = 10;

  /** Another thread of the JVM queues the methods of a class that has been initialized. */
  private static final long ENQUEUE_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final List<Path> c1Threads = new ArrayList<>();
  private final List<Path> c2Threads = new ArrayList<>();

  /** {@code taskDirectory} has a directory for each thread of the process. */
  CompilerThreads(Path taskDirectory) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        String stat = readStat(thread);
        if (stat.contains("(C1 Compiler")) {
          c1Threads.add(thread);
        } else if (stat.contains("(C2 Compiler")) {
          c2Threads.add(thread);
        }
      }
    }
  }

  /** A new leader has seconds of work for the optimizing compiler, while its clients connect. */
  void lowerC2Priority() {
    for (Path thread : c2Threads) {
      int threadId = Integer.parseInt(String.valueOf(thread.getFileName()));
      ThreadPriorities.lowerPriority(threadId, C2_NICE_INCREMENT);
    }
  }

  /** Returns after {@link #IDLE_TIMEOUT_NANOS} at the latest. */
  void waitUntilC1IsIdle() {
    long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT_NANOS;
    LockSupport.parkNanos(ENQUEUE_DELAY_NANOS);
    while (!isC1Idle() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  boolean isC1Idle() {
    return c1Threads.stream().noneMatch(thread -> readStat(thread).contains(") R "));
  }

  /** Returns the thread's ID, name in parentheses, state and so on, or "" if it has exited. */
  private static String readStat(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
