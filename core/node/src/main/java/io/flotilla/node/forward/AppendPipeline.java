package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.log.Route;
import io.flotilla.node.data.PartitionRouter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The open appends of one connection to one partition. They are sent in rounds, each to one node.
 * After a refusal, the next round waits for all outcomes of this one, and starts with the oldest
 * append.
 */
final class AppendPipeline {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  /**
   * How long a migrating client's append waits for the new leader to be known. Its redirect would
   * name no leader, and all clients that have used the partition meanwhile would then connect at
   * once. This covers an election in the destination.
   */
  private static final long HANDOVER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  interface Owner {
    void sendAttempt(int nodeId, AppendAttempt attempt);

    void removePipeline(int partitionId, AppendPipeline pipeline);

    default AppendAttempt.Purpose getPurpose() {
      return AppendAttempt.Purpose.PROXY;
    }
  }

  private static final class Append {
    final long index;
    final byte[] batch;
    final LogService.AppendCallback callback;
    final long arrivalNanos;

    /** Whether the policy allows only one local attempt. */
    final boolean redirected;

    /** Whether an attempt has had an unknown outcome. */
    boolean possiblyStored;

    boolean forwarded;

    /** Set by the first forwarding, so that a return of the partition does not make it current. */
    SwitchFence.@Nullable Origin forwardedOrigin;

    Append(
        long index,
        byte[] batch,
        LogService.AppendCallback callback,
        long arrivalNanos,
        boolean redirected) {
      this.index = index;
      this.batch = batch;
      this.callback = callback;
      this.arrivalNanos = arrivalNanos;
      this.redirected = redirected;
    }
  }

  private final ForwardingContext context;
  private final SwitchFence fence;
  private final Owner owner;
  private final RedirectPolicy policy;
  private final int partitionId;
  private final OptionalLong switchingClientKey;
  private final PriorityQueue<Append> waitingAppends =
      new PriorityQueue<>(1, Comparator.comparingLong(append -> append.index));

  private long nextIndex;
  private int targetNodeId;
  private int inFlightCount;
  private long backoffNanos;
  private @Nullable AppendAttempt latestAttempt;

  /** The route with the highest epoch that a refusal has named. */
  private @Nullable Route routeHint;

  AppendPipeline(
      ForwardingContext context,
      SwitchFence fence,
      Owner owner,
      RedirectPolicy policy,
      int partitionId) {
    this.context = context;
    this.fence = fence;
    this.owner = owner;
    this.policy = policy;
    this.partitionId = partitionId;
    switchingClientKey = policy.findSwitchingClientKey();
  }

  void addAppend(byte[] batch, LogService.AppendCallback callback) {
    var append = new Append(nextIndex++, batch, callback, context.getNanoTime(), shouldRedirect());
    if (inFlightCount == 0 && waitingAppends.isEmpty()) {
      selectTarget(append);
    }
    if (waitingAppends.isEmpty() && canJoinRound(append)) {
      sendAppend(append);
    } else {
      waitingAppends.add(append);
    }
  }

  private SwitchFence.@Nullable Origin findOrigin() {
    return switchingClientKey.isEmpty()
        ? null
        : fence.createOrigin(switchingClientKey.getAsLong(), partitionId);
  }

  /** Returns whether a new append gets only a local attempt. */
  private boolean shouldRedirect() {
    SwitchFence.Origin origin = findOrigin();
    Route route = origin == null ? null : context.router().findRemoteRoute(partitionId);
    return policy.shouldRedirect(partitionId)
        || (origin != null && route != null && !origin.canBeForwarded(route));
  }

  private boolean canJoinRound(Append append) {
    return !append.redirected || targetNodeId == context.getNodeId();
  }

  /**
   * The local node holds an append until an imminent route is known, but not in consecutive rounds.
   */
  private void selectTarget(Append first) {
    int localNodeId = context.getNodeId();
    PartitionRouter router = context.router();
    Route route = router.findRemoteRoute(partitionId);
    if (routeHint != null && (route == null || routeHint.leaderEpoch() > route.leaderEpoch())) {
      route = routeHint;
    }
    targetNodeId =
        route == null
                || first.redirected
                || router.findServingGroup(partitionId) != null
                || (targetNodeId != localNodeId && router.shouldHold(partitionId))
            ? localNodeId
            : route.leaderNodeId();
    latestAttempt = null;
  }

  private void sendAppend(Append append) {
    var attempt = new Attempt(append);
    attempt.purpose = owner.getPurpose();
    if (targetNodeId != context.getNodeId()) {
      append.forwarded = true;
      append.forwardedOrigin = attempt.origin;
    }
    latestAttempt = attempt;
    inFlightCount++;
    owner.sendAttempt(targetNodeId, attempt);
  }

  private void startRound() {
    List<Append> appends = new ArrayList<>();
    selectTarget(waitingAppends.element());
    while (!waitingAppends.isEmpty() && canJoinRound(waitingAppends.element())) {
      appends.add(waitingAppends.remove());
    }
    // Outcomes can arrive inside sendAppend(), so the loop itself counts as in flight.
    inFlightCount++;
    for (Append append : appends) {
      if (isExpired(append)) {
        completeAppend(
            append, LogError.NOT_LEADER, -1, -1, context.router().findRemoteRoute(partitionId));
      } else {
        sendAppend(append);
      }
    }
    finishAttempt();
  }

  /** A migrating client retries by itself, and in order if all its later appends fail too. */
  private boolean isExpired(Append append) {
    long ageNanos = context.getNanoTime() - append.arrivalNanos;
    if (owner.getPurpose() == AppendAttempt.Purpose.PROXY) {
      return ageNanos >= ForwardingContext.TIMEOUT_NANOS;
    }
    long timeoutNanos =
        append.forwarded && owner.getPurpose() != AppendAttempt.Purpose.FAILOVER
            ? context.tuning().holdTimeoutNanos()
            : HANDOVER_TIMEOUT_NANOS;
    return !append.redirected && (ageNanos >= timeoutNanos || shouldRedirect());
  }

  private void finishAttempt() {
    if (--inFlightCount > 0) {
      return;
    }
    if (waitingAppends.isEmpty()) {
      owner.removePipeline(partitionId, this);
    } else {
      context.scheduler().schedule(backoffNanos, this::startRound);
      backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    }
  }

  private void completeAppend(
      Append append, LogError error, long baseOffset, long startOffset, @Nullable Route route) {
    if (error == LogError.NONE) {
      backoffNanos = 0;
    } else if (context.getNanoTime() - append.arrivalNanos >= ForwardingContext.TIMEOUT_NANOS) {
      context.reportSilentLeader(policy, partitionId);
    }

    append.callback.completeAppend(
        append.possiblyStored && error != LogError.NONE ? LogError.OUTCOME_UNKNOWN : error,
        baseOffset,
        startOffset,
        route);
  }

  private final class Attempt extends AppendAttempt {
    private final Append append;

    Attempt(Append append) {
      super(
          AppendPipeline.this.partitionId,
          append.batch,
          latestAttempt,
          append.forwardedOrigin == null ? findOrigin() : append.forwardedOrigin);
      this.append = append;
    }

    @Override
    void handleOutcome(LogError error, long baseOffset, long startOffset, @Nullable Route route) {
      // The leader recognizes the repetition of a batch with sequences.
      boolean repeatable =
          error == LogError.NOT_LEADER
              || (error == LogError.OUTCOME_UNKNOWN && idempotent && !append.possiblyStored);
      if (repeatable && !append.redirected) {
        append.possiblyStored |= error == LogError.OUTCOME_UNKNOWN;
        waitingAppends.add(append);
        if (route != null && (routeHint == null || route.leaderEpoch() > routeHint.leaderEpoch())) {
          routeHint = route;
          backoffNanos = 0;
        }
      } else {
        AppendPipeline.this.completeAppend(append, error, baseOffset, startOffset, route);
      }
      finishAttempt();
    }

    @Override
    public void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
      append.callback.compareRecords(batch, storedBatch, callback);
    }

    @Override
    public void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
      append.callback.detectOverlap(batch, storedBatch, callback);
    }

    @Override
    public ProducerTraits getProducerTraits() {
      return append.callback.getProducerTraits();
    }

    @Override
    public long getAuthorizingTopologyVersion() {
      return append.callback.getAuthorizingTopologyVersion();
    }

    @Override
    public long getTimeoutNanos() {
      return append.callback.getTimeoutNanos();
    }
  }
}
