package io.flotilla.node.group;

import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.node.append.ProducerLimiter;
import io.flotilla.node.data.DataEndpoints;
import io.flotilla.node.data.DataEndpoints.CommandResult;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.move.AdoptionDriver;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.MoveTable;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.partition.ProducerBase;
import io.flotilla.partition.RecoveryStep;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests that the controller and other groups send to a node's data groups. */
public final class DataRequestHandler {
  private final PartitionRouter.ReplicaLookup replicas;

  private DataRequestHandler(PartitionRouter.ReplicaLookup replicas) {
    this.replicas = replicas;
  }

  /** Serves the endpoints between data groups. */
  public static void serveEndpoints(Messenger messenger, PartitionRouter.ReplicaLookup replicas) {
    DataRequestHandler handler = new DataRequestHandler(replicas);
    messenger.serve(
        DataEndpoints.COMMIT,
        (_, request, responder) -> handler.commitPeerCommand(request, responder));
    messenger.serve(
        DataEndpoints.HISTORY_PROGRESS,
        (_, query, responder) -> handler.reportHistoryProgress(query, responder));
  }

  /** Handles a request about partitions. {@code group} must be leading. */
  public static void handlePartitionRequest(
      DataGroup group, GroupRequest.PartitionRequest request, Consumer<GroupResponse> responder) {
    // Lost members must not learn the fence either, which would validate their releases.
    if (isBelowGeneration(group, request.generation())) {
      responder.accept(new GroupResponse.NotLeader(GroupResponse.NO_LEADER));
      return;
    }
    int fenceEpoch = group.getState().getRecovery().getFenceEpoch();
    if (request instanceof GroupRequest.FencedRequest fenced && fenced.fenceEpoch() < fenceEpoch) {
      responder.accept(
          new GroupResponse.Refused(
              "The request precedes a recovery: fenceEpoch=%d groupFenceEpoch=%d"
                  .formatted(fenced.fenceEpoch(), fenceEpoch)));
      return;
    }

    DataGroup.LeaderDrivers drivers = requireNonNull(group.getDrivers());
    switch (request) {
      case GroupRequest.CreatePartitions create ->
          commitCommand(
              group,
              new GroupCommand.CreatePartitions(
                  create.partitionIds(),
                  chooseFirstLeaderEpoch(group.getRouteTable(), create),
                  /* timestampsValidated= */ true,
                  create.importingIds(),
                  create.firstOffsetsById()),
              GroupResponse.Accepted::new,
              responder);
      case GroupRequest.DeletePartitions delete -> deletePartitions(group, delete, responder);
      case GroupRequest.StartMoves start ->
          drivers
              .handoff()
              .startMoves(
                  start.destinationGroupId(),
                  start.destinationGeneration(),
                  convertMoves(start.moves()),
                  responder);
      case GroupRequest.CancelMoves cancel -> {
        List<PartitionEpoch> moves = convertMoves(cancel.moves());
        commitCommand(
            group,
            new GroupCommand.CancelMoves(moves),
            () -> drivers.handoff().describeMoves(moves),
            responder);
      }
      case GroupRequest.DiscardPrepared discard ->
          commitCommand(
              group,
              new GroupCommand.DiscardPrepared(convertMoves(discard.moves())),
              GroupResponse.Accepted::new,
              responder);
      case GroupRequest.Reconcile reconcile ->
          commitRecoveryStep(group, drivers.adoption(), reconcile, responder);
      case GroupRequest.ResumePartitions resume ->
          resumePartitions(group, resume.partitionIds(), responder);
      case GroupRequest.EndImports end ->
          commitCommand(
              group,
              new GroupCommand.EndImports(
                  end.partitionIds(), end.gapLength(), end.minOffsetsById()),
              () -> describeEndOfImports(group, end),
              responder);
      case GroupRequest.DescribePartitions _ ->
          group
              .getReplica()
              .confirmRead(
                  confirmed ->
                      responder.accept(
                          confirmed
                              ? describePartitions(group, drivers.adoption())
                              : group.getReplica().createRedirect()));
    }
  }

  private static boolean isBelowGeneration(DataGroup group, long generation) {
    return Recovery.getGeneration(group.getReplica().getAppliedIndex()) < generation;
  }

  /**
   * Seals and releases do not store their recipient's generation. But only that one has the seal's
   * Prepare, and lost members know no epoch from the release's fence on.
   */
  private static boolean isForLaterGeneration(
      DataGroup group, DataEndpoints.CommandRequest request) {
    GroupState state = group.getState();
    return isBelowGeneration(group, request.minGeneration())
        || (request.command() instanceof GroupCommand.ReleaseRange release
            && state.getHighestKnownEpoch(release.copies()) < release.fenceEpoch())
        || (request.command() instanceof GroupCommand.Activate activate
            && !activate.handoffs().stream()
                .allMatch(
                    handoff ->
                        state.getRecovery().recognizesMove(handoff.move(), state.getMoveTable())));
  }

  static List<PartitionEpoch> convertMoves(List<GroupRequest.Move> moves) {
    return moves.stream()
        .map(move -> new PartitionEpoch(move.partitionId(), move.epoch()))
        .toList();
  }

  private static void resumePartitions(
      DataGroup group, List<Integer> partitionIds, Consumer<GroupResponse> responder) {
    long incompleteCount =
        partitionIds.stream()
            .filter(group.getState().getRecovery().getIncompletePartitionIds()::contains)
            .count();
    // The catalog resumes no importing partition, but a survivor can have missed the imports' end.
    List<Integer> importingIds =
        partitionIds.stream()
            .filter(
                id -> {
                  OwnedPartition partition = group.getState().findPartition(id);
                  return partition != null && partition.isImporting();
                })
            .toList();
    if (incompleteCount > 0) {
      responder.accept(
          new GroupResponse.Refused(
              "It is reading partitions to restore their producer state: partitionCount="
                  + incompleteCount));
    } else if (!importingIds.isEmpty()) {
      commitCommand(
          group,
          new GroupCommand.EndImports(importingIds, /* gapLength= */ 0, Map.of()),
          GroupResponse.Accepted::new,
          response -> {
            if (response instanceof GroupResponse.Accepted) {
              resumePartitions(group, partitionIds, responder);
            } else {
              responder.accept(response);
            }
          });
    } else {
      commitCommand(
          group,
          new GroupCommand.ResumePartitions(partitionIds, /* beginsBranch= */ true),
          GroupResponse.Accepted::new,
          responder);
    }
  }

  private static void commitRecoveryStep(
      DataGroup group,
      AdoptionDriver adoption,
      GroupRequest.Reconcile request,
      Consumer<GroupResponse> responder) {
    int formatVersion = group.getFormatVersion();
    if (formatVersion < Recovery.MIN_FORMAT_VERSION) {
      responder.accept(
          new GroupResponse.Refused(
              "A recovery needs a later version: formatVersion=" + formatVersion));
      return;
    }
    Supplier<GroupResponse> inventory = () -> RecoveryTranslation.createInventory(group);
    if (request.fenceEpoch() > group.getState().getRecovery().getFenceEpoch()) {
      adoption.discardReleases();
    }

    if (request.step() instanceof Recovery.Step.ReplaceHistories replacement
        && adoption.isOutdated(replacement)) {
      commitCommand(
          group,
          new GroupCommand.Reconcile(request.fenceEpoch(), new RecoveryStep.Fence()),
          inventory,
          responder);
      return;
    }

    commitCommand(
        group,
        RecoveryTranslation.createCommand(
            request, group.getState().getMoveTable(), group.getRouteTable()),
        inventory,
        responder);
    if (request.step() instanceof Recovery.Step.ReplaceHistories) {
      adoption.handleHistoryReplacement();
    }
  }

  private static void commitCommand(
      DataGroup group,
      GroupCommand command,
      Supplier<GroupResponse> result,
      Consumer<GroupResponse> responder) {
    Replica replica = group.getReplica();
    replica.propose(
        command.encode(),
        applied -> responder.accept(applied ? result.get() : replica.createRedirect()));
  }

  private static GroupResponse describePartitions(DataGroup group, AdoptionDriver adoption) {
    GroupState state = group.getState();
    MoveTable moveTable = state.getMoveTable();
    IntSet releasingIds = new IntOpenHashSet();
    moveTable
        .getUndeliveredReleases()
        .forEach(release -> releasingIds.add(release.copy().partitionId()));
    List<GroupResponse.PartitionStatus> statuses = new ArrayList<>();
    for (OwnedPartition partition : state.getPartitions()) {
      LoadMeter.Load load = group.getLoadMeter().getLoad(partition.getPartitionId());
      long remoteBytes = partition.getRemoteBytes();
      statuses.add(
          new GroupResponse.PartitionStatus(
              partition.getPartitionId(),
              partition.getOwnership().epoch(),
              partition.getStartOffset(),
              partition.getEndOffset(),
              partition.getLocalBytes() + remoteBytes,
              remoteBytes,
              adoption.getUncopiedBytes(partition),
              remoteBytes == 0 && !releasingIds.contains(partition.getPartitionId()),
              load.appendsPerSecond(),
              load.bytesPerSecond()));
    }
    return new GroupResponse.Partitions(
        statuses,
        moveTable.getHeldBytes(),
        moveTable.getHeldCopies().keySet().stream()
            .mapToInt(PartitionEpoch::partitionId)
            .distinct()
            .toArray(),
        state.isDrained(),
        adoption.listBlockingNodes(),
        group.getFormatVersion() >= Recovery.MIN_FORMAT_VERSION
            && adoption.isCopyingSalvagedHistory());
  }

  private void commitPeerCommand(
      DataEndpoints.CommandRequest request, Consumer<GroupResponse> responder) {
    Replica replica = replicas.findReplica(request.groupId());
    if (replica == null
        || !(replica.getGroup() instanceof DataGroup group)
        || (replica.isLeading() && isForLaterGeneration(group, request))) {
      responder.accept(new GroupResponse.NotLeader(GroupResponse.NO_LEADER));
    } else if (request.command() instanceof GroupCommand.Prepare
        && replica.isLeading()
        && !replica.hasDiskSpace()) {
      // A seal cannot be undone, and this group would refuse the partition's appends.
      responder.accept(new GroupResponse.Refused("No disk space: groupId=" + request.groupId()));
    } else if (request.command() instanceof GroupCommand.Prepare prepare && replica.isLeading()) {
      commitPrepare(group, prepare, responder);
    } else {
      commitCommand(
          group, request.command(), () -> createResponse(group, request.command()), responder);
    }
  }

  private static void commitPrepare(
      DataGroup group, GroupCommand.Prepare prepare, Consumer<GroupResponse> responder) {
    ProducerLimiter limiter = group.getProducerLimiter();
    long rowCount = limiter.countAddedRows(prepare);
    Consumer<GroupResponse> releasingResponder =
        response -> {
          limiter.releaseMovedRows(rowCount);
          responder.accept(response);
        };
    limiter.admitMovedRows(
        rowCount,
        () ->
            commitCommand(group, prepare, () -> createResponse(group, prepare), releasingResponder),
        () ->
            responder.accept(
                new GroupResponse.Refused(
                    "No memory for producer state: groupId=" + group.getReplica().getGroupId())));
  }

  /**
   * A suspended group ignores releases. The reconciliation misses an adoption that follows the
   * owner's last inventory, so the owner must repeat the release.
   */
  private static GroupResponse createResponse(DataGroup group, GroupCommand command) {
    return command instanceof GroupCommand.ReleaseRange
            && group.getState().getRecovery().isSuspended()
        ? new GroupResponse.Refused(
            "The group is suspended: groupId=" + group.getReplica().getGroupId())
        : getResult(group, command).toResponse();
  }

  /** Reads the effect of {@code command} directly after it was applied. */
  private static CommandResult getResult(DataGroup group, GroupCommand command) {
    GroupState state = group.getState();
    if (command instanceof GroupCommand.Prepare prepare) {
      List<GroupCommand.PreparedMove> prepared = new ArrayList<>();
      for (ProducerBase requested : prepare.bases()) {
        ProducerBase stored = state.getMoveTable().findBase(requested.move().partitionId());
        if (stored != null && stored.move().equals(requested.move())) {
          prepared.add(new GroupCommand.PreparedMove(stored.move(), stored.baseOffset()));
        }
      }
      return new CommandResult(prepared, List.of(), -1);
    }
    // The route of an outdated ownership would win by the term of the new generation.
    if (command instanceof GroupCommand.Activate activate && !state.getRecovery().isSuspended()) {
      List<Route> routes =
          activate.handoffs().stream()
              .filter(handoff -> state.findPartition(handoff.move()) != null)
              .map(handoff -> group.getRoute(handoff.move().partitionId()))
              .toList();
      return new CommandResult(List.of(), routes, -1);
    }
    if (command instanceof GroupCommand.AllocateProducerIds) {
      return new CommandResult(List.of(), List.of(), state.getLatestProducerIdBlock());
    }
    return CommandResult.EMPTY;
  }

  private void reportHistoryProgress(
      DataEndpoints.HistoryQuery query, Consumer<DataEndpoints.HistoryProgress> responder) {
    Replica replica = replicas.findReplica(query.groupId());
    // The state of a frozen replica is not durable, so a restart could delete its copies.
    if (replica == null
        || replica.isFrozen()
        || replica.getMember().replicaId() != query.replicaId()
        || !(replica.getGroup() instanceof DataGroup group)) {
      return;
    }
    Map<PartitionEpoch, Long> uncopiedBytes = new LinkedHashMap<>();
    for (OwnedPartition partition : group.getState().getPartitions()) {
      if (!partition.getRemoteHistory().isEmpty()) {
        uncopiedBytes.put(partition.getOwnership(), group.getCopier().getUncopiedBytes(partition));
      }
    }
    var progress =
        new DataEndpoints.HistoryProgress(
            uncopiedBytes, group.getState().getRecovery().getHistoryVersion());
    // The entries that refer to the copies must be durable too, or a restart could delete them.
    replica.awaitDurableLog(() -> responder.accept(progress));
  }

  private static GroupResponse describeEndOfImports(
      DataGroup group, GroupRequest.EndImports request) {
    Map<Integer, Long> endOffsetsById = new TreeMap<>();
    for (int partitionId : request.partitionIds()) {
      OwnedPartition partition = group.getState().findPartition(partitionId);
      if (partition == null) {
        return new GroupResponse.Refused("A partition has moved: groupId=" + request.groupId());
      }
      endOffsetsById.put(partitionId, partition.getEndOffset());
    }
    return group.getFormatVersion() >= 5
        ? new GroupResponse.ImportsEnded(endOffsetsById)
        : new GroupResponse.Accepted();
  }

  /**
   * A repeated request finds no partition, and gets the bound of all that the group has deleted.
   * The end offsets of a suspended group can be below those that its lost members have assigned.
   */
  private static void deletePartitions(
      DataGroup group, GroupRequest.DeletePartitions request, Consumer<GroupResponse> responder) {
    if (group.getState().getRecovery().isSuspended()) {
      responder.accept(
          new GroupResponse.Refused(
              "The group is suspended until its recovery ends: groupId=" + request.groupId()));
      return;
    }
    int[] partitionIds = request.partitionIds();
    boolean recordsEndOffset = group.getFormatVersion() >= 5;
    Map<Integer, @Nullable OwnedPartition> partitionsById = new TreeMap<>();
    if (recordsEndOffset) {
      Arrays.stream(partitionIds)
          .forEach(id -> partitionsById.put(id, group.getState().findPartition(id)));
    }
    commitCommand(
        group,
        new GroupCommand.DeletePartitions(
            partitionIds, /* recordsLeaderEpoch= */ true, recordsEndOffset),
        () -> describeDeletion(group.getState(), request.fenceEpoch(), partitionsById),
        responder);
  }

  private static GroupResponse describeDeletion(
      GroupState state, int fenceEpoch, Map<Integer, @Nullable OwnedPartition> partitionsById) {
    Map<Integer, Long> endOffsetsById = new TreeMap<>();
    // A missing partition was deleted by an earlier request, or was lost in a recovery.
    long maxMissingEndOffset =
        Math.max(
            state.getMaxDeletedEndOffset(),
            fenceEpoch == 0
                ? 0
                : ResumeOffsets.getResumeOffset(fenceEpoch, /* knownEndOffset= */ 0));
    partitionsById.forEach(
        (id, partition) ->
            endOffsetsById.put(
                id, partition == null ? maxMissingEndOffset : partition.getEndOffset()));
    return state.getFirstLeaderEpoch() == 0 && endOffsetsById.isEmpty()
        ? new GroupResponse.Accepted()
        : new GroupResponse.Deleted(state.getFirstLeaderEpoch(), endOffsetsById);
  }

  /** Only the routes know the epochs of partitions that were deleted at format version 1. */
  private static int chooseFirstLeaderEpoch(
      RouteTable routeTable, GroupRequest.CreatePartitions request) {
    return Math.max(request.firstLeaderEpoch(), routeTable.getHighestLeaderEpoch() + 1);
  }
}
