package io.flotilla.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the window against a model of a node, on a simulated clock. */
class AppendWindowTest {
  private static final int MIN_SIZE_BYTES = 256 << 10;
  private static final long MILLISECOND_NANOS = 1_000_000;

  private record Pending(AppendWindow.Ticket ticket, long endNanos) {}

  private record Result(double megabytesPerSecond, long maxLatencyMillis) {}

  private final AppendWindow window = new AppendWindow(MIN_SIZE_BYTES, 0);
  private final Queue<Pending> pending = new ArrayDeque<>();
  private long nowNanos;
  private long busyUntilNanos;

  @ParameterizedTest(name = "{0} MB/s, {1} ms, requests of {2} bytes")
  @CsvSource({
    "500, 2, 20000, 60",
    "5, 2, 2000, 250",
    "5, 2, 1000000, 1500",
    "100, 100, 20000, 450",
    "50, 400, 1000000, 1700"
  })
  void unlimitedLoadGetsTheCapacityWithABoundedDelay(
      int megabytesPerSecond, int latencyMillis, int requestBytes, int maxLatencyMillis) {
    runLoad(megabytesPerSecond, latencyMillis, requestBytes, 30);
    Result result = runLoad(megabytesPerSecond, latencyMillis, requestBytes, 120);
    assertThat(result.megabytesPerSecond).isGreaterThan(0.8 * megabytesPerSecond);
    assertThat(result.maxLatencyMillis).isLessThan(maxLatencyMillis);
  }

  @Test
  void windowFollowsADiskThatBecomesSlow() {
    runLoad(100, 2, 20_000, 10);
    runLoad(100, 100, 20_000, 8);
    assertThat(runLoad(100, 100, 20_000, 10).megabytesPerSecond).isGreaterThan(80);
  }

  /**
   * Each fsync covers all waiting requests. A fifth take 2 ms, and the others up to the maximum.
   */
  @ParameterizedTest
  @CsvSource({"300, 3", "100, 12", "600, 3"})
  void loadBelowTheCapacityOfANoisyDiskDoesNotWait(int maxSyncMillis, int requestsPerMillisecond) {
    assertThat(
            measureMeanWaitMillis(
                maxSyncMillis, requestsPerMillisecond, AppendWindow::setSyncLatency))
        .isLessThan(maxSyncMillis / 20);
  }

  @Test
  void loadBelowTheCapacityOfAJitteryLinkDoesNotWait() {
    assertThat(measureMeanWaitMillis(100, 18, AppendWindow::setRoundTrip)).isLessThan(10);
    assertThat(measureMeanWaitMillis(100, 18, (_, _) -> {}))
        .as("without the round trip")
        .isGreaterThan(100);
  }

  /** {@code meanSetter} passes the mean duration of an fsync or a round trip to the window. */
  private long measureMeanWaitMillis(
      int maxSyncMillis, int requestsPerMillisecond, ObjLongConsumer<AppendWindow> meanSetter) {
    nowNanos = 0;
    var noisyWindow = new AppendWindow(1 << 20, 0);
    var random = new Random(1);
    List<AppendWindow.Ticket> syncing = new ArrayList<>();
    List<AppendWindow.Ticket> unsynced = new ArrayList<>();
    long waitingCount = 0;
    long waitedMillis = 0;
    long meanSyncNanos = 0;
    for (int step = 0, syncEnd = 0; step < 120_000; step++, nowNanos += MILLISECOND_NANOS) {
      if (step >= syncEnd) {
        for (AppendWindow.Ticket ticket : syncing) {
          noisyWindow.finishRequest(ticket, false);
          noisyWindow.recordSuccess(ticket, nowNanos);
        }
        syncing = unsynced;
        unsynced = new ArrayList<>();
        syncEnd = step + (random.nextInt(100) < 20 ? 2 : random.nextInt(maxSyncMillis));
        meanSyncNanos += ((syncEnd - step) * MILLISECOND_NANOS - meanSyncNanos) / 8;
      }
      if (step % 100 == 0) {
        meanSetter.accept(noisyWindow, meanSyncNanos);
        noisyWindow.checkProgress(nowNanos);
      }
      waitingCount += requestsPerMillisecond;
      for (; waitingCount > 0 && noisyWindow.tryStartTurn(); waitingCount--) {
        unsynced.add(noisyWindow.startRequest(2300, false, nowNanos));
      }
      waitedMillis += step < 20_000 ? 0 : waitingCount;
    }
    return waitedMillis / (100_000L * requestsPerMillisecond);
  }

  @Test
  void windowFollowsALinkThatBecomesSlow() {
    runLoad(200, 2, 20_000, 10);
    runLoad(5, 2, 20_000, 10);
    assertThat(runLoad(5, 2, 20_000, 30).maxLatencyMillis).isLessThan(300);
  }

  @Test
  void stalledRequestStopsCountingWhenALaterOneSucceeds() {
    window.startRequest(1 << 20, true, 0);
    assertThat(window.isOpen()).isFalse();
    assertThat(window.isWithinFairShare(1000)).isTrue();
    AppendWindow.Ticket refused = window.startRequest(1000, true, 0);
    window.finishRequest(refused, true);
    assertThat(window.isOpen()).isFalse();
    AppendWindow.Ticket stored = window.startRequest(1000, true, 0);
    window.finishRequest(stored, true);
    window.recordSuccess(stored, MILLISECOND_NANOS);
    assertThat(window.isOpen()).isTrue();
  }

  @Test
  void queueIsShorterWhileAnotherClientNeedsIt() {
    runLoad(200, 1, 20_000, 3);
    assertThat(runLoad(200, 1, 20_000, 1).maxLatencyMillis).isGreaterThan(20);
    window.recordOvertaking(nowNanos + 5000 * MILLISECOND_NANOS);
    runLoad(200, 1, 20_000, 1);
    Result result = runLoad(200, 1, 20_000, 3);
    assertThat(result.maxLatencyMillis).isLessThan(12);
    assertThat(result.megabytesPerSecond).isGreaterThan(180);
  }

  @Test
  void windowOfStalledRequestsReopens() {
    window.startRequest(1 << 20, true, 0);
    window.checkProgress(50 * MILLISECOND_NANOS);
    assertThat(window.isOpen()).isFalse();
    window.checkProgress(100 * MILLISECOND_NANOS);
    assertThat(window.isOpen()).isTrue();
  }

  @Test
  void waitingRequestProceedsBesideManySmallClients() {
    AppendWindow.Ticket first = window.startRequest(10_000, true, 0);
    for (int i = 0; i < 100; i++) {
      window.startRequest(10_000, true, 0);
    }
    assertThat(window.tryStartTurn()).isFalse();
    window.finishRequest(first, true);
    window.recordSuccess(first, MILLISECOND_NANOS);
    assertThat(window.tryStartTurn()).isTrue();
    assertThat(window.tryStartTurn()).isFalse();
  }

  /**
   * Starts requests whenever the window is open. They queue for the rate, and then for the delay.
   */
  private Result runLoad(int megabytesPerSecond, int latencyMillis, int requestBytes, int seconds) {
    long completedBytes = 0;
    long maxLatencyNanos = 0;
    for (int step = 0; step < 1000 * seconds; step++, nowNanos += MILLISECOND_NANOS) {
      while (!pending.isEmpty() && pending.peek().endNanos <= nowNanos) {
        AppendWindow.Ticket ticket = pending.remove().ticket;
        window.finishRequest(ticket, pending.isEmpty());
        window.recordSuccess(ticket, nowNanos);
        completedBytes += ticket.sizeBytes();
        maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - ticket.startNanos());
      }
      if (step % 100 == 0) {
        window.checkProgress(nowNanos);
      }
      while (window.tryStartTurn()) {
        busyUntilNanos =
            Math.max(busyUntilNanos, nowNanos) + 1000L * requestBytes / megabytesPerSecond;
        pending.add(
            new Pending(
                window.startRequest(requestBytes, pending.isEmpty(), nowNanos),
                busyUntilNanos + latencyMillis * MILLISECOND_NANOS));
      }
    }
    return new Result(completedBytes / 1e6 / seconds, maxLatencyNanos / MILLISECOND_NANOS);
  }
}
