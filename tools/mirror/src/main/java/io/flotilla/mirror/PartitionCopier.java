package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.ClusterClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.log.BatchImport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Copies some of the partitions that one node of the source leads, on its own thread. Imports are
 * conditional, so a partition that has two copiers for a while takes no harm.
 */
final class PartitionCopier {
  private static final int MAX_FETCH_BYTES = 4 * BackupRequest.MAX_BATCH_BYTES;
  private static final int MAX_PARTITION_BYTES = 2 * BackupRequest.MAX_BATCH_BYTES;
  private static final int MAX_WAIT_MILLIS = 100;
  private static final short LAST_VERSION_WITH_TOPIC_NAMES = 12;
  private static final long RETRY_DELAY_MILLIS = 50;

  /** Collects a steady load into larger imports. It does not delay a backlog. */
  private static final long MIN_CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The partitions of one leader, with their leader epochs. */
  record Assignment(Node node, Map<MirroredPartition, Optional<Integer>> leaderEpochs) {
    static final Assignment NONE = new Assignment(Node.noNode(), Map.of());
  }

  private final SourceCluster source;
  private final TargetLogs target;
  private final ProblemLog problems;
  private final LongAdder copiedBytes;
  private final Runnable requestRoutes;
  private final Map<Integer, PartitionCursor> cursors = new LinkedHashMap<>();

  /** By partition ID, the time before which it is left out after a failure. */
  private final Map<Integer, Long> retryNanos = new HashMap<>();

  private volatile Assignment assignment = Assignment.NONE;

  PartitionCopier(
      SourceCluster source,
      ClusterClient target,
      ProblemLog problems,
      LongAdder copiedBytes,
      Runnable requestRoutes) {
    this.source = source;
    this.target = new TargetLogs(target, problems);
    this.problems = problems;
    this.copiedBytes = copiedBytes;
    this.requestRoutes = requestRoutes;
  }

  /** Thread-safe. */
  void setAssignment(Assignment newAssignment) {
    assignment = newAssignment;
  }

  /** Ends only with an exception. */
  void copyPartitions() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      while (true) {
        if (!problems.tryStep(() -> runCycle(connection, assignment))) {
          cursors.clear();
          requestRoutes.run();
          Thread.sleep(RETRY_DELAY_MILLIS);
        }
      }
    }
  }

  private boolean runCycle(SourceConnection connection, Assignment current)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    retryNanos.values().removeIf(nanos -> startNanos - nanos >= 0);
    updateCursors(current);
    List<PartitionCursor> fetched = new ArrayList<>(cursors.values());
    fetched.removeIf(cursor -> retryNanos.containsKey(cursor.getPartition().getPartitionId()));
    long sizeBytes = fetched.isEmpty() ? 0 : copyBatches(connection, current.node(), fetched);
    long delayNanos = startNanos + MIN_CYCLE_NANOS - System.nanoTime();
    Thread.sleep(
        Duration.ofNanos(
            sizeBytes < BackupRequest.MAX_BATCH_BYTES / 2 ? Math.max(0, delayNanos) : 0));
    return true;
  }

  private void updateCursors(Assignment current) throws IOException, InterruptedException {
    cursors
        .values()
        .removeIf(
            cursor -> {
              Optional<Integer> epoch = current.leaderEpochs().get(cursor.getPartition());
              return !current.leaderEpochs().containsKey(cursor.getPartition())
                  || !cursor.hasLeaderEpoch(requireNonNull(epoch));
            });
    List<MirroredPartition> added =
        current.leaderEpochs().keySet().stream()
            .filter(partition -> !cursors.containsKey(partition.getPartitionId()))
            .filter(partition -> !retryNanos.containsKey(partition.getPartitionId()))
            .toList();
    Map<Integer, TargetLogs.LogEnd> logEnds =
        target.readLogEnds(added.stream().map(MirroredPartition::getPartitionId).toList());
    for (MirroredPartition partition : added) {
      TargetLogs.LogEnd logEnd = logEnds.get(partition.getPartitionId());
      if (logEnd == null) {
        delayPartition(partition.getPartitionId());
      } else {
        cursors.put(
            partition.getPartitionId(),
            new PartitionCursor(
                partition,
                requireNonNull(current.leaderEpochs().get(partition)),
                logEnd.endOffset(),
                logEnd.tail()));
      }
    }
  }

  /** Returns the size of the fetched batches. */
  private long copyBatches(SourceConnection connection, Node node, List<PartitionCursor> fetched)
      throws IOException, InterruptedException {
    long requestNanos = System.nanoTime();
    Map<TopicPartition, FetchResponseData.PartitionData> results =
        fetchBatches(connection, node, fetched);
    List<BatchImport> imports = new ArrayList<>();
    List<PartitionCursor> advanced = new ArrayList<>();
    List<PartitionCursor> outOfRange = new ArrayList<>();
    long sizeBytes = 0;
    for (PartitionCursor cursor : fetched) {
      FetchResponseData.PartitionData data =
          results.get(cursor.getPartition().getSourcePartition());
      Errors error = data == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(data.errorCode());
      if (data != null && error == Errors.NONE) {
        imports.addAll(cursor.createImports(data));
        advanced.add(cursor);
        sizeBytes += FetchResponse.recordsSize(data);
      } else if (error == Errors.OFFSET_OUT_OF_RANGE && !cursor.hasFetched()) {
        outOfRange.add(cursor);
      } else {
        closeCursor(cursor.getPartition(), error);
      }
    }
    target.commitImports(imports, this::confirmImport).forEach(this::delayPartition);
    advanced.forEach(cursor -> cursor.reportProgress(requestNanos));
    handleMissingOffsets(outOfRange);
    return sizeBytes;
  }

  private Map<TopicPartition, FetchResponseData.PartitionData> fetchBatches(
      SourceConnection connection, Node node, List<PartitionCursor> fetched) throws IOException {
    // The source fills its response in the order of the request.
    Collections.rotate(fetched, ThreadLocalRandom.current().nextInt(fetched.size()));
    Map<TopicPartition, FetchRequest.PartitionData> positions = new LinkedHashMap<>();
    Map<Uuid, String> topicNames = new HashMap<>();
    for (PartitionCursor cursor : fetched) {
      MirroredPartition partition = cursor.getPartition();
      positions.put(partition.getSourcePartition(), cursor.createFetch(MAX_PARTITION_BYTES));
      topicNames.put(partition.getSourceTopicId(), partition.getSourcePartition().topic());
    }
    short maxVersion =
        topicNames.containsKey(Uuid.ZERO_UUID)
            ? LAST_VERSION_WITH_TOPIC_NAMES
            : ApiKeys.FETCH.latestVersion();
    var response =
        (FetchResponse)
            connection.callNode(
                node,
                FetchRequest.Builder.forConsumer(
                        maxVersion, MAX_WAIT_MILLIS, /* minBytes= */ 1, positions)
                    .isolationLevel(IsolationLevel.READ_COMMITTED)
                    .setMaxBytes(MAX_FETCH_BYTES));
    if (response.error() != Errors.NONE) {
      throw SourceCluster.convertFailure("fetch", response.error().exception());
    }
    Map<TopicPartition, FetchResponseData.PartitionData> results = new HashMap<>();
    for (FetchResponseData.FetchableTopicResponse topic : response.data().responses()) {
      String name = topic.topic().isEmpty() ? topicNames.get(topic.topicId()) : topic.topic();
      topic
          .partitions()
          .forEach(data -> results.put(new TopicPartition(name, data.partitionIndex()), data));
    }
    return results;
  }

  private void confirmImport(BatchImport batchImport, long endOffset) {
    requireNonNull(cursors.get(batchImport.partitionId())).confirmImport(batchImport, endOffset);
    copiedBytes.add(batchImport.batches().length);
  }

  private void handleMissingOffsets(List<PartitionCursor> outOfRange)
      throws IOException, InterruptedException {
    if (outOfRange.isEmpty()) {
      return;
    }
    Map<TopicPartition, Long> startOffsets =
        source.readOffsets(
            outOfRange.stream().map(cursor -> cursor.getPartition().getSourcePartition()).toList(),
            OffsetSpec.earliest());
    for (PartitionCursor cursor : outOfRange) {
      cursor.handleMissingOffset(
          requireNonNull(startOffsets.get(cursor.getPartition().getSourcePartition())));
    }
  }

  private void closeCursor(MirroredPartition partition, Errors error) {
    problems.recordProblem(
        String.valueOf(
            SourceCluster.convertFailure("read partition " + partition.getName(), error.exception())
                .getMessage()));
    cursors.remove(partition.getPartitionId());
    delayPartition(partition.getPartitionId());
    requestRoutes.run();
  }

  private void delayPartition(int partitionId) {
    retryNanos.put(
        partitionId, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
  }
}
