package io.flotilla.simulator.invariant;

import static java.util.Objects.requireNonNull;

import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.raft.Member;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A promoted learner has a snapshot, and history is adopted only when every voter has fsynced it.
 */
final class VotersHoldHistory implements Invariant {
  private final SimulatedCluster cluster;

  /** The offset below which an ownership had remote history, until its adoption is checked. */
  private final Map<PartitionEpoch, Long> remoteEndOffsets = new HashMap<>();

  VotersHoldHistory(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    if (!replica.isLeading()) {
      return;
    }
    if (replica.getAppliedConfiguration().isJoint()) {
      replica.getAppliedConfiguration().voters().forEach(this::checkSnapshot);
      replica.getAppliedConfiguration().voters().stream()
          .filter(voter -> !replica.getAppliedConfiguration().outgoingVoters().contains(voter))
          .forEach(voter -> checkPromotedSegments(replica, voter));
    }
    if (replica.getGroup() instanceof DataGroup group) {
      group.getState().getPartitions().forEach(partition -> inspectPartition(replica, partition));
    }
  }

  private void checkSnapshot(Member voter) {
    Replica replica = findIntactReplica(voter);
    if (replica != null && replica.getAppliedIndex() == 0) {
      throw new PromiseViolation("Voter has no snapshot", "voter=" + voter);
    }
  }

  /** Checks the closed segments that both {@code leader} and the promoted {@code voter} list. */
  private void checkPromotedSegments(Replica leader, Member voter) {
    Replica replica = findIntactReplica(voter);
    if (replica == null) {
      return;
    }
    SegmentStore store =
        requireNonNull(cluster.getNode(voter.nodeId()).findNode()).getSegmentStore();
    for (var segment : replica.getGroup().listStoredSegments()) {
      if (segment instanceof SegmentInfo
          && store.getLength(segment.id()) < segment.sizeBytes()
          && leader.getGroup().listStoredSegments().contains(segment)) {
        throw new PromiseViolation(
            "Promoted voter lacks a segment", "voter=%s segment=%s".formatted(voter, segment));
      }
    }
  }

  private void inspectPartition(Replica leader, OwnedPartition partition) {
    if (!partition.getRemoteHistory().isEmpty()) {
      remoteEndOffsets.put(
          partition.getOwnership(),
          partition.getRemoteHistory().getLast().segments().getLast().endOffset());
      return;
    }
    Long endOffset = remoteEndOffsets.remove(partition.getOwnership());
    if (endOffset != null) {
      List<SegmentInfo> adopted =
          partition.getClosedSegments().stream()
              .filter(segment -> segment.endOffset() <= endOffset)
              .toList();
      leader
          .getAppliedConfiguration()
          .listVoters()
          .forEach(voter -> checkSegments(voter, partition.getOwnership(), adopted));
    }
  }

  private void checkSegments(Member voter, PartitionEpoch ownership, List<SegmentInfo> segments) {
    // A voter that is ahead of a deposed leader can have sealed or expired the segments.
    Replica replica = findIntactReplica(voter);
    OwnedPartition partition =
        replica == null
            ? null
            : ((DataGroup) replica.getGroup()).getState().findPartition(ownership);
    if (partition == null) {
      return;
    }
    SegmentStore store =
        requireNonNull(cluster.getNode(voter.nodeId()).findNode()).getSegmentStore();
    for (SegmentInfo segment : segments) {
      if (segment.endOffset() > partition.getStartOffset()
          && store.getDurableLength(segment.id()) < segment.sizeBytes()) {
        throw new PromiseViolation(
            "Voter lacks adopted history", "voter=%s segment=%s".formatted(voter, segment));
      }
    }
  }

  private @Nullable Replica findIntactReplica(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return node.hasDamagedDisk() ? null : node.findReplica(member);
  }
}
