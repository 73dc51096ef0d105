package io.flotilla.common.log;

import java.util.UUID;

/**
 * A topic.
 *
 * @param partitionIds the cluster-wide partition ID of each partition index
 */
public record Topic(String name, UUID topicId, int[] partitionIds, Retention retention) {
  /** Creates a topic with unlimited retention. */
  public Topic(String name, UUID topicId, int[] partitionIds) {
    this(name, topicId, partitionIds, Retention.FOREVER);
  }
}
