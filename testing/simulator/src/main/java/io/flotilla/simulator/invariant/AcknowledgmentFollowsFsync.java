package io.flotilla.simulator.invariant;

import io.flotilla.raft.Entry;
import io.flotilla.raft.RaftMessage;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A follower acknowledges an entry only if its disk has had an fsync since the entry was first
 * sent.
 */
final class AcknowledgmentFollowsFsync implements Invariant {
  private record GroupEntry(int groupId, long term, long index) {}

  private final LongSupplier clock;
  private final Map<GroupEntry, Long> firstSendNanos = new HashMap<>();

  AcknowledgmentFollowsFsync(LongSupplier clock) {
    this.clock = clock;
  }

  @Override
  public void inspectMessage(SimulatedNode node, SentMessage sent) {
    if (sent.message() instanceof RaftMessage.AppendRequest request) {
      for (Entry entry : request.entries()) {
        firstSendNanos.putIfAbsent(
            new GroupEntry(sent.groupId(), entry.term(), entry.index()), clock.getAsLong());
      }
    } else if (sent.message() instanceof RaftMessage.AppendResponse response) {
      long sendNanos =
          firstSendNanos.getOrDefault(
              new GroupEntry(
                  sent.groupId(), response.durableEntry().term(), response.durableEntry().index()),
              0L);
      if (node.getLastSyncNanos() < sendNanos) {
        throw new PromiseViolation(
            "Acknowledgment precedes the fsync",
            "message=%s sendNanos=%d lastSyncNanos=%d"
                .formatted(sent, sendNanos, node.getLastSyncNanos()));
      }
    }
  }
}
