package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.context.SteadyClock;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.AppendCommand;
import io.flotilla.partition.OwnedPartition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's appends from arrival to acknowledgment. All that arrive in one burst of the node
 * thread, or during one fsync, share a log entry.
 */
public final class AppendQueue {
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Under overload, a new append waits several times as long as the oldest one has waited. */
  private static final int TIMEOUT_TO_DELAY_RATIO = 4;

  /** From this size on, the transfer of an entry should overlap the fsync of its predecessor. */
  private static final int MIN_PIPELINED_ENTRY_BYTES = 64 << 10;

  /** The appends of one log entry. */
  private final class Burst {
    final AppendCommand command = new AppendCommand();
    final PendingEpochs.Registration epochs = pendingEpochs.addCommand(command);
    final List<LogService.AppendCallback> callbacks = new ArrayList<>();
    int newProducerCount;
    long precedingBytes;
    long createdNanos;
    long proposedAtMillis;
    long deadlineNanos;
    long index;
    long term;
    boolean directAppendsFailed;

    int countOpenAppends() {
      return directAppendsFailed
          ? (int) callbacks.stream().filter(ForwardedAppendCallback.class::isInstance).count()
          : callbacks.size();
    }

    boolean isExpired(long nowNanos) {
      return directAppendsFailed
          && (countOpenAppends() == 0 || nowNanos - createdNanos >= COMMIT_TIMEOUT_NANOS);
    }
  }

  private final Scheduler scheduler;
  private final SteadyClock steadyClock;
  private final NodeTuning tuning;
  private final NodeMetrics metrics;
  private final Replica replica;
  private final AppendService service;
  private final ProducerLimiter producerLimiter;
  private final PendingEpochs pendingEpochs = new PendingEpochs();
  private final ArrayDeque<Burst> unproposed = new ArrayDeque<>();

  /** In index order. They outlive the leadership, because the next leader usually commits them. */
  private final ArrayDeque<Burst> proposed = new ArrayDeque<>();

  /** The burst of the entry that is being applied, if it was proposed here. */
  private @Nullable Burst applying;

  /** The total size so far of the batches whose timeout is short enough for a refusal. */
  private long enqueuedBytes;

  /** The entry of the last burst that expired from {@link #proposed}, which can still commit. */
  private long expiredIndex;

  private long expiredTerm;
  private int newProducerCount;

  AppendQueue(
      Scheduler scheduler,
      SteadyClock steadyClock,
      NodeTuning tuning,
      NodeMetrics metrics,
      Replica replica,
      AppendService service,
      ProducerLimiter producerLimiter) {
    this.scheduler = scheduler;
    this.steadyClock = steadyClock;
    this.tuning = tuning;
    this.metrics = metrics;
    this.replica = replica;
    this.service = service;
    this.producerLimiter = producerLimiter;
  }

  public ProducerLimiter getProducerLimiter() {
    return producerLimiter;
  }

  void enqueueAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    boolean newProducer = producerLimiter.isNewProducer(partitionId, batch);
    if (isBacklogTooLong(callback.getTimeoutNanos())
        || (newProducer && !producerLimiter.admitProducer(partitionId))) {
      metrics.recordAppendErrors(LogError.UNAVAILABLE, 1);
      callback.completeAppend(LogError.UNAVAILABLE, -1, -1, null);
      return;
    }
    Burst burst = unproposed.peekLast();
    if (burst == null || burst.command.getSizeBytes() >= tuning.maxEntryBytes()) {
      burst = new Burst();
      burst.precedingBytes = enqueuedBytes;
      burst.createdNanos = scheduler.getNanoTime();
      burst.deadlineNanos = burst.createdNanos + COMMIT_TIMEOUT_NANOS;
      unproposed.add(burst);
      replica.requestFlush();
    }
    burst.command.addBatch(partitionId, batch);
    burst.callbacks.add(callback);
    if (callback.getTimeoutNanos() / TIMEOUT_TO_DELAY_RATIO < COMMIT_TIMEOUT_NANOS) {
      enqueuedBytes += batch.length;
    }
    if (newProducer) {
      burst.newProducerCount++;
      newProducerCount++;
    }
  }

  /**
   * Returns whether a client would time out and repeat its batch. Each copy is replicated in full,
   * which sustains the overload. A small backlog that is merely stalled clears at once. Batches
   * with long timeouts do not count: they are never refused, and would starve all others.
   */
  private boolean isBacklogTooLong(long timeoutNanos) {
    Burst oldest = proposed.isEmpty() ? unproposed.peekFirst() : proposed.getFirst();
    return oldest != null
        && scheduler.getNanoTime() - oldest.createdNanos > timeoutNanos / TIMEOUT_TO_DELAY_RATIO
        && enqueuedBytes - oldest.precedingBytes > tuning.maxUncommittedBytes() / 8;
  }

  /** Returns the number of unapplied appends that will add a producer to a partition. */
  public int countNewProducers() {
    return newProducerCount;
  }

  /**
   * Returns whether the producer of {@code batch} can have an unapplied append of an earlier epoch.
   */
  boolean mayApplyFormerEpoch(int partitionId, byte[] batch) {
    return (expiredTerm == replica.getTerm() && expiredIndex > replica.getAppliedIndex())
        || pendingEpochs.hasFormerEpoch(partitionId, batch);
  }

  /** Proposes queued bursts while the log has room. The rest hold their clients' sockets back. */
  public void proposeBursts() {
    if (isAwaitingRunningWrite()) {
      return;
    }
    while (!unproposed.isEmpty() && replica.hasRoomForAppends()) {
      Burst burst = unproposed.removeFirst();
      if (!replica.hasDiskSpace()) {
        failBurst(burst, LogError.UNAVAILABLE);
        continue;
      }
      burst.proposedAtMillis = scheduler.getWallClockMillis();
      burst.term = replica.getTerm();
      burst.index =
          replica.proposeEntry(
              burst.command.encode(steadyClock.getMillis(), tuning.segmentBytes()));
      while (!proposed.isEmpty() && proposed.getLast().index >= burst.index) {
        failBurst(proposed.removeLast(), LogError.OUTCOME_UNKNOWN);
      }
      proposed.add(burst);
    }
  }

  /**
   * An entry that is proposed during the fsync of its predecessor waits for that fsync in each WAL.
   * It waits here instead, where later appends join it and share its frames. The predecessor's
   * commit ends the wait too, so that a slow disk of the leader delays no append.
   */
  private boolean isAwaitingRunningWrite() {
    return unproposed.size() == 1
        && unproposed.getFirst().command.getSizeBytes() < MIN_PIPELINED_ENTRY_BYTES
        && replica.getRaft().isLastEntryPending();
  }

  /**
   * Called when the application of entries has reached {@code term}. An unapplied proposal of an
   * earlier term can no longer be committed, so its forwarded appends can be repeated.
   */
  public void refuseSupersededProposals(long term) {
    while (!proposed.isEmpty() && proposed.getFirst().term < term) {
      Burst burst = proposed.removeFirst();
      releaseBurst(burst);
      failDirectAppends(burst);
      for (int batchIndex = 0; batchIndex < burst.callbacks.size(); batchIndex++) {
        if (burst.callbacks.get(batchIndex) instanceof ForwardedAppendCallback) {
          redirectAppend(burst, batchIndex);
        }
      }
    }
  }

  /** Selects the callbacks for the entry that is about to be applied. */
  public void beginEntry(long index, long term) {
    while (!proposed.isEmpty() && proposed.getFirst().index <= index) {
      Burst burst = proposed.removeFirst();
      if (burst.index == index && burst.term == term) {
        releaseBurst(burst);
        applying = burst;
        metrics.recordAppends(
            burst.proposedAtMillis,
            scheduler.getNanoTime() - burst.createdNanos,
            burst.callbacks.size(),
            burst.command.getSizeBytes());
      } else {
        failBurst(burst, LogError.OUTCOME_UNKNOWN);
      }
    }
  }

  /** Releases the applied entry, which an idle group would otherwise keep in memory. */
  public void endEntry() {
    applying = null;
  }

  public void completeAppend(
      int batchIndex, LogError error, long baseOffset, @Nullable OwnedPartition partition) {
    if (applying == null) {
      return;
    }
    if (partition == null) {
      redirectAppend(applying, batchIndex);
    } else {
      if (error != LogError.NONE) {
        metrics.recordAppendErrors(error, 1);
      }
      applying
          .callbacks
          .get(batchIndex)
          .completeAppend(error, baseOffset, partition.getStartOffset(), null);
    }
  }

  /** Has the batch compared with the stored one. See {@link RetriedAppend} for the parameters. */
  public void verifyRetry(int batchIndex, long baseOffset, boolean late) {
    if (applying != null) {
      service.verifyRetry(
          new RetriedAppend(
              applying.command.getPartitionId(batchIndex),
              applying.command.getBatch(batchIndex),
              baseOffset,
              late,
              applying.callbacks.get(batchIndex)));
    }
  }

  public void handleLeadershipLoss() {
    long deadlineNanos = scheduler.getNanoTime() + tuning.holdTimeoutNanos();
    proposed.forEach(burst -> burst.deadlineNanos = deadlineNanos);
    while (!unproposed.isEmpty()) {
      Burst burst = unproposed.removeFirst();
      releaseBurst(burst);
      for (int batchIndex = 0; batchIndex < burst.callbacks.size(); batchIndex++) {
        redirectAppend(burst, batchIndex);
      }
    }
  }

  public void expireBursts() {
    long nowNanos = scheduler.getNanoTime();
    // A forwarded append waits for its outcome also after the loss of the leadership.
    proposed.stream()
        .takeWhile(burst -> burst.deadlineNanos - nowNanos <= 0)
        .toList()
        .forEach(this::failDirectAppends);
    while (!proposed.isEmpty() && proposed.getFirst().isExpired(nowNanos)) {
      expiredIndex = proposed.getFirst().index;
      expiredTerm = proposed.getFirst().term;
      failBurst(proposed.removeFirst(), LogError.OUTCOME_UNKNOWN);
    }
    while (!unproposed.isEmpty() && unproposed.getFirst().deadlineNanos - nowNanos <= 0) {
      failBurst(unproposed.removeFirst(), LogError.UNAVAILABLE);
    }
    if (!unproposed.isEmpty()) {
      replica.requestFlush();
    }
  }

  /** Fails the proposed appends, whose entries this replica will not apply. */
  public void abandonProposals() {
    beginEntry(Long.MAX_VALUE, 0);
  }

  private void redirectAppend(Burst burst, int batchIndex) {
    service.redirectAppend(
        burst.command.getPartitionId(batchIndex),
        burst.command.getBatch(batchIndex),
        burst.callbacks.get(batchIndex));
  }

  /** Reports the appends that are not forwarded as unknown, and discards their later outcomes. */
  private void failDirectAppends(Burst burst) {
    if (burst.directAppendsFailed) {
      return;
    }
    burst.directAppendsFailed = true;
    for (int batchIndex = 0; batchIndex < burst.callbacks.size(); batchIndex++) {
      LogService.AppendCallback callback = burst.callbacks.get(batchIndex);
      if (!(callback instanceof ForwardedAppendCallback)) {
        burst.callbacks.set(batchIndex, (_, _, _, _) -> {});
        metrics.recordAppendErrors(LogError.OUTCOME_UNKNOWN, 1);
        callback.completeAppend(LogError.OUTCOME_UNKNOWN, -1, -1, null);
      }
    }
  }

  /** Called once for each burst that has left the queues. */
  private void releaseBurst(Burst burst) {
    pendingEpochs.removeCommand(burst.epochs);
    newProducerCount -= burst.newProducerCount;
  }

  private void failBurst(Burst burst, LogError error) {
    releaseBurst(burst);
    metrics.recordAppendErrors(error, burst.countOpenAppends());
    burst.callbacks.forEach(callback -> callback.completeAppend(error, -1, -1, null));
  }
}
