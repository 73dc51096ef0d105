package io.flotilla.catalog.state;

import io.flotilla.cluster.protocol.GroupRequest;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owner and ownership epoch of every partition, and the moves between owners. A deleted
 * partition keeps its row, so no partition ID is issued twice.
 */
public final class PartitionTable {
  record Snapshot(
      int[] owners,
      int[] epochs,
      List<OpenMove> openMoves,
      List<OpenMove> cancelledMoves,
      List<Integer> deletingIds) {
    static final Snapshot EMPTY =
        new Snapshot(new int[0], new int[0], List.of(), List.of(), List.of());
  }

  private static final int NO_OWNER = -1;
  private static final int UNCONFIRMED_EPOCH = 0;
  private static final int FIRST_EPOCH = 1;

  private final IntList owners = new IntArrayList();

  /** The highest issued epoch. A cancelled move consumes one, so the owner's can be lower. */
  private final IntList epochs = new IntArrayList();

  private final SortedMap<Integer, OpenMove> openMoves = new TreeMap<>();
  private final List<OpenMove> cancelledMoves;
  private final Int2IntOpenHashMap countsByOwner = new Int2IntOpenHashMap();
  private final SortedSet<Integer> unconfirmedIds = new TreeSet<>();

  /** Deleted partitions that a group may still own. */
  private final NavigableSet<Integer> deletingIds;

  PartitionTable(Snapshot snapshot) {
    for (int id = 0; id < snapshot.owners().length; id++) {
      addPartition(snapshot.owners()[id], snapshot.epochs()[id]);
    }
    snapshot.openMoves().forEach(move -> openMoves.put(move.partitionId(), move));
    cancelledMoves = new ArrayList<>(snapshot.cancelledMoves());
    deletingIds = new TreeSet<>(snapshot.deletingIds());
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        owners.toIntArray(),
        epochs.toIntArray(),
        listOpenMoves(),
        listCancelledMoves(),
        List.copyOf(deletingIds));
  }

  /** Returns the number of partitions that have an owner. */
  public int getPartitionCount() {
    return owners.size() - countOwnedBy(NO_OWNER);
  }

  /** Returns the IDs of the partitions that are not deleted, in ascending order. */
  public IntStream streamPartitionIds() {
    return IntStream.range(0, owners.size()).filter(id -> !isDeleted(id));
  }

  public boolean isDeleted(int partitionId) {
    return !hasOwner(partitionId) || deletingIds.contains(partitionId);
  }

  /** Returns false once the last owner has committed the partition's deletion. */
  boolean hasOwner(int partitionId) {
    return getOwner(partitionId) != NO_OWNER;
  }

  /**
   * Returns the deleted partitions whose owner is final: it has created them, and no move is open.
   */
  public List<Integer> listDeletableIds() {
    return deletingIds.stream().filter(id -> isConfirmed(id) && !isMoving(id)).toList();
  }

  /** Returns the result of {@link #getOwner} by partition ID. */
  public int[] copyOwners() {
    return owners.toIntArray();
  }

  public int countOwnedBy(int groupId) {
    return countsByOwner.get(groupId);
  }

  /** Returns the owner, which is the source while a move is open. */
  public int getOwner(int partitionId) {
    return owners.getInt(partitionId);
  }

  /** Returns whether the first owner is known to have created the partition. */
  public boolean isConfirmed(int partitionId) {
    return epochs.getInt(partitionId) != UNCONFIRMED_EPOCH;
  }

  public List<Integer> listUnconfirmedIds() {
    return List.copyOf(unconfirmedIds);
  }

  public @Nullable OpenMove findOpenMove(int partitionId) {
    return openMoves.get(partitionId);
  }

  public boolean isMoving(int partitionId) {
    return openMoves.containsKey(partitionId);
  }

  /** The move of a deleted partition counts as arrived, unless it is still open. */
  public boolean hasArrived(Plan.PartitionMove move) {
    return (getOwner(move.partitionId()) == move.destinationGroupId()
            || isDeleted(move.partitionId()))
        && !isMoving(move.partitionId());
  }

  public List<OpenMove> listOpenMoves() {
    return List.copyOf(openMoves.values());
  }

  /** Returns the cancelled moves whose destination may still store prepared state. */
  public List<OpenMove> listCancelledMoves() {
    return List.copyOf(cancelledMoves);
  }

  /** Returns whether the group owns no partition and is the destination of no open move. */
  public boolean isUnused(int groupId) {
    return countOwnedBy(groupId) == 0
        && openMoves.values().stream().noneMatch(move -> move.destinationGroupId() == groupId);
  }

  int addPartition(int groupId) {
    return addPartition(groupId, UNCONFIRMED_EPOCH);
  }

  private int addPartition(int groupId, int epoch) {
    int partitionId = owners.size();
    owners.add(groupId);
    epochs.add(epoch);
    countsByOwner.addTo(groupId, 1);
    if (epoch == UNCONFIRMED_EPOCH) {
      unconfirmedIds.add(partitionId);
    }
    return partitionId;
  }

  void confirmPartitions(int groupId, int[] partitionIds) {
    for (int partitionId : partitionIds) {
      if (getOwner(partitionId) == groupId && unconfirmedIds.remove(partitionId)) {
        epochs.set(partitionId, FIRST_EPOCH);
      }
    }
  }

  void beginDeletion(int[] partitionIds) {
    Arrays.stream(partitionIds).forEach(deletingIds::add);
  }

  /** Partitions that have no owner go to {@code groupId} until their owners are known. */
  void revokeDeletion(int[] partitionIds, int groupId) {
    for (int partitionId : partitionIds) {
      deletingIds.remove(partitionId);
      if (!hasOwner(partitionId)) {
        countsByOwner.addTo(owners.set(partitionId, groupId), -1);
        countsByOwner.addTo(groupId, 1);
      }
    }
  }

  void confirmDeletion(int[] partitionIds) {
    for (int partitionId : partitionIds) {
      if (deletingIds.remove(partitionId)) {
        countsByOwner.addTo(owners.set(partitionId, NO_OWNER), -1);
        countsByOwner.addTo(NO_OWNER, 1);
      }
    }
  }

  /** Returns whether a move to {@code destinationGroupId} can be opened now. */
  public boolean canBeginMove(int partitionId, int destinationGroupId) {
    return isConfirmed(partitionId)
        && !isDeleted(partitionId)
        && !isMoving(partitionId)
        && getOwner(partitionId) != destinationGroupId;
  }

  void beginMove(int partitionId, int destinationGroupId, long operationId) {
    if (canBeginMove(partitionId, destinationGroupId)) {
      int epoch = epochs.getInt(partitionId) + 1;
      epochs.set(partitionId, epoch);
      openMoves.put(
          partitionId,
          new OpenMove(partitionId, epoch, getOwner(partitionId), destinationGroupId, operationId));
    }
  }

  void endMoves(CatalogCommand.EndMoves command) {
    for (OpenMove move : removeOpenMoves(command.activated())) {
      owners.set(move.partitionId(), move.destinationGroupId());
      countsByOwner.addTo(move.sourceGroupId(), -1);
      countsByOwner.addTo(move.destinationGroupId(), 1);
    }
    cancelledMoves.addAll(removeOpenMoves(command.cancelled()));
  }

  private List<OpenMove> removeOpenMoves(List<GroupRequest.Move> moves) {
    List<OpenMove> removed = new ArrayList<>();
    for (GroupRequest.Move move : moves) {
      OpenMove open = openMoves.get(move.partitionId());
      if (open != null && open.epoch() == move.epoch()) {
        openMoves.remove(move.partitionId());
        removed.add(open);
      }
    }
    return removed;
  }

  void forgetMoves(List<GroupRequest.Move> moves) {
    Set<GroupRequest.Move> forgotten = new HashSet<>(moves);
    cancelledMoves.removeIf(move -> forgotten.contains(move.toRequest()));
  }

  int getHighestEpoch() {
    return epochs.intStream().max().orElse(FIRST_EPOCH);
  }

  /** Makes the next move of each confirmed partition use an epoch above {@code fenceEpoch}. */
  void raiseEpochs(IntStream partitionIds, int fenceEpoch) {
    partitionIds
        .filter(this::isConfirmed)
        .forEach(id -> epochs.set(id, Math.max(epochs.getInt(id), fenceEpoch)));
  }

  /** Returns whether the ID and that ownership epoch of it have been issued. */
  public boolean hasIssued(int partitionId, int epoch) {
    return partitionId < getIdLimit() && epoch <= Math.max(FIRST_EPOCH, epochs.getInt(partitionId));
  }

  /** Returns whether {@code epoch} is the partition's latest, and belongs to another group. */
  public boolean isIssuedToOtherGroup(int partitionId, int epoch, int groupId) {
    return epoch == epochs.getInt(partitionId)
        && !isDeleted(partitionId)
        && !isMoving(partitionId)
        && getOwner(partitionId) != groupId;
  }

  /** Returns the lowest ID that has not been issued. */
  public int getIdLimit() {
    return owners.size();
  }

  /**
   * Adds a partition that a lost part of the catalog's log has created. Lower new IDs count as
   * deleted.
   */
  void restorePartition(int partitionId, int groupId) {
    skipIds(partitionId);
    if (owners.size() == partitionId) {
      addPartition(groupId, UNCONFIRMED_EPOCH);
    }
  }

  /** Makes the IDs below {@code idLimit} that have not been issued count as deleted. */
  void skipIds(int idLimit) {
    while (owners.size() < idLimit) {
      addPartition(NO_OWNER, FIRST_EPOCH);
    }
  }

  /** Takes the owners that the groups have reported, which ends all moves. */
  void replaceOwners(Map<Integer, Integer> ownersById, int fenceEpoch) {
    new TreeMap<>(ownersById)
        .forEach(
            (partitionId, groupId) -> {
              restorePartition(partitionId, groupId);
              if (!hasOwner(partitionId)) {
                // A lost part of the catalog's log has begun this deletion and not finished it.
                deletingIds.add(partitionId);
              }
              countsByOwner.addTo(owners.set(partitionId.intValue(), groupId.intValue()), -1);
              countsByOwner.addTo(groupId, 1);
              confirmPartitions(groupId, new int[] {partitionId});
            });
    openMoves.clear();
    cancelledMoves.clear();
    raiseEpochs(IntStream.range(0, owners.size()), fenceEpoch);
  }

  /** Assigns the partitions of groups that no longer exist to {@code groupId}. */
  void reassignPartitions(IntPredicate isDeletedGroup, int groupId) {
    for (int id = 0; id < owners.size(); id++) {
      if (hasOwner(id) && isDeletedGroup.test(getOwner(id))) {
        countsByOwner.addTo(owners.set(id, groupId), -1);
        countsByOwner.addTo(groupId, 1);
      }
    }
  }

  void forgetMovesTo(int groupId) {
    cancelledMoves.removeIf(move -> move.destinationGroupId() == groupId);
  }
}
