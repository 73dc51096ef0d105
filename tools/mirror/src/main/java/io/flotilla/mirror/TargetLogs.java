package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.ClusterClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.RecordBatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Single attempts at the logs of the target. The caller repeats what fails. */
record TargetLogs(ClusterClient cluster, ProblemLog problems) {
  /** The bounds of a partition, and its last record if it has any. */
  record LogEnd(
      long startOffset,
      long endOffset,
      RecordStream.@Nullable Summary tail,
      ImportedBounds importedBounds) {
    LogEnd(long startOffset, long endOffset, RecordStream.@Nullable Summary tail) {
      this(startOffset, endOffset, tail, ImportedBounds.NONE);
    }

    LogEnd withImportedBounds(@Nullable ImportedBounds bounds) {
      return bounds == null ? this : new LogEnd(startOffset, endOffset, tail, bounds);
    }
  }

  /**
   * Passes each import that a leader has answered to {@code listener}, with the partition's end
   * offset afterwards. Returns the IDs of the partitions with other imports.
   */
  Set<Integer> commitImports(List<BatchImport> imports, ObjLongConsumer<BatchImport> listener)
      throws IOException, InterruptedException {
    List<BatchImport> pending = new ArrayList<>(imports);
    Set<Integer> failedIds = new HashSet<>();
    while (!pending.isEmpty()) {
      ClusterClient.ImportAttempt attempt = cluster.tryImports(pending);
      for (int index = 0; index < attempt.imports().size(); index++) {
        BatchImport batchImport = attempt.imports().get(index);
        BatchImport.Result result = attempt.results().get(index);
        if (result.outcome() == BatchImport.Outcome.OPEN) {
          listener.accept(batchImport, result.endOffset());
        } else if (failedIds.add(batchImport.partitionId())) {
          problems.recordProblem(
              result.outcome() == BatchImport.Outcome.CLOSED
                  ? "a partition of the target was promoted or recovered; finish the promotion of its topic, or delete the topic to copy it again"
                  : "cannot import into the target (%s)".formatted(attempt.failureCause()));
        }
      }
      attempt.removeImportsFrom(pending);
      pending.removeIf(batchImport -> failedIds.contains(batchImport.partitionId()));
    }
    if (!failedIds.isEmpty()) {
      cluster.refreshRoutes();
    }
    return failedIds;
  }

  /** Returns the batch that has {@code offset}, or the next one, and some further ones. */
  KeyComparison.Chunk readChunk(int partitionId, long offset)
      throws IOException, InterruptedException {
    var position = new BackupRequest.Position(partitionId, offset, BackupRequest.MAX_BATCH_BYTES);
    if (cluster.tryLeader(partitionId, new BackupRequest.ReadBatches(List.of(position)))
            instanceof BackupResponse.Partitions(List<BackupResponse.PartitionData> results)
        && !results.isEmpty()) {
      BackupResponse.PartitionData data = results.getFirst();
      byte[] batches = data.batches();
      long nextOffset = data.startOffset();
      for (int index = 0;
          index < batches.length;
          index += RecordBatches.getSizeBytes(batches, index)) {
        nextOffset = RecordBatches.getEndOffset(batches, index);
      }
      if (nextOffset > offset) {
        return new KeyComparison.Chunk(
            List.of(batches),
            nextOffset,
            /* hasGap= */ false,
            data.startOffset(),
            data.endOffset());
      }
    }
    cluster.refreshRoutes();
    throw new IOException("cannot read the mirrored records in the target");
  }

  /** Omits the partitions that are unavailable. */
  Map<Integer, Long> readEndOffsets(List<Integer> partitionIds)
      throws IOException, InterruptedException {
    Map<Integer, Long> endOffsets = new HashMap<>();
    var _ =
        commitImports(
            partitionIds.stream().map(BatchImport::createQuery).toList(),
            (query, endOffset) -> endOffsets.put(query.partitionId(), endOffset));
    return endOffsets;
  }

  /** Omits the partitions that are unavailable. */
  Map<Integer, LogEnd> readLogEnds(List<Integer> partitionIds)
      throws IOException, InterruptedException {
    Map<Integer, Long> endOffsets = readEndOffsets(partitionIds);
    Map<Integer, TailSearch> searches = new HashMap<>();
    endOffsets.forEach((id, endOffset) -> searches.put(id, new TailSearch(id, endOffset)));
    for (List<TailSearch> ledSearches :
        searches.values().stream()
            .collect(
                Collectors.groupingBy(
                    search -> cluster.getLeaderAddress(search.getPosition().partitionId())))
            .values()) {
      runSearches(ledSearches, searches);
    }
    Map<Integer, LogEnd> logEnds = new HashMap<>();
    searches.forEach(
        (id, search) -> {
          if (search.isComplete()) {
            logEnds.put(id, search.getLogEnd());
          }
        });
    List<Integer> trimmedIds =
        logEnds.entrySet().stream()
            .filter(entry -> entry.getValue().startOffset() > 0)
            .map(Map.Entry::getKey)
            .toList();
    Map<Integer, BackupResponse.PartitionData> boundsById = readBounds(trimmedIds);
    for (int id : trimmedIds) {
      BackupResponse.PartitionData bounds = boundsById.get(id);
      logEnds.computeIfPresent(
          id,
          (_, logEnd) ->
              bounds == null ? null : logEnd.withImportedBounds(bounds.importedBounds()));
    }
    return logEnds;
  }

  /** Omits the partitions that are unavailable. */
  Map<Integer, BackupResponse.PartitionData> readBounds(List<Integer> partitionIds)
      throws IOException, InterruptedException {
    Map<Integer, BackupResponse.PartitionData> boundsById = new HashMap<>();
    for (List<Integer> ledIds :
        partitionIds.stream().collect(Collectors.groupingBy(cluster::getLeaderAddress)).values()) {
      for (List<BackupRequest.Position> positions :
          ledIds.stream()
              .map(BackupRequest.Position::createBoundsRead)
              .gather(Gatherers.windowFixed(BackupRequest.MAX_PARTITION_COUNT))
              .toList()) {
        if (cluster.tryLeader(ledIds.getFirst(), new BackupRequest.ReadBatches(positions))
            instanceof BackupResponse.Partitions(List<BackupResponse.PartitionData> results)) {
          results.forEach(data -> boundsById.put(data.partitionId(), data));
        }
      }
    }
    return boundsById;
  }

  /** Continues the searches of one leader while any of them advances. */
  private void runSearches(List<TailSearch> searches, Map<Integer, TailSearch> searchesById)
      throws IOException, InterruptedException {
    for (boolean advanced = true; advanced; ) {
      List<BackupRequest.Position> positions =
          searches.stream()
              .filter(search -> !search.isComplete())
              .limit(BackupRequest.MAX_PARTITION_COUNT)
              .map(TailSearch::getPosition)
              .toList();
      if (positions.isEmpty()) {
        return;
      }
      advanced = false;
      if (cluster.tryLeader(
              positions.getFirst().partitionId(), new BackupRequest.ReadBatches(positions))
          instanceof BackupResponse.Partitions(List<BackupResponse.PartitionData> results)) {
        for (BackupResponse.PartitionData data : results) {
          advanced |= requireNonNull(searchesById.get(data.partitionId())).handleData(data);
        }
      }
    }
    problems.recordProblem("cannot read the last mirrored records in the target");
  }
}
