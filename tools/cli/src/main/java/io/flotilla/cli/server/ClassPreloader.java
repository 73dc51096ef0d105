package io.flotilla.cli.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes that the launcher's training run used. The JVM compiles a trained method
 * as soon as all classes that it refers to are initialized, so a follower or an empty node already
 * has compiled code for the paths of a leader (journal/experiments/jvm-warm-up.md).
 *
 * <p>A compiler scans its whole queue for each method. With all classes at once, that takes six
 * times as long as the compilation, and a restarted leader serves its clients in the interpreter.
 * So classes are initialized at the pace of C1. Those without a static initializer are deferred to
 * another thread, so that the node's start does not wait for them.
 */
final class ClassPreloader {
  /** Names a file with one class name per line. Nothing is preloaded if it is empty or not set. */
  private static final String CLASS_LIST_PROPERTY = "flotilla.preload";

  /** Follows the name of a class without a static initializer, as in the JVM's log. */
  private static final String NO_INITIALIZER_SUFFIX = "(no method)";

  private static final int BATCH_CLASS_COUNT = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);

  private final Set<Class<?>> deferredClasses = new LinkedHashSet<>();
  private final Set<Class<?>> visitedSupertypes = new HashSet<>();
  private final Runnable pacer;
  private int initializedCount;

  /** Runs all static initializers that {@code lines} need. {@code pacer} precedes each batch. */
  ClassPreloader(List<String> lines, Runnable pacer) {
    this.pacer = pacer;
    for (String line : lines) {
      boolean deferred = line.endsWith(NO_INITIALIZER_SUFFIX);
      Class<?> type = loadClass(line.replace(NO_INITIALIZER_SUFFIX, ""), !deferred);
      if (deferred && type != null) {
        deferredClasses.add(type);
      }
    }
    deferredClasses.forEach(this::initializeSupertypes);
  }

  /** Call it before other threads start: static initializers that use each other could deadlock. */
  static void preloadClasses(CompilerThreads compilerThreads) throws IOException {
    String listFile = System.getProperty(CLASS_LIST_PROPERTY, "");
    if (listFile.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    List<String> lines = Files.readAllLines(Path.of(listFile));
    var preloader =
        new ClassPreloader(
            lines, compilesEagerly() ? compilerThreads::waitUntilC1IsIdle : () -> {});
    LOGGER.info(
        "Preloaded classes: classCount={} durationMillis={}",
        lines.size(),
        (System.nanoTime() - startNanos) / 1_000_000);
    Thread.ofPlatform()
        .name("class-preloader")
        .daemon()
        .start(preloader::initializeDeferredClasses);
  }

  private static boolean compilesEagerly() {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Boolean.parseBoolean(diagnostics.getVMOption("AOTCompileEagerly").getValue());
  }

  /** Runs no static initializer, so other threads can run. */
  void initializeDeferredClasses() {
    for (Class<?> type : deferredClasses) {
      // Thousands of methods refer to interfaces such as Set, which nothing else initializes.
      if (type.isInterface()) {
        pacer.run();
      }
      var _ = loadClass(type.getName(), /* initialize= */ true);
    }
  }

  /** A supertype need not be listed, and can have a static initializer. */
  private void initializeSupertypes(Class<?> type) {
    initializeUnlessDeferred(type.getSuperclass());
    for (Class<?> superinterface : type.getInterfaces()) {
      initializeUnlessDeferred(superinterface);
    }
  }

  private void initializeUnlessDeferred(@Nullable Class<?> type) {
    if (type != null && !deferredClasses.contains(type) && visitedSupertypes.add(type)) {
      var _ = loadClass(type.getName(), /* initialize= */ true);
      initializeSupertypes(type);
    }
  }

  private @Nullable Class<?> loadClass(String className, boolean initialize) {
    if (initialize && initializedCount++ % BATCH_CLASS_COUNT == 0) {
      pacer.run();
    }
    try {
      return Class.forName(className, initialize, ClassPreloader.class.getClassLoader());
    } catch (ClassNotFoundException | LinkageError e) {
      LOGGER.debug("Cannot preload a class: className={}", className, e);
      return null;
    }
  }
}
