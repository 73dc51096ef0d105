package io.flotilla.kafka.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchAllowanceTest {
  private static final int MAX_FETCH_BYTES = 896 << 10;

  private final FetchAllowance allowance = new FetchAllowance(MAX_FETCH_BYTES);

  @ParameterizedTest
  @CsvSource({"0, 1", "19, 1", "20, 2", "40, 4", "5000, 4"})
  void fullResponsesGrowWithTheDelay(long delayMillis, int expectedFactor) {
    recordFullResponses(delayMillis);
    assertThat(allowance.getBytes()).isEqualTo(expectedFactor * MAX_FETCH_BYTES);
  }

  @Test
  void distantReaderReturnsToTheMinimumAtTheTail() {
    recordFullResponses(100);
    for (int index = 0; index < 5; index++) {
      allowance.recordResponse(500, () -> MILLISECONDS.toNanos(100));
    }
    assertThat(allowance.getBytes()).isEqualTo(FetchAllowance.MIN_BYTES);
  }

  private void recordFullResponses(long delayMillis) {
    for (int index = 0; index < 4; index++) {
      allowance.recordResponse(allowance.getBytes(), () -> MILLISECONDS.toNanos(delayMillis));
    }
  }
}
