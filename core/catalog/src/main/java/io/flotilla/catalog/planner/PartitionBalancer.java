package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.Plan;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns partitions to groups so that loads, sizes, counts and the counts of each topic are even,
 * with few moves.
 *
 * <p>A round first makes the moves that even counts require ({@link CountPass}), and then exchanges
 * partitions until the load and size of each group are within a target ratio of the larger of the
 * mean and its own largest partition ({@link ExchangePass}). A round counts only if it removes much
 * of the cost, which begins at a higher ratio. Rounds repeat until one does not count, so a plan
 * for the result is empty, also if the measurements vary by less than the difference of the two.
 */
public final class PartitionBalancer {
  static final double LOAD_TOLERANCE = 1.1;
  private static final double LOAD_TARGET = 1.03;

  /** A group with a hot partition cannot take its share of the size, so the others need room. */
  private static final double SIZE_TOLERANCE = 1.2;

  private static final double SIZE_TARGET = 1.1;

  /** In the comparison of two assignments, the cost of excess load relative to excess count. */
  private static final double LOAD_PRIORITY = 100;

  private static final double SIZE_PRIORITY = 10;

  /** A round must leave less than this fraction of the cost. */
  private static final double MAX_REMAINING_COST = 0.9;

  /** Stricter unless a group is overloaded, so that noise starts no plan. */
  private static final double MAX_REMAINING_COST_OF_FIRST_ROUND = 0.5;

  /** A partition and its present owner. */
  public record Item(int partitionId, int groupId, double load, long sizeBytes, int topicIndex) {}

  private final int groupCount;
  private final Dimension load;
  private final Dimension size;
  private final int[] topicIndexes;

  private PartitionBalancer(List<Item> items, int groupCount) {
    this.groupCount = groupCount;
    load = new Dimension(items.stream().mapToDouble(Item::load).toArray(), groupCount, LOAD_TARGET);
    size =
        new Dimension(
            items.stream().mapToDouble(Item::sizeBytes).toArray(), groupCount, SIZE_TARGET);
    topicIndexes = items.stream().mapToInt(Item::topicIndex).toArray();
  }

  /** Returns the moves after which only {@code groupIds} own {@code items}, evenly. */
  public static List<Plan.PartitionMove> planMoves(List<Item> items, List<Integer> groupIds) {
    Int2IntMap indexes = new Int2IntOpenHashMap();
    indexes.defaultReturnValue(Assignment.UNASSIGNED);
    groupIds.forEach(groupId -> indexes.put(groupId.intValue(), indexes.size()));
    Assignment assignment =
        new PartitionBalancer(items, groupIds.size())
            .balanceItems(items.stream().mapToInt(item -> indexes.get(item.groupId())).toArray());
    List<Plan.PartitionMove> moves = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      int destination = groupIds.get(assignment.getGroup(i));
      if (destination != item.groupId()) {
        moves.add(new Plan.PartitionMove(item.partitionId(), destination, item.sizeBytes()));
      }
    }
    return moves;
  }

  private Assignment balanceItems(int[] initialGroups) {
    var current = new Assignment(initialGroups, topicIndexes, groupCount);
    double cost = computeCost(current);
    boolean overloaded = !current.isComplete() || load.computeExcess(current, LOAD_TOLERANCE) > 0;
    double maxRemainingCost = overloaded ? MAX_REMAINING_COST : MAX_REMAINING_COST_OF_FIRST_ROUND;
    while (cost > 0) {

      Assignment next = runRound(current);
      double nextCost = computeCost(next);
      if (nextCost >= maxRemainingCost * cost) {
        break;
      }
      current = next;
      cost = nextCost;
      maxRemainingCost = MAX_REMAINING_COST;
    }
    return current;
  }

  private Assignment runRound(Assignment current) {
    Assignment next = current.copyAssignment();
    var counts = new CountPass(next, load, size);
    if (!next.isComplete() || counts.computeCost() > 0 || counts.hasOverfullGroup()) {
      counts.evenOutCounts();
    }
    new ExchangePass(next, load, size, Double.POSITIVE_INFINITY).exchangeItems();
    // A group with a hot partition receives nothing here, because it would have to give it back.
    new ExchangePass(next, size, load, LOAD_TARGET).exchangeItems();
    new ExchangePass(next, load, size, Double.POSITIVE_INFINITY).exchangeItems();
    return next;
  }

  private double computeCost(Assignment assignment) {
    return assignment.isComplete()
        ? LOAD_PRIORITY * load.computeExcess(assignment, LOAD_TOLERANCE)
            + SIZE_PRIORITY * size.computeExcess(assignment, SIZE_TOLERANCE)
            + new CountPass(assignment, load, size).computeCost()
        : Double.POSITIVE_INFINITY;
  }
}
