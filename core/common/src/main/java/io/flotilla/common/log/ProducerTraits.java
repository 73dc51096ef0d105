package io.flotilla.common.log;

/**
 * What the connection of an idempotent producer shows about one of its batches.
 *
 * @param uniqueSequences the client gives no other records these sequences in this producer epoch
 * @param fixedBatches a batch that the client renumbers for a new epoch keeps all its records
 * @param atLeastOnce the client begins an epoch only after a failure, for which its application
 *     sends acknowledged records again
 * @param oldestUnacknowledged the client will send no earlier batch to the partition
 */
public record ProducerTraits(
    boolean uniqueSequences,
    boolean fixedBatches,
    boolean atLeastOnce,
    boolean oldestUnacknowledged) {
  /** From this version on, they are forwarded, and a producer without state can be resumed. */
  public static final int FORMAT_VERSION = 5;

  public static final ProducerTraits NONE = new ProducerTraits(false, false, false, false);

  public ProducerTraits markOldestUnacknowledged() {
    return new ProducerTraits(uniqueSequences, fixedBatches, atLeastOnce, true);
  }
}
