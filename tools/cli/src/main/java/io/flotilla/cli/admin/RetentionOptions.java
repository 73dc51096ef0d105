package io.flotilla.cli.admin;

import io.flotilla.common.log.Retention;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A topic's retention limits. A limit is null if its flag is absent. */
public final class RetentionOptions {
  static final LimitFormat AGE =
      new LimitFormat(
          List.of("ms", "s", "m", "h", "d"),
          List.of(1L, 1000L, 60_000L, 3_600_000L, 86_400_000L),
          "an age such as 120d, 12h, 30m, 10s or 500ms");
  static final LimitFormat SIZE =
      new LimitFormat(
          List.of("", "K", "M", "G", "T"),
          List.of(1L, 1L << 10, 1L << 20, 1L << 30, 1L << 40),
          "a size such as 1048576, 512K, 500M, 10G or 1T");

  @Option(
      names = "--retention",
      paramLabel = "AGE",
      converter = AgeConverter.class,
      description = "Delete older records: for example 120d or 12h, or unlimited.")
  @Nullable Long maxAgeMillis;

  @Option(
      names = "--retention-bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "Delete the oldest records beyond this size of each partition: for example 10G, or unlimited.")
  @Nullable Long maxBytes;

  boolean hasLimit() {
    return Stream.of(maxAgeMillis, maxBytes)
        .anyMatch(limit -> limit != null && limit != Retention.UNLIMITED);
  }

  /** A whole number with one of {@code units}, whose {@code factors} ascend from 1. */
  record LimitFormat(List<String> units, List<Long> factors, String expectedText) {
    private static final String UNLIMITED = "unlimited";
    private static final Pattern AMOUNT = Pattern.compile("(\\d{1,18})(\\p{Alpha}*)");

    long parseLimit(String text) {
      if (text.strip().equalsIgnoreCase(UNLIMITED)) {
        return Retention.UNLIMITED;
      }
      Matcher matcher = AMOUNT.matcher(text.strip());
      for (int i = 0; i < units.size() && matcher.matches(); i++) {
        long amount = Long.parseLong(matcher.group(1));
        if (matchesUnit(units.get(i), matcher.group(2))
            && amount <= Long.MAX_VALUE / factors.get(i)) {
          return amount * factors.get(i);
        }
      }
      throw new TypeConversionException(
          "'%s' is neither %s nor %s".formatted(text, expectedText, UNLIMITED));
    }

    /** Uses the largest unit that represents {@code limit} exactly. */
    String formatLimit(long limit) {
      if (limit == Retention.UNLIMITED) {
        return UNLIMITED;
      }
      int index = units.size() - 1;
      while (limit % factors.get(index) != 0) {
        index--;
      }
      return limit / factors.get(index) + units.get(index);
    }

    /** An age of 6M is refused: read as minutes instead of months, it would delete data. */
    private static boolean matchesUnit(String unit, String text) {
      return unit.equals("m") ? unit.equals(text) : unit.equalsIgnoreCase(text);
    }
  }

  static final class AgeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return AGE.parseLimit(text);
    }
  }

  /** Parses a size with an optional unit. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return SIZE.parseLimit(text);
    }
  }
}
