package io.flotilla.catalog.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Brings the groups that exceed their limit in one dimension below it, where that is possible. */
final class ExchangePass {
  /** Keeps rounding errors from counting as an improvement. */
  private static final double MIN_GAIN = 1e-9;

  /** An item, ordered by its share. */
  private record Key(double share, int item) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int order = Double.compare(share, other.share);
      return order != 0 ? order : Integer.compare(item, other.item);
    }
  }

  private final int[] assignment;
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
  ExchangePass(int[] assignment, Dimension dimension, Dimension other, double maxOtherTotal) {
    this.maxOtherTotal = maxOtherTotal;
    this.assignment = assignment;
    this.dimension = dimension;
    this.other = other;
    this.totals = dimension.computeTotals(assignment);
    this.otherTotals = other.computeTotals(assignment);
  }

  void exchangeItems() {
    if (dimension.computeExcess(assignment) == 0) {
      return;
    }
    IntStream.range(0, totals.length).forEach(_ -> itemsByGroup.add(new TreeSet<>()));
    for (int item = 0; item < assignment.length; item++) {
      itemsByGroup.get(assignment[item]).add(new Key(dimension.getShare(item), item));
    }
    // Every step lowers the sum of the squared totals. The budget only bounds the running time.
    int stepBudget = 2 * assignment.length;
    for (int budgetBefore = -1; budgetBefore != stepBudget; ) {
      budgetBefore = stepBudget;
      for (int group = 0; group < totals.length; group++) {
        while (stepBudget > 0 && isOverLimit(group) && relieveGroup(group)) {
          stepBudget--;
        }
      }
    }
  }

  private boolean isOverLimit(int group) {
    TreeSet<Key> items = itemsByGroup.get(group);
    return !items.isEmpty() && totals[group] > dimension.computeLimit(items.last().share());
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
    double excess = totals[group] - Math.max(dimension.getMean(), items.last().share());
    Key bound = new Key(Math.min(gap / 2, excess), Integer.MAX_VALUE);
    Key chosen = items.floor(bound);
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

  /** Of the receiver's lightest items, returns the one that best evens out the other dimension. */
  private @Nullable Key findReturnedItem(int receiver, Key chosen, int group) {
    double idealShare =
        other.getShare(chosen.item()) + (otherTotals[receiver] - otherTotals[group]) / 2;
    return itemsByGroup.get(receiver).stream()
        .limit(8)
        .filter(key -> key.share() < 0.75 * chosen.share())
        .min(Comparator.comparingDouble(key -> Math.abs(other.getShare(key.item()) - idealShare)))
        .orElse(null);
  }

  private void reassignItem(Key key, int destination) {
    int source = assignment[key.item()];
    itemsByGroup.get(source).remove(key);
    itemsByGroup.get(destination).add(key);
    totals[source] -= key.share();
    totals[destination] += key.share();
    otherTotals[source] -= other.getShare(key.item());
    otherTotals[destination] += other.getShare(key.item());
    assignment[key.item()] = destination;
  }
}
