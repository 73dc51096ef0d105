package io.flotilla.cli.console;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats values for people. */
public final class Formats {
  private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB");

  private Formats() {}

  public static String formatBytes(long byteCount) {
    double amount = (double) byteCount;
    int unitIndex = 0;
    while (amount >= 1000 && unitIndex < BYTE_UNITS.size() - 1) {
      amount /= 1000;
      unitIndex++;
    }
    return unitIndex == 0
        ? "%.0f B".formatted(amount)
        : "%.1f %s".formatted(amount, BYTE_UNITS.get(unitIndex));
  }

  /** Returns, for example, "1 group" or "2 groups". */
  public static String formatCount(long count, String singularNoun) {
    return count + " " + singularNoun + (count == 1 ? "" : "s");
  }

  public static String formatMillis(long millis) {
    if (millis < 1000) {
      return millis + " ms";
    }
    long seconds = millis / 1000;
    if (seconds < 120) {
      return "%.1f s".formatted(millis / 1000.0);
    }
    return seconds < 3600
        ? "%d min %d s".formatted(seconds / 60, seconds % 60)
        : "%d h %d min".formatted(seconds / 3600, seconds % 3600 / 60);
  }

  /** Returns "-" for null and for an empty value, so that a table has no empty cell. */
  public static String formatValue(@Nullable Object value) {
    String text =
        switch (value) {
          case null -> "";
          case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
          case Collection<?> values ->
              values.stream().map(String::valueOf).collect(Collectors.joining(","));
          default -> value.toString();
        };
    return text.isEmpty() ? "-" : text;
  }

  /** Keeps text that a client has chosen from controlling the terminal. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }
}
