package io.flotilla.kafka.admin;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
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

  static final String MIN_IN_SYNC_REPLICAS = "min.insync.replicas";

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
  static @Nullable String findRefusalReason(
      String name, @Nullable String value, int replicationFactor) {
    if (isLimit(name)) {
      return value != null && LIMIT.matcher(value.strip()).matches()
          ? null
          : "The topic setting %s=%s is invalid; expected -1 or an integer of at least 0"
              .formatted(name, value);
    }
    if (name.equals(MIN_IN_SYNC_REPLICAS)) {
      long count = value != null && LIMIT.matcher(value.strip()).matches() ? parseLimit(value) : 0;
      return count >= 1 && count <= getMinInSyncReplicas(replicationFactor)
          ? null
          : "The topic setting %s=%s is not supported; expected 1 to %d, because this cluster has replicationFactor=%d and acknowledges an append on a majority"
              .formatted(name, value, getMinInSyncReplicas(replicationFactor), replicationFactor);
    }
    String fixedValue = FIXED_VALUES.get(name);
    if (value != null && value.strip().equalsIgnoreCase(fixedValue)) {
      return null;
    }
    return "The topic setting %s=%s is not supported%s"
        .formatted(name, value, fixedValue == null ? "" : "; expected " + fixedValue);
  }

  /** Returns how many replicas have stored an append when it is acknowledged. */
  static int getMinInSyncReplicas(int replicationFactor) {
    return replicationFactor / 2 + 1;
  }
}
