package io.flotilla.raft;

/** Identifies an entry and the log prefix that ends with it. The more up-to-date log is greater. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The end of an empty log. */
  public static final EntryId NONE = new EntryId(0, 0);

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  boolean isBehind(EntryId other) {
    return compareTo(other) < 0;
  }
}
