package io.flotilla.partition;

import io.flotilla.common.log.RecordBatches;

/**
 * Immutable rows of a {@link ProducerTable}.
 *
 * @param highestExpiredId a producer without a row and with a higher ID has never appended
 */
public record ProducerRows(long[] words, long highestExpiredId) {
  static final ProducerRows EMPTY = new ProducerRows(new long[0], RecordBatches.NO_PRODUCER_ID);
}
