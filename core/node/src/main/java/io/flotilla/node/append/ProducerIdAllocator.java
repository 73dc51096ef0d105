package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.data.GroupCommandClient;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Hands out producer IDs from a block that a data group has committed. The rest of a block is
 * discarded on restart, because a reissued ID would make a new append look like a duplicate.
 */
public final class ProducerIdAllocator {
  /** An ID from an old block can be below those of expired producers, and cause a search. */
  private static final long BLOCK_LIFETIME_NANOS = MINUTES.toNanos(5);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final ClusterInfo clusterInfo;
  private final GroupCommandClient commandClient;
  private final ArrayDeque<Consumer<OptionalLong>> callbacks = new ArrayDeque<>();
  private long nextId;
  private int remainingCount;
  private long blockStartNanos;
  private boolean requesting;

  public ProducerIdAllocator(
      Scheduler scheduler,
      RandomGenerator random,
      ClusterInfo clusterInfo,
      GroupCommandClient commandClient) {
    this.scheduler = scheduler;
    this.random = random;
    this.clusterInfo = clusterInfo;
    this.commandClient = commandClient;
  }

  public void allocateProducerId(Consumer<OptionalLong> callback) {
    if (scheduler.getNanoTime() - blockStartNanos > BLOCK_LIFETIME_NANOS) {
      remainingCount = 0;
    }
    callbacks.add(callback);
    serveCallbacks();
  }

  private void serveCallbacks() {
    while (!callbacks.isEmpty() && remainingCount > 0) {
      long producerId = nextId;
      nextId += GroupState.PRODUCER_ID_STRIDE;
      remainingCount--;
      callbacks.removeFirst().accept(OptionalLong.of(producerId));
    }
    if (!callbacks.isEmpty() && !requesting) {
      requestBlock();
    }
  }

  private void requestBlock() {
    List<Integer> groupIds = clusterInfo.listDataGroupIds();
    if (groupIds.isEmpty()) {
      failCallbacks();
      return;
    }
    requesting = true;
    commandClient.commitCommand(
        groupIds.get(random.nextInt(groupIds.size())),
        /* minGeneration= */ 0,
        new GroupCommand.AllocateProducerIds(scheduler.getWallClockMillis()),
        result -> {
          requesting = false;
          if (result == null) {
            failCallbacks();
          } else {
            blockStartNanos = scheduler.getNanoTime();
            nextId = result.firstProducerId();
            remainingCount = GroupState.PRODUCER_ID_BLOCK_SIZE;
            serveCallbacks();
          }
        });
  }

  private void failCallbacks() {
    List<Consumer<OptionalLong>> failed = List.copyOf(callbacks);
    callbacks.clear();
    failed.forEach(callback -> callback.accept(OptionalLong.empty()));
  }
}
