package io.flotilla.catalog.planner;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next steps of a recovery from the inventories of all data groups. Afterwards each
 * partition has one owner, the one with the highest ownership epoch, and no copy is held in vain.
 */
public final class OwnershipPlanner {
  private record Claim(int groupId, Recovery.Ownership ownership, boolean suspended) {}

  /**
   * Epochs are equal only if a restored catalog has issued one twice. A recovered group then
   * yields, and otherwise the older group, because moves wait for all groups that the catalog
   * knows.
   */
  private static final Comparator<Claim> CLAIM_ORDER =
      Comparator.<Claim>comparingInt(claim -> claim.ownership.epoch())
          .thenComparing(claim -> !claim.suspended)
          .thenComparingInt(Claim::groupId);

  /** Exceeds the elections of a second owner between its inventory and its closure. */
  private static final int LEADER_EPOCH_MARGIN = 1000;

  private final CatalogState state;
  private final SortedMap<Integer, Recovery.Inventory> inventories;
  private final SortedMap<Integer, Claim> latestClaims = new TreeMap<>();
  private final Map<Integer, List<Recovery.Copy>> heldCopies = new HashMap<>();
  private final Map<Integer, Recovery.Seal> latestSeals = new HashMap<>();
  private final SurvivingHistory.VoterSegments voterSegments;

  /** {@code inventories} are by group ID, and follow the fence of the running recovery. */
  public OwnershipPlanner(
      CatalogState state,
      SortedMap<Integer, Recovery.Inventory> inventories,
      SurvivingHistory.VoterSegments voterSegments) {
    this.state = state;
    this.voterSegments = voterSegments;
    this.inventories = inventories;
    inventories.forEach(
        (groupId, inventory) -> {
          for (Recovery.Ownership ownership : inventory.ownerships()) {
            latestClaims.merge(
                ownership.partitionId(),
                new Claim(groupId, ownership, inventory.suspended()),
                BinaryOperator.maxBy(CLAIM_ORDER));
          }
          for (Recovery.Seal seal : inventory.seals()) {
            latestSeals.merge(seal.partitionId(), seal, (a, b) -> a.epoch() >= b.epoch() ? a : b);
          }
          inventory
              .heldCopies()
              .forEach(
                  copy ->
                      heldCopies
                          .computeIfAbsent(copy.partitionId(), _ -> new ArrayList<>())
                          .add(copy));
        });
  }

  /** Returns the next step by group ID. It is empty when the recovery can finish. */
  public Map<Integer, Recovery.Step> planSteps() {
    if (!areMovesClosed()) {
      // A delivered seal keeps its producer state, so moves close only when none is left.
      boolean delivering = inventories.values().stream().anyMatch(Recovery.Inventory::delivering);
      return planForEachGroup(
          (_, _) -> delivering ? new Recovery.Step.Fence() : new Recovery.Step.CloseMoves());
    }
    Map<Integer, Recovery.Step> steps = planForEachGroup(this::planRelinquishment);
    if (steps.isEmpty()) {
      steps = planRestorations();
    }
    if (steps.isEmpty()) {
      steps = planForEachGroup(this::planHistoryReplacement);
    }
    return steps.isEmpty() ? planForEachGroup(this::planFinish) : steps;
  }

  /**
   * Returns, for each group that is not being recovered, the partitions that it owns although the
   * claim of another group prevails. Such a group has lost a committed seal, or continues one that
   * has.
   */
  public Map<Integer, List<Integer>> findSupersededPartitionIds() {
    return listSupersededClaims().stream()
        .collect(
            Collectors.groupingBy(
                Claim::groupId,
                TreeMap::new,
                Collectors.mapping(claim -> claim.ownership.partitionId(), Collectors.toList())));
  }

  /**
   * Returns the steps by group ID that must precede the closure of second owners, whose routes
   * would otherwise keep the highest leader epoch.
   */
  public Map<Integer, Recovery.Step> planLeaderEpochRaises() {
    Map<Integer, Map<Integer, Integer>> epochsByGroup = new TreeMap<>();
    for (Claim superseded : listSupersededClaims()) {
      int partitionId = superseded.ownership.partitionId();
      Claim latest = requireNonNull(latestClaims.get(partitionId));
      int minEpoch = superseded.ownership.leaderEpoch() + LEADER_EPOCH_MARGIN;
      if (latest.ownership.leaderEpoch() < minEpoch) {
        epochsByGroup
            .computeIfAbsent(latest.groupId, _ -> new TreeMap<>())
            .merge(partitionId, minEpoch, Math::max);
      }
    }
    Map<Integer, Recovery.Step> steps = new TreeMap<>();
    epochsByGroup.forEach(
        (groupId, epochs) -> steps.put(groupId, new Recovery.Step.RaiseLeaderEpochs(epochs)));
    return steps;
  }

  private List<Claim> listSupersededClaims() {
    // Until then, a partition can move between the inventories of two groups.
    if (!areMovesClosed()) {
      return List.of();
    }
    List<Claim> claims = new ArrayList<>();
    inventories.forEach(
        (groupId, inventory) -> {
          for (Recovery.Ownership ownership : inventory.ownerships()) {
            if (!inventory.suspended() && hasLaterClaim(groupId, ownership)) {
              claims.add(new Claim(groupId, ownership, /* suspended= */ false));
            }
          }
        });
    return claims;
  }

  private boolean areMovesClosed() {
    return inventories.values().stream()
        .allMatch(inventory -> inventory.closedEpoch() >= state.getRecovery().getFenceEpoch());
  }

  /** A deposed controller can see both sides of a move that began after the fence. */
  private boolean hasLaterClaim(int groupId, Recovery.Ownership ownership) {
    Claim latest = requireNonNull(latestClaims.get(ownership.partitionId()));
    return latest.groupId != groupId
        && latest.ownership.epoch() <= state.getRecovery().getFenceEpoch();
  }

  /** Requires that {@link #planSteps} is empty. */
  public CatalogCommand.FinishRecovery createOutcome() {
    Map<Integer, Integer> owners = new TreeMap<>();
    latestClaims.forEach((partitionId, claim) -> owners.put(partitionId, claim.groupId));
    return new CatalogCommand.FinishRecovery(
        state.getRecovery().getFenceEpoch(),
        owners,
        latestClaims.values().stream()
            .map(Claim::ownership)
            .filter(ownership -> ownership.lostBelowOffset() != null)
            .map(Recovery.Ownership::partitionId)
            .toList(),
        inventories.values().stream()
            .mapToInt(Recovery.Inventory::firstLeaderEpoch)
            .reduce(0, Math::max));
  }

  private Map<Integer, Recovery.Step> planForEachGroup(
      BiFunction<Integer, Recovery.Inventory, Recovery.@Nullable Step> planner) {
    Map<Integer, Recovery.Step> steps = new TreeMap<>();
    inventories.forEach(
        (groupId, inventory) ->
            steps.compute(groupId, (_, _) -> planner.apply(groupId, inventory)));
    return steps;
  }

  private Recovery.@Nullable Step planRelinquishment(int groupId, Recovery.Inventory inventory) {
    List<Recovery.Ownership> outdated =
        inventory.ownerships().stream()
            // A restored partition whose topic is deleted meanwhile is deleted after the recovery.
            .filter(ownership -> ownership.epoch() < state.getRecovery().getFenceEpoch())
            .filter(ownership -> inventory.suspended() && isOutdated(groupId, ownership))
            .toList();
    return outdated.isEmpty()
        ? null
        : new Recovery.Step.Relinquish(
            outdated.stream().map(Recovery.Ownership::partitionId).toList(),
            outdated.stream()
                .filter(this::isContinued)
                .map(Recovery.Ownership::partitionId)
                .toList(),
            outdated.stream()
                .filter(ownership -> isUnmatched(groupId, ownership))
                .map(Recovery.Ownership::partitionId)
                .toList());
  }

  /**
   * Returns whether no later ownership shows the last records of the outdated {@code ownership}. A
   * survivor that has merely missed a seal has a prefix of the later log. A second owner has not.
   */
  private boolean isUnmatched(int groupId, Recovery.Ownership ownership) {
    SegmentInfo last = ownership.lastSegment();
    if (last == null || isDeleted(ownership.partitionId())) {
      return false;
    }
    int ownerId = requireNonNull(latestClaims.get(ownership.partitionId())).groupId;
    SegmentInfo copy =
        ownerId == groupId
            ? null
            : voterSegments.findPrefix(
                Recovery.SegmentQuery.createScan(ownerId, last, last.endOffset()));
    if (copy != null && copy.endOffset() == last.endOffset()) {
      return copy.sizeBytes() != last.sizeBytes() || copy.maxTimestamp() != last.maxTimestamp();
    }
    return streamLaterSegments(ownership).noneMatch(segment -> segment.canContinue(last));
  }

  private boolean isDeleted(int partitionId) {
    return partitionId < state.getPartitions().getIdLimit()
        && state.getPartitions().isDeleted(partitionId);
  }

  /** A seal or a held copy of a later epoch shows that there has been a later owner. */
  private boolean isOutdated(int groupId, Recovery.Ownership ownership) {
    int partitionId = ownership.partitionId();
    Recovery.Seal seal = latestSeals.get(partitionId);
    return requireNonNull(latestClaims.get(partitionId)).groupId != groupId
        || (seal != null && seal.epoch() > ownership.epoch())
        || listHeldCopies(partitionId).stream().anyMatch(copy -> copy.epoch() > ownership.epoch())
        || isDeleted(partitionId);
  }

  /** Returns whether a later ownership continues exactly where this one ends. */
  private boolean isContinued(Recovery.Ownership ownership) {
    long endOffset = ownership.endOffset();
    return streamLaterSegments(ownership)
        .anyMatch(
            segment -> segment.endOffset() == endOffset || segment.id().baseOffset() == endOffset);
  }

  private Stream<SegmentInfo> streamLaterSegments(Recovery.Ownership ownership) {
    return Stream.concat(
            requireNonNull(latestClaims.get(ownership.partitionId()))
                .ownership
                .remoteHistory()
                .stream(),
            listHeldCopies(ownership.partitionId()).stream())
        .flatMap(copy -> copy.segments().stream());
  }

  /**
   * A partition that was never created, and cannot have been lost, is created in the ordinary way.
   */
  private Map<Integer, Recovery.Step> planRestorations() {
    PartitionTable partitions = state.getPartitions();
    Map<Integer, Integer> destinations = new HashMap<>();
    partitions.listOpenMoves().stream()
        .filter(move -> inventories.containsKey(move.destinationGroupId()))
        .forEach(move -> destinations.put(move.partitionId(), move.destinationGroupId()));
    boolean suspended = inventories.values().stream().anyMatch(Recovery.Inventory::suspended);
    Map<Integer, Map<Integer, List<Recovery.Copy>>> historiesByGroup = new TreeMap<>();
    partitions
        .streamPartitionIds()
        .filter(
            id ->
                !latestClaims.containsKey(id)
                    && (partitions.isConfirmed(id) || suspended || heldCopies.containsKey(id)))
        .forEach(
            id ->
                historiesByGroup
                    .computeIfAbsent(
                        destinations.getOrDefault(id, partitions.getOwner(id)),
                        _ -> new TreeMap<>())
                    .put(id, assembleHistory(id)));
    Map<Integer, Recovery.Step> steps = new TreeMap<>();
    historiesByGroup.forEach(
        (groupId, histories) -> steps.put(groupId, createRestoration(histories)));
    return steps;
  }

  private Recovery.Step createRestoration(Map<Integer, List<Recovery.Copy>> histories) {
    Map<Integer, Recovery.Seal> seals = new TreeMap<>(latestSeals);
    seals.keySet().retainAll(histories.keySet());
    return new Recovery.Step.Restore(histories, seals);
  }

  private List<Recovery.Copy> assembleHistory(int partitionId) {
    return createSurvivingHistory(partitionId).assembleHistory(latestSeals.get(partitionId));
  }

  private Recovery.@Nullable Step planHistoryReplacement(
      int groupId, Recovery.Inventory inventory) {
    Map<GroupRequest.Move, List<Recovery.Copy>> histories = new LinkedHashMap<>();
    for (Recovery.Ownership ownership : inventory.ownerships()) {
      List<Recovery.Copy> history =
          createSurvivingHistory(ownership.partitionId())
              .repairHistory(groupId, ownership.remoteHistory());
      if (!history.equals(ownership.remoteHistory())) {
        histories.put(new GroupRequest.Move(ownership.partitionId(), ownership.epoch()), history);
      }
    }
    return histories.isEmpty()
        ? null
        : new Recovery.Step.ReplaceHistories(
            histories, inventory.appliedIndex(), voterSegments.listSurveyedVoters(groupId));
  }

  private SurvivingHistory createSurvivingHistory(int partitionId) {
    return new SurvivingHistory(partitionId, listHeldCopies(partitionId), voterSegments);
  }

  private Recovery.@Nullable Step planFinish(int groupId, Recovery.Inventory inventory) {
    List<GroupRequest.Move> orphans =
        inventory.heldCopies().stream()
            .filter(this::isOrphan)
            .map(copy -> new GroupRequest.Move(copy.partitionId(), copy.epoch()))
            .toList();
    return inventory.suspended() || !orphans.isEmpty()
        ? new Recovery.Step.Finish(orphans, Map.of())
        : null;
  }

  /** The release of such a copy was lost, or is on its way. */
  private boolean isOrphan(Recovery.Copy copy) {
    Claim claim = latestClaims.get(copy.partitionId());
    return claim == null
        || claim.ownership.remoteHistory().stream()
            .noneMatch(
                range ->
                    range.epoch() == copy.epoch() && range.holderGroupId() == copy.holderGroupId());
  }

  private List<Recovery.Copy> listHeldCopies(int partitionId) {
    return heldCopies.getOrDefault(partitionId, List.of());
  }
}
