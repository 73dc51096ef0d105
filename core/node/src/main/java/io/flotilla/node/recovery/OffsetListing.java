package io.flotilla.node.recovery;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.AppendCommand;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.Handoff;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Payload;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers one request to {@link Recovery#LIST_OFFSETS}. It applies no entry. */
final class OffsetListing {
  private final SegmentStore store;
  private final ReplicaHost host;
  private final QuarantinedReplicas quarantinedReplicas;
  private final List<Recovery.ReplicaOffsets> replicas = new ArrayList<>();

  OffsetListing(SegmentStore store, ReplicaHost host, QuarantinedReplicas quarantinedReplicas) {
    this.store = store;
    this.host = host;
    this.quarantinedReplicas = quarantinedReplicas;
  }

  void listOffsets(Consumer<Recovery.NodeOffsets> responder) {
    host.listReplicas().forEach(this::addReplica);
    var groupIds = new ArrayDeque<>(quarantinedReplicas.listGroupIds());
    groupIds.remove(CATALOG_GROUP_ID);
    addSetAsideReplicas(groupIds, responder);
  }

  private void addSetAsideReplicas(
      ArrayDeque<Integer> groupIds, Consumer<Recovery.NodeOffsets> responder) {
    if (groupIds.isEmpty()) {
      responder.accept(new Recovery.NodeOffsets(replicas));
      return;
    }
    quarantinedReplicas.loadManifest(
        groupIds.remove(),
        manifest -> {
          if (manifest != null) {
            addReplica(host.createClosedReplica(manifest));
          }
          addSetAsideReplicas(groupIds, responder);
        });
  }

  private void addReplica(Replica replica) {
    if (replica.getGroupId() == CATALOG_GROUP_ID) {
      return;
    }
    HostedGroup group = replica.getGroup();
    List<Recovery.LogBounds> bounds = new ArrayList<>(group.listLogBounds());
    Map<Integer, List<OffsetRange>> storedRanges = new TreeMap<>();
    for (SegmentExtent segment : group.listStoredSegments()) {
      addRange(storedRanges, segment.id().partitionId(), segment.getOffsetRange());
    }
    Map<Integer, Long> endOffsets = new TreeMap<>();
    bounds.forEach(
        log -> endOffsets.merge(log.partitionId(), log.offsets().endOffset(), Math::max));
    for (Entry entry : replica.getRaft().listUnappliedEntries()) {
      if (entry.payload() instanceof Payload.Command command) {
        addCommand(command.data(), bounds, storedRanges, endOffsets);
      }
    }
    Map<Integer, List<OffsetRange>> copiedRanges = new TreeMap<>();
    for (SegmentExtent segment : SegmentReferences.listNamedSegments(replica)) {
      if (store.getLength(segment.id()) >= segment.sizeBytes()) {
        addRange(copiedRanges, segment.id().partitionId(), segment.getOffsetRange());
      }
    }
    storedRanges.replaceAll((_, ranges) -> OffsetRange.mergeRanges(ranges));
    copiedRanges.replaceAll((_, ranges) -> OffsetRange.mergeRanges(ranges));
    replicas.add(
        new Recovery.ReplicaOffsets(
            replica.getGroupId(), replica.findLastEntry(), bounds, storedRanges, copiedRanges));
  }

  /** A refused or repeated batch counts too, because only its application would show that. */
  private static void addCommand(
      byte[] command,
      List<Recovery.LogBounds> bounds,
      Map<Integer, List<OffsetRange>> storedRanges,
      Map<Integer, Long> endOffsets) {
    if (AppendCommand.isAppendCommand(command)) {
      Map<Integer, Long> recordCounts = new TreeMap<>();
      AppendCommand.countRecords(command, recordCounts);
      recordCounts.forEach(
          (partitionId, recordCount) -> {
            long endOffset = endOffsets.merge(partitionId, recordCount, Long::sum);
            addRange(
                storedRanges, partitionId, new OffsetRange(endOffset - recordCount, endOffset));
          });
    } else if (GroupCommand.decode(command) instanceof GroupCommand.Activate activate) {
      for (Handoff handoff : activate.handoffs()) {
        int partitionId = handoff.move().partitionId();
        bounds.add(
            new Recovery.LogBounds(
                partitionId,
                handoff.move().epoch(),
                /* sealed= */ false,
                new OffsetRange(handoff.startOffset(), handoff.endOffset())));
        endOffsets.merge(partitionId, handoff.endOffset(), Math::max);
      }
    }
  }

  private static void addRange(
      Map<Integer, List<OffsetRange>> rangesByPartition, int partitionId, OffsetRange range) {
    rangesByPartition.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(range);
  }
}
