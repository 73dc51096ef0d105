package io.flotilla.catalog.planner;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One balanced quantity of the items, scaled so that the mean per group is 1 unless all are 0. */
final class Dimension {

  /** Beside a smaller item, a group has room for its share of the lightest ones. */
  private static final double MIN_LIMITING_SHARE = 0.5;

  private final double[] shares;
  private final int groupCount;
  private final double mean;
  private final double targetRatio;

  /** {@code targetRatio} is the ratio to its bound down to which a group is relieved. */
  Dimension(double[] values, int groupCount, double targetRatio) {
    this.targetRatio = targetRatio;
    double total = Arrays.stream(values).sum();
    this.shares =
        Arrays.stream(values).map(value -> total > 0 ? value * groupCount / total : 0).toArray();
    this.groupCount = groupCount;
    this.mean = total > 0 ? 1 : 0;
  }

  double getShare(int item) {
    return shares[item];
  }

  double getTargetRatio() {
    return targetRatio;
  }

  double getMean() {
    return mean;
  }

  double[] computeTotals(Assignment assignment) {
    double[] totals = new double[groupCount];
    for (int item = 0; item < shares.length; item++) {
      totals[assignment.getGroup(item)] += shares[item];
    }
    return totals;
  }

  /**
   * Returns the lowest total that all groups can have if one has an item of {@code largestShare}.
   */
  double computeBound(double largestShare) {
    return Math.max(mean, largestShare);
  }

  /** Returns the sum of the amounts by which the groups exceed {@code ratio} times their bound. */
  double computeExcess(Assignment assignment, double ratio) {
    double[] largest = new double[groupCount];
    for (int item = 0; item < shares.length; item++) {
      int group = assignment.getGroup(item);
      largest[group] = Math.max(largest[group], shares[item]);
    }
    double[] totals = computeTotals(assignment);
    return IntStream.range(0, groupCount)
        .mapToDouble(group -> Math.max(0, totals[group] - ratio * computeBound(largest[group])))
        .sum();
  }

  /**
   * Returns how many of {@code items} a group can keep together with the largest, or {@link
   * Integer#MAX_VALUE} if that one does not limit their number.
   */
  int computeCapacity(IntList items) {
    double largest = items.intStream().mapToDouble(this::getShare).max().orElse(0);
    if (largest <= MIN_LIMITING_SHARE) {
      return Integer.MAX_VALUE;
    }
    double[] sorted = items.intStream().mapToDouble(this::getShare).sorted().toArray();
    double room = targetRatio * computeBound(largest) - largest;
    for (int count = 1; count < sorted.length; count++) {
      room -= sorted[count - 1];
      if (room < 0) {
        return count;
      }
    }
    return largest > mean ? sorted.length : Integer.MAX_VALUE;
  }
}
