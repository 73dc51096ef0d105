package io.flotilla.cluster;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.Topic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The difference between two lists of topics.
 *
 * @param runs two values for each run of the later list: the index of its first topic in the base,
 *     or -1 if it takes the next {@code changedTopics}, and its length
 */
record TopicListDelta(int[] runs, List<Topic> changedTopics) {
  private static final int CHANGED = -1;
  private static final Codec<TopicListDelta> CODEC = Codec.create(TopicListDelta.class);

  static TopicListDelta compute(List<Topic> base, List<Topic> target) {
    Map<UUID, Integer> baseIndexesById = HashMap.newHashMap(base.size());
    for (int index = 0; index < base.size(); index++) {
      baseIndexesById.put(base.get(index).topicId(), index);
    }
    IntArrayList runs = new IntArrayList();
    List<Topic> changedTopics = new ArrayList<>();
    int continuationIndex = Integer.MIN_VALUE;
    for (Topic topic : target) {
      int index = baseIndexesById.getOrDefault(topic.topicId(), CHANGED);
      if (index == CHANGED || !hasEqualContent(base.get(index), topic)) {
        index = CHANGED;
        changedTopics.add(topic);
      }
      if (index == continuationIndex) {
        runs.set(runs.size() - 1, runs.topInt() + 1);
      } else {
        runs.add(index);
        runs.add(1);
      }
      continuationIndex = index == CHANGED ? CHANGED : index + 1;
    }
    return new TopicListDelta(runs.toIntArray(), changedTopics);
  }

  static TopicListDelta decode(byte[] bytes) {
    return CODEC.decode(Deflation.decompressBytes(bytes));
  }

  byte[] encode() {
    return Deflation.compressBytes(CODEC.encode(this));
  }

  /** Returns the later list, which shares the unchanged topics with {@code base}. */
  List<Topic> applyTo(List<Topic> base) {
    List<Topic> topics = new ArrayList<>();
    Iterator<Topic> changed = changedTopics.iterator();
    for (int run = 0; run < runs.length; run += 2) {
      for (int offset = 0; offset < runs[run + 1]; offset++) {
        topics.add(runs[run] == CHANGED ? changed.next() : base.get(runs[run] + offset));
      }
    }
    return List.copyOf(topics);
  }

  private static boolean hasEqualContent(Topic first, Topic second) {
    return Arrays.equals(first.partitionIds(), second.partitionIds())
        && first.withPartitionIds(second.partitionIds()).equals(second);
  }
}
