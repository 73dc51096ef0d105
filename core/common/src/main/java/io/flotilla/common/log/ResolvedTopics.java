package io.flotilla.common.log;

import java.util.Map;
import java.util.Set;

/**
 * The result of {@link TopicService#resolveNames}.
 *
 * @param topics by name; none had a successor of the same name when the call began
 * @param complete whether the catalog confirmed that no other topic or partition existed then
 * @param confirmedPartitionIds the partitions whose owners have answered instead of the catalog
 */
public record ResolvedTopics(
    Map<String, Topic> topics, boolean complete, Set<Integer> confirmedPartitionIds) {
  public ResolvedTopics(Map<String, Topic> topics, boolean complete) {
    this(topics, complete, Set.of());
  }
}
