package io.flotilla.partition;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.partition.ProducerWindow.Batch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Derives the state of a partition's producers from its batch headers, in offset order. */
public final class ProducerScan {
  /** The most recent producer is last. */
  private final SequencedMap<Long, ProducerWindow> windowsByProducer = new LinkedHashMap<>();

  private long highestDroppedId = RecordBatches.NO_PRODUCER_ID;

  public void addBatches(byte[] batches) {
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      long producerId = RecordBatches.getProducerId(batches, position);
      if (producerId > RecordBatches.NO_PRODUCER_ID) {
        addBatch(producerId, Batch.readHeader(batches, position));
      }
    }
  }

  /** Returns a command with the producers whose last batch the state of {@code partition} lacks. */
  public GroupCommand createCommand(GroupState state, OwnedPartition partition) {
    var table = new ProducerTable(ProducerRows.packRows(new long[0], 0, highestDroppedId));
    long nowMillis = partition.getClockMillis(state.getClockMillis());
    windowsByProducer.forEach(
        (producerId, window) -> {
          ProducerWindow known = partition.getProducerWindow(producerId);
          if (known.getEpoch() <= window.getEpoch()
              && !known.hasUsedSequence(window.batches().getFirst())) {
            table.restoreProducer(producerId, window, nowMillis);
          }
        });
    return new GroupCommand.RestoreProducers(partition.getOwnership(), table.getAllRows());
  }

  private void addBatch(long producerId, Batch batch) {
    var window = new ProducerWindow(List.of(batch));
    for (Batch earlier :
        windowsByProducer.getOrDefault(producerId, ProducerWindow.EMPTY).batches()) {
      if (window.isComplete() || !window.canAddEarlierBatch(earlier)) {
        break;
      }
      window = window.addEarlierBatch(earlier);
    }
    windowsByProducer.putLast(producerId, window);
    // The other half of the table stays free for new producers.
    if (windowsByProducer.size() > ProducerTable.MAX_ROWS / 2) {
      highestDroppedId = Math.max(highestDroppedId, windowsByProducer.pollFirstEntry().getKey());
    }
  }
}
