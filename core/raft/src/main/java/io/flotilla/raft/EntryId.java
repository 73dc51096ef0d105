package io.flotilla.raft;

import io.flotilla.schema.Since;

/**
 * Identifies an entry and the log prefix that ends with it. The more up-to-date log is greater.
 *
 * @param leadershipId that of the {@link Payload.NoOp} that began the term, or {@link
 *     #NO_LEADERSHIP_ID}. It does not affect the order.
 */
public record EntryId(long term, long index, @Since(3) long leadershipId)
    implements Comparable<EntryId> {
  /** Matches every leadership of the term. */
  public static final long NO_LEADERSHIP_ID = 0;

  /** The end of an empty log. */
  public static final EntryId NONE = new EntryId(0, 0);

  public EntryId(long term, long index) {
    this(term, index, NO_LEADERSHIP_ID);
  }

  /**
   * Returns whether two leaders wrote the entries in one term, which a majority that has lost its
   * votes can elect. No log has both entries.
   */
  public boolean reusesTermOf(EntryId other) {
    return term == other.term
        && leadershipId != other.leadershipId
        && leadershipId != NO_LEADERSHIP_ID
        && other.leadershipId != NO_LEADERSHIP_ID;
  }

  /** Returns the ID of {@code next}, which follows this entry. */
  public EntryId getSuccessorId(Entry next) {
    long sameTermId = next.term() == term ? leadershipId : NO_LEADERSHIP_ID;
    return new EntryId(
        next.term(),
        next.index(),
        next.payload() instanceof Payload.NoOp noOp ? noOp.leadershipId() : sameTermId);
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  boolean isBehind(EntryId other) {
    return compareTo(other) < 0;
  }
}
