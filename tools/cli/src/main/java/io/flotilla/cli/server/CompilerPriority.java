package io.flotilla.cli.server;

import io.flotilla.kafka.network.ThreadPriorities;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing compiler below that of the handshake loops. A new leader
 * has seconds of work for it, while its clients connect (journal/experiments/jvm-warm-up.md).
 */
final class CompilerPriority {
  /**
   * A third of the weight of a handshake loop, and a ninth of that of other threads. So a saturated
   * node still compiles, and a safepoint does not wait long for a compiler thread.
   */
  private static final int NICE_INCREMENT = 10;

  private static final String THREAD_NAME_PREFIX = "C2 Compiler";

  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);

  private CompilerPriority() {}

  /** Affects only existing threads, so it needs {@code -XX:-UseDynamicNumberOfCompilerThreads}. */
  static void lowerPriority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(THREAD_NAME_PREFIX)) {
          int threadId = Integer.parseInt(String.valueOf(thread.getFileName()));
          ThreadPriorities.lowerPriority(threadId, NICE_INCREMENT);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot lower the priority of the compiler threads", e);
    }
  }
}
