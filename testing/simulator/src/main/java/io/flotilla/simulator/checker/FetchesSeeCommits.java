package io.flotilla.simulator.checker;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.PartitionName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A fetch returns the latest committed offset, and none of a deleted topic. Each partition name of
 * a group is a register. Commits write unique offsets, and deletions write {@link #NO_OFFSET}.
 */
public final class FetchesSeeCommits {
  public static final long NO_OFFSET = -1;

  private record Register(String groupId, PartitionName partition) {}

  /** A request that can take effect at any time from its start until it is known to have. */
  private static final class Write {
    final long offset;
    final long startNanos;
    long endNanos = Long.MAX_VALUE;

    Write(long offset, long startNanos) {
      this.offset = offset;
      this.startNanos = startNanos;
    }

    void complete(long nowNanos) {
      endNanos = Math.min(endNanos, nowNanos);
    }
  }

  private final LongSupplier clock;
  private final LongSupplier lastDataLossNanos;
  private final Map<Register, List<Write>> writesByRegister = new HashMap<>();
  private final Map<String, List<Write>> deletionsByTopicName = new HashMap<>();

  /** A write that began up to {@code lastDataLossNanos} can have been undone by a recovery. */
  public FetchesSeeCommits(LongSupplier clock, LongSupplier lastDataLossNanos) {
    this.clock = clock;
    this.lastDataLossNanos = lastDataLossNanos;
  }

  /** Called before a commit or a deletion is sent. The result is run at its acknowledgment. */
  public Runnable startWrite(String groupId, PartitionName partition, long offset) {
    return addWrite(writesByRegister, new Register(groupId, partition), offset);
  }

  /** As {@link #startWrite}, for the offsets of all groups in a topic. */
  public Runnable startTopicDeletion(String topicName) {
    return addWrite(deletionsByTopicName, topicName, NO_OFFSET);
  }

  /** Called when a fetch that was sent at {@code startNanos} has returned {@code fetched}. */
  public void checkFetch(
      String groupId, PartitionName partition, long startNanos, @Nullable CommittedOffset fetched) {
    long offset = fetched == null ? NO_OFFSET : fetched.offset();
    var register = new Register(groupId, partition);
    List<Write> writes = new ArrayList<>(writesByRegister.getOrDefault(register, List.of()));
    writes.addAll(deletionsByTopicName.getOrDefault(partition.topicName(), List.of()));
    Write latest =
        writes.stream()
            .filter(write -> write.endNanos < startNanos)
            .filter(write -> write.startNanos > lastDataLossNanos.getAsLong())
            .max(Comparator.comparingLong(write -> write.startNanos))
            .orElse(new Write(NO_OFFSET, /* startNanos= */ -1));
    writes.add(latest);
    writes.removeIf(write -> write.offset != offset || write.endNanos < latest.startNanos);
    if (writes.isEmpty()) {
      throw new PromiseViolation(
          "Fetch misses the latest commit or deletion of an offset",
          "groupId=%s partition=%s offset=%d expectedOffset=%d"
              .formatted(groupId, partition, offset, latest.offset));
    }
    if (offset != NO_OFFSET) {
      writes.getFirst().complete(clock.getAsLong());
    }
  }

  private <K> Runnable addWrite(Map<K, List<Write>> writesByKey, K key, long offset) {
    var write = new Write(offset, clock.getAsLong());
    writesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(write);
    return () -> write.complete(clock.getAsLong());
  }
}
