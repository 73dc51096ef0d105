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
 * Lets the voters that remain after a removal scan and repair their segments, and rewrite their
 * manifests, while the outgoing voter still has its copy. With fewer than three of them, damage
 * that nothing has read yet can make that copy the last intact one.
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

  private static final class Scan {
    final long replicaId;
    final long configurationIndex;

    /** A verification sequence of the store. */
    final long startSequence;

    long lastQueryNanos;
    boolean manifestWritten;

    Scan(long replicaId, long configurationIndex, long startSequence) {
      this.replicaId = replicaId;
      this.configurationIndex = configurationIndex;
      this.startSequence = startSequence;
    }
  }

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
        return "node %d has not verified its segments: it is unreachable or slow"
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
    if (replica == null
        || replica.isFrozen()
        || replica.getAppliedConfiguration().index() != query.configurationIndex) {
      return;
    }
    Scan scan = continueScan(replica, query.configurationIndex);
    new ReadinessCheck(
            scheduler,
            store,
            replica,
            host.getRemainingCopyBytes(query.groupId) + (scan.manifestWritten ? 0 : 1),
            segment -> replica.requestCompleteCopy(segment, scan.startSequence))
        .start(bytes -> responder.accept(new Result(replica.getMember().replicaId(), bytes)));
  }

  private Scan continueScan(Replica replica, long configurationIndex) {
    long nowNanos = scheduler.getNanoTime();
    scansByGroup
        .values()
        .removeIf(scan -> nowNanos - scan.lastQueryNanos > MAX_QUERY_INTERVAL_NANOS);
    Scan scan = scansByGroup.get(replica.getGroupId());
    if (scan == null
        || scan.replicaId != replica.getMember().replicaId()
        || scan.configurationIndex != configurationIndex) {
      scan = startScan(replica, configurationIndex);
      scansByGroup.put(replica.getGroupId(), scan);
    }
    scan.lastQueryNanos = nowNanos;
    return scan;
  }

  private Scan startScan(Replica replica, long configurationIndex) {
    var scan =
        new Scan(
            replica.getMember().replicaId(),
            configurationIndex,
            store.advanceVerificationSequence());
    // A damaged WAL record that any replica needs would void all replicas of the node.
    host.getCheckpointer().requestRound(() -> scan.manifestWritten = true);
    return scan;
  }
}
