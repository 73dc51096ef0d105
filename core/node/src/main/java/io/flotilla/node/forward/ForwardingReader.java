package io.flotilla.node.forward;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.RedirectPolicy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A reader of partitions that any node leads. The cost of its polls grows with the number of
 * positions.
 */
final class ForwardingReader implements LogReader {
  private final ForwardingContext context;
  private final PollClient client;
  private final RedirectPolicy policy;

  /** By partition ID, in the order in which they get room in a response. */
  private final SequencedMap<Integer, ReadProtocol.Position> positions = new LinkedHashMap<>();

  private final Set<Integer> reportedPartitionIds = new HashSet<>();
  private @Nullable ForwardedPoll currentPoll;

  ForwardingReader(ForwardingContext context, PollClient client, RedirectPolicy policy) {
    this.context = context;
    this.client = client;
    this.policy = policy;
  }

  @Override
  public void setPosition(int partitionId, long offset, int maxBytes, int expectedLeaderEpoch) {
    positions.put(
        partitionId, new ReadProtocol.Position(partitionId, offset, maxBytes, expectedLeaderEpoch));
  }

  @Override
  public void removePartition(int partitionId) {
    positions.remove(partitionId);
    reportedPartitionIds.remove(partitionId);
  }

  @Override
  public void poll(
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      PollMemory memory,
      Consumer<List<PartitionData>> callback) {
    currentPoll =
        new ForwardedPoll(
            context,
            client,
            policy,
            new PollResults(List.copyOf(positions.values()), minBytes, maxBytes),
            maxWaitNanos,
            memory,
            () -> poll(minBytes, maxBytes, /* maxWaitNanos= */ 0, memory, callback),
            partitions -> {
              currentPoll = null;
              callback.accept(selectChanges(partitions));
            });
    currentPoll.start();
  }

  private List<PartitionData> selectChanges(List<PartitionData> partitions) {
    List<PartitionData> changes = new ArrayList<>();
    for (PartitionData data : partitions) {
      if (reportedPartitionIds.add(data.partitionId())
          || data.error() != LogError.NONE
          || data.batches().length > 0) {
        changes.add(data);
      }
      if (data.batches().length > 0) {
        positions.putLast(data.partitionId(), requireNonNull(positions.get(data.partitionId())));
      }
    }
    return changes;
  }

  @Override
  public void close() {
    if (currentPoll != null) {
      currentPoll.cancelPoll();
    }
  }
}
