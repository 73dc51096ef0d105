package io.flotilla.catalog.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Brings the groups that exceed their limit in one dimension below it, where that is possible. */
final class ExchangePass {
  /** Keeps rounding errors from counting as an improvement. */
  private static final double MIN_GAIN = 1e-9;

  /** The number of items of similar share among which the pass chooses. */
  private static final int CANDIDATE_COUNT = 16;

  /** An item, ordered by its share. */
  private record Key(double share, int item) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int order = Double.compare(share, other.share);
      return order != 0 ? order : Integer.compare(item, other.item);
    }
  }

  private final Assignment assignment;
  private final Dimension dimension;
  private final Dimension other;
  private final double maxOtherTotal;
  private final double[] totals;
  private final double[] otherTotals;
  private final List<TreeSet<Key>> itemsByGroup = new ArrayList<>();

  /**
   * The pass changes {@code assignment} in place. It tries not to unbalance {@code other}, and
   * gives nothing to a group whose total there exceeds {@code maxOtherTotal}.
   */
  ExchangePass(Assignment assignment, Dimension dimension, Dimension other, double maxOtherTotal) {
    this.maxOtherTotal = maxOtherTotal;
    this.assignment = assignment;
    this.dimension = dimension;
    this.other = other;
    this.totals = dimension.computeTotals(assignment);
    this.otherTotals = other.computeTotals(assignment);
  }

  void exchangeItems() {
    if (dimension.computeExcess(assignment, dimension.getTargetRatio()) == 0) {
      return;
    }
    IntStream.range(0, totals.length).forEach(_ -> itemsByGroup.add(new TreeSet<>()));
    for (int item = 0; item < assignment.getItemCount(); item++) {
      itemsByGroup.get(assignment.getGroup(item)).add(new Key(dimension.getShare(item), item));
    }
    // Every exchange lowers the sum of the squared totals. The budget only bounds the running time.
    int stepBudget = 2 * assignment.getItemCount();
    for (int budgetBefore = -1; budgetBefore != stepBudget; ) {
      budgetBefore = stepBudget;
      for (int group = 0; group < totals.length; group++) {
        while (stepBudget > 0
            && isOverLimit(group)
            && (relieveGroup(group) || separateLargeItems(group))) {
          stepBudget--;
        }
      }
    }
  }

  private boolean isOverLimit(int group) {
    TreeSet<Key> items = itemsByGroup.get(group);
    return !items.isEmpty()
        && totals[group]
            > dimension.getTargetRatio() * dimension.computeBound(items.last().share());
  }

  /**
   * If the two largest items alone exceed the limit, and fit into no gap, gives the second to the
   * group with the smallest items. That group can then pass on its excess.
   */
  private boolean separateLargeItems(int group) {
    TreeSet<Key> items = itemsByGroup.get(group);
    Key second = items.lower(items.last());
    if (second == null || !exceedsLimit(items.last().share(), second.share())) {
      return false;
    }
    int receiver = group;
    for (int candidate = 0; candidate < totals.length; candidate++) {
      if (getLargestShare(candidate) < getLargestShare(receiver)
          && otherTotals[candidate] <= maxOtherTotal) {
        receiver = candidate;
      }
    }
    if (exceedsLimit(getLargestShare(receiver), second.share())) {
      return false;
    }
    reassignItem(second, receiver);
    return true;
  }

  private boolean exceedsLimit(double share, double otherShare) {
    return share + otherShare
        > dimension.getTargetRatio() * dimension.computeBound(Math.max(share, otherShare));
  }

  private double getLargestShare(int group) {
    return itemsByGroup.get(group).isEmpty() ? 0 : itemsByGroup.get(group).last().share();
  }

  /** Moves one item to the lightest group, in exchange for a much lighter one if that has any. */
  private boolean relieveGroup(int group) {
    int receiver = group;
    for (int candidate = 0; candidate < totals.length; candidate++) {
      if (totals[candidate] < totals[receiver] && otherTotals[candidate] <= maxOtherTotal) {
        receiver = candidate;
      }
    }
    TreeSet<Key> items = itemsByGroup.get(group);
    double gap = totals[group] - totals[receiver];
    double excess = totals[group] - dimension.computeBound(items.last().share());
    Key bound = new Key(Math.min(gap / 2, excess), Integer.MAX_VALUE);
    Key chosen = findMovedItem(items.headSet(bound, true).descendingSet(), receiver);
    if (chosen == null || chosen.share() < MIN_GAIN) {
      chosen = items.ceiling(bound);
    }
    if (chosen == null) {
      return false;
    }
    Key returned = findReturnedItem(receiver, chosen, group);
    double gain = chosen.share() - (returned == null ? 0 : returned.share());
    if (gain < MIN_GAIN || gain > gap - MIN_GAIN) {
      return false;
    }
    reassignItem(chosen, receiver);
    if (returned != null) {
      reassignItem(returned, group);
    }
    return true;
  }

  /**
   * Returns one of the first {@code candidates}, if possible of a topic that the receiver lacks.
   */
  private @Nullable Key findMovedItem(NavigableSet<Key> candidates, int receiver) {
    return candidates.stream()
        .limit(CANDIDATE_COUNT)
        .filter(key -> key.share() >= MIN_GAIN && hasRoomForTopic(receiver, key))
        .findFirst()
        .orElse(candidates.isEmpty() ? null : candidates.first());
  }

  private boolean hasRoomForTopic(int group, Key key) {
    int topic = assignment.getTopic(key.item());
    return assignment.countItemsOfTopic(topic, group)
        < assignment.computeEvenCount(topic, assignment.getGroupSize(group) + 1);
  }

  /** Of the receiver's lightest items, returns the one that best evens out the other dimension. */
  private @Nullable Key findReturnedItem(int receiver, Key chosen, int group) {
    double idealShare =
        other.getShare(chosen.item()) + (otherTotals[receiver] - otherTotals[group]) / 2;
    return itemsByGroup.get(receiver).stream()
        .limit(CANDIDATE_COUNT)
        .filter(key -> key.share() < 0.75 * chosen.share())
        .min(
            Comparator.<Key, Boolean>comparing(
                    key ->
                        assignment.getTopic(key.item()) != assignment.getTopic(chosen.item())
                            && !hasRoomForTopic(group, key))
                .thenComparingDouble(key -> Math.abs(other.getShare(key.item()) - idealShare)))
        .orElse(null);
  }

  private void reassignItem(Key key, int destination) {
    int source = assignment.getGroup(key.item());
    itemsByGroup.get(source).remove(key);
    itemsByGroup.get(destination).add(key);
    totals[source] -= key.share();
    totals[destination] += key.share();
    otherTotals[source] -= other.getShare(key.item());
    otherTotals[destination] += other.getShare(key.item());
    assignment.setGroup(key.item(), destination);
  }
}
