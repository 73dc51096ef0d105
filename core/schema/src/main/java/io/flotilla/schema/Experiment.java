package io.flotilla.schema;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Switches of the performance prototypes: {@code -Dexperiment.NAME=VALUE}, or {@code NAME=VALUE} in
 * the file of {@code -Dexperiment-file}, which is polled so that variants alternate in one run.
 */
public final class Experiment {
  private static final String PREFIX = "experiment.";
  private static final long POLL_INTERVAL_NANOS = 200_000_000;
  private static final String FILE_NAME = System.getProperty("experiment-file", "");
  private static volatile Map<String, Long> values = readValues();

  static {
    if (!FILE_NAME.isEmpty()) {
      Thread.ofPlatform().daemon().name("experiment").start(Experiment::pollValues);
    }
  }

  private Experiment() {}

  public static long getValue(String name, long defaultValue) {
    Long value = values.get(name);
    return value == null ? defaultValue : value;
  }

  public static boolean isEnabled(String name) {
    return getValue(name, 0) != 0;
  }

  private static void pollValues() {
    while (true) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      values = readValues();
    }
  }

  private static Map<String, Long> readValues() {
    Map<String, Long> result = new HashMap<>();
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith(PREFIX)) {
        result.put(name.substring(PREFIX.length()), Long.getLong(name));
      }
    }
    try {
      String text = FILE_NAME.isEmpty() ? "" : Files.readString(Path.of(FILE_NAME));
      for (String assignment : text.split("[\\s,]+", -1)) {
        String[] parts = assignment.split("=", -1);
        if (parts.length == 2) {
          result.put(parts[0], Long.parseLong(parts[1]));
        }
      }
    } catch (IOException _) {
      // A missing file sets no switch.
    }
    return result;
  }
}
