package io.flotilla.node.persistence;

import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftState;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentId;
import java.util.List;
import java.util.Map;

/**
 * A replica's durable state apart from its segments and its later WAL records.
 *
 * @param walSequence the first WAL record that {@code raftState} does not include
 * @param openSegmentBytes the lengths that the log continues from. Closed segments are not listed,
 *     because a missing one can be fetched while the replica runs.
 * @param snapshot the state machine's snapshot, or empty for a new group or learner
 * @param commitIndex the log is known to be committed up to this index, and up to the snapshot
 * @param termEnds the {@link TermHistory#termEnds} of the snapshot
 * @param supersededPartitionIds the partitions of which the group was a second owner. If there are
 *     any, the replica stays closed until a recovery replaces it.
 */
public record Manifest(
    int groupId,
    Member member,
    RaftState raftState,
    long walSequence,
    Map<SegmentId, Long> openSegmentBytes,
    byte[] snapshot,
    @Since(2) long commitIndex,
    @Since(2) List<EntryId> termEnds,
    @Since(3) List<Integer> supersededPartitionIds) {

  public Manifest(
      int groupId,
      Member member,
      RaftState raftState,
      long walSequence,
      Map<SegmentId, Long> openSegmentBytes,
      byte[] snapshot) {
    this(
        groupId,
        member,
        raftState,
        walSequence,
        openSegmentBytes,
        snapshot,
        0,
        List.of(),
        List.of());
  }
}
