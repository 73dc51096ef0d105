package io.flotilla.simulator.checker;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Route;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An acknowledged append that a surviving replica had stored during a recovery is in the final log,
 * at its offset, unless retention has deleted it.
 */
public final class SurvivorsStayReadable implements Checker {
  private record Append(BatchId batchId, long baseOffset) {}

  private final boolean hasRetentionLimit;

  /** The leader epoch of the first acknowledgment of each append. */
  private final Map<Append, Integer> acknowledgmentEpochs = new HashMap<>();

  /** The first replica that was found to store each append. */
  private final Map<Append, Member> survivors = new LinkedHashMap<>();

  SurvivorsStayReadable(Retention retention) {
    hasRetentionLimit = !retention.equals(Retention.FOREVER);
  }

  /** Records the batches that {@code store} has of the {@code segments} of {@code survivor}. */
  public void recordSegments(Member survivor, SegmentStore store, List<SegmentExtent> segments) {
    List<SegmentRange> ranges =
        segments.stream()
            .map(
                segment ->
                    new SegmentRange(
                        segment.id(),
                        0,
                        (int) Math.min(segment.sizeBytes(), store.getLength(segment.id()))))
            .filter(range -> range.lengthBytes() > 0)
            .toList();
    store.readRanges(
        ranges,
        contents -> {
          for (int index = 0; index < ranges.size(); index++) {
            recordBatches(survivor, ranges.get(index).id(), contents.get(index));
          }
        });
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error == LogError.NONE) {
      Route route =
          requireNonNull(attempt.node().findNode())
              .getClusterView()
              .findRoute(attempt.batch().partitionId());
      acknowledgmentEpochs.putIfAbsent(
          new Append(attempt.batch().getId(), baseOffset),
          route == null ? -1 : route.leaderEpoch());
    }
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    Set<Append> storedAppends = new HashSet<>();
    batches.forEach(batch -> storedAppends.add(new Append(batch.getId(), batch.getBaseOffset())));
    survivors.forEach(
        (append, survivor) -> {
          if (append.batchId.partitionId() == partitionId
              && acknowledgmentEpochs.containsKey(append)
              && !storedAppends.contains(append)
              && (append.baseOffset >= startOffset || !hasRetentionLimit)) {
            throw new PromiseViolation(
                "Recovery loses a surviving append",
                "append=%s survivor=%s startOffset=%d".formatted(append, survivor, startOffset));
          }
        });
  }

  private void recordBatches(Member survivor, SegmentId id, byte[] bytes) {
    int endPosition = 0;
    while (RecordBatches.isIntact(bytes, endPosition, bytes.length)) {
      endPosition += RecordBatches.getSizeBytes(bytes, endPosition);
    }
    for (StoredBatch batch :
        StoredBatch.parseBatches(id.partitionId(), Arrays.copyOf(bytes, endPosition))) {
      var append = new Append(batch.getId(), batch.getBaseOffset());
      // A replayed entry can be a failed attempt whose retry got the same offset from a later
      // leader.
      if (id.branchId() == 0
          || acknowledgmentEpochs.getOrDefault(append, -1) <= batch.getLeaderEpoch()) {
        survivors.putIfAbsent(append, survivor);
      }
    }
  }
}
