package io.flotilla.catalog.state;

import io.flotilla.common.log.Topic;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The names of the latest deleted topics, and the offsets that they have used. A new topic of such
 * a name begins above those, so that no position in its predecessor skips one of its records.
 */
final class DeletedNames {
  /** The oldest is first. */
  private final SequencedSet<String> names;

  /** Has only positive offsets. */
  private final Map<String, Long> endOffsetsByName;

  DeletedNames(List<String> names, Map<String, Long> endOffsetsByName) {
    this.names = new LinkedHashSet<>(names);
    this.endOffsetsByName = new TreeMap<>(endOffsetsByName);
  }

  List<String> listNames() {
    return List.copyOf(names);
  }

  Map<String, Long> copyEndOffsets() {
    return new TreeMap<>(endOffsetsByName);
  }

  boolean containsName(String name) {
    return names.contains(name);
  }

  long getEndOffset(String name) {
    return endOffsetsByName.getOrDefault(name, 0L);
  }

  void addName(String name) {
    names.addLast(name);
  }

  void removeOldestNames(int maxCount) {
    while (names.size() > maxCount) {
      endOffsetsByName.remove(names.removeFirst());
    }
  }

  /** {@code endOffsetsById} can have some partitions of the deleted {@code topic}. */
  void recordEndOffsets(Topic topic, Map<Integer, Long> endOffsetsById) {
    long endOffset =
        Arrays.stream(topic.partitionIds())
            .mapToLong(id -> endOffsetsById.getOrDefault(id, 0L))
            .reduce(0, Math::max);
    if (endOffset > 0 && names.contains(topic.name())) {
      endOffsetsByName.merge(topic.name(), endOffset, Math::max);
    }
  }

  /**
   * Returns by partition ID the predecessors' end offset for the topics that match {@code filter}.
   */
  Map<Integer, Long> computeEndOffsets(
      Function<String, @Nullable Topic> findTopic, Predicate<Topic> filter) {
    Map<Integer, Long> offsetsById = new TreeMap<>();
    endOffsetsByName.forEach(
        (name, endOffset) -> {
          Topic topic = findTopic.apply(name);
          if (topic != null && filter.test(topic)) {
            Arrays.stream(topic.partitionIds()).forEach(id -> offsetsById.put(id, endOffset));
          }
        });
    return offsetsById;
  }
}
