package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.OpenMove;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.TopicImports;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates and deletes partitions in their owner, and drives moves from their begin to their
 * outcome.
 */
final class PartitionReconciler {
  /** The moves that one request names. */
  private record Batch(int sourceGroupId, int destinationGroupId, boolean cancelled) {}

  /**
   * From this rate on, redirected clients can connect faster than a leader with four cores
   * completes TLS handshakes, which is about 1,700 per second before it has warmed up.
   */
  static final double BUSY_APPENDS_PER_SECOND = 1000;

  private final ControllerContext context;
  private final StepExecutor steps;
  private final Map<Long, SlowStart> slowStartsByOperationId = new TreeMap<>();

  PartitionReconciler(ControllerContext context) {
    this.context = context;
    this.steps = context.steps();
  }

  void reconcile() {
    List<Integer> unconfirmedIds = context.getPartitions().listUnconfirmedIds();
    if (!unconfirmedIds.isEmpty()) {
      Map<Integer, Long> firstOffsetsById = context.state().computeFirstOffsets();
      IntSet importingIds =
          TopicImports.collectPartitionIds(context.state().listTopics(), _ -> true);
      groupByOwner(unconfirmedIds)
          .forEach(
              (groupId, ids) -> createPartitions(groupId, ids, firstOffsetsById, importingIds));
    }
    groupByOwner(context.getPartitions().listDeletableIds()).forEach(this::deletePartitions);
    // A paused operation starts its waves again.
    slowStartsByOperationId.keySet().removeIf(id -> !context.getOperations().isRunning(id));
    context.getOperations().listRunning().forEach(this::beginMoves);
    groupIntoBatches(context.getPartitions().listOpenMoves()).forEach(this::driveMoves);
    groupIntoBatches(context.getPartitions().listCancelledMoves()).forEach(this::discardPrepared);
  }

  private SortedMap<Integer, IntList> groupByOwner(List<Integer> partitionIds) {
    SortedMap<Integer, IntList> idsByOwner = new TreeMap<>();
    for (int partitionId : partitionIds) {
      idsByOwner
          .computeIfAbsent(context.getPartitions().getOwner(partitionId), _ -> new IntArrayList())
          .add(partitionId);
    }
    return idsByOwner;
  }

  private void createPartitions(
      int groupId, IntList ids, Map<Integer, Long> firstOffsetsById, IntSet importingIds) {
    int[] partitionIds = ids.toIntArray();
    Map<Integer, Long> firstOffsets = new TreeMap<>();
    ids.intStream()
        .boxed()
        .forEach(id -> firstOffsets.compute(id, (_, _) -> firstOffsetsById.get(id)));
    steps.callLeader(
        List.of("create-partitions", partitionIds[0]),
        new GroupRequest.CreatePartitions(
            groupId,
            partitionIds,
            context.state().getFirstLeaderEpoch(),
            steps.getGeneration(groupId),
            steps.getFenceEpoch(),
            ids.intStream().filter(importingIds::contains).boxed().toList(),
            firstOffsets),
        response ->
            response instanceof GroupResponse.Accepted
                ? new CatalogCommand.ConfirmPartitions(groupId, partitionIds)
                : null);
  }

  private void deletePartitions(int groupId, IntList ids) {
    int[] partitionIds = ids.toIntArray();
    steps.callLeader(
        List.of("delete-partitions", partitionIds[0]),
        new GroupRequest.DeletePartitions(
            groupId, partitionIds, steps.getGeneration(groupId), steps.getFenceEpoch()),
        response ->
            switch (response) {
              case GroupResponse.Deleted(int firstLeaderEpoch, Map<Integer, Long> endOffsetsById) ->
                  new CatalogCommand.ConfirmDeletion(
                      partitionIds, firstLeaderEpoch, endOffsetsById);
              case GroupResponse.Accepted _ ->
                  new CatalogCommand.ConfirmDeletion(
                      partitionIds, /* firstLeaderEpoch= */ 0, Map.of());
              default -> null;
            });
  }

  private void beginMoves(CatalogOperation operation) {
    if (operation.handoff() != null) {
      return;
    }
    int[] partitionIds =
        listReleasedMoves(operation).stream()
            .filter(
                move ->
                    context
                        .getPartitions()
                        .canBeginMove(move.partitionId(), move.destinationGroupId()))
            .mapToInt(Plan.PartitionMove::partitionId)
            .filter(partitionId -> !context.state().getRecovery().isReadOnly(partitionId))
            .toArray();
    if (partitionIds.length > 0) {
      steps.propose(
          List.of("begin-moves", operation.operationId()),
          new CatalogCommand.BeginMoves(operation.operationId(), partitionIds));
    }
  }

  private List<Plan.PartitionMove> listReleasedMoves(CatalogOperation operation) {
    Plan plan = operation.getPlanOrEmpty();
    SlowStart slowStart =
        slowStartsByOperationId.computeIfAbsent(
            operation.operationId(), _ -> new SlowStart(context.tuning().waveIntervalNanos()));
    List<Plan.PartitionMove> released = new ArrayList<>();
    plan.partitionMoves().stream()
        .collect(
            Collectors.groupingBy(
                Plan.PartitionMove::destinationGroupId, TreeMap::new, Collectors.toList()))
        .forEach(
            (groupId, moves) -> {
              if (context.state().isOpenGroup(groupId)) {
                released.addAll(
                    plan.createsGroup(groupId) || areSourcesBusy(groupId, moves)
                        ? slowStart.selectMoves(groupId, moves, context.scheduler().getNanoTime())
                        : moves);
              }
            });
    return released;
  }

  /** A source whose leader has not reported counts as busy. */
  private boolean areSourcesBusy(int destinationGroupId, List<Plan.PartitionMove> moves) {
    double appendsPerSecond =
        moves.stream()
            .filter(
                move ->
                    context.getPartitions().canBeginMove(move.partitionId(), destinationGroupId))
            .map(move -> context.getPartitions().getOwner(move.partitionId()))
            .distinct()
            .mapToDouble(
                groupId -> {
                  NodeMonitor.Leader leader = context.nodes().findLeader(groupId);
                  return leader == null
                      ? BUSY_APPENDS_PER_SECOND
                      : leader.leadership().appendsPerSecond();
                })
            .sum();
    return appendsPerSecond >= BUSY_APPENDS_PER_SECOND;
  }

  /** The open moves of a paused operation finish, because they may already refuse appends. */
  private Map<Batch, List<GroupRequest.Move>> groupIntoBatches(List<OpenMove> moves) {
    Map<Batch, List<GroupRequest.Move>> batches = new LinkedHashMap<>();
    for (OpenMove move : moves) {
      boolean cancelled = context.getOperations().findUnfinished(move.operationId()) == null;
      batches
          .computeIfAbsent(
              new Batch(move.sourceGroupId(), move.destinationGroupId(), cancelled),
              _ -> new ArrayList<>())
          .add(move.toRequest());
    }
    return batches;
  }

  private void driveMoves(Batch batch, List<GroupRequest.Move> moves) {
    long generation = steps.getGeneration(batch.sourceGroupId());
    GroupRequest request =
        batch.cancelled()
            ? new GroupRequest.CancelMoves(batch.sourceGroupId(), moves, generation)
            : new GroupRequest.StartMoves(
                batch.sourceGroupId(),
                batch.destinationGroupId(),
                moves,
                generation,
                steps.getGeneration(batch.destinationGroupId()));
    steps.callLeader(
        batch,
        request,
        response ->
            response instanceof GroupResponse.Moves(List<GroupResponse.MoveState> states)
                ? collectOutcomes(moves, states)
                : null);
  }

  private static @Nullable CatalogCommand collectOutcomes(
      List<GroupRequest.Move> moves, List<GroupResponse.MoveState> states) {
    List<GroupRequest.Move> activated = new ArrayList<>();
    List<GroupRequest.Move> cancelled = new ArrayList<>();
    for (int i = 0; i < moves.size(); i++) {
      switch (states.get(i)) {
        case ACTIVATED -> activated.add(moves.get(i));
        case CANCELLED -> cancelled.add(moves.get(i));
        case PENDING, SEALED -> {}
      }
    }
    return activated.isEmpty() && cancelled.isEmpty()
        ? null
        : new CatalogCommand.EndMoves(activated, cancelled);
  }

  private void discardPrepared(Batch batch, List<GroupRequest.Move> moves) {
    steps.callLeader(
        List.of("discard", batch),
        new GroupRequest.DiscardPrepared(
            batch.destinationGroupId(), moves, steps.getGeneration(batch.destinationGroupId())),
        response ->
            response instanceof GroupResponse.Accepted
                ? new CatalogCommand.ForgetMoves(moves)
                : null);
  }
}
