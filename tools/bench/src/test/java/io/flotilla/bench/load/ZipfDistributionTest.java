package io.flotilla.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ZipfDistributionTest {
  @ParameterizedTest
  @CsvSource({"0, 0.25, 0.25", "1, 0.48, 0.12"})
  void drawsIndexesInProportionToTheirWeights(
      double exponent, double expectedFirstShare, double expectedLastShare) {
    var distribution = new ZipfDistribution(4, exponent);
    var random = new SplittableRandom(1);
    double[] shares = new double[4];
    for (int index = 0; index < 100_000; index++) {
      shares[distribution.drawIndex(random)] += 1e-5;
    }
    assertThat(shares[0]).isBetween(expectedFirstShare - 0.01, expectedFirstShare + 0.01);
    assertThat(shares[3]).isBetween(expectedLastShare - 0.01, expectedLastShare + 0.01);
  }
}
