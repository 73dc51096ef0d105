package io.flotilla.catalog.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.PartitionNames;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets that a surviving replica knows of, and that none has. It changes nothing. Of
 * each group, only the most up-to-date replica counts, the released history that its recovery would
 * copy from the others, and the history that the owner's members have copied.
 */
final class OffsetSurvey {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final BinaryOperator<Recovery.LogBounds> LATER_BOUNDS =
      BinaryOperator.maxBy(
          Comparator.comparingInt(Recovery.LogBounds::epoch)
              .thenComparing(Recovery.LogBounds::sealed));

  private final Map<Integer, Recovery.LogBounds> latestBounds = new HashMap<>();
  private final Map<Integer, Recovery.LogBounds> latestSeals = new HashMap<>();
  private final Map<Integer, List<OffsetRange>> survivingRanges = new HashMap<>();

  /** By group ID, the nodes of the most up-to-date replicas that have sealed a partition. */
  private final SortedMap<Integer, Integer> sourceNodeIds = new TreeMap<>();

  private record NodeReplica(int nodeId, Recovery.ReplicaOffsets offsets) {}

  private OffsetSurvey(Map<Integer, Recovery.NodeOffsets> responsesByNode, boolean reconciled) {
    List<NodeReplica> replicas = new ArrayList<>();
    // Of equal logs, the one on the node with the lowest ID is the survivor, as in ReplicaSurvey.
    new TreeMap<>(responsesByNode)
        .forEach(
            (nodeId, response) ->
                response
                    .replicas()
                    .forEach(offsets -> replicas.add(new NodeReplica(nodeId, offsets))));
    Map<Integer, NodeReplica> bestByGroup =
        replicas.stream()
            .collect(
                Collectors.toMap(
                    replica -> replica.offsets.groupId(),
                    replica -> replica,
                    BinaryOperator.maxBy(
                        Comparator.comparing(replica -> replica.offsets.lastEntry()))));
    for (NodeReplica survivor : bestByGroup.values()) {
      Recovery.ReplicaOffsets best = survivor.offsets;
      addRanges(best.storedRanges());
      for (Recovery.LogBounds bounds : best.bounds()) {
        latestBounds.merge(bounds.partitionId(), bounds, LATER_BOUNDS);
        if (bounds.sealed()) {
          latestSeals.merge(bounds.partitionId(), bounds, LATER_BOUNDS);
          sourceNodeIds.put(best.groupId(), survivor.nodeId);
        }
      }
    }
    if (!reconciled) {
      replicas.forEach(replica -> addCopiedRanges(replica.offsets));
    }
  }

  /** The reconciliation gives a holder to what a member of the owner has copied. */
  private void addCopiedRanges(Recovery.ReplicaOffsets replica) {
    for (Recovery.LogBounds bounds : replica.bounds()) {
      if (!bounds.sealed() && isLatestOwnership(bounds)) {
        addRanges(
            Map.of(
                bounds.partitionId(),
                replica.copiedRanges().getOrDefault(bounds.partitionId(), List.of())));
      }
    }
  }

  /**
   * {@code callback} gets null unless all nodes of {@code isSurveyed} have answered. {@code
   * isIncluded} selects partitions by their latest bounds.
   */
  static void findLostOffsets(
      ControllerContext context,
      boolean reconciled,
      IntPredicate isSurveyed,
      Predicate<Recovery.LogBounds> isIncluded,
      Consumer<@Nullable List<AdminResponse.LostOffsets>> callback) {
    Messenger messenger = context.steps().getMessenger();
    List<Integer> nodeIds =
        context.getNodeGroupTable().listNodes().stream()
            .map(CatalogNode::getNodeId)
            .filter(isSurveyed::test)
            .toList();
    messenger.callAll(
        nodeIds,
        Recovery.LIST_OFFSETS,
        new Endpoint.Empty(),
        TIMEOUT_NANOS,
        responses -> {
          if (responses.size() < nodeIds.size()) {
            callback.accept(null);
            return;
          }
          var survey = new OffsetSurvey(responses, reconciled);
          List<AdminResponse.LostOffsets> lostOffsets = survey.listLostOffsets(context, isIncluded);
          if (reconciled || lostOffsets.isEmpty()) {
            callback.accept(lostOffsets);
          } else {
            survey.addReleasedCopies(
                context,
                nodeIds,
                complete ->
                    callback.accept(complete ? survey.listLostOffsets(context, isIncluded) : null));
          }
        });
  }

  /**
   * Only a recovery holds released history again, so the groups with a leader add none. {@code
   * callback} gets whether all survivors have answered.
   */
  private void addReleasedCopies(
      ControllerContext context, List<Integer> nodeIds, Consumer<Boolean> callback) {
    Map.Entry<Integer, Integer> source = sourceNodeIds.pollFirstEntry();
    while (source != null && context.nodes().findLeader(source.getKey()) != null) {
      source = sourceNodeIds.pollFirstEntry();
    }
    if (source == null) {
      callback.accept(true);
      return;
    }
    context
        .steps()
        .getMessenger()
        .call(
            source.getValue(),
            Recovery.PREVIEW_SALVAGE,
            new Recovery.PreviewSalvage(source.getKey(), nodeIds),
            TIMEOUT_NANOS,
            response -> {
              if (response == null) {
                callback.accept(false);
                return;
              }
              for (Recovery.Copy copy : response.copies()) {
                addRanges(
                    Map.of(
                        copy.partitionId(),
                        copy.segments().stream().map(SegmentInfo::getOffsetRange).toList()));
              }
              addReleasedCopies(context, nodeIds, callback);
            });
  }

  private List<AdminResponse.LostOffsets> listLostOffsets(
      ControllerContext context, Predicate<Recovery.LogBounds> isIncluded) {
    int fenceEpoch = context.state().getRecovery().getFenceEpoch();
    Map<Integer, Long> firstOffsets = context.state().computeFirstOffsets();
    List<AdminResponse.LostOffsets> lostOffsets = new ArrayList<>();
    PartitionNames.findNames(context.state().listTopics(), latestBounds::containsKey)
        .forEach(
            (partitionId, name) -> {
              Recovery.LogBounds bounds = requireNonNull(latestBounds.get(partitionId));
              if (isIncluded.test(bounds)) {
                long firstOffset = firstOffsets.getOrDefault(partitionId, 0L);
                for (OffsetRange range : listLostRanges(bounds, fenceEpoch, firstOffset)) {
                  lostOffsets.add(
                      new AdminResponse.LostOffsets(name, range.startOffset(), range.endOffset()));
                }
              }
            });
    return lostOffsets;
  }

  /** A partition that the recovery with {@code fenceEpoch} has restored starts after its loss. */
  private List<OffsetRange> listLostRanges(
      Recovery.LogBounds bounds, int fenceEpoch, long firstOffset) {
    Recovery.LogBounds seal = latestSeals.get(bounds.partitionId());
    long startOffset = bounds.offsets().startOffset();
    if (seal != null && bounds.epoch() == fenceEpoch) {
      startOffset = Math.min(startOffset, seal.offsets().startOffset());
    }
    // The offsets below a recreated topic's first one never had records.
    startOffset = Math.max(startOffset, Math.min(firstOffset, bounds.offsets().endOffset()));
    long sealedEndOffset = seal == null ? 0 : seal.offsets().endOffset();
    return new OffsetRange(startOffset, bounds.offsets().endOffset())
        .subtractRanges(survivingRanges.getOrDefault(bounds.partitionId(), List.of())).stream()
            .map(gap -> selectAssignedOffsets(gap, sealedEndOffset))
            .filter(range -> range.startOffset() < range.endOffset())
            .toList();
  }

  /** Of the offsets that a recovery has skipped, only a seal shows which ones had records. */
  private static OffsetRange selectAssignedOffsets(OffsetRange gap, long sealedEndOffset) {
    if (!ResumeOffsets.endsAtResumeOffset(gap)) {
      return gap;
    }
    return new OffsetRange(
        gap.startOffset(), sealedEndOffset < gap.endOffset() ? sealedEndOffset : gap.startOffset());
  }

  private boolean isLatestOwnership(Recovery.LogBounds bounds) {
    Recovery.LogBounds latest = latestBounds.get(bounds.partitionId());
    return latest != null && !latest.sealed() && latest.epoch() == bounds.epoch();
  }

  private void addRanges(Map<Integer, List<OffsetRange>> rangesByPartition) {
    rangesByPartition.forEach(
        (partitionId, ranges) ->
            survivingRanges.computeIfAbsent(partitionId, _ -> new ArrayList<>()).addAll(ranges));
  }
}
