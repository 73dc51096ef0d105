package io.flotilla.catalog.state;

import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** The transitions of a {@link TopicImport}: unpublished, published and read-only, then resumed. */
public final class TopicImports {
  private TopicImports() {}

  /** Returns the importing partitions of those {@code topics} that match {@code filter}. */
  public static IntSet collectPartitionIds(List<Topic> topics, Predicate<Topic> filter) {
    IntSet partitionIds = new IntOpenHashSet();
    for (Topic topic : topics) {
      TopicImport state = topic.importState();
      if (state != null && filter.test(topic)) {
        partitionIds.addAll(state.partitionIds());
      }
    }
    return partitionIds;
  }

  static Topic beginImport(Topic topic, UUID importId) {
    return topic.withImportState(
        new TopicImport(
            importId,
            /* published= */ false,
            Arrays.stream(topic.partitionIds()).boxed().toList()));
  }

  static Topic publishTopic(Topic topic) {
    TopicImport state = topic.importState();
    return state == null
        ? topic
        : topic.withImportState(
            new TopicImport(state.importId(), /* published= */ true, state.partitionIds()));
  }

  static Topic endImports(Topic topic, List<Integer> partitionIds) {
    TopicImport state = topic.importState();
    if (state == null) {
      return topic;
    }
    Set<Integer> endedIds = Set.copyOf(partitionIds);
    List<Integer> remainingIds =
        state.partitionIds().stream().filter(id -> !endedIds.contains(id)).toList();
    return topic.withImportState(
        remainingIds.isEmpty()
            ? null
            : new TopicImport(state.importId(), state.published(), remainingIds));
  }
}
