package io.flotilla.common.consumer;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer group's committed offsets are behind, in one partition or in a whole topic.
 *
 * @param partition null for a whole topic, like the two offsets
 * @param lag the offsets from the committed one, or the start if that is later, to the end; null if
 *     a partition's leader did not answer
 */
public record ConsumerLag(
    String group,
    String topic,
    @Nullable Integer partition,
    @Nullable Long committedOffset,
    @Nullable Long endOffset,
    @Nullable Long lag) {
  /** The most sums that one response has. */
  public static final int MAX_TOPIC_ROW_COUNT = 10_000;

  /** Unknown lags come first. */
  public static final Comparator<ConsumerLag> LARGEST_FIRST =
      Comparator.comparingLong((ConsumerLag row) -> row.lag == null ? Long.MAX_VALUE : row.lag)
          .reversed()
          .thenComparing(ConsumerLag::group)
          .thenComparing(ConsumerLag::topic);
}
