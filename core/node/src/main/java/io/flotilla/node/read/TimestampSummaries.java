package io.flotilla.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A cache of the timestamps that lookups have parsed from the records of segments. It is saved in a
 * file, whose loss costs only another scan. Owned by the node thread.
 */
final class TimestampSummaries {
  /**
   * The batches of a segment below {@code endOffset}.
   *
   * @param maxTimestamp the highest timestamp of their records
   * @param headersCorrect whether each header has the highest timestamp of its records
   */
  record Summary(long endOffset, long maxTimestamp, boolean headersCorrect) {}

  private record Contents(Map<SegmentId, Summary> summaries) {}

  private static final Codec<Contents> CODEC = Codec.create(Contents.class);
  private static final FileFormat FORMAT = FileFormat.create("FLTS", 1);
  private static final long SAVE_DELAY_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final IoExecutor executor;
  private final AtomicFile file;
  private final Map<SegmentId, Summary> summaries = new LinkedHashMap<>();
  private long changeCount;
  private boolean saving;

  TimestampSummaries(
      NodeRuntime runtime, Scheduler scheduler, ClusterInfo clusterInfo, SegmentStore store) {
    this.scheduler = scheduler;
    this.clusterInfo = clusterInfo;
    this.store = store;
    executor = runtime.createIoExecutor("timestamp-file");
    file = new AtomicFile(runtime.getDataDisk(), "timestamps", FORMAT);
    executor.submit(this::readFile, contents -> contents.summaries.forEach(this::loadSummary));
  }

  /** Returns the summary of the longest known prefix of {@code extent}, which can be empty. */
  Summary getSummary(SegmentExtent extent) {
    Summary summary = summaries.get(extent.id());
    if (summary != null && summary.endOffset <= extent.endOffset()) {
      return summary;
    }
    return summary != null && summary.headersCorrect
        ? new Summary(extent.endOffset(), extent.maxTimestamp(), true)
        : new Summary(extent.id().baseOffset(), Long.MIN_VALUE, true);
  }

  void addSummary(SegmentId id, Summary summary) {
    summaries.merge(id, summary, (old, added) -> added.endOffset > old.endOffset ? added : old);
    recordChange();
  }

  void removeSummary(SegmentId id) {
    summaries.remove(id);
    recordChange();
  }

  private Contents readFile() throws IOException {
    return file.read() instanceof AtomicFile.Present present
        ? CODEC.decode(present.contents())
        : new Contents(Map.of());
  }

  private void loadSummary(SegmentId id, Summary summary) {
    if (store.getLength(id) > 0) {
      summaries.putIfAbsent(id, summary);
    }
  }

  private void recordChange() {
    changeCount++;
    if (!saving) {
      saving = true;
      scheduler.schedule(SAVE_DELAY_NANOS, this::saveFile);
    }
  }

  private void saveFile() {
    Contents contents = new Contents(new LinkedHashMap<>(summaries));
    long savedChangeCount = changeCount;
    long clusterId = clusterInfo.getClusterId();
    executor.submit(
        () -> {
          file.write(clusterId, CODEC.encode(contents));
          return contents;
        },
        _ -> {
          saving = false;
          if (changeCount > savedChangeCount) {
            recordChange();
          }
        });
  }
}
