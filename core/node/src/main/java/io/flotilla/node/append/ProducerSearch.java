package io.flotilla.node.append;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.partition.ProducerWindow;
import io.flotilla.storage.segment.ReadResult;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes a producer's window from the log. Segments are read forwards, so it scans ranges of
 * growing length, each before the previous one.
 */
final class ProducerSearch {
  private static final long FIRST_RANGE_LENGTH = 256;

  private final LogScanner log;
  private final long producerId;
  private final Consumer<@Nullable ProducerWindow> callback;

  /** The producer's latest batches in the current range, newest first. */
  private final ArrayDeque<ProducerWindow.Batch> matches = new ArrayDeque<>();

  private ProducerWindow window;
  private long rangeStartOffset;
  private long rangeEndOffset;
  private long rangeLength = FIRST_RANGE_LENGTH;

  /** {@code callback} gets null if a read fails. */
  ProducerSearch(
      LogScanner log,
      long producerId,
      ProducerWindow knownWindow,
      Consumer<@Nullable ProducerWindow> callback) {
    this.log = log;
    this.producerId = producerId;
    this.callback = callback;
    window = knownWindow;
  }

  /** Adds the batches that begin below {@code limitOffset}. */
  void searchLog(long limitOffset) {
    if (limitOffset <= log.getStartOffset()) {
      callback.accept(window);
      return;
    }
    rangeEndOffset = limitOffset;
    rangeStartOffset = Math.max(log.getStartOffset(), limitOffset - rangeLength);
    rangeLength = 2 * Math.min(rangeLength, Long.MAX_VALUE / 2);
    log.readBatches(rangeStartOffset, this::scanBatches);
  }

  private void scanBatches(ReadResult result) {
    if (result.status() != ReadResult.Status.DATA) {
      callback.accept(null);
      return;
    }
    byte[] bytes = result.batches();
    rangeStartOffset = Math.min(rangeStartOffset, RecordBatches.getBaseOffset(bytes, 0));
    for (int position = 0;
        position < bytes.length && RecordBatches.getBaseOffset(bytes, position) < rangeEndOffset;
        position += RecordBatches.getSizeBytes(bytes, position)) {
      if (RecordBatches.getProducerId(bytes, position) == producerId) {
        matches.addFirst(ProducerWindow.Batch.readHeader(bytes, position));
        if (matches.size() > ProducerWindow.MAX_BATCH_COUNT) {
          matches.removeLast();
        }
      }
    }
    long nextOffset = Math.max(result.nextOffset(), log.getStartOffset());
    if (nextOffset < rangeEndOffset) {
      log.readBatches(nextOffset, this::scanBatches);
    } else {
      finishRange();
    }
  }

  private void finishRange() {
    while (!window.isComplete()
        && !matches.isEmpty()
        && window.canAddEarlierBatch(matches.getFirst())) {
      window = window.addEarlierBatch(matches.removeFirst());
    }
    // A match that does not fit precedes batches that a recovery has given up.
    if (window.isComplete() || !matches.isEmpty()) {
      callback.accept(window);
    } else {
      searchLog(rangeStartOffset);
    }
  }
}
