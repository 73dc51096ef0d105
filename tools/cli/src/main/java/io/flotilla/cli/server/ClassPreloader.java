package io.flotilla.cli.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes that the launcher's training run used. The JVM compiles a trained method
 * as soon as all classes that it refers to are initialized, so a follower or an empty node already
 * has compiled code for the paths of a leader (journal/experiments/jvm-warm-up.md).
 */
final class ClassPreloader {
  /** Names a file with one class name per line. Nothing is preloaded if it is empty or not set. */
  private static final String CLASS_LIST_PROPERTY = "flotilla.preload";

  private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);

  private ClassPreloader() {}

  /** Call it before other threads start: classes that initialize each other could deadlock. */
  static void initializeClasses() throws IOException {
    String listFile = System.getProperty(CLASS_LIST_PROPERTY, "");
    if (listFile.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    List<String> classNames = Files.readAllLines(Path.of(listFile));
    for (String className : classNames) {
      try {
        Class.forName(className);
      } catch (ClassNotFoundException | LinkageError e) {
        LOGGER.debug("Cannot preload a class: className={}", className, e);
      }
    }
    LOGGER.info(
        "Preloaded classes: classCount={} durationMillis={}",
        classNames.size(),
        (System.nanoTime() - startNanos) / 1_000_000);
  }
}
