package io.flotilla.kafka.api;

import io.flotilla.common.log.LogError;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;

/**
 * Replaces the errors for a sequence gap that no retry closes, such as that in a recreated topic.
 * OUT_OF_ORDER_SEQUENCE_NUMBER stops a librdkafka producer for all its topics. UNKNOWN_PRODUCER_ID
 * makes it send the batch again in a new epoch, but stops it too if that batch has failed before.
 */
final class LibrdkafkaGapErrors {
  /** In further topics, every batch counts as one that has failed before. */
  private static final int MAX_TOPIC_COUNT = 64;

  /** By topic name, the partition indexes whose latest response was an acknowledgment. */
  private final Map<String, BitSet> acknowledgedIndexes = new HashMap<>();

  /** Takes the appends of a connection in the order of their responses. */
  void checkAppend(PartitionAppend append) {
    BitSet indexes = acknowledgedIndexes.get(append.topicName);
    if (!append.hasError()) {
      if (indexes != null || acknowledgedIndexes.size() < MAX_TOPIC_COUNT) {
        acknowledgedIndexes
            .computeIfAbsent(append.topicName, _ -> new BitSet())
            .set(append.partitionIndex);
      }
      return;
    }
    boolean gap = append.outcome == LogError.SEQUENCE_GAP;
    if (indexes != null && append.partitionIndex >= 0 && indexes.get(append.partitionIndex)) {
      indexes.clear(append.partitionIndex);
      if (gap) {
        append.error = Errors.UNKNOWN_PRODUCER_ID;
      }
    } else if (gap && append.error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      // The client fails this batch, and continues in a new epoch.
      append.error = Errors.UNKNOWN_SERVER_ERROR;
    }
  }
}
