package io.flotilla.common.log;

import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a topic besides its {@link Retention}, with Kafka's names. A topic stores the
 * values that were given, as text.
 */
public enum TopicSetting {
  CLEANUP_POLICY("delete", createListSyntax("delete", "compact")),
  DELETE_RETENTION_MS("86400000", createRangeSyntax(0, Long.MAX_VALUE)),
  /** Kafka has no such setting. */
  DELETION_PROTECTION("false", createChoiceSyntax("false", "true")),
  MAX_COMPACTION_LAG_MS("604800000", createRangeSyntax(1, Long.MAX_VALUE)),
  MAX_MESSAGE_BYTES(
      String.valueOf(RecordBatches.MAX_BATCH_BYTES),
      createRangeSyntax(0, RecordBatches.MAX_BATCH_BYTES)),
  MESSAGE_TIMESTAMP_AFTER_MAX_MS,
  MESSAGE_TIMESTAMP_BEFORE_MAX_MS,
  MESSAGE_TIMESTAMP_DIFFERENCE_MAX_MS,
  MESSAGE_TIMESTAMP_TYPE("CreateTime", createChoiceSyntax("CreateTime")),
  MIN_CLEANABLE_DIRTY_RATIO(
      "0.5",
      createPatternSyntax(
          "0|1(\\.0*)?|0?\\.\\d{1,20}|\\d\\.\\d{1,20}E-\\d{1,3}", "a number from 0 to 1")),
  /**
   * A retry is compared with its original, so the default covers the clients' delivery timeouts.
   */
  MIN_COMPACTION_LAG_MS("300000", createRangeSyntax(0, Long.MAX_VALUE)),
  REMOTE_STORAGE_ENABLE(
      "false", createPatternSyntax("false", "false, because tiered storage is unsupported")),
  SEGMENT_BYTES("67108864", createRangeSyntax(14, Integer.MAX_VALUE)),
  SEGMENT_MS(String.valueOf(Long.MAX_VALUE), createRangeSyntax(1, Long.MAX_VALUE)),

  // The following ones tune or permit what only a Kafka broker does, and have no effect.
  COMPRESSION_TYPE(
      "producer", createChoiceSyntax("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")),
  COMPRESSION_GZIP_LEVEL("-1", createRangeSyntax(-1, 9)),
  COMPRESSION_LZ4_LEVEL("9", createRangeSyntax(1, 17)),
  COMPRESSION_ZSTD_LEVEL("3", createRangeSyntax(-131072, 22)),
  FILE_DELETE_DELAY_MS("0", createRangeSyntax(0, Long.MAX_VALUE)),
  FLUSH_MESSAGES("1", createRangeSyntax(1, Long.MAX_VALUE)),
  FLUSH_MS("0", createRangeSyntax(0, Long.MAX_VALUE)),
  FOLLOWER_REPLICATION_THROTTLED_REPLICAS("", createReplicaListSyntax()),
  INDEX_INTERVAL_BYTES("4096", createRangeSyntax(0, Integer.MAX_VALUE)),
  LEADER_REPLICATION_THROTTLED_REPLICAS("", createReplicaListSyntax()),
  LOCAL_RETENTION_BYTES("-2", createRangeSyntax(-2, Long.MAX_VALUE)),
  LOCAL_RETENTION_MS("-2", createRangeSyntax(-2, Long.MAX_VALUE)),
  MESSAGE_DOWNCONVERSION_ENABLE("false", createChoiceSyntax("false", "true")),
  MESSAGE_FORMAT_VERSION(
      "3.0-IV1",
      createPatternSyntax("(0\\.11|[1-9]\\.\\d)(\\.\\d){0,2}(-IV\\d)?", "0.11.0 or later")),
  PREALLOCATE("false", createChoiceSyntax("false", "true")),
  REMOTE_LOG_COPY_DISABLE("false", createChoiceSyntax("false", "true")),
  REMOTE_LOG_DELETE_ON_DISABLE("false", createChoiceSyntax("false", "true")),
  SEGMENT_INDEX_BYTES("10485760", createRangeSyntax(4, Integer.MAX_VALUE)),
  SEGMENT_JITTER_MS("0", createRangeSyntax(0, Long.MAX_VALUE)),
  UNCLEAN_LEADER_ELECTION_ENABLE("false", createChoiceSyntax("false", "true"));

  /** The format version from which topics store settings, and records can be deleted by offset. */
  public static final int MIN_FORMAT_VERSION = 4;

  /** Every node has the settings of all topics in memory. */
  private static final int MAX_VALUE_CHARACTERS = 4096;

  private static final Map<String, TopicSetting> SETTINGS_BY_KEY =
      Stream.of(values())
          .collect(Collectors.toUnmodifiableMap(TopicSetting::getKey, setting -> setting));

  private record Syntax(Predicate<String> check, String description) {}

  private final String key = name().toLowerCase(Locale.ROOT).replace('_', '.');
  private final String defaultValue;

  @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
  private final Syntax syntax;

  /** Creates a duration that is unlimited by default. */
  TopicSetting() {
    this(String.valueOf(Long.MAX_VALUE), createRangeSyntax(0, Long.MAX_VALUE));
  }

  TopicSetting(String defaultValue, Syntax syntax) {
    this.defaultValue = defaultValue;
    this.syntax = syntax;
  }

  public String getKey() {
    return key;
  }

  public String getDefaultValue() {
    return defaultValue;
  }

  public static boolean isKnownKey(String key) {
    return SETTINGS_BY_KEY.containsKey(key);
  }

  /** Returns why a topic cannot have one of {@code settings}, or null. */
  public static @Nullable String findError(Map<String, String> settings) {
    for (Map.Entry<String, String> entry : settings.entrySet()) {
      TopicSetting setting = SETTINGS_BY_KEY.get(entry.getKey());
      String value = entry.getValue();
      if (value.length() > MAX_VALUE_CHARACTERS) {
        return "The topic setting %.255s has more than %d characters"
            .formatted(entry.getKey(), MAX_VALUE_CHARACTERS);
      }
      if (setting == null) {
        return "The topic setting %.255s=%s is not supported".formatted(entry.getKey(), value);
      }
      if (!setting.syntax.check.test(value)) {
        return "The topic setting %s=%s is not supported; expected %s"
            .formatted(setting.key, value, setting.syntax.description);
      }
    }
    return null;
  }

  /** Also refuses the settings that a cluster at {@code formatVersion} cannot store. */
  public static @Nullable String findError(Map<String, String> settings, int formatVersion) {
    String error = findError(settings);
    return error == null && formatVersion < MIN_FORMAT_VERSION && !settings.isEmpty()
        ? "The topic settings %s need format version %d; run 'flotilla upgrade finish'"
            .formatted(settings, MIN_FORMAT_VERSION)
        : error;
  }

  /** Returns whether the setting {@code key} exists, and has {@code value} by default. */
  public static boolean isDefault(String key, String value) {
    TopicSetting setting = SETTINGS_BY_KEY.get(key);
    return setting != null && setting.defaultValue.equalsIgnoreCase(value);
  }

  private static Syntax createRangeSyntax(long minValue, long maxValue) {
    return new Syntax(
        text -> {
          try {
            long value = Long.parseLong(text);
            return value >= minValue && value <= maxValue;
          } catch (NumberFormatException _) {
            return false;
          }
        },
        "an integer from %d to %d".formatted(minValue, maxValue));
  }

  private static Syntax createPatternSyntax(String regex, String description) {
    return new Syntax(
        Pattern.compile(regex, Pattern.CASE_INSENSITIVE).asMatchPredicate(), description);
  }

  private static Syntax createChoiceSyntax(String... choices) {
    return createPatternSyntax(String.join("|", choices), String.join(" or ", choices));
  }

  private static Syntax createListSyntax(String first, String second) {
    return createPatternSyntax(
        "(%1$s|%2$s)( *, *(%1$s|%2$s))?".formatted(first, second),
        "%s, %s or both".formatted(first, second));
  }

  private static Syntax createReplicaListSyntax() {
    return createPatternSyntax("\\*|[0-9:, ]*", "* or a list of PARTITION:BROKER");
  }
}
