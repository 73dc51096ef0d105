package io.flotilla.backup;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetryTimerTest {
  @Test
  void pauseOfProcessCountsAsOneAttempt() throws Exception {
    var nowNanos = new AtomicLong();
    var timer = new RetryTimer(nowNanos::get);
    timer.waitForRetry("election");
    nowNanos.addAndGet(HOURS.toNanos(1));
    for (int attempt = 0; attempt < 6; attempt++) {
      timer.waitForRetry("election");
      nowNanos.addAndGet(SECONDS.toNanos(9));
    }

    assertThatThrownBy(() -> timer.waitForRetry("election"))
        .hasMessageContaining("no progress for 60 s: election");
  }
}
