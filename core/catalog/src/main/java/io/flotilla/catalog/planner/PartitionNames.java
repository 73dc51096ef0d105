package io.flotilla.catalog.planner;

import io.flotilla.common.log.Topic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Translates partition IDs into the form {@code TOPIC:INDEX}. */
public final class PartitionNames {
  private PartitionNames() {}

  public static String formatName(Topic topic, int index) {
    return topic.name() + ":" + index;
  }

  /** Returns the names of the matching partitions by ID, in the order of topics and indexes. */
  public static Map<Integer, String> findNames(List<Topic> topics, IntPredicate matchesId) {
    Map<Integer, String> names = new LinkedHashMap<>();
    for (Topic topic : topics) {
      int[] partitionIds = topic.partitionIds();
      for (int index = 0; index < partitionIds.length; index++) {
        if (matchesId.test(partitionIds[index])) {
          names.put(partitionIds[index], formatName(topic, index));
        }
      }
    }
    return names;
  }
}
