package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BrokerTest {
  private final Broker broker = new Broker("127.0.0.1", 9092);

  @Test
  void refusingNodeGetsOneAttemptPerDelay() {
    long startNanos = System.nanoTime();
    broker.recordConnectFailure(/* refused= */ true);

    for (int attemptCount = 0; attemptCount < 3; ) {
      attemptCount += broker.tryStartConnect() ? 1 : 0;
    }

    assertThat(System.nanoTime() - startNanos)
        .isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(3 * 50));
  }

  @Test
  void acceptedConnectionAdmitsAllProducersAtOnce() {
    broker.recordConnectFailure(/* refused= */ true);

    broker.recordConnectSuccess();

    for (int producerIndex = 0; producerIndex < 100; producerIndex++) {
      assertThat(broker.tryStartConnect()).isTrue();
    }
  }
}
