package io.flotilla.raft;

/**
 * A leader's view of one member, itself included.
 *
 * @param matchIndex the last index that the member has fsynced
 * @param lagNanos how long the member currently takes to fsync an entry of the leader
 * @param lagMeasured false until it has the entry with which this leader began to replicate to it;
 *     {@code lagNanos} is then only the time since that entry
 * @param responsive whether it has answered within the minimum election timeout
 * @param regressed whether it has lost acknowledged entries; it then counts toward no quorum
 */
public record MemberStatus(
    Member member,
    long matchIndex,
    long lagNanos,
    boolean lagMeasured,
    boolean responsive,
    boolean snapshotNeeded,
    boolean regressed) {}
