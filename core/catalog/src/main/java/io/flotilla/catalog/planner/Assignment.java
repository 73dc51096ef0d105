package io.flotilla.catalog.planner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The group of each item, and the resulting counts. Items, topics and groups are dense indexes. */
final class Assignment {
  static final int UNASSIGNED = -1;

  private final int[] groups;
  private final int[] topics;
  private final int[] topicSizes;
  private final int[] groupSizes;
  private final Long2IntOpenHashMap countsByTopicAndGroup;

  Assignment(int[] initialGroups, int[] topics, int groupCount) {
    this.topics = topics;
    groups = new int[topics.length];
    topicSizes = new int[Arrays.stream(topics).max().orElse(0) + 1];
    groupSizes = new int[groupCount];
    countsByTopicAndGroup = new Long2IntOpenHashMap();
    Arrays.fill(groups, UNASSIGNED);
    for (int item = 0; item < groups.length; item++) {
      topicSizes[topics[item]]++;
      setGroup(item, initialGroups[item]);
    }
  }

  Assignment copyAssignment() {
    return new Assignment(groups, topics, groupSizes.length);
  }

  int getItemCount() {
    return groups.length;
  }

  int getGroupCount() {
    return groupSizes.length;
  }

  int getGroup(int item) {
    return groups[item];
  }

  int getTopic(int item) {
    return topics[item];
  }

  int getGroupSize(int group) {
    return groupSizes[group];
  }

  boolean isComplete() {
    return Arrays.stream(groupSizes).sum() == groups.length;
  }

  void setGroup(int item, int group) {
    addToCounts(item, -1);
    groups[item] = group;
    addToCounts(item, 1);
  }

  private void addToCounts(int item, int delta) {
    int group = groups[item];
    if (group != UNASSIGNED) {
      groupSizes[group] += delta;
      countsByTopicAndGroup.addTo(getKey(topics[item], group), delta);
    }
  }

  int countItemsOfTopic(int topic, int group) {
    return countsByTopicAndGroup.get(getKey(topic, group));
  }

  /** Returns the items of {@code topic} in a group of {@code groupSize} if all are mixed evenly. */
  double computeEvenCount(int topic, int groupSize) {
    return (double) topicSizes[topic] * groupSize / groups.length;
  }

  List<IntList> listItemsByGroup() {
    List<IntList> byGroup =
        Stream.<IntList>generate(IntArrayList::new).limit(groupSizes.length).toList();
    for (int item = 0; item < groups.length; item++) {
      if (groups[item] != UNASSIGNED) {
        byGroup.get(groups[item]).add(item);
      }
    }
    return byGroup;
  }

  private long getKey(int topic, int group) {
    return (long) topic * groupSizes.length + group;
  }
}
