package io.flotilla.raft;

/**
 * A leader's view of one member, itself included.
 *
 * @param matchIndex the last index that the member has fsynced
 * @param lagNanos how long the member currently takes to fsync an entry of the leader
 * @param responsive whether it has answered within the minimum election timeout
 * @param regressed whether it has lost acknowledged entries; it then counts toward no quorum
 */
public record MemberStatus(
    Member member,
    long matchIndex,
    long lagNanos,
    boolean responsive,
    boolean snapshotNeeded,
    boolean regressed) {}
