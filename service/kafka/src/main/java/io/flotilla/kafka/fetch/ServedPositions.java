package io.flotilla.kafka.fetch;

import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The topics from which the positions of a connection stem, if its client sends neither topic IDs
 * nor leader epochs. Such a client would continue at its position in a new topic of the same name.
 * That skips records only in a mirrored one: a created topic begins with a gap, and a restored one
 * has its predecessor's records.
 */
final class ServedPositions {
  /** Further partitions are not tracked. */
  private static final int MAX_PARTITION_COUNT = 1024;

  private record Key(String topicName, int partitionIndex) {}

  /** The client's next position is between these offsets, inclusive, unless it seeks. */
  private record Range(UUID topicId, @Nullable UUID sourceId, long fetchOffset, long endOffset) {}

  private final Map<Key, Range> ranges = new HashMap<>();

  void recordResult(FetchSession.Partition partition, long endOffset) {
    if (!partition.knownByNameOnly()) {
      return;
    }
    var key = new Key(partition.topic().name(), partition.index());
    if (ranges.size() < MAX_PARTITION_COUNT || ranges.containsKey(key)) {
      Topic topic = partition.topic();
      UUID sourceId = topic.isMirrored() ? findSourceId(topic) : null;
      ranges.put(key, new Range(topic.topicId(), sourceId, partition.initialOffset(), endOffset));
    }
  }

  /**
   * Returns true if {@code offset} is a position in a predecessor of the mirrored {@code topic},
   * other than an earlier copy of the same source. It does so once or, if the client {@code
   * dropsErrors}, until the position changes.
   */
  boolean tryInvalidatePosition(Topic topic, int partitionIndex, long offset, boolean dropsErrors) {
    UUID sourceId = findSourceId(topic);
    if (sourceId == null) {
      return false;
    }
    var key = new Key(topic.name(), partitionIndex);
    Range range = ranges.get(key);
    if (range == null || range.topicId.equals(topic.topicId()) || sourceId.equals(range.sourceId)) {
      return false;
    }
    ranges.remove(key);
    boolean outdated = offset > 0 && offset >= range.fetchOffset && offset <= range.endOffset;
    if (outdated && dropsErrors) {
      ranges.put(key, new Range(range.topicId, range.sourceId, offset, offset));
    }
    return outdated;
  }

  /** Returns null unless a mirror has created {@code topic}. */
  private static @Nullable UUID findSourceId(Topic topic) {
    TopicImport state = topic.importState();
    return state != null && state.mirrored() ? state.importId() : null;
  }
}
