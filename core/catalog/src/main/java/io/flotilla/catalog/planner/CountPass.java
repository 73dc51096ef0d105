package io.flotilla.catalog.planner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Evens out the number of items of each group, in total and by topic, with only the moves that this
 * requires. It chooses them so that load and size even out too.
 */
final class CountPass {
  /** Under load, the relative deviation from a target count that costs nothing. */
  private static final double COUNT_TOLERANCE = 0.1;

  /** A group of idle items needs more of them for its share of the load. */
  private static final int SURPLUS_TOLERANCE_FACTOR = 4;

  /** The ratio to its even count that a topic may have in a group, before rounding up. */
  private static final double TOPIC_TOLERANCE = 1.25;

  private final Assignment assignment;
  private final Dimension load;
  private final Dimension size;
  private final List<IntList> itemsByGroup;
  private final int[] targetCounts;

  CountPass(Assignment assignment, Dimension load, Dimension size) {
    this.assignment = assignment;
    this.load = load;
    this.size = size;
    itemsByGroup = assignment.listItemsByGroup();
    targetCounts = computeTargetCounts();
  }

  /** A group with a hot or large item gets only as many as fit beside it. */
  private int[] computeTargetCounts() {
    int groupCount = assignment.getGroupCount();
    int[] capacities =
        itemsByGroup.stream()
            .mapToInt(items -> Math.min(load.computeCapacity(items), size.computeCapacity(items)))
            .toArray();
    int[] counts = new int[groupCount];
    List<Integer> groups = new ArrayList<>(IntStream.range(0, groupCount).boxed().toList());
    groups.sort(Comparator.comparingInt(group -> -capacities[group]));
    int remainingCount = assignment.getItemCount();
    while (groups.size() > 1
        && capacities[groups.getLast()] < (double) remainingCount / groups.size()) {
      int group = groups.removeLast();
      counts[group] = capacities[group];
      remainingCount -= counts[group];
    }
    groups.sort(
        Comparator.<Integer>comparingInt(group -> -assignment.getGroupSize(group))
            .thenComparingInt(group -> group));
    for (int rank = 0; rank < groups.size(); rank++) {
      counts[groups.get(rank)] =
          remainingCount / groups.size() + (rank < remainingCount % groups.size() ? 1 : 0);
    }
    return counts;
  }

  /** Returns whether a group has far more items than fit beside its hot one. */
  boolean hasOverfullGroup() {
    return IntStream.range(0, targetCounts.length)
        .anyMatch(group -> assignment.getGroupSize(group) > 2 * targetCounts[group]);
  }

  /** Returns 0 if the counts are even enough. The assignment must be complete. */
  double computeCost() {
    double meanCount = Math.max(1, (double) assignment.getItemCount() / targetCounts.length);
    int tolerance = (int) (COUNT_TOLERANCE * load.getMean() * meanCount);
    double[] loads = load.computeTotals(assignment);
    // The capacity beside a hot item varies with the noise of its load.
    int highestTargetCount = Arrays.stream(targetCounts).max().orElseThrow();
    double cost = 0;
    double topicCost = 0;
    for (int group = 0; group < targetCounts.length; group++) {
      int groupSize = assignment.getGroupSize(group);
      // A group that has its share of the load needs no further items.
      int deficit =
          loads[group] * PartitionBalancer.LOAD_TOLERANCE < 1 ? targetCounts[group] - groupSize : 0;
      int deviation =
          Math.max(
              groupSize - highestTargetCount - SURPLUS_TOLERANCE_FACTOR * tolerance,
              deficit - tolerance);
      cost += Math.pow(Math.max(0, deviation) / meanCount, 2);
      for (int item : itemsByGroup.get(group)) {
        int topic = assignment.getTopic(item);
        int count = assignment.countItemsOfTopic(topic, group);
        double evenCount =
            assignment.computeEvenCount(topic, Math.max(highestTargetCount, groupSize));
        double maxCount = Math.ceil(TOPIC_TOLERANCE * evenCount) + Math.min(1, tolerance);
        topicCost += Math.max(0, count - maxCount) / count / meanCount;
      }
    }
    // The exchanges for an even load leave a few items in excess.
    return cost + Math.max(0, topicCost - COUNT_TOLERANCE * load.getMean());
  }

  void evenOutCounts() {
    for (int group = 0; group < targetCounts.length; group++) {
      evictItems(group);
    }
    assignEvictedItems();
  }

  private double getWeight(int item) {
    return load.getShare(item) + size.getShare(item);
  }

  private void sortHeaviestFirst(IntList items) {
    items.sort((a, b) -> Double.compare(getWeight(b), getWeight(a)));
  }

  /**
   * Unassigns the items of each topic beyond its even count, rounded up, and further ones, at most
   * one for each topic, down to the target count. Their weights add up to about the excess weight.
   */
  private void evictItems(int group) {
    IntList items = itemsByGroup.get(group);
    int requiredCount = 0;
    IntSet topics = new IntOpenHashSet();
    for (int item : items) {
      if (topics.add(assignment.getTopic(item))) {
        requiredCount += Math.max(0, (int) computeTopicSurplus(item, group));
      }
    }
    int remainingCount = Math.max(requiredCount, items.size() - targetCounts[group]);
    if (remainingCount == 0) {
      return;
    }
    int optionalCount = remainingCount - requiredCount;
    sortHeaviestFirst(items);
    double[] tailWeights = new double[items.size() + 1];
    for (int i = items.size() - 1; i >= 0; i--) {
      tailWeights[i] = tailWeights[i + 1] + getWeight(items.getInt(i));
    }
    double excess =
        tailWeights[0] - Math.max(load.getMean() + size.getMean(), getWeight(items.getInt(0)));
    // First the heaviest items that fit into the excess, and then the lightest ones.
    for (int step = 0; step < 2 * items.size() && remainingCount > 0; step++) {
      boolean descending = step < items.size();
      int item = items.getInt(descending ? step : 2 * items.size() - 1 - step);
      double surplus = computeTopicSurplus(item, group);
      // The evictions that follow weigh at least as much as that many of the lightest items.
      double reserved = tailWeights[items.size() - remainingCount + 1];
      if (assignment.getGroup(item) == group
          && (surplus >= 1 || (surplus > 0 && optionalCount > 0))
          && (!descending || getWeight(item) + reserved <= excess)) {
        assignment.setGroup(item, Assignment.UNASSIGNED);
        excess -= getWeight(item);
        remainingCount--;
        optionalCount -= surplus >= 1 ? 0 : 1;
      }
    }
  }

  /** Returns by how many items the topic of {@code item} exceeds its even count in the group. */
  private double computeTopicSurplus(int item, int group) {
    int topic = assignment.getTopic(item);
    return assignment.countItemsOfTopic(topic, group)
        - assignment.computeEvenCount(topic, targetCounts[group]);
  }

  /**
   * Gives each unassigned item, heaviest first, to the lightest group that has a vacancy and too
   * few items of its topic.
   */
  private void assignEvictedItems() {
    double[] weights = new double[targetCounts.length];
    IntList evicted = new IntArrayList();
    for (int item = 0; item < assignment.getItemCount(); item++) {
      if (assignment.getGroup(item) == Assignment.UNASSIGNED) {
        evicted.add(item);
      } else {
        weights[assignment.getGroup(item)] += getWeight(item);
      }
    }
    sortHeaviestFirst(evicted);
    TreeSet<Integer> receivers =
        new TreeSet<>(
            Comparator.<Integer>comparingDouble(group -> weights[group])
                .thenComparingInt(group -> -countVacancies(group))
                .thenComparingInt(group -> group));
    IntStream.range(0, targetCounts.length)
        .filter(group -> countVacancies(group) > 0)
        .forEach(receivers::add);
    for (int item : evicted) {
      int group = chooseReceiver(receivers, item);
      receivers.remove(group);
      assignment.setGroup(item, group);
      weights[group] += getWeight(item);
      if (countVacancies(group) > 0) {
        receivers.add(group);
      }
    }
  }

  private int chooseReceiver(Set<Integer> receivers, int item) {
    for (int group : receivers) {
      if (computeTopicSurplus(item, group) < 0) {
        return group;
      }
    }
    return Collections.min(
        receivers, Comparator.comparingDouble(group -> computeTopicSurplus(item, group)));
  }

  private int countVacancies(int group) {
    return targetCounts[group] - assignment.getGroupSize(group);
  }
}
