package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.OperationState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unfinished operations and the most recent finished ones. */
public final class OperationTable {
  public static final int MAX_UNFINISHED_COUNT = 100;
  private static final int MAX_FINISHED_COUNT = 1000;

  record Snapshot(List<CatalogOperation> unfinished, List<CatalogOperation> finished, long nextId) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), 1);
  }

  private final SortedMap<Long, CatalogOperation> unfinished = new TreeMap<>();

  /** In the order in which they finished. */
  private final LinkedHashMap<Long, CatalogOperation> finished = new LinkedHashMap<>();

  private long nextId;

  OperationTable(Snapshot snapshot) {
    snapshot.unfinished().forEach(this::putOperation);
    snapshot.finished().forEach(this::putOperation);
    nextId = snapshot.nextId();
  }

  Snapshot captureSnapshot() {
    return new Snapshot(listUnfinished(), List.copyOf(finished.values()), nextId);
  }

  /** Returns the unfinished operations in submission order. */
  public List<CatalogOperation> listUnfinished() {
    return List.copyOf(unfinished.values());
  }

  public List<CatalogOperation> listRunning() {
    return unfinished.values().stream().filter(o -> o.state() == OperationState.RUNNING).toList();
  }

  public List<CatalogOperation> listAll() {
    return Stream.concat(finished.values().stream(), unfinished.values().stream())
        .sorted(Comparator.comparingLong(CatalogOperation::operationId))
        .toList();
  }

  public @Nullable CatalogOperation findOperation(long operationId) {
    return unfinished.getOrDefault(operationId, finished.get(operationId));
  }

  public @Nullable CatalogOperation findUnfinished(long operationId) {
    return unfinished.get(operationId);
  }

  public @Nullable CatalogOperation findByRequestId(String requestId) {
    return listAll().stream().filter(o -> o.requestId().equals(requestId)).findFirst().orElse(null);
  }

  public boolean isRunning(long operationId) {
    CatalogOperation operation = unfinished.get(operationId);
    return operation != null && operation.state() == OperationState.RUNNING;
  }

  public boolean isRetiring(int nodeId) {
    return unfinished.values().stream()
        .anyMatch(o -> o.getPlanOrEmpty().retiredNodeIds().contains(nodeId));
  }

  public boolean isDraining(int groupId) {
    return unfinished.values().stream()
        .anyMatch(o -> o.getPlanOrEmpty().droppedGroupIds().contains(groupId));
  }

  /** Returns the operation that has changed the target voter count of {@code groupId}, or null. */
  public @Nullable CatalogOperation findVoterChanger(int groupId) {
    return unfinished.values().stream()
        .filter(operation -> operation.getPlanOrEmpty().findVoterChange(groupId) != null)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the operation that pauses and cancels the next addition to {@code group}. Up to the
   * voter count before that operation, an addition is a {@link Replacement#REPAIR}.
   */
  public long getAdditionOwnerId(CatalogGroup group) {
    for (CatalogOperation operation : unfinished.values()) {
      Plan.VoterChange change = operation.getPlanOrEmpty().findVoterChange(group.groupId());
      if (change != null && group.listFutureVoters().size() >= change.previousCount()) {
        return operation.operationId();
      }
    }
    return Replacement.REPAIR;
  }

  void skipIds(long idCount) {
    nextId += idCount;
  }

  void submitOperation(CatalogCommand.SubmitOperation command) {
    if (unfinished.size() < MAX_UNFINISHED_COUNT && findByRequestId(command.requestId()) == null) {
      putOperation(
          new CatalogOperation(
              nextId++,
              command.requestId(),
              command.spec(),
              command.atMillis(),
              OperationState.PENDING,
              null,
              null,
              null));
    }
  }

  void putOperation(CatalogOperation operation) {
    if (!operation.state().isFinished()) {
      unfinished.put(operation.operationId(), operation);
      return;
    }
    unfinished.remove(operation.operationId());
    finished.put(operation.operationId(), operation);
    if (finished.size() > MAX_FINISHED_COUNT) {
      finished.pollFirstEntry();
    }
  }
}
