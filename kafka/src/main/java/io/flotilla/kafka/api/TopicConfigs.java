package io.flotilla.kafka.api;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.jspecify.annotations.Nullable;

/** The Kafka topic settings. All but the retention limits describe how every topic behaves. */
final class TopicConfigs {
  static final Map<String, String> FIXED_VALUES =
      Map.of(
          "cleanup.policy", "delete",
          "compression.type", "producer",
          "flush.messages", "1",
          "max.message.bytes", String.valueOf(RecordBatches.MAX_BATCH_BYTES),
          "message.timestamp.type", "CreateTime",
          "unclean.leader.election.enable", "false");

  /** An append is acknowledged by a majority, which is at least two of three replicas. */
  private static final String MIN_IN_SYNC_REPLICAS = "min.insync.replicas";

  static final String RETENTION_MS = "retention.ms";
  static final String RETENTION_BYTES = "retention.bytes";
  private static final Pattern LIMIT = Pattern.compile("-1|\\d{1,18}|" + Long.MAX_VALUE);

  private TopicConfigs() {}

  /** No setting of {@code topic} may have a refusal reason. */
  static Retention parseRetention(CreatableTopic topic) {
    return new Retention(parseLimit(topic, RETENTION_MS), parseLimit(topic, RETENTION_BYTES));
  }

  private static long parseLimit(CreatableTopic topic, String name) {
    CreatableTopicConfig config = topic.configs().find(name);
    return parseLimit(config == null ? null : config.value());
  }

  /** {@code value} has no refusal reason, or is null for the default. */
  static long parseLimit(@Nullable String value) {
    return value == null ? Retention.UNLIMITED : Long.parseLong(value.strip());
  }

  static boolean isLimit(String name) {
    return name.equals(RETENTION_MS) || name.equals(RETENTION_BYTES);
  }

  /** Returns why a topic cannot have the setting, or null if it can. */
  static @Nullable String findRefusalReason(String name, @Nullable String value) {
    if (isLimit(name)) {
      return value != null && LIMIT.matcher(value.strip()).matches()
          ? null
          : "The topic setting %s=%s is invalid; expected -1 or an integer of at least 0"
              .formatted(name, value);
    }
    String fixedValue = FIXED_VALUES.get(name);
    List<String> acceptedValues =
        name.equals(MIN_IN_SYNC_REPLICAS)
            ? List.of("1", "2")
            : fixedValue == null ? List.of() : List.of(fixedValue);
    if (value != null && acceptedValues.stream().anyMatch(value.strip()::equalsIgnoreCase)) {
      return null;
    }
    String setting = name + "=" + value;
    return acceptedValues.isEmpty()
        ? "The topic setting %s is not supported".formatted(setting)
        : "The topic setting %s is not supported; expected %s"
            .formatted(setting, String.join(" or ", acceptedValues));
  }
}
