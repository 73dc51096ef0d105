package io.flotilla.node.replica;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Limits the queries from a replica to its leader to one per interval. */
public final class LeaderQuery {
  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Replica replica;
  private final long intervalNanos;
  private long lastQueryNanos;

  /** The first query is due after {@code intervalNanos}, so a short catch-up sends none. */
  public LeaderQuery(
      Scheduler scheduler, Messenger messenger, Replica replica, long intervalNanos) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.replica = replica;
    this.intervalNanos = intervalNanos;
    lastQueryNanos = scheduler.getNanoTime();
  }

  /** Does nothing without a known leader. {@code responseHandler} runs only for a response. */
  public <Q, R> void sendIfDue(
      Endpoint<Q, R> endpoint,
      IntFunction<Q> queryByGroupId,
      long timeoutNanos,
      Consumer<R> responseHandler) {
    int leaderNodeId = replica.getLeaderNodeId();
    if (leaderNodeId == GroupResponse.NO_LEADER
        || scheduler.getNanoTime() - lastQueryNanos < intervalNanos) {
      return;
    }
    lastQueryNanos = scheduler.getNanoTime();
    messenger.call(
        leaderNodeId,
        endpoint,
        queryByGroupId.apply(replica.getGroupId()),
        timeoutNanos,
        response -> {
          if (response != null) {
            responseHandler.accept(response);
          }
        });
  }
}
