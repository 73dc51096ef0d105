package io.flotilla.cli.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flotilla.kafka.network.LowPriorityThreadFactory;
import io.flotilla.kafka.network.NativeFunctions;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Takes the page faults of the heap and of the collector's tables in the background, so that no
 * append waits for one. {@code -XX:+AlwaysPreTouch} would take them before the node starts, which
 * lasts seconds on a virtual machine (journal/experiments/restart-under-load.md).
 */
final class HeapPreloader {
  record Mapping(long startAddress, long sizeBytes) {}

  private static final String ENABLED_PROPERTY = "flotilla.preloadHeap";

  /** Allocates pages as a write does, but changes no byte. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** One huge page. A call blocks the changes of mappings by other threads. */
  private static final long STEP_BYTES = 2 << 20;

  /** Excludes the stacks of threads. */
  private static final long MIN_MAPPING_BYTES = 4 << 20;

  /** A line of {@code /proc/PID/maps} for private, writable memory without a file or a name. */
  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

  private static final MethodHandle MADVISE =
      NativeFunctions.linkFunction(
          "madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HeapPreloader() {}

  static void startPreloading() throws IOException {
    if (Boolean.getBoolean(ENABLED_PROPERTY)) {
      List<Mapping> mappings =
          selectMappings(Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1));
      Thread thread =
          new LowPriorityThreadFactory("heap-preloader")
              .newThread(() -> mappings.forEach(HeapPreloader::populateMapping));
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Returns the large anonymous mappings. The heap is last, since its end is needed last. */
  static List<Mapping> selectMappings(List<String> lines) {
    List<Mapping> mappings = new ArrayList<>();
    for (String line : lines) {
      Matcher matcher = ANONYMOUS_MAPPING.matcher(line);
      if (matcher.matches()) {
        long startAddress = Long.parseUnsignedLong(matcher.group(1), 16);
        long sizeBytes = Long.parseUnsignedLong(matcher.group(2), 16) - startAddress;
        if (sizeBytes >= MIN_MAPPING_BYTES) {
          mappings.add(new Mapping(startAddress, sizeBytes));
        }
      }
    }
    mappings.sort(Comparator.comparingLong(Mapping::sizeBytes));
    return mappings;
  }

  /** A range that has been unmapped meanwhile only fails its call, so no result is read. */
  static void populateMapping(Mapping mapping) {
    try {
      for (long offset = 0; offset < mapping.sizeBytes(); offset += STEP_BYTES) {
        long stepBytes = Math.min(STEP_BYTES, mapping.sizeBytes() - offset);
        MADVISE.invokeExact(mapping.startAddress() + offset, stepBytes, MADV_POPULATE_WRITE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise: mapping=" + mapping, e);
    }
  }
}
