package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.ClusterClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.BatchImport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Copies some of the partitions that one node of the source leads, on its own thread. Imports are
 * conditional, so a partition that has two copiers for a while takes no harm.
 */
final class PartitionCopier {
  private static final long RETRY_DELAY_MILLIS = 50;

  /** Collects a steady load into larger imports. It does not delay a backlog. */
  private static final long MIN_CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long UNCONFIRMED_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TARGET_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private interface CursorStep {
    void runStep() throws IOException, InterruptedException;
  }

  private final SourceCluster source;
  private final SourceNode node;
  private final TargetLogs target;
  private final ProblemLog problems;
  private final LongAdder copiedBytes;
  private final Runnable requestRoutes;
  private final Map<Integer, PartitionCursor> cursors = new LinkedHashMap<>();

  /** By partition ID, the time before which it is left out after a failure. */
  private final Map<Integer, Long> retryNanos = new HashMap<>();

  private long targetCheckNanos = System.nanoTime();
  private volatile Map<MirroredPartition, SourceTopic.Leader> assignment = Map.of();

  PartitionCopier(
      SourceCluster source,
      SourceNode node,
      ClusterClient target,
      ProblemLog problems,
      LongAdder copiedBytes,
      Runnable requestRoutes) {
    this.source = source;
    this.node = node;
    this.target = new TargetLogs(target, problems);
    this.problems = problems;
    this.copiedBytes = copiedBytes;
    this.requestRoutes = requestRoutes;
  }

  /** Thread-safe. */
  void setAssignment(Map<MirroredPartition, SourceTopic.Leader> newAssignment) {
    assignment = newAssignment;
  }

  /** Ends only with an exception. */
  void copyPartitions() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      var logs = new SourceLogs(connection, problems);
      while (true) {
        if (!problems.tryStep(() -> runCycle(logs))) {
          cursors.clear();
          requestRoutes.run();
          Thread.sleep(RETRY_DELAY_MILLIS);
        }
      }
    }
  }

  private boolean runCycle(SourceLogs logs) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    retryNanos.values().removeIf(nanos -> startNanos - nanos >= 0);
    if (startNanos - targetCheckNanos > TARGET_CHECK_INTERVAL_NANOS) {
      // An idle partition has no import that would show a loss in the target.
      cursors.keySet().retainAll(target.readEndOffsets(List.copyOf(cursors.keySet())).keySet());
      for (BackupResponse.PartitionData bounds :
          target.readBounds(List.copyOf(cursors.keySet())).values()) {
        cursors.computeIfPresent(
            bounds.partitionId(),
            (_, cursor) -> cursor.knowsStartOffset(bounds.startOffset()) ? cursor : null);
      }
      targetCheckNanos = startNanos;
    }
    updateCursors(assignment);
    List<PartitionCursor> fetched = new ArrayList<>(cursors.values());
    fetched.removeIf(cursor -> retryNanos.containsKey(cursor.getPartition().getPartitionId()));
    long sizeBytes = fetched.isEmpty() ? 0 : copyBatches(logs, fetched);
    long delayNanos = startNanos + MIN_CYCLE_NANOS - System.nanoTime();
    Thread.sleep(
        Duration.ofNanos(
            sizeBytes < BackupRequest.MAX_BATCH_BYTES / 2 ? Math.max(0, delayNanos) : 0));
    return true;
  }

  private void updateCursors(Map<MirroredPartition, SourceTopic.Leader> leaders)
      throws IOException, InterruptedException {
    cursors
        .values()
        .removeIf(
            cursor ->
                !cursor.getLeader().equals(leaders.get(cursor.getPartition()))
                    || problems.findFailure(cursor.getPartition()) != null);
    List<MirroredPartition> added =
        leaders.keySet().stream()
            .filter(partition -> !cursors.containsKey(partition.getPartitionId()))
            .filter(partition -> !retryNanos.containsKey(partition.getPartitionId()))
            .filter(partition -> problems.findFailure(partition) == null)
            .toList();
    long requestNanos = System.nanoTime();
    Map<Integer, TargetLogs.LogEnd> logEnds =
        target.readLogEnds(added.stream().map(MirroredPartition::getPartitionId).toList());
    for (MirroredPartition partition : added) {
      TargetLogs.LogEnd logEnd = logEnds.get(partition.getPartitionId());
      if (logEnd == null) {
        delayPartition(partition.getPartitionId());
        continue;
      }
      if (logEnd.tail() == null) {
        partition.recordEmptyCopy(requestNanos);
      }
      cursors.put(
          partition.getPartitionId(),
          new PartitionCursor(partition, requireNonNull(leaders.get(partition)), logEnd));
    }
  }

  /** Returns the size of the fetched batches. */
  private long copyBatches(SourceLogs logs, List<PartitionCursor> fetched)
      throws IOException, InterruptedException {
    // The source fills its response in the order of the request.
    Collections.rotate(fetched, ThreadLocalRandom.current().nextInt(fetched.size()));
    Map<TopicPartition, FetchRequest.PartitionData> positions = new LinkedHashMap<>();
    for (PartitionCursor cursor : fetched) {
      positions.put(
          cursor.getPartition().getSourcePartition(),
          cursor.createFetch(SourceLogs.MAX_PARTITION_BYTES));
    }
    long requestNanos = System.nanoTime();
    Map<TopicPartition, FetchResponseData.PartitionData> results =
        logs.fetchBatches(node, positions, /* waitsForRecords= */ true);
    List<BatchImport> imports = new ArrayList<>();
    List<PartitionCursor> advanced = new ArrayList<>();
    List<PartitionCursor> outOfRange = new ArrayList<>();
    long sizeBytes = 0;
    for (PartitionCursor cursor : fetched) {
      FetchResponseData.PartitionData data =
          results.get(cursor.getPartition().getSourcePartition());
      Errors error = data == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(data.errorCode());
      if (data != null && error == Errors.NONE) {
        if (tryCursorStep(cursor, () -> imports.addAll(cursor.createImports(data)))) {
          advanced.add(cursor);
        }
        sizeBytes += FetchResponse.recordsSize(data);
      } else if (error == Errors.OFFSET_OUT_OF_RANGE && !cursor.hasFetched()) {
        outOfRange.add(cursor);
      } else {
        problems.recordReadError(cursor.getPartition(), error);
        closeCursor(cursor);
      }
    }
    commitImports(imports);
    advanced.forEach(cursor -> cursor.reportProgress(requestNanos));
    for (PartitionCursor cursor : advanced) {
      if (cursor.isComparisonNeeded()) {
        tryCursorStep(cursor, () -> compareKeys(logs, cursor));
      }
    }
    handleMissingOffsets(logs, outOfRange);
    return sizeBytes;
  }

  /** The target refuses a whole request for one invalid batch, which must stop only its topic. */
  private void commitImports(List<BatchImport> imports) throws IOException, InterruptedException {
    try {
      target.commitImports(imports, this::confirmImport).forEach(this::delayPartition);
    } catch (IOException e) {
      if (!ProblemLog.isRefusal(e)) {
        throw e;
      }
      Map<Integer, List<BatchImport>> importsById =
          imports.stream().collect(Collectors.groupingBy(BatchImport::partitionId));
      if (importsById.size() > 1) {
        for (List<BatchImport> partitionImports : importsById.values()) {
          commitImports(partitionImports);
        }
        return;
      }
      // A refusal of the mirror itself also refuses a query.
      var _ = target.readEndOffsets(List.copyOf(importsById.keySet()));
      MirroredPartition partition =
          requireNonNull(cursors.get(imports.getFirst().partitionId())).getPartition();
      problems.failTopic(
          partition,
          new MirrorException(
              "the target refuses partition %s: %s".formatted(partition.getName(), e.getMessage()),
              e));
    }
  }

  private void confirmImport(BatchImport batchImport, long endOffset) {
    requireNonNull(cursors.get(batchImport.partitionId())).confirmImport(batchImport, endOffset);
    copiedBytes.add(batchImport.batches().length);
  }

  private void compareKeys(SourceLogs logs, PartitionCursor cursor)
      throws IOException, InterruptedException {
    MirroredPartition partition = cursor.getPartition();
    TopicPartition name = partition.getSourcePartition();
    cursor.compareKeys(
        offset -> {
          FetchResponseData.PartitionData data =
              logs.fetchBatches(
                      node,
                      Map.of(name, cursor.createFetch(offset, SourceLogs.MAX_PARTITION_BYTES)),
                      /* waitsForRecords= */ false)
                  .get(name);
          Errors error = data == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(data.errorCode());
          if (data == null || error != Errors.NONE) {
            throw SourceCluster.convertFailure(
                "read partition " + partition.getName(), error.exception());
          }
          problems.recordProblem(
              "the source can have removed tombstones of partition %s, so the mirror compares its keys"
                  .formatted(partition.getName()));
          problems.recordStep();
          return data;
        },
        offset -> {
          problems.recordStep();
          return target.readChunk(partition.getPartitionId(), offset);
        });
  }

  private void handleMissingOffsets(SourceLogs logs, List<PartitionCursor> outOfRange)
      throws IOException, InterruptedException {
    Map<MirroredPartition, Long> startOffsets =
        logs.readStartOffsets(outOfRange.stream().map(PartitionCursor::getPartition).toList());
    for (PartitionCursor cursor : outOfRange) {
      Long startOffset = startOffsets.get(cursor.getPartition());
      if (startOffset == null) {
        closeCursor(cursor);
      } else {
        tryCursorStep(cursor, () -> cursor.handleMissingOffset(startOffset));
      }
    }
  }

  /**
   * Returns false after closing the cursor. A deposed leader lacks records too, so a failure stops
   * the topic only if all nodes of the source then confirm the cursor's leader, and no other mirror
   * has copied what this one has missed.
   */
  private boolean tryCursorStep(PartitionCursor cursor, CursorStep step)
      throws IOException, InterruptedException {
    MirroredPartition partition = cursor.getPartition();
    try {
      step.runStep();
      return true;
    } catch (MirrorException failure) {
      closeCursor(cursor);
      int partitionId = partition.getPartitionId();
      if (target.readEndOffsets(List.of(partitionId)).getOrDefault(partitionId, -1L)
          != cursor.getEndOffset()) {
        return false;
      }
      try (SourceConnection connection = source.openConnection()) {
        SourceView view =
            source.readView(connection, Set.of(partition.getSourcePartition().topic()));
        partition.updateLeader(view);
        if (view.isComplete()
            && partition.isIdentifiedBy(view)
            && partition.getLeader().equals(cursor.getLeader())) {
          problems.failTopic(partition, failure);
        } else {
          problems.recordProblem(
              "%s does not continue the copy of partition %s, and can be its former leader"
                  .formatted(node, partition.getName()));
          retryNanos.put(partition.getPartitionId(), System.nanoTime() + UNCONFIRMED_DELAY_NANOS);
        }
      }
      return false;
    }
  }

  private void closeCursor(PartitionCursor cursor) {
    cursors.remove(cursor.getPartition().getPartitionId());
    delayPartition(cursor.getPartition().getPartitionId());
    requestRoutes.run();
  }

  private void delayPartition(int partitionId) {
    retryNanos.put(
        partitionId, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
  }
}
