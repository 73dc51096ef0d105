package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BurstPacerTest {
  private final ExecutorService nodeThread = Executors.newSingleThreadExecutor();
  private final AtomicInteger nodeTaskCount = new AtomicInteger();
  private final ThreadLocal<Boolean> pacingSeen = ThreadLocal.withInitial(() -> false);
  private final BurstPacer pacer =
      new BurstPacer(
          task -> {
            nodeTaskCount.incrementAndGet();
            nodeThread.execute(task);
          },
          () -> 0,
          _ -> reportPacing());
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(2, pacer.createFactory(EpollIoHandler.newFactory()));
  private final EventLoop loop = loops.next();
  private final BurstQueue queue = pacer.createQueue(loop);
  private volatile boolean paced;

  @AfterEach
  void stopThreads() {
    loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    nodeThread.close();
  }

  @Test
  void unpacedLoopPassesEachTaskWithoutATick() throws Exception {
    suspendTicks();
    for (int count = 1; count <= 3; count++) {
      submitTask().get();
      assertThat(nodeTaskCount).hasValue(count);
    }
  }

  @Test
  void pacedLoopRunsTasksAndTimersButHoldsItsRequestsUntilTheTick() throws Exception {
    suspendTicks();
    startPacing();
    List<CompletableFuture<Void>> completions = List.of(submitTask(), submitTask());
    loop.schedule(() -> {}, 20, MILLISECONDS).sync();
    assertThat(nodeTaskCount).hasValue(0);
    loop.execute(() -> pacer.ticks.getRemainingNanos(0, System.nanoTime() + HOURS.toNanos(2)));
    completions.getLast().get();
    assertThat(completions.getFirst()).isDone();
    assertThat(nodeTaskCount).hasValue(1);
  }

  @Test
  void blockedLoopDoesNotHoldTheRequestsOfAnother() throws Exception {
    paced = true;
    EventLoop otherLoop = loops.next();
    otherLoop.schedule(() -> {}, 20, MILLISECONDS).sync();
    var unblock = new CompletableFuture<Void>();
    otherLoop.execute(unblock::join);
    try {
      for (int count = 0; count < 20; count++) {
        submitTask().get();
      }
      assertThat(nodeTaskCount).hasValueGreaterThanOrEqualTo(20);
    } finally {
      unblock.complete(null);
    }
  }

  @Test
  void tasksKeepTheirOrderWhilePacingStartsAndEnds() throws Exception {
    List<Integer> indexes = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      int firstIndex = 10 * round;
      paced = true;
      loop.schedule(() -> {}, 1, MILLISECONDS).sync();
      for (int index = firstIndex; index < firstIndex + 10; index++) {
        int taskIndex = index;
        loop.submit(() -> queue.execute(() -> indexes.add(taskIndex))).sync();
        if (index == firstIndex + round % 10) {
          paced = false;
        }
      }
    }
    submitTask().get();
    assertThat(indexes).isEqualTo(IntStream.range(0, 2000).boxed().toList());
  }

  @Test
  void endOfPacingReleasesTheHeldRequests() throws Exception {
    suspendTicks();
    startPacing();
    CompletableFuture<Void> completion = submitTask();
    assertThat(completion).isNotDone();
    paced = false;
    loop.execute(() -> {});
    completion.get();
  }

  @Test
  void unpacedLoopStartsATailPollAtOnce() throws Exception {
    suspendTicks();
    assertThat(submitTailPoll()).isDone();
  }

  @Test
  void pacedLoopRunsEveryTailPoll() throws Exception {
    paced = true;
    for (int count = 0; count < 20; count++) {
      submitTailPoll().get();
    }
  }

  @Test
  void tailPollWaitsForItsTickOrTheEndOfPacing() throws Exception {
    suspendTicks();
    startPacing();
    CompletableFuture<Void> completion = submitTailPoll();
    loop.schedule(() -> {}, 20, MILLISECONDS).sync();
    assertThat(completion).isNotDone();
    paced = false;
    loop.execute(() -> {});
    completion.get();
  }

  private CompletableFuture<Void> submitTailPoll() throws InterruptedException {
    var completion = new CompletableFuture<Void>();
    loop.submit(() -> pacer.createTailPollExecutor(loop).execute(() -> completion.complete(null)))
        .sync();
    return completion;
  }

  private CompletableFuture<Void> submitTask() throws InterruptedException {
    var completion = new CompletableFuture<Void>();
    loop.submit(() -> queue.execute(() -> completion.complete(null))).sync();
    return completion;
  }

  /** The loop asks the policy between its tasks, so this waits until it has been answered. */
  private void startPacing() throws InterruptedException {
    loop.submit(() -> paced = true).sync();
    while (!loop.submit(() -> pacingSeen.get()).sync().getNow()) {
      Thread.sleep(1);
    }
  }

  private boolean reportPacing() {
    pacingSeen.set(paced);
    return pacingSeen.get();
  }

  private void suspendTicks() {
    pacer.ticks.getRemainingNanos(0, System.nanoTime() + HOURS.toNanos(1));
  }
}
