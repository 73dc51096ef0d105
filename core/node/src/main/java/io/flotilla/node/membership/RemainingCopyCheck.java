package io.flotilla.node.membership;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the voters that remain after a removal scan and repair their segments while the outgoing
 * voter still has its copy. With fewer than three of them, damage that nothing has read yet can
 * make that copy the last intact one.
 */
final class RemainingCopyCheck {
  private static final Endpoint<Query, Result> ENDPOINT =
      Endpoint.create("verify-remaining-copy", Lane.REPLICATION, Query.class, Result.class);

  /** A minority of the former voters cannot have all of this many copies. */
  private static final int MIN_UNVERIFIED_COPY_COUNT = 3;

  /** A query after a longer interval belongs to another attempt, and starts another scan. */
  private static final long MAX_QUERY_INTERVAL_NANOS = MINUTES.toNanos(1);

  private record Query(int groupId, long configurationIndex) {}

  private record Result(long replicaId, long unverifiedBytes) {}

  /** {@code startSequence} is a verification sequence of the store. */
  private record Scan(long configurationIndex, long startSequence, long lastQueryNanos) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final SegmentStore store;
  private final ReplicaHost host;
  private final Map<Integer, Scan> scansByGroup = new HashMap<>();

  RemainingCopyCheck(
      Scheduler scheduler, Messenger messenger, SegmentStore store, ReplicaHost host) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.store = store;
    this.host = host;
    messenger.serve(ENDPOINT, (_, query, responder) -> handleQuery(query, responder));
  }

  /** Passes why {@code outgoing} must remain a voter to {@code callback}, or null. */
  void findObstacle(
      int groupId,
      Configuration configuration,
      Member outgoing,
      Consumer<@Nullable String> callback) {
    List<Member> remaining =
        configuration.voters().stream().filter(voter -> !voter.equals(outgoing)).toList();
    if (remaining.size() >= MIN_UNVERIFIED_COPY_COUNT) {
      callback.accept(null);
      return;
    }
    messenger.callAll(
        remaining.stream().map(Member::nodeId).toList(),
        ENDPOINT,
        new Query(groupId, configuration.index()),
        MembershipHandler.READINESS_TIMEOUT_NANOS,
        results -> callback.accept(describeObstacle(remaining, results)));
  }

  private static @Nullable String describeObstacle(
      List<Member> voters, Map<Integer, Result> resultsByNode) {
    for (Member voter : voters) {
      Result result = resultsByNode.get(voter.nodeId());
      if (result == null || result.replicaId != voter.replicaId()) {
        return "node %d has not verified its segments: it is unreachable, slow, or runs release 0.4"
            .formatted(voter.nodeId());
      }
      if (result.unverifiedBytes > 0) {
        return "node %d has %d bytes left to verify or repair"
            .formatted(voter.nodeId(), result.unverifiedBytes);
      }
    }
    return null;
  }

  private void handleQuery(Query query, Consumer<Result> responder) {
    Replica replica = host.findReplica(query.groupId);
    if (replica == null || replica.getAppliedConfiguration().index() != query.configurationIndex) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    Scan previous = scansByGroup.get(query.groupId);
    long startSequence =
        previous != null
                && previous.configurationIndex == query.configurationIndex
                && nowNanos - previous.lastQueryNanos <= MAX_QUERY_INTERVAL_NANOS
            ? previous.startSequence
            : store.advanceVerificationSequence();
    scansByGroup.put(query.groupId, new Scan(query.configurationIndex, startSequence, nowNanos));
    new ReadinessCheck(
            scheduler,
            store,
            replica,
            host.getRemainingCopyBytes(query.groupId),
            segment -> replica.requestCompleteCopy(segment, startSequence))
        .start(bytes -> responder.accept(new Result(replica.getMember().replicaId(), bytes)));
  }
}
