package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.Failover;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.log.Route;
import io.flotilla.node.forward.Handovers.Handover;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one connection whose client follows the leaders. They go to the local leader.
 * After a handover of their partition, they are forwarded until the {@link RedirectSchedule} ends
 * that. Idempotent ones are also forwarded after a {@link Failover}, until their producer is due.
 * Any other refusal reaches the client at once.
 */
final class MigratingAppender {
  /**
   * A redirect that crosses a refresh of a producer without sequences reorders its retry. One that
   * refreshes more often than this leaves by itself instead.
   */
  private static final long MIN_FORWARDING_NANOS = SECONDS.toNanos(1);

  /** After a failover, a client that follows hints has this time to connect before its redirect. */
  private static final long FAILOVER_HINT_NANOS = SECONDS.toNanos(3);

  private final MigrationContext migration;
  private final ForwardingContext context;
  private final MigratingClient client;
  private final GapRetrier gaps;

  /** By partition ID. Has only the partitions with open appends. */
  private final Int2ObjectMap<OpenAppends> partitions = new Int2ObjectOpenHashMap<>(2);

  /** Not null during the delay after a switch to this node. */
  private @Nullable ArrayDeque<Runnable> delayedAppends;

  /** The end of the latest delay, or a time before the connection. */
  private long switchNanos;

  private @Nullable RedirectSchedule schedule;

  private final long creationNanos;

  /** See {@link Handovers#recordMigratingClient}. */
  private long migrationIndex = -1;

  MigratingAppender(MigrationContext migration, MigratingClient client) {
    this.migration = migration;
    this.client = client;
    context = migration.forwarding();
    gaps = new GapRetrier(context);
    creationNanos = context.getNanoTime();
    switchNanos = creationNanos - Handovers.RETENTION_NANOS;
  }

  void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    migration.handovers().recordRequest();
    if (delayedAppends == null && !ClientAppend.isIdempotent(batch)) {
      long delayNanos =
          migration.fence().getSwitchDelayNanos(client.clientKey(), partitionId, switchNanos);
      if (delayNanos > 0) {
        startSwitchDelay(delayNanos);
      }
    }
    if (delayedAppends == null) {
      routeAppend(partitionId, batch, callback);
    } else {
      delayedAppends.add(() -> routeAppend(partitionId, batch, callback));
    }
  }

  private void startSwitchDelay(long delayNanos) {
    var appends = new ArrayDeque<Runnable>();
    delayedAppends = appends;
    context
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              switchNanos = context.getNanoTime();
              delayedAppends = null;
              appends.forEach(Runnable::run);
            });
  }

  private void routeAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    OpenAppends open = partitions.get(partitionId);
    if (open == null) {
      open = new OpenAppends(partitionId, batch);
      partitions.put(partitionId, open);
    }
    open.addAppend(batch, callback);
  }

  /**
   * The open appends to one partition. Local refusals can come in any order, so forwarding starts
   * when all local attempts have ended.
   */
  private final class OpenAppends implements RedirectPolicy, AppendPipeline.Owner {
    private final int partitionId;
    private final long producerId;
    private final boolean idempotent;
    private long nextIndex;
    private int localCount;

    /** An earlier append is not forwarded, because it could be stored behind this one. */
    private long lastAcceptedIndex = -1;

    private @Nullable PriorityQueue<LocalAppend> refusedAppends;
    private @Nullable AppendPipeline pipeline;

    OpenAppends(int partitionId, byte[] firstBatch) {
      this.partitionId = partitionId;
      producerId = RecordBatches.getProducerId(firstBatch, 0);
      idempotent = ClientAppend.isIdempotent(firstBatch);
    }

    void addAppend(byte[] batch, LogService.AppendCallback callback) {
      var append = new LocalAppend(nextIndex++, batch, callback);
      if (pipeline != null
          || refusedAppends != null
          || (context.router().findServingGroup(partitionId) == null && canForward())) {
        addRefusedAppend(append);
        advanceAppends();
      } else {
        localCount++;
        if (!idempotent) {
          append.held = migration.fence().recordDirectAppend(client.clientKey(), partitionId);
        }
        context.appends().append(partitionId, batch, append);
      }
    }

    private boolean canForward() {
      return migration.handovers().findHandover(partitionId) != null || findFailover() != null;
    }

    /** Outcomes can be unknown in a failover, so only sequences keep the order. */
    private @Nullable Failover findFailover() {
      return idempotent ? migration.failovers().findFailover(partitionId) : null;
    }

    private boolean isForwardingForFailover() {
      return isAwaitingFailoverTurn(client.followsHints() ? FAILOVER_HINT_NANOS : 0);
    }

    /** A node that is about to be switched off takes no further clients. */
    private boolean isAwaitingFailoverTurn(long delayNanos) {
      Failover failover = findFailover();
      return failover != null
          && !migration.drain().isLeaving()
          && !getSchedule().hasEndedForwarding(failover.timeNanos())
          && !failover.isDue(
              producerId, client.connectionCount().getAsInt(), context.getNanoTime() - delayNanos);
    }

    private void addRefusedAppend(LocalAppend append) {
      if (refusedAppends == null) {
        refusedAppends = new PriorityQueue<>(1, Comparator.comparingLong(other -> other.index));
      }
      refusedAppends.add(append);
    }

    private void advanceAppends() {
      while (localCount == 0 && refusedAppends != null) {
        LocalAppend append = refusedAppends.remove();
        if (refusedAppends.isEmpty()) {
          refusedAppends = null;
        }
        if (append.index < lastAcceptedIndex) {
          append.callback.completeAppend(
              LogError.NOT_LEADER, -1, -1, context.router().findRemoteRoute(partitionId));
        } else {
          forwardAppend(append);
        }
      }
      removeIfIdle();
    }

    private void forwardAppend(LocalAppend append) {
      Handover handover = migration.handovers().findHandover(partitionId);
      // A client that connects after the handover, or returns after its redirect, delays no stop.
      if (handover != null
          && handover.timeNanos() - creationNanos >= 0
          && !getSchedule().hasRedirected(handover.timeNanos())) {
        migrationIndex = migration.handovers().recordMigratingClient(migrationIndex);
      }
      if (pipeline == null) {
        pipeline = new AppendPipeline(context, migration.fence(), this, this, partitionId);
      }
      pipeline.addAppend(append.batch, new ForwardedAppend(append));
    }

    private void removeIfIdle() {
      if (localCount == 0 && refusedAppends == null && pipeline == null) {
        partitions.remove(partitionId, this);
      }
    }

    private RedirectSchedule getSchedule() {
      if (schedule == null) {
        schedule =
            new RedirectSchedule(
                migration,
                idempotent ? producerId : context.random().nextLong(),
                idempotent && client.followsHints(),
                idempotent ? 0 : MIN_FORWARDING_NANOS);
      }
      return schedule;
    }

    private boolean isDue() {
      Handover handover = migration.handovers().findHandover(partitionId);
      return !isAwaitingFailoverTurn(0) && (handover == null || getSchedule().isDue(handover));
    }

    @Override
    public boolean shouldRedirect(int partitionId) {
      Handover handover = migration.handovers().findHandover(partitionId);
      return !isForwardingForFailover()
          && (handover == null || getSchedule().shouldRedirect(handover));
    }

    @Override
    public OptionalLong findSwitchingClientKey() {
      return idempotent ? OptionalLong.empty() : OptionalLong.of(client.clientKey());
    }

    @Override
    public AppendAttempt.Purpose getPurpose() {
      if (isForwardingForFailover()) {
        return AppendAttempt.Purpose.FAILOVER;
      }
      Handover handover = migration.handovers().findHandover(partitionId);
      return handover != null && getSchedule().needsPermit(handover)
          ? AppendAttempt.Purpose.PERMIT_REQUEST
          : AppendAttempt.Purpose.MIGRATION;
    }

    @Override
    public void sendAttempt(int nodeId, AppendAttempt attempt) {
      migration.sender().sendAttempt(nodeId, attempt);
    }

    @Override
    public void removePipeline(int partitionId, AppendPipeline idlePipeline) {
      pipeline = null;
      removeIfIdle();
    }

    private final class LocalAppend extends ClientAppend {
      final long index;
      boolean held;

      LocalAppend(long index, byte[] batch, LogService.AppendCallback callback) {
        super(OpenAppends.this.partitionId, batch, callback);
        this.index = index;
      }

      @Override
      public void completeAppend(
          LogError error, long baseOffset, long startOffset, @Nullable Route route) {
        if (error == LogError.SEQUENCE_GAP
            && migration.resources().hasRecentForwarding(partitionId)
            && gaps.tryScheduleRetry(this)) {
          return;
        }
        localCount--;
        if (held) {
          migration.fence().finishHeldAppend(partitionId);
        }
        if (error == LogError.NOT_LEADER && canForward()) {
          addRefusedAppend(this);
        } else {
          if (error == LogError.NONE || error == LogError.OUTCOME_UNKNOWN) {
            lastAcceptedIndex = Math.max(lastAcceptedIndex, index);
          }
          callback.completeAppend(error, baseOffset, startOffset, route);
        }
        advanceAppends();
      }
    }

    private final class ForwardedAppend extends ClientAppend {
      ForwardedAppend(LocalAppend append) {
        super(append.partitionId, append.batch, append.callback);
      }

      /** The {@code route} of an acknowledgment is the leader's permit for a redirect. */
      @Override
      public void completeAppend(
          LogError error, long baseOffset, long startOffset, @Nullable Route route) {
        Route reportedRoute = route;
        switch (error) {
          case NONE -> {
            if (route != null) {
              getSchedule().recordPermit();
            }
            reportedRoute = findHint();
          }
          case NOT_LEADER, FENCED_LEADER_EPOCH, OUTCOME_UNKNOWN -> {
            getSchedule().endForwarding();
            client.redirectListener().run();
          }
          default -> {}
        }
        if (reportedRoute != null) {
          if (error != LogError.NONE) {
            getSchedule().recordRedirect();
          }
          context.metrics().recordMigrationRedirect();
        }
        // A hint cancels the refresh that librdkafka starts at an error. Each of its other
        // partitions would then need an error too, or stay at a node that is switched off.
        if (error == LogError.NOT_LEADER && idempotent && client.refreshesOnlyWithoutHint()) {
          reportedRoute = null;
        }
        callback.completeAppend(error, baseOffset, startOffset, reportedRoute);
      }

      private @Nullable Route findHint() {
        return idempotent && client.followsHints() && isDue()
            ? context.router().findRemoteRoute(partitionId)
            : null;
      }
    }
  }
}
