package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.PartitionNames;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.RecoveryTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves the requests that recover a data group and resume its partitions. */
final class RecoveryRequests {
  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** No group restarts empty while a voter has been silent for less, as in a pause or restart. */
  private static final long MIN_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** When a group was first seen without a successor of its leader of {@code lastLeaderTerm}. */
  private record Outage(long lastLeaderTerm, long startNanos) {}

  private final Map<Integer, Outage> outagesByGroup;
  private final KnownSurvivors survivors;
  private final ControllerContext context;
  private final Messenger messenger;
  private final RecoveryTable recovery;

  RecoveryRequests(ControllerContext context, Messenger messenger) {
    this(context, messenger, new TreeMap<>(), new KnownSurvivors());
  }

  private RecoveryRequests(
      ControllerContext context,
      Messenger messenger,
      Map<Integer, Outage> outagesByGroup,
      KnownSurvivors survivors) {
    this.survivors = survivors;
    this.outagesByGroup = outagesByGroup;
    this.context = context;
    this.messenger = messenger;
    this.recovery = context.state().getRecovery();
  }

  void recoverGroup(AdminRequest.RecoverGroup request, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    // A node of an earlier release forwards the request without this check.
    if (messenger.getFormatVersion() < Recovery.MIN_FORMAT_VERSION) {
      throw ReplicaSurvey.createVersionRefusal(messenger.getFormatVersion());
    }
    SpecChecks.checkDataGroup(context.state(), request.group());
    long minTerm = context.nodes().getLastLeaderTerm(request.group());
    ReplicaSurvey.surveyNodes(
        messenger,
        context.getNodeGroupTable().listNodes().stream().map(CatalogNode::info).toList(),
        request.group(),
        survey -> {
          try {
            beginRecovery(request, survey, minTerm, callback);
          } catch (RefusalException e) {
            callback.handleResponse(e.toFailure());
          }
        });
  }

  /** Returns an instance for one request, which shares the observed outages. */
  RecoveryRequests withContext(ControllerContext requestContext) {
    return new RecoveryRequests(requestContext, messenger, outagesByGroup, survivors);
  }

  void describeRecovery(Messenger.Callback<AdminResponse> callback) {
    List<String> readOnlyNames = listNames(recovery::isReadOnly);
    if (recovery.isRunning() || recovery.getFenceEpoch() == 0) {
      callback.handleResponse(createStatus(readOnlyNames));
      return;
    }
    if (!context.hasNodeStates()) {
      callback.handleResponse(null);
      return;
    }
    findCopyingGroups(
        groupIds -> {
          Consumer<@Nullable List<AdminResponse.LostOffsets>> responder =
              lostOffsets ->
                  callback.handleResponse(
                      new AdminResponse.RecoveryStatus(
                          /* running= */ false, List.of(), readOnlyNames, lostOffsets, groupIds));
          if (readOnlyNames.isEmpty()) {
            responder.accept(null);
            return;
          }
          OffsetSurvey.findLostOffsets(
              context,
              /* reconciled= */ true,
              context::isUp,
              bounds -> !bounds.sealed() && recovery.isReadOnly(bounds.partitionId()),
              responder);
        });
  }

  /** Finds the groups whose leader does not confirm that a quorum has all salvaged history. */
  private void findCopyingGroups(Consumer<List<Integer>> callback) {
    List<Integer> groupIds =
        context.getNodeGroupTable().listDataGroups().stream()
            .map(CatalogGroup::groupId)
            .filter(_ -> messenger.getFormatVersion() >= Recovery.MIN_FORMAT_VERSION)
            .filter(groupId -> context.nodes().findLeader(groupId) != null)
            .toList();
    context
        .descriptions()
        .describeGroups(
            groupIds,
            descriptions ->
                callback.accept(
                    groupIds.stream()
                        .filter(
                            groupId -> {
                              PartitionMonitor.Description description = descriptions.get(groupId);
                              return description == null
                                  || description.response().copyingSalvagedHistory();
                            })
                        .toList()));
  }

  private AdminResponse createStatus(List<String> readOnlyNames) {
    return new AdminResponse.RecoveryStatus(
        recovery.isRunning(),
        listAwaitedGroupIds(),
        readOnlyNames,
        /* lostOffsets= */ null,
        /* copyingGroups= */ List.of());
  }

  /**
   * Returns the leaderless groups that the running recovery needs and has not restarted, and those
   * with a voter that it waits for. Voters that are up elect no leader if they wait for a lost
   * voter, or have no replica.
   */
  List<Integer> listAwaitedGroupIds() {
    if (!recovery.isRunning() || !context.hasNodeStates()) {
      outagesByGroup.clear();
      return List.of();
    }
    return context.getNodeGroupTable().listDataGroups().stream()
        .filter(
            group ->
                context.nodes().findLeader(group.groupId()) == null
                    ? !isQuorumUp(group) || hasElectionTimedOut(group.groupId())
                    : hasAwaitedVoter(group))
        .map(CatalogGroup::groupId)
        .toList();
  }

  private boolean hasAwaitedVoter(CatalogGroup group) {
    return context.nodes().getAbsences().listAwaitedIds().stream()
        .anyMatch(CatalogState.listNodeIds(group.configuration().voters())::contains);
  }

  private boolean isQuorumUp(CatalogGroup group) {
    return group
        .configuration()
        .hasQuorum(
            voter ->
                context.isUp(voter.nodeId())
                    && !context.getNodeGroupTable().hasLostDirectory(voter));
  }

  /** A restarted group elects no leader while its survivor copies segments. */
  private boolean hasElectionTimedOut(int groupId) {
    long nowNanos = context.scheduler().getNanoTime();
    Outage outage =
        outagesByGroup.merge(
            groupId,
            new Outage(context.nodes().getLastLeaderTerm(groupId), nowNanos),
            (known, current) -> known.lastLeaderTerm == current.lastLeaderTerm ? known : current);
    return !recovery.includesGroup(groupId)
        && nowNanos - outage.startNanos >= ELECTION_TIMEOUT_NANOS;
  }

  void resumePartitions(
      AdminRequest.ResumePartitions request, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    if (request.all() != request.partitions().isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "Give either partitions or all: all=%b partition_count=%d"
              .formatted(request.all(), request.partitions().size()));
    }
    if (recovery.isRunning()) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "A recovery is still running; 'flotilla status --problems' shows what it waits for");
    }
    IntSet namedIds = new IntOpenHashSet();
    for (String name : request.partitions()) {
      namedIds.add(SpecChecks.resolvePartition(context.state(), name));
    }
    PartitionTable partitions = context.getPartitions();
    var imports = new ImportRequests(context);
    imports.checkResumable(namedIds);
    IntSet unresumableIds = imports.collectUnresumableIds();
    IntPredicate isSelected =
        id -> request.all() ? !unresumableIds.contains(id) : namedIds.contains(id);
    imports.endImports(
        isSelected,
        /* leavesGap= */ false,
        callback,
        () ->
            resumeInGroups(
                partitions
                    .streamPartitionIds()
                    .filter(isSelected.and(recovery::isReadOnly))
                    .boxed()
                    .collect(
                        Collectors.groupingBy(
                            partitions::getOwner, TreeMap::new, Collectors.toList())),
                callback));
  }

  private void resumeInGroups(
      SortedMap<Integer, List<Integer>> idsByOwner, Messenger.Callback<AdminResponse> callback) {
    Map.Entry<Integer, List<Integer>> next = idsByOwner.pollFirstEntry();
    if (next == null) {
      IntSet importingIds = new ImportRequests(context).collectRestoredIds();
      callback.handleResponse(
          createStatus(listNames(id -> recovery.isReadOnly(id) || importingIds.contains(id))));
      return;
    }
    context
        .steps()
        .sendToLeader(
            new GroupRequest.ResumePartitions(
                next.getKey(),
                next.getValue(),
                context.steps().getGeneration(next.getKey()),
                context.steps().getFenceEpoch()),
            response -> {
              if (!(response instanceof GroupResponse.Accepted)) {
                callback.handleResponse(
                    new AdminResponse.Failure(
                        AdminResponse.FailureKind.UNAVAILABLE,
                        response instanceof GroupResponse.Refused(String reason)
                            ? "Group %d is not ready; try again. %s"
                                .formatted(next.getKey(), reason)
                            : "Group %d did not answer; 'flotilla status --problems' shows why"
                                .formatted(next.getKey())));
                return;
              }
              context
                  .steps()
                  .commitCommand(
                      new CatalogCommand.ResumePartitions(next.getValue()),
                      applied -> {
                        if (applied) {
                          resumeInGroups(idsByOwner, callback);
                        } else {
                          callback.handleResponse(null);
                        }
                      });
            });
  }

  private void beginRecovery(
      AdminRequest.RecoverGroup request,
      ReplicaSurvey survey,
      long minTerm,
      Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    int groupId = request.group();
    SpecChecks.checkDataGroup(context.state(), groupId);
    if (!context.hasNodeStates()) {
      callback.handleResponse(null);
      return;
    }
    CatalogGroup group = context.getNodeGroupTable().getGroup(groupId);
    Configuration recorded = group.configuration();
    Member firstVoter = recorded.voters().getFirst();
    boolean repeated =
        (request.generation() != null
                && request.generation() <= Recovery.getGeneration(recorded.index()))
            || (recovery.includesGroup(groupId)
                && recorded.voters().size() == 1
                && context.isUp(firstVoter.nodeId())
                && !context.getNodeGroupTable().hasLostDirectory(firstVoter));
    Recovery.ReplicaPosition survivor = repeated ? null : survey.findSurvivor(minTerm);
    // The survey refuses the recovery of an only voter, unless that is damaged.
    boolean onlyVoter = survivor != null && recorded.voters().equals(List.of(survivor.member()));
    if (!repeated && !onlyVoter && context.nodes().findLeader(groupId) != null) {
      // Members that are merely slow miss the survey.
      throw new RefusalException(
          AdminResponse.FailureKind.UNAVAILABLE,
          "Group %d still reports a leader; check 'flotilla status', and try again"
              .formatted(groupId));
    }
    if (!repeated) {
      survivors.recordSurvey(
          survey,
          context.nodes().getLastLeaderTerm(groupId),
          recovery.listSurvivorIds(groupId),
          context.scheduler().getNanoTime());
      checkNodesAnswered(survey, context::isUp);
    }
    long survivingIndex = survivor == null ? 0 : survivor.lastEntry().index();
    int nodeId;
    if (repeated) {
      nodeId = firstVoter.nodeId();
    } else {
      nodeId = survivor == null ? placeEmptyGroup() : survivor.member().nodeId();
    }
    long lastIndex = Math.max(recorded.index(), survivingIndex);
    IntSet affectedIds = listAffectedPartitions(context.getPartitions(), groupId);
    var plan =
        new AdminResponse.RecoveryPlan(
            groupId,
            nodeId,
            repeated || survivor != null,
            survey.listLostNodeIds(CatalogState.listNodeIds(recorded.voters())),
            listNames(affectedIds::contains),
            Recovery.getGeneration(lastIndex) + (repeated ? 0 : 1),
            createPlanId(
                survey, onlyVoter ? recorded.voters().getFirst().replicaId() : survivingIndex),
            /* lostOffsets= */ null,
            /* exportDirectories= */ null,
            /* adopted= */ null);
    if (request.dryRun()) {
      List<Integer> survivorIds = survivors.listSurvivorIds(groupId);
      Runnable response = () -> addLostOffsets(plan, survey, affectedIds, callback);
      if (repeated || survivorIds.equals(recovery.listSurvivorIds(groupId))) {
        response.run();
      } else {
        context
            .steps()
            .commitCommand(
                new CatalogCommand.RecordSurvivors(groupId, survivorIds),
                applied -> {
                  if (applied) {
                    response.run();
                  } else {
                    callback.handleResponse(null);
                  }
                });
      }
      return;
    }
    if (repeated) {
      callback.handleResponse(plan);
      return;
    }
    if (!Objects.equals(request.planId(), plan.planId())) {
      throw ReplicaSurvey.createOutdatedPlanRefusal(request, plan);
    }
    if (request.generation() == null
        && Recovery.getGeneration(recorded.index()) > 0
        && recorded.voters().size() < group.getTargetVoterCount()) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "Group %d has not regained its voters since its last recovery, so this request can be a repetition. Start nodes %s or, if they are lost too, add generation=%d"
              .formatted(groupId, NameFormatter.formatList(plan.lostNodes()), plan.generation()));
    }
    survivors.checkAllAnswered(groupId, context.scheduler().getNanoTime());
    if (survivor == null) {
      checkNodesAnswered(
          survey,
          id ->
              plan.lostNodes().contains(id) && !context.nodes().isSilentFor(id, MIN_SILENCE_NANOS));
    }
    // Last, because its refusal asks the operator to name the nodes as lost.
    ReplicaSurvey.checkLostNodes(request, plan);
    context
        .steps()
        .commitCommand(
            new CatalogCommand.BeginRecovery(
                groupId, nodeId, Recovery.getNextGenerationIndex(lastIndex), plan.lostNodes()),
            applied -> callback.handleResponse(applied ? plan : null));
  }

  private void addLostOffsets(
      AdminResponse.RecoveryPlan plan,
      ReplicaSurvey survey,
      IntSet affectedIds,
      Messenger.Callback<AdminResponse> callback) {
    // The owner of any other sealed partition can merely be down.
    OffsetSurvey.findLostOffsets(
        context,
        /* reconciled= */ false,
        survey::hasAnswered,
        bounds -> !bounds.sealed() || affectedIds.contains(bounds.partitionId()),
        lostOffsets ->
            callback.handleResponse(
                plan.withLosses(lostOffsets, findExportDirectories(plan.group()))));
  }

  private Map<Integer, String> findExportDirectories(int groupId) {
    Map<Integer, String> directoriesByNode = new TreeMap<>();
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      context.nodes().listDivergedReplicas(node.getNodeId()).stream()
          .filter(replica -> replica.groupId() == groupId && replica.isSuperseded())
          .forEach(replica -> directoriesByNode.put(node.getNodeId(), replica.directory()));
    }
    return directoriesByNode;
  }

  /** Any node can have the most recent replica, which a recovery without it would give up. */
  private void checkNodesAnswered(ReplicaSurvey survey, IntPredicate isRequired)
      throws RefusalException {
    List<Integer> silentIds =
        context.getNodeGroupTable().listNodes().stream()
            .map(CatalogNode::getNodeId)
            .filter(nodeId -> !survey.hasAnswered(nodeId))
            .filter(isRequired::test)
            .toList();
    if (!silentIds.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.UNAVAILABLE,
          "Nodes %s can be running, but have not reported their replicas in time; try again"
              .formatted(NameFormatter.formatList(silentIds)));
    }
  }

  /** Returns the partitions that the group owns, or that are moving to it. */
  private static IntSet listAffectedPartitions(PartitionTable partitions, int groupId) {
    IntSet partitionIds =
        IntOpenHashSet.toSet(
            partitions.streamPartitionIds().filter(id -> partitions.getOwner(id) == groupId));
    partitions.listOpenMoves().stream()
        .filter(move -> move.destinationGroupId() == groupId)
        .forEach(move -> partitionIds.add(move.partitionId()));
    return partitionIds;
  }

  private int placeEmptyGroup() throws RefusalException {
    return context.createPlacer().placeGroup(1).getFirst();
  }

  /**
   * The leader's term exposes a quorum that the surviving log does not show, because the survivor
   * was absent or there is none. A new controller has not seen earlier leaders, so its term counts
   * too.
   */
  private UUID createPlanId(ReplicaSurvey survey, long survivingIndex) {
    return survey.computePlanId(
        context.steps().getCatalogTerm(),
        context.nodes().getLastLeaderTerm(survey.getGroupId()),
        survivingIndex);
  }

  private List<String> listNames(IntPredicate matchesId) {
    return List.copyOf(PartitionNames.findNames(context.state().listTopics(), matchesId).values());
  }
}
