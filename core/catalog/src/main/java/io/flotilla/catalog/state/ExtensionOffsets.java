package io.flotilla.catalog.state;

import io.flotilla.common.log.Topic;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The first offsets of the partitions that are added to restored or promoted topics. The source can
 * have had such partitions, so they begin above the gaps of the imported ones.
 */
final class ExtensionOffsets {
  /** The partition indexes from {@code importedCount} on begin at {@code firstOffset}. */
  record Entry(int importedCount, long firstOffset) {}

  /** Has only positive offsets. */
  private final Map<UUID, Entry> entriesByTopicId;

  ExtensionOffsets(Map<UUID, Entry> entriesByTopicId) {
    this.entriesByTopicId = new TreeMap<>(entriesByTopicId);
  }

  Map<UUID, Entry> copyEntries() {
    return new TreeMap<>(entriesByTopicId);
  }

  boolean containsTopic(Topic topic) {
    return entriesByTopicId.containsKey(topic.topicId());
  }

  /** All present partitions of {@code topic} are imported. */
  void raiseFirstOffset(Topic topic, long minOffset) {
    Entry previous = entriesByTopicId.get(topic.topicId());
    long firstOffset = Math.max(minOffset, previous == null ? 0 : previous.firstOffset());
    if (firstOffset > 0) {
      entriesByTopicId.put(topic.topicId(), new Entry(topic.partitionIds().length, firstOffset));
    }
  }

  void removeTopic(Topic topic) {
    entriesByTopicId.remove(topic.topicId());
  }

  /**
   * Returns the first offsets by partition ID. A mirror adds partitions until its promotion ends.
   */
  Map<Integer, Long> computeFirstOffsets(List<Topic> topics) {
    Map<Integer, Long> offsetsById = new TreeMap<>();
    for (Topic topic : topics) {
      Entry entry = entriesByTopicId.get(topic.topicId());
      if (entry != null && !topic.isMirrored()) {
        Arrays.stream(topic.partitionIds())
            .skip(entry.importedCount())
            .forEach(id -> offsetsById.put(id, entry.firstOffset()));
      }
    }
    return offsetsById;
  }
}
