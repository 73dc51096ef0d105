package io.flotilla.node.cleaner;

import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The inputs that a pass replaces while disk space is low. Each output has at most half the size of
 * its inputs. Inputs without a kept record share the output of the next one. If that stays, the
 * last of them keeps its first batch instead, because an output cannot be empty.
 */
final class LowSpaceSelection {
  private final List<SegmentInfo> selectedInputs = new ArrayList<>();
  private final List<SegmentInfo> pendingInputs = new ArrayList<>();
  private final Set<SegmentInfo> batchKeepingInputs = new HashSet<>();
  private long availableBytes;

  /** The size of the first batch of the input that is being measured, or 0. */
  private int firstBatchBytes;

  /** That of the last pending input. */
  private int pendingFirstBatchBytes;

  /** With their copies in the WAL, the outputs take at most a quarter of the reserve. */
  LowSpaceSelection(long reservedDiskBytes) {
    availableBytes = reservedDiskBytes / 8;
  }

  boolean hasRoomFor(long keptBytes) {
    return keptBytes <= availableBytes;
  }

  /** Is called for each read of the input that {@link #addInput} gets next. */
  void recordRead(RecordFilter.Result result) {
    firstBatchBytes = firstBatchBytes == 0 ? result.firstInputBatch().length : firstBatchBytes;
  }

  /** Is called for each input, in offset order. */
  void addInput(SegmentInfo input, long keptBytes) {
    pendingInputs.add(input);
    if (keptBytes > 0 && !trySelectPendingInputs(keptBytes)) {
      pendingInputs.removeLast();
      if (pendingFirstBatchBytes > 0 && trySelectPendingInputs(pendingFirstBatchBytes)) {
        batchKeepingInputs.add(selectedInputs.getLast());
      }
      pendingInputs.clear();
    }
    pendingFirstBatchBytes = keptBytes == 0 ? firstBatchBytes : 0;
    firstBatchBytes = 0;
  }

  private boolean trySelectPendingInputs(long outputBytes) {
    long inputBytes = pendingInputs.stream().mapToLong(SegmentInfo::sizeBytes).sum();
    if (!hasRoomFor(outputBytes) || outputBytes > inputBytes / 2) {
      return false;
    }
    selectedInputs.addAll(pendingInputs);
    pendingInputs.clear();
    availableBytes -= outputBytes;
    return true;
  }

  /** Returns the selected inputs whose first batch ends an output that would be empty. */
  Set<SegmentInfo> getBatchKeepingInputs() {
    return Set.copyOf(batchKeepingInputs);
  }

  List<SegmentInfo> listInputs() {
    return List.copyOf(selectedInputs);
  }
}
