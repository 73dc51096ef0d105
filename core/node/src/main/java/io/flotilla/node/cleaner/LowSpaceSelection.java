package io.flotilla.node.cleaner;

import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.List;

/**
 * The inputs that a pass replaces while disk space is low. Each output has at most half the size of
 * its inputs. Inputs without a kept record share the output of the next one.
 */
final class LowSpaceSelection {
  private final List<SegmentInfo> selectedInputs = new ArrayList<>();
  private final List<SegmentInfo> pendingInputs = new ArrayList<>();
  private long availableBytes;

  /** With their copies in the WAL, the outputs take at most a quarter of the reserve. */
  LowSpaceSelection(long reservedDiskBytes) {
    availableBytes = reservedDiskBytes / 8;
  }

  boolean hasRoomFor(long keptBytes) {
    return keptBytes <= availableBytes;
  }

  /** Is called for each input, in offset order. */
  void addInput(SegmentInfo input, long keptBytes) {
    pendingInputs.add(input);
    if (keptBytes == 0) {
      return;
    }
    long inputBytes = pendingInputs.stream().mapToLong(SegmentInfo::sizeBytes).sum();
    if (hasRoomFor(keptBytes) && keptBytes <= inputBytes / 2) {
      selectedInputs.addAll(pendingInputs);
      availableBytes -= keptBytes;
    }
    pendingInputs.clear();
  }

  List<SegmentInfo> listInputs() {
    return List.copyOf(selectedInputs);
  }
}
