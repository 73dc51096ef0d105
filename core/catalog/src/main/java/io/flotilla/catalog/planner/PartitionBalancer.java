package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.Plan;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns partitions to groups so that counts, sizes and loads are even, with few moves.
 *
 * <p>The first pass makes only the moves that even counts require, and chooses them so that load
 * and size even out too. Further passes exchange partitions while the load or size of a group
 * exceeds {@link #TOLERANCE} times the larger of the mean and its own largest partition. Load has
 * priority over size, and size over count.
 */
public final class PartitionBalancer {
  static final double TOLERANCE = 1.1;

  /** In the comparison of two assignments, the cost of excess load relative to excess count. */
  private static final double LOAD_PRIORITY = 100;

  private static final double SIZE_PRIORITY = 10;

  /** Unless a group is overloaded, a plan must leave less than this fraction of the cost. */
  private static final double MAX_REMAINING_COST = 0.5;

  /** A partition and its present owner. */
  public record Item(int partitionId, int groupId, double load, long sizeBytes) {}

  private final int groupCount;

  /** The group index of each item, or -1 if its group is not a target. */
  private final int[] assignment;

  private final Dimension load;
  private final Dimension size;

  private PartitionBalancer(List<Item> items, List<Integer> groupIds) {
    groupCount = groupIds.size();
    Int2IntMap indexes = new Int2IntOpenHashMap();
    indexes.defaultReturnValue(Dimension.UNASSIGNED);
    groupIds.forEach(groupId -> indexes.put(groupId.intValue(), indexes.size()));
    assignment = items.stream().mapToInt(item -> indexes.get(item.groupId())).toArray();
    load = new Dimension(items.stream().mapToDouble(Item::load).toArray(), groupCount);
    size = new Dimension(items.stream().mapToDouble(Item::sizeBytes).toArray(), groupCount);
  }

  /** Returns the moves after which only {@code groupIds} own {@code items}, evenly. */
  public static List<Plan.PartitionMove> planMoves(List<Item> items, List<Integer> groupIds) {
    PartitionBalancer balancer = new PartitionBalancer(items, groupIds);
    double initialCost = balancer.computeCost();
    boolean overloaded =
        initialCost == Double.POSITIVE_INFINITY
            || balancer.load.computeExcess(balancer.assignment) > 0;
    balancer.evenOutCounts();
    balancer.evenOutLoads();
    balancer.evenOutSizes();
    balancer.evenOutLoads();
    // Counts that a hot partition forces to be uneven would otherwise cause moves on every call.
    if (balancer.computeCost() >= (overloaded ? 1 : MAX_REMAINING_COST) * initialCost) {
      return List.of();
    }
    List<Plan.PartitionMove> moves = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      int destination = groupIds.get(balancer.assignment[i]);
      if (destination != item.groupId()) {
        moves.add(new Plan.PartitionMove(item.partitionId(), destination, item.sizeBytes()));
      }
    }
    return moves;
  }

  private void evenOutLoads() {
    new ExchangePass(assignment, load, size, Double.POSITIVE_INFINITY).exchangeItems();
  }

  /** A group with a hot partition receives nothing here, because it would have to give it back. */
  private void evenOutSizes() {
    new ExchangePass(assignment, size, load, TOLERANCE).exchangeItems();
  }

  private double computeCost() {
    if (Arrays.stream(assignment).anyMatch(group -> group == Dimension.UNASSIGNED)) {
      return Double.POSITIVE_INFINITY;
    }
    double meanCount = Math.max(1, (double) assignment.length / groupCount);
    double cost =
        LOAD_PRIORITY * load.computeExcess(assignment)
            + SIZE_PRIORITY * size.computeExcess(assignment);
    for (List<Integer> members : listItemsByGroup()) {
      cost += Math.pow(members.size() / meanCount - 1, 2);
    }
    return cost;
  }

  private List<List<Integer>> listItemsByGroup() {
    List<List<Integer>> byGroup =
        Stream.<List<Integer>>generate(ArrayList::new).limit(groupCount).toList();
    for (int item = 0; item < assignment.length; item++) {
      if (assignment[item] != Dimension.UNASSIGNED) {
        byGroup.get(assignment[item]).add(item);
      }
    }
    return byGroup;
  }

  private double getWeight(int item) {
    return load.getShare(item) + size.getShare(item);
  }

  private void sortHeaviestFirst(List<Integer> items) {
    items.sort((a, b) -> Double.compare(getWeight(b), getWeight(a)));
  }

  private void evenOutCounts() {
    List<List<Integer>> byGroup = listItemsByGroup();
    List<Integer> fullestFirst =
        IntStream.range(0, groupCount)
            .boxed()
            .sorted(Comparator.comparingInt(group -> -byGroup.get(group).size()))
            .toList();
    int[] vacancies = new int[groupCount];
    for (int rank = 0; rank < groupCount; rank++) {
      int group = fullestFirst.get(rank);
      int targetCount =
          assignment.length / groupCount + (rank < assignment.length % groupCount ? 1 : 0);
      int surplus = byGroup.get(group).size() - targetCount;
      if (surplus > 0) {
        evictItems(byGroup.get(group), surplus);
      } else {
        vacancies[group] = -surplus;
      }
    }
    assignEvictedItems(vacancies);
  }

  /** Unassigns {@code count} items whose weights add up to about the group's excess weight. */
  private void evictItems(List<Integer> items, int count) {
    sortHeaviestFirst(items);
    double[] tailWeights = new double[items.size() + 1];
    for (int i = items.size() - 1; i >= 0; i--) {
      tailWeights[i] = tailWeights[i + 1] + getWeight(items.get(i));
    }
    double excess =
        tailWeights[0] - Math.max(load.getMean() + size.getMean(), getWeight(items.getFirst()));
    int remaining = count;
    for (int i = 0; remaining > 0; i++) {
      int item = items.get(i);
      // The evictions that follow weigh at least as much as that many of the lightest items.
      double reserved = tailWeights[items.size() - remaining + 1];
      if (items.size() - i == remaining || getWeight(item) + reserved <= excess) {
        assignment[item] = Dimension.UNASSIGNED;
        excess -= getWeight(item);
        remaining--;
      }
    }
  }

  /** Gives each unassigned item, heaviest first, to the lightest group that has a vacancy. */
  private void assignEvictedItems(int[] vacancies) {
    double[] weights = new double[groupCount];
    List<Integer> evicted = new ArrayList<>();
    for (int item = 0; item < assignment.length; item++) {
      if (assignment[item] == Dimension.UNASSIGNED) {
        evicted.add(item);
      } else {
        weights[assignment[item]] += getWeight(item);
      }
    }
    sortHeaviestFirst(evicted);
    PriorityQueue<Integer> receivers =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(group -> weights[group])
                .thenComparingInt(group -> -vacancies[group])
                .thenComparingInt(group -> group));
    IntStream.range(0, groupCount).filter(group -> vacancies[group] > 0).forEach(receivers::add);
    for (int item : evicted) {
      int group = receivers.remove();
      assignment[item] = group;
      weights[group] += getWeight(item);
      if (--vacancies[group] > 0) {
        receivers.add(group);
      }
    }
  }
}
