package io.flotilla.node.forward;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.node.append.ForwardedAppendCallback;
import io.flotilla.node.data.ServingGroup;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to store a batch at one node. The outcome {@link LogError#NOT_LEADER} means that it
 * has stored nothing and never will, so the batch can be sent again.
 */
abstract class AppendAttempt implements ForwardedAppendCallback {
  private static final byte[] NO_BATCH = {};

  enum Purpose {
    /** The client depends on the forwarding. */
    PROXY,
    /** The client can be redirected instead, so the attempt has a short timeout. */
    MIGRATION,
    /** As {@link #MIGRATION}, and the leader is asked for one of its {@link RedirectPermits}. */
    PERMIT_REQUEST,
    /** As {@link #MIGRATION}, but the forwarding continues through a further election. */
    FAILOVER
  }

  final int partitionId;
  final int sizeBytes;
  final boolean idempotent;

  /** Null unless the client needs the {@link SwitchFence}. */
  final SwitchFence.@Nullable Origin origin;

  /** Identifies the attempt in the messages to another node. */
  long sequence = AppendProtocol.UNSENT_SEQUENCE;

  Purpose purpose = Purpose.PROXY;

  private byte[] batch;
  private @Nullable AppendAttempt predecessor;

  /** The partition's route at a local submission, if this node served the partition then. */
  private @Nullable Route servingRoute;

  private @Nullable LogError outcome;

  /** {@code predecessor} is the client's previous attempt for the partition, at the same node. */
  AppendAttempt(
      int partitionId,
      byte[] batch,
      @Nullable AppendAttempt predecessor,
      SwitchFence.@Nullable Origin origin) {
    this.origin = origin;
    this.partitionId = partitionId;
    this.batch = batch;
    this.predecessor = predecessor;
    sizeBytes = batch.length;
    idempotent = RecordBatches.getProducerId(batch, 0) > RecordBatches.NO_PRODUCER_ID;
  }

  abstract void handleOutcome(
      LogError error, long baseOffset, long startOffset, @Nullable Route route);

  /** Returns the predecessor, unless it is known to be stored. */
  final @Nullable AppendAttempt findUnstoredPredecessor() {
    return predecessor == null || predecessor.outcome == LogError.NONE ? null : predecessor;
  }

  final boolean isMigrating() {
    return purpose != Purpose.PROXY;
  }

  final byte[] getBatch() {
    return batch;
  }

  /**
   * Refuses an attempt that could overtake its predecessor. Only the appends that one leader takes
   * in one epoch are applied in the order of their submission.
   */
  final void submitLocally(ForwardingContext context, SwitchFence fence) {
    ServingGroup group = context.router().findServingGroup(partitionId);
    servingRoute = group == null ? null : group.getRoute(partitionId);
    AppendAttempt previous = findUnstoredPredecessor();
    if (origin != null && servingRoute == null) {
      // A held append would be proposed without a check of the fence.
      completeAppend(LogError.NOT_LEADER, -1, -1, context.router().findRemoteRoute(partitionId));
    } else if (origin != null && !fence.tryAdmitAppend(origin, requireNonNull(servingRoute))) {
      completeAppend(LogError.FENCED_LEADER_EPOCH, -1, -1, servingRoute);
    } else if (previous == null
        || (previous.outcome == null
            && servingRoute != null
            && servingRoute.equals(previous.servingRoute))) {
      context.appends().append(partitionId, batch, this);
    } else {
      failAttempt(LogError.NOT_LEADER);
    }
  }

  final void failAttempt(LogError error) {
    completeAppend(error, -1, -1, null);
  }

  @Override
  public final void completeAppend(
      LogError error, long baseOffset, long startOffset, @Nullable Route route) {
    outcome = error;
    batch = NO_BATCH;
    predecessor = null;
    handleOutcome(error, baseOffset, startOffset, route);
  }
}
