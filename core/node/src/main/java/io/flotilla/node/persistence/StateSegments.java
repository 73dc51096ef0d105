package io.flotilla.node.persistence;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.partition.AppendCommand;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.partition.PartitionSegments;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Payload;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Lists the segments that the state of a data group refers to. */
public final class StateSegments {
  private StateSegments() {}

  /** See {@link HostedGroup#listStoredSegments}. */
  public static List<SegmentExtent> listStoredSegments(GroupState state) {
    List<SegmentExtent> segments = new ArrayList<>();
    for (OwnedPartition partition : state.getPartitions()) {
      partition.captureSegments().addStoredSegments(segments);
    }
    state.getMoveTable().getHeldCopies().values().forEach(segments::addAll);
    return segments;
  }

  /** See {@link HostedGroup#listIncomingSegments}. */
  public static List<SegmentExtent> listIncomingSegments(GroupState state) {
    List<SegmentExtent> segments = new ArrayList<>();
    for (OwnedPartition partition : state.getPartitions()) {
      partition.getRemoteHistory().forEach(range -> segments.addAll(range.segments()));
    }
    return segments;
  }

  /** See {@link HostedGroup#refersToSegment}. */
  public static boolean refersToSegment(GroupState state, SegmentId id) {
    List<SegmentExtent> segments = new ArrayList<>();
    OwnedPartition partition = state.findPartition(id.partitionId());
    if (partition != null) {
      PartitionSegments captured = partition.captureSegments();
      captured.addStoredSegments(segments);
      captured.addIncomingSegments(segments);
    }
    state
        .getMoveTable()
        .getHeldCopies()
        .forEach(
            (ownership, held) -> {
              if (ownership.partitionId() == id.partitionId()) {
                segments.addAll(held);
              }
            });
    return segments.stream().anyMatch(segment -> segment.id().equals(id));
  }

  /** See {@link HostedGroup#listCopies}. */
  public static List<Recovery.Copy> listCopies(GroupState state, int groupId) {
    List<Recovery.Copy> copies = new ArrayList<>();
    for (OwnedPartition partition : state.getPartitions()) {
      List<SegmentInfo> segments = new ArrayList<>(partition.getClosedSegments());
      ActiveSegment active = partition.getActiveSegment();
      if (active != null) {
        segments.add(SegmentInfo.createPrefix(active.capture()));
      }
      copies.add(
          new Recovery.Copy(
              partition.getPartitionId(), groupId, partition.getOwnership().epoch(), segments));
    }
    state
        .getMoveTable()
        .getHeldCopies()
        .forEach(
            (copy, segments) ->
                copies.add(new Recovery.Copy(copy.partitionId(), groupId, copy.epoch(), segments)));
    return copies;
  }

  /** See {@link HostedGroup#hasReleased}. */
  public static boolean hasReleased(GroupState state, PartitionEpoch copy) {
    OwnedPartition partition = state.findPartition(copy.partitionId());
    var seal = state.getMoveTable().getSealedLogs().get(copy.partitionId());
    return seal != null
        && seal.epoch() >= copy.epoch()
        && !state.getMoveTable().getHeldCopies().containsKey(copy)
        && (partition == null || !partition.getRemoteHistory().isEmpty());
  }

  /** See {@link HostedGroup#listSurvivorSegments}. */
  public static List<SegmentInfo> listSurvivorSegments(GroupState state, List<Entry> entries) {
    Stream.Builder<SegmentInfo> collector = Stream.builder();
    Stream.concat(listStoredSegments(state).stream(), listIncomingSegments(state).stream())
        .map(
            segment ->
                segment instanceof ActiveSegment.State open
                    ? SegmentInfo.createPrefix(open)
                    : (SegmentInfo) segment)
        .forEach(collector);
    for (Entry entry : entries) {
      if (entry.payload() instanceof Payload.Command command
          && !AppendCommand.isAppendCommand(command.data())
          && GroupCommand.decode(command.data()) instanceof GroupCommand.Activate activate) {
        activate.handoffs().stream()
            .flatMap(handoff -> handoff.history().stream())
            .forEach(range -> range.segments().forEach(collector));
      }
    }
    return selectLongest(collector.build());
  }

  /** Returns one segment for each ID. */
  public static List<SegmentInfo> selectLongest(Stream<SegmentInfo> segments) {
    Map<SegmentId, SegmentInfo> segmentsById = new LinkedHashMap<>();
    segments.forEachOrdered(
        segment ->
            segmentsById.merge(
                segment.id(),
                segment,
                BinaryOperator.maxBy(Comparator.comparingLong(SegmentInfo::sizeBytes))));
    return List.copyOf(segmentsById.values());
  }
}
