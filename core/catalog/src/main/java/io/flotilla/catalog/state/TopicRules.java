package io.flotilla.catalog.state;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Retention;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The limits on topic names, partition counts and retention. */
public final class TopicRules {
  public static final int MAX_CLUSTER_PARTITIONS = 500_000;

  private static final int MAX_NAME_LENGTH = 249;

  /** A regular expression or a stream takes 100 ms of the node thread for 5,000 long names. */
  private static final boolean[] NAME_CHARACTERS = new boolean[128];

  static {
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-"
        .chars()
        .forEach(character -> NAME_CHARACTERS[character] = true);
  }

  private static final int MAX_QUOTED_CHARACTERS = 260;

  private static final int UNCOUNTED_NAME_CHARACTERS = 32;

  private TopicRules() {}

  /** Returns why {@code definition} cannot have its name, or null. */
  public static @Nullable String findNameError(CatalogCommand.TopicDefinition definition) {
    String name = definition.name();
    if (name.equals(OffsetsTopic.NAME)
        && (definition.partitionCount() != OffsetsTopic.PARTITION_COUNT
            || !definition.retention().equals(Retention.FOREVER)
            || !definition.settings().isEmpty())) {
      return OffsetsTopic.READ_ONLY_MESSAGE;
    }
    if (isValidName(name)) {
      return null;
    }
    return ("Invalid topic name '%s': use 1 to 249 ASCII letters, digits, '.', '_' and '-',"
            + " other than '.' and '..'")
        .formatted(name.substring(0, Math.min(name.length(), MAX_QUOTED_CHARACTERS)));
  }

  /** Kafka's rule, which stock clients also enforce. */
  private static boolean isValidName(String name) {
    if (name.length() > MAX_NAME_LENGTH || List.of("", ".", "..").contains(name)) {
      return false;
    }
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character >= NAME_CHARACTERS.length || !NAME_CHARACTERS[character]) {
        return false;
      }
    }
    return true;
  }

  /** Returns why a cluster with {@code existingCount} partitions cannot add these, or null. */
  public static @Nullable String findCountError(long partitionCount, int existingCount) {
    if (partitionCount < 1) {
      return "The partition count must be at least 1: partitions=" + partitionCount;
    }
    if (partitionCount + existingCount > MAX_CLUSTER_PARTITIONS) {
      return "Too many partitions for one cluster: partitions=%d existing=%d limit=%d"
          .formatted(partitionCount, existingCount, MAX_CLUSTER_PARTITIONS);
    }
    return null;
  }

  /** Returns why a limit is invalid, or null. Null limits are not checked. */
  public static @Nullable String findRetentionError(
      @Nullable Long retentionMs, @Nullable Long retentionBytes) {
    return (retentionMs != null && retentionMs < Retention.UNLIMITED)
            || (retentionBytes != null && retentionBytes < Retention.UNLIMITED)
        ? "A retention limit must be at least 0, or -1 for unlimited: retention_ms=%d retention_bytes=%d"
            .formatted(retentionMs, retentionBytes)
        : null;
  }

  /**
   * Returns the encoded size of a topic's name and settings, without the start of the name, which
   * the cost of a partition includes.
   */
  public static long countTextBytes(String name, Map<String, String> settings) {
    long sizeBytes = Math.max(0, name.length() - UNCOUNTED_NAME_CHARACTERS);
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      sizeBytes += 2 * Integer.BYTES + setting.getKey().length() + setting.getValue().length();
    }
    return sizeBytes;
  }
}
