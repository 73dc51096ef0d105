package io.flotilla.node.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.replica.LeaderQuery;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaTable;

/** Follows the append rate of a group during a catch-up, whose rounds can last for hours. */
final class LiveRateMonitor {
  private static final Endpoint<RateQuery, AppendRate> APPEND_RATE =
      Endpoint.create("group-append-rate", Lane.CONTROL, RateQuery.class, AppendRate.class);
  private static final long QUERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private record RateQuery(int groupId) {}

  private record AppendRate(long bytesPerSecond) {}

  private final LeaderQuery leaderQuery;
  private long bytesPerSecond;

  LiveRateMonitor(Scheduler scheduler, Messenger messenger, Replica replica) {
    leaderQuery = new LeaderQuery(scheduler, messenger, replica, QUERY_INTERVAL_NANOS);
  }

  static void serveQueries(Messenger messenger, ReplicaTable replicas) {
    messenger.serve(
        APPEND_RATE,
        (_, query, responder) -> {
          Replica replica = replicas.findReplica(query.groupId);
          if (replica != null) {
            responder.accept(new AppendRate(replica.getGroup().getRecentBytesPerSecond()));
          }
        });
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Asks the leader, if a query is due. Without a response the last rate stays. */
  void queryLeader() {
    leaderQuery.sendIfDue(
        APPEND_RATE,
        RateQuery::new,
        QUERY_INTERVAL_NANOS,
        rate -> bytesPerSecond = rate.bytesPerSecond);
  }
}
