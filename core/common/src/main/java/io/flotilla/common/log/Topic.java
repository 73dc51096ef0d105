package io.flotilla.common.log;

import io.flotilla.schema.Since;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A topic.
 *
 * @param partitionIds the cluster-wide partition ID of each partition index
 * @param importState null if all partitions take appends
 */
public record Topic(
    String name,
    UUID topicId,
    int[] partitionIds,
    Retention retention,
    @Since(4) @Nullable TopicImport importState) {
  public Topic(String name, UUID topicId, int[] partitionIds, Retention retention) {
    this(name, topicId, partitionIds, retention, null);
  }

  /** Creates a topic with unlimited retention. */
  public Topic(String name, UUID topicId, int[] partitionIds) {
    this(name, topicId, partitionIds, Retention.FOREVER);
  }

  /** Returns whether clients see the topic. */
  public boolean isPublished() {
    return importState == null || importState.published();
  }

  public Topic withRetention(Retention newRetention) {
    return new Topic(name, topicId, partitionIds, newRetention, importState);
  }

  public Topic withImportState(@Nullable TopicImport newImportState) {
    return new Topic(name, topicId, partitionIds, retention, newImportState);
  }
}
