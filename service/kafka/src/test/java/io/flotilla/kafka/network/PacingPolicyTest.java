package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingPolicyTest {
  // The origin of System.nanoTime is arbitrary, so the clock overflows during each test.
  private long nowNanos = Long.MAX_VALUE - MILLISECONDS.toNanos(500);
  private final PacingPolicy policy = new PacingPolicy(nowNanos);

  @ParameterizedTest
  @CsvSource({
    "1, 100, false",
    "1, 5000, false",
    "16, 40000, false",
    "3000, 1500, false",
    "3000, 2500, true",
    "160, 10000, true"
  })
  void pacesOnlyAHighRateOfInfrequentRequests(int connectionCount, int rate, boolean expected) {
    sendRequests(connectionCount, rate, SECONDS.toNanos(1));
    assertThat(policy.isPaced(nowNanos)).isEqualTo(expected);
  }

  @Test
  void endsPacingWithoutAFurtherRequest() {
    sendRequests(3000, 10_000, SECONDS.toNanos(1));
    assertThat(policy.isPaced(nowNanos)).isTrue();
    assertThat(policy.isPaced(nowNanos + MILLISECONDS.toNanos(100))).isFalse();
  }

  @Test
  void doesNotPaceTheFirstRequestAfterAnIdlePeriod() {
    sendRequests(3000, 10_000, MILLISECONDS.toNanos(99));
    nowNanos += SECONDS.toNanos(1);
    policy.recordRequest(nowNanos, SECONDS.toNanos(1));
    assertThat(policy.isPaced(nowNanos)).isFalse();
  }

  @Test
  void doesNotPaceWhenMostRequestsAreFrequent() {
    for (int index = 0; index < 10_000; index++) {
      nowNanos += 100_000;
      policy.recordRequest(nowNanos, index % 3 == 0 ? SECONDS.toNanos(1) : 300_000);
    }
    assertThat(policy.isPaced(nowNanos)).isFalse();
  }

  private void sendRequests(int connectionCount, int rate, long durationNanos) {
    long intervalNanos = SECONDS.toNanos(1) / rate;
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
      nowNanos += intervalNanos;
      policy.recordRequest(nowNanos, connectionCount * intervalNanos);
    }
  }
}
