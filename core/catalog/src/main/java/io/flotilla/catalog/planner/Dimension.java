package io.flotilla.catalog.planner;

import java.util.Arrays;
import java.util.stream.IntStream;

/** One balanced quantity of the items, scaled so that the mean per group is 1 unless all are 0. */
final class Dimension {
  static final int UNASSIGNED = -1;

  private final double[] shares;
  private final int groupCount;
  private final double mean;

  Dimension(double[] values, int groupCount) {
    double total = Arrays.stream(values).sum();
    this.shares =
        Arrays.stream(values).map(value -> total > 0 ? value * groupCount / total : 0).toArray();
    this.groupCount = groupCount;
    this.mean = total > 0 ? 1 : 0;
  }

  double getShare(int item) {
    return shares[item];
  }

  double getMean() {
    return mean;
  }

  double[] computeTotals(int[] assignment) {
    double[] totals = new double[groupCount];
    for (int item = 0; item < assignment.length; item++) {
      totals[assignment[item]] += shares[item];
    }
    return totals;
  }

  /**
   * Returns the highest acceptable total of a group whose largest item has {@code largestShare}.
   */
  double computeLimit(double largestShare) {
    return PartitionBalancer.TOLERANCE * Math.max(mean, largestShare);
  }

  /** Returns the sum over all groups of the amount by which each exceeds its limit. */
  double computeExcess(int[] assignment) {
    double[] largest = new double[groupCount];
    for (int item = 0; item < assignment.length; item++) {
      largest[assignment[item]] = Math.max(largest[assignment[item]], shares[item]);
    }
    double[] totals = computeTotals(assignment);
    return IntStream.range(0, groupCount)
        .mapToDouble(group -> Math.max(0, totals[group] - computeLimit(largest[group])))
        .sum();
  }
}
