package io.flotilla.node.append;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.partition.AppendCommand;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * The producer epochs of a group's unapplied appends. Only a lookup indexes the batches, each of
 * them once, so appends pay nothing while no producer raises its epoch.
 */
final class PendingEpochs {
  private record Key(int partitionId, long producerId, int epoch) {
    static final Comparator<Key> ORDER =
        Comparator.comparingInt(Key::partitionId)
            .thenComparingLong(Key::producerId)
            .thenComparingInt(Key::epoch);

    Key(int partitionId, byte[] batch) {
      this(
          partitionId,
          RecordBatches.getProducerId(batch, 0),
          RecordBatches.getProducerEpoch(batch, 0));
    }
  }

  /** A command whose first {@code indexedCount} batches are in the index. */
  static final class Registration {
    private final AppendCommand command;
    private int indexedCount;

    private Registration(AppendCommand command) {
      this.command = command;
    }

    private Key getKey(int batchIndex) {
      return new Key(command.getPartitionId(batchIndex), command.getBatch(batchIndex));
    }
  }

  private final NavigableMap<Key, Integer> batchCounts = new TreeMap<>(Key.ORDER);

  /** Oldest first. */
  private final SequencedSet<Registration> registrations = new LinkedHashSet<>();

  /** Adds {@code command}, which gets a batch at once, and can grow until the next call. */
  Registration addCommand(AppendCommand command) {
    var registration = new Registration(command);
    registrations.add(registration);
    return registration;
  }

  void removeCommand(Registration registration) {
    registrations.remove(registration);
    while (registration.indexedCount > 0) {
      batchCounts.computeIfPresent(
          registration.getKey(--registration.indexedCount),
          (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /** Returns whether the producer of {@code batch} has a batch of an earlier epoch. */
  boolean hasFormerEpoch(int partitionId, byte[] batch) {
    indexNewBatches();
    var key = new Key(partitionId, batch);
    Key lower = batchCounts.lowerKey(key);
    return lower != null && lower.partitionId == partitionId && lower.producerId == key.producerId;
  }

  private void indexNewBatches() {
    for (Registration registration : registrations.reversed()) {
      if (registration.indexedCount == registration.command.getBatchCount()) {
        return;
      }
      while (registration.indexedCount < registration.command.getBatchCount()) {
        batchCounts.merge(registration.getKey(registration.indexedCount++), 1, Integer::sum);
      }
    }
  }
}
