package io.flotilla.kafka.batch;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What the settings of a topic demand of a produced batch.
 *
 * @param minTimestamp the lowest accepted timestamp of a record that has one
 */
public record BatchRules(
    int maxBatchBytes, boolean keysRequired, long minTimestamp, long maxTimestamp) {
  public static final BatchRules DEFAULT =
      new BatchRules(RecordBatches.MAX_BATCH_BYTES, false, Long.MIN_VALUE, Long.MAX_VALUE);

  private static final long NO_TIMESTAMP = -1;

  /** Returns the rules at the present wall clock. */
  public static BatchRules create(@Nullable Topic topic) {
    if (topic == null || topic.settings().isEmpty()) {
      return DEFAULT;
    }
    long nowMillis = System.currentTimeMillis();
    long maxDifferenceMillis =
        getLimit(topic, TopicSetting.MESSAGE_TIMESTAMP_DIFFERENCE_MAX_MS, Long.MAX_VALUE);
    long maxBeforeMillis =
        getLimit(topic, TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS, maxDifferenceMillis);
    long maxAfterMillis =
        getLimit(topic, TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS, maxDifferenceMillis);
    return new BatchRules(
        (int) getLimit(topic, TopicSetting.MAX_MESSAGE_BYTES, RecordBatches.MAX_BATCH_BYTES),
        topic.isCompacted(),
        nowMillis - maxBeforeMillis,
        nowMillis + Math.min(maxAfterMillis, Long.MAX_VALUE - nowMillis));
  }

  private static long getLimit(Topic topic, TopicSetting setting, long defaultValue) {
    String value = topic.settings().get(setting.getKey());
    return value == null ? defaultValue : Long.parseLong(value);
  }

  void checkRecord(int recordIndex, boolean hasKey, long timestamp) throws InvalidBatchException {
    if (keysRequired && !hasKey) {
      throw new InvalidBatchException(
          "A compacted topic takes no record without a key: recordIndex=" + recordIndex);
    }
    if ((timestamp < minTimestamp && timestamp != NO_TIMESTAMP) || timestamp > maxTimestamp) {
      throw new InvalidBatchException(
          Errors.INVALID_TIMESTAMP,
          "timestamp=%d of recordIndex=%d is outside the topic's range of %d to %d"
              .formatted(timestamp, recordIndex, minTimestamp, maxTimestamp));
    }
  }
}
