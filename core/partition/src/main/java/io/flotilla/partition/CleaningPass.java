package io.flotilla.partition;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state of a pass of the cleaner: the segment that it is writing. */
final class CleaningPass {
  /** The stored form. {@code term} is that of the leader which drives the pass. */
  record State(long passId, long term, ActiveSegment.@Nullable State output) {}

  final long passId;
  final long term;
  private @Nullable ActiveSegment output;

  CleaningPass(State state) {
    passId = state.passId;
    term = state.term;
    output = state.output == null ? null : new ActiveSegment(state.output);
  }

  State captureState() {
    return new State(passId, term, output == null ? null : output.capture());
  }

  /** Returns false if the batches do not continue the output. */
  boolean tryWrite(CleaningStep.Write write, SegmentStore store) {
    if (output == null) {
      output = new ActiveSegment(write.outputId());
    }
    if (!output.getId().equals(write.outputId())) {
      return false;
    }
    byte[] batches = write.batches();
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      if (!output
          .getId()
          .canContinueAt(output.getEndOffset(), RecordBatches.getBaseOffset(batches, position))) {
        return false;
      }
      output.append(batches, position, store);
    }
    return true;
  }

  /**
   * Returns {@code segments} with the output instead of its inputs, or null if it does not cover
   * whole ones. Retention can have dropped the first inputs.
   */
  @Nullable List<SegmentInfo> replaceInputs(
      List<SegmentInfo> segments, long endOffset, SegmentStore store) {
    if (output == null || output.getEndOffset() > endOffset) {
      return null;
    }
    var range = new OffsetRange(output.getId().baseOffset(), endOffset);
    List<SegmentInfo> inputs =
        segments.stream().filter(segment -> segment.getOffsetRange().overlapsRange(range)).toList();
    if (inputs.isEmpty()
        || inputs.getFirst().id().baseOffset() < range.startOffset()
        || inputs.getLast().getOffsetRange().endOffset() != endOffset) {
      return null;
    }
    List<SegmentInfo> result = new ArrayList<>(segments);
    int index = segments.indexOf(inputs.getFirst());
    result.subList(index, index + inputs.size()).clear();
    result.add(index, output.close(store).withReplacedEndOffset(endOffset));
    output = null;
    return List.copyOf(result);
  }
}
