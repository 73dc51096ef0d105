package io.flotilla.kafka.api;

import io.flotilla.common.log.RecordBatches;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The Kafka topic settings that describe how every topic behaves. None can be changed. */
final class TopicConfigs {
  static final Map<String, String> FIXED_VALUES =
      Map.of(
          "cleanup.policy", "delete",
          "compression.type", "producer",
          "flush.messages", "1",
          "max.message.bytes", String.valueOf(RecordBatches.MAX_BATCH_BYTES),
          "message.timestamp.type", "CreateTime",
          "retention.bytes", "-1",
          "retention.ms", "-1",
          "unclean.leader.election.enable", "false");

  /** An append is acknowledged by a majority, which is at least two of three replicas. */
  private static final String MIN_IN_SYNC_REPLICAS = "min.insync.replicas";

  private TopicConfigs() {}

  /** Returns why a new topic cannot have the setting, or null if it has it anyway. */
  static @Nullable String findRefusalReason(String name, @Nullable String value) {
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
