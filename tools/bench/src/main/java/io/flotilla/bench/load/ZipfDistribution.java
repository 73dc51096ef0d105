package io.flotilla.bench.load;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws index i with a probability proportional to {@code 1 / (i + 1)^exponent}. Immutable. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int count, double exponent) {
    cumulativeWeights = new double[count];
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += Math.pow(index + 1, -exponent);
      cumulativeWeights[index] = sum;
    }
  }

  int drawIndex(SplittableRandom random) {
    int result =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return result >= 0 ? result : -result - 1;
  }
}
