package io.flotilla.catalog.state;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The transitions of a {@link TopicImport}: unpublished, published and read-only, then resumed or
 * promoted.
 */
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

  /** Returns whether the topic has read-only partitions from a restore. */
  public static boolean isRestored(Topic topic) {
    TopicImport state = topic.importState();
    return state != null && !state.mirrored();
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
    return state == null || state.published()
        ? topic
        : topic.withImportState(
            new TopicImport(state.importId(), /* published= */ true, state.partitionIds()));
  }

  static Topic beginMirror(Topic topic) {
    TopicImport state = requireNonNull(topic.importState());
    return withMirroredIds(topic, state.partitionIds());
  }

  /** Until a mirrored topic is promoted, its new partitions take imports too. */
  static Topic extendTopic(Topic topic, int[] partitionIds) {
    Topic extended = topic.withPartitionIds(partitionIds);
    if (!topic.isMirrored()) {
      return extended;
    }
    List<Integer> importingIds =
        new ArrayList<>(requireNonNull(topic.importState()).partitionIds());
    Arrays.stream(partitionIds).skip(topic.partitionIds().length).forEach(importingIds::add);
    return withMirroredIds(extended, List.copyOf(importingIds));
  }

  private static Topic withMirroredIds(Topic topic, List<Integer> importingIds) {
    UUID importId = requireNonNull(topic.importState()).importId();
    return topic.withImportState(
        new TopicImport(importId, /* published= */ true, importingIds, /* mirrored= */ true));
  }

  static Topic endImports(Topic topic, List<Integer> partitionIds) {
    TopicImport state = topic.importState();
    if (state == null) {
      return topic;
    }
    Set<Integer> endedIds = Set.copyOf(partitionIds);
    List<Integer> remainingIds =
        state.partitionIds().stream().filter(id -> !endedIds.contains(id)).toList();
    if (state.mirrored()) {
      return withMirroredIds(topic, remainingIds);
    }
    return topic.withImportState(
        remainingIds.isEmpty()
            ? null
            : new TopicImport(state.importId(), state.published(), remainingIds));
  }
}
