package io.flotilla.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flotilla.common.InvariantViolationError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodeThreadTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final NodeThread nodeThread = new NodeThread("node", fatalError::complete);
  private final ThreadIoExecutor executor = new ThreadIoExecutor("io", nodeThread);

  @AfterEach
  void stopThreads() {
    nodeThread.close();
    executor.close();
  }

  @Test
  void stopsNodeAfterErrorInTimer() throws Exception {
    Error error = new InvariantViolationError("test");
    nodeThread.schedule(
        1,
        () -> {
          throw error;
        });

    assertThat(fatalError.get(30, SECONDS)).isSameAs(error);
    assertThatIOException().isThrownBy(() -> nodeThread.callAndWait(() -> 1));
  }

  @Test
  void runsNoIoTaskAfterIoError() throws Exception {
    IOException error = new IOException("test");
    AtomicInteger laterCount = new AtomicInteger();
    executor.submit(
        () -> {
          throw error;
        },
        _ -> laterCount.incrementAndGet());
    executor.submit(laterCount::incrementAndGet, _ -> {});

    assertThat(fatalError.get(30, SECONDS)).isSameAs(error);
    stopThreads();
    assertThat(laterCount).hasValue(0);
  }

  @Test
  void runsIoCallbacksInOrderOnNodeThread() throws Exception {
    List<Integer> results = new ArrayList<>();
    CompletableFuture<Boolean> onNodeThread = new CompletableFuture<>();
    IntStream.range(0, 1000).forEach(i -> executor.submit(() -> i, results::add));
    executor.submit(() -> 0, _ -> onNodeThread.complete(nodeThread.getEventLoop().inEventLoop()));

    assertThat(onNodeThread.get(30, SECONDS)).isTrue();
    assertThat(results).isEqualTo(IntStream.range(0, 1000).boxed().toList());
  }

  @Test
  void skipsCancelledTimer() throws Exception {
    CompletableFuture<String> firstTimer = new CompletableFuture<>();
    nodeThread.execute(
        () -> {
          nodeThread.schedule(0, () -> firstTimer.complete("cancelled")).cancel();
          nodeThread.schedule(MILLISECONDS.toNanos(5), () -> firstTimer.complete("active"));
        });

    assertThat(firstTimer.get(30, SECONDS)).isEqualTo("active");
  }

  @Test
  void passesIoExceptionOfBlockingCallToCaller() throws IOException {
    assertThatIOException()
        .isThrownBy(
            () ->
                nodeThread.callAndWait(
                    () -> {
                      throw new IOException("recovery failed");
                    }))
        .withMessage("recovery failed");
    assertThat(nodeThread.callAndWait(() -> 1)).isEqualTo(1);
  }
}
