package io.flotilla.node.replica;

import io.flotilla.raft.Member;
import io.flotilla.raft.RaftState;
import io.flotilla.storage.segment.SegmentId;
import java.util.Map;

/**
 * A replica's durable state apart from its segments and its later WAL records.
 *
 * @param walSequence the first WAL record that {@code raftState} does not include
 * @param openSegmentBytes the lengths that the log continues from. Closed segments are not listed,
 *     because a missing one can be fetched while the replica runs.
 * @param snapshot the state machine's snapshot, or empty for a new group or learner
 */
record Manifest(
    int groupId,
    Member member,
    RaftState raftState,
    long walSequence,
    Map<SegmentId, Long> openSegmentBytes,
    byte[] snapshot) {}
