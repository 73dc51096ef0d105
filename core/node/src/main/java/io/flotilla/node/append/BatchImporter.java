package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.BatchImport.Outcome;
import io.flotilla.common.log.BatchImport.Result;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Commits the imports of one request in one log entry per local leader. */
public record BatchImporter(
    Scheduler scheduler, PartitionRouter router, int segmentBytes, IntSupplier formatVersion) {
  private static final long ROOM_POLL_NANOS = MILLISECONDS.toNanos(1);
  private static final long ROOM_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** See {@link io.flotilla.common.log.LogService#importBatches}. */
  public void importBatches(List<BatchImport> imports, Consumer<List<Result>> callback) {
    Map<ServingGroup, List<BatchImport>> importsByGroup = new LinkedHashMap<>();
    Map<Integer, Result> resultsByPartition = new HashMap<>();
    for (BatchImport batchImport : imports) {
      int partitionId = batchImport.partitionId();
      ServingGroup group = router.findServingGroup(partitionId);
      OwnedPartition partition = group == null ? null : group.getState().findPartition(partitionId);
      if (group == null || partition == null) {
        continue;
      }
      // Only an importing partition proves that all replicas can decode the command.
      if (!partition.isImporting()) {
        resultsByPartition.put(partitionId, Result.createFailure(Outcome.CLOSED));
      } else if (!group.getReplica().hasDiskSpace()) {
        resultsByPartition.put(partitionId, Result.createFailure(Outcome.DISK_FULL));
      } else {
        importsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(batchImport);
      }
    }
    Result unavailable = Result.createFailure(Outcome.UNAVAILABLE);
    Set<ServingGroup> pendingGroups = new LinkedHashSet<>(importsByGroup.keySet());
    Runnable respondIfComplete =
        () -> {
          if (pendingGroups.isEmpty()) {
            callback.accept(
                imports.stream()
                    .map(
                        batchImport ->
                            resultsByPartition.getOrDefault(batchImport.partitionId(), unavailable))
                    .toList());
          }
        };
    respondIfComplete.run();
    long deadlineNanos = scheduler.getNanoTime() + ROOM_TIMEOUT_NANOS;
    importsByGroup.forEach(
        (group, groupImports) ->
            proposeImports(
                group.getReplica(),
                groupImports,
                deadlineNanos,
                applied -> {
                  if (applied) {
                    collectResults(group.getState(), groupImports, resultsByPartition);
                  }
                  pendingGroups.remove(group);
                  respondIfComplete.run();
                }));
  }

  /** See {@link io.flotilla.common.log.LogService#findImportedBounds}. */
  public @Nullable ImportedBounds findImportedBounds(int partitionId) {
    ServingGroup group = router.findServingGroup(partitionId);
    OwnedPartition partition = group == null ? null : group.getState().findPartition(partitionId);
    return partition == null ? null : partition.findImportedBounds();
  }

  private void proposeImports(
      Replica replica, List<BatchImport> imports, long deadlineNanos, Consumer<Boolean> callback) {
    if (replica.hasRoomForAppends()) {
      boolean recordsBounds = formatVersion.getAsInt() >= ImportedBounds.MIN_FORMAT_VERSION;
      replica.propose(
          new GroupCommand.ImportBatches(segmentBytes, imports, recordsBounds).encode(), callback);
    } else if (replica.isLeading() && deadlineNanos - scheduler.getNanoTime() > 0) {
      scheduler.schedule(
          ROOM_POLL_NANOS, () -> proposeImports(replica, imports, deadlineNanos, callback));
    } else {
      callback.accept(false);
    }
  }

  private void collectResults(
      GroupState state, List<BatchImport> imports, Map<Integer, Result> resultsByPartition) {
    for (BatchImport batchImport : imports) {
      OwnedPartition partition = state.findPartition(batchImport.partitionId());
      if (partition != null) {
        resultsByPartition.put(
            batchImport.partitionId(),
            state.acceptsImports(partition)
                ? new Result(Outcome.OPEN, partition.getEndOffset())
                : Result.createFailure(Outcome.CLOSED));
        router.notifyListeners(batchImport.partitionId());
      }
    }
  }
}
