package io.flotilla.raft;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;

/**
 * A message between two replicas of a group. Messages can be lost, duplicated and reordered. The
 * host adds the group and both members, and delivers a message only to the member that it names.
 */
public sealed interface RaftMessage {
  /** Returns true for control traffic, and false for replication traffic. */
  default boolean isControl() {
    return !(this instanceof AppendRequest
        || this instanceof RelayRequest
        || this instanceof AppendResponse
        || this instanceof AppendRejection);
  }

  /** Why a candidate asks for a vote. */
  enum VoteKind {
    /** Asks whether a vote would be granted. Changes no state. */
    @Tag(0xe33e6726)
    PRE_VOTE,
    @Tag(0x2da08419)
    ELECTION,
    /** An election that the leader requested, so recent contact with it is no reason to refuse. */
    @Tag(0x7afea7eb)
    TRANSFER
  }

  /** {@code term} is the term to be won, which a pre-vote's sender has not entered. */
  @Tag(0xc00ca425)
  record VoteRequest(long term, VoteKind kind, EntryId lastEntry, long configurationIndex)
      implements RaftMessage {}

  /** {@code term} is that of the request if {@code granted}, otherwise that of the sender. */
  @Tag(0x44af956b)
  record VoteResponse(long term, VoteKind kind, boolean granted) implements RaftMessage {}

  /**
   * Entries that follow {@code previousEntry}; none in a probe.
   *
   * @param rewindCount how often the leader has restarted this stream; a rejection repeats it
   * @param readRound the leader's latest round of read confirmation; every response repeats it
   */
  @Tag(0x5fe999f5)
  record AppendRequest(
      long term,
      EntryId previousEntry,
      List<Entry> entries,
      long commitIndex,
      long rewindCount,
      long readRound)
      implements RaftMessage {}

  /**
   * Asks a follower to send an {@link AppendRequest} to {@code learner} in the sender's name, with
   * the entries after {@code previousEntry} up to {@code lastEntry}.
   */
  @Tag(5600)
  @Since(4)
  record RelayRequest(
      long term,
      Member learner,
      EntryId previousEntry,
      EntryId lastEntry,
      long commitIndex,
      long rewindCount)
      implements RaftMessage {}

  /** The sender lacks the entries of a {@link RelayRequest} for {@code learner}. */
  @Tag(5601)
  @Since(4)
  record RelayRefusal(long term, Member learner) implements RaftMessage {}

  /** The sender's log is durable up to {@code durableEntry}. */
  @Tag(0xa071599b)
  record AppendResponse(long term, EntryId durableEntry, long readRound) implements RaftMessage {}

  /** The sender lacks the entry at {@code previousIndex}; no entry after {@code hint} can match. */
  @Tag(0x7e35f1ef)
  record AppendRejection(long term, long previousIndex, EntryId hint, long rewindCount)
      implements RaftMessage {}

  /**
   * Asserts leadership.
   *
   * @param acknowledgedEntry the last entry that the recipient reported as durable in this term
   * @param requiredSnapshotIndex the start of the leader's log if the recipient is behind it, or 0
   */
  @Tag(0x836b90dc)
  record Heartbeat(
      long term,
      long commitIndex,
      EntryId acknowledgedEntry,
      long requiredSnapshotIndex,
      long readRound)
      implements RaftMessage {}

  /** Has the content of an {@link AppendResponse}, and replaces a lost one. */
  @Tag(0xc13c6d3d)
  record HeartbeatResponse(long term, EntryId durableEntry, long readRound)
      implements RaftMessage {}

  /** Tells the target of a leadership transfer to campaign. */
  @Tag(0xd5f0b9d5)
  record TimeoutNow(long term) implements RaftMessage {}

  /** Tells a leader of an earlier term about {@code term}. */
  @Tag(0xd24732bd)
  record StaleTermNotice(long term) implements RaftMessage {}

  /** The sender has lost entries that it acknowledged. */
  @Tag(0x94bd5299)
  record RegressionNotice() implements RaftMessage {}

  /** The removal of the recipient from the group is committed. */
  @Tag(0x50b129c4)
  record RemovalNotice() implements RaftMessage {}

  /** Asks for the recipient's position. {@code startId} identifies this start of the sender. */
  @Tag(0x556e04de)
  record StateRequest(long startId) implements RaftMessage {}

  /**
   * Answers the {@link StateRequest} with {@code startId}. A learner describes only the part of its
   * log that it knows to be committed.
   *
   * @param unverified whether the sender's log can lack entries that it has acknowledged
   */
  @Tag(0x5b7a4bd2)
  record StateResponse(
      long startId,
      long term,
      EntryId lastEntry,
      EntryId committedEntry,
      Configuration configuration,
      @Since(5) boolean unverified)
      implements RaftMessage {}
}
