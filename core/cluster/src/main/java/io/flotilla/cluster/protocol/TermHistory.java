package io.flotilla.cluster.protocol;

import io.flotilla.raft.EntryId;
import java.util.ArrayList;
import java.util.List;

/**
 * The terms of a committed log, which outlive its entries.
 *
 * @param termEnds the last entry of each of the latest terms before that of {@code lastEntry}, in
 *     order and without omissions
 */
public record TermHistory(List<EntryId> termEnds, EntryId lastEntry) {
  private static final int MAX_TERM_COUNT = 1024;

  /** {@code committedEntries} are those of {@link NodeReport.Leadership}, and not empty. */
  public static TermHistory createFromReport(List<EntryId> committedEntries) {
    return new TermHistory(
        committedEntries.subList(0, committedEntries.size() - 1), committedEntries.getLast());
  }

  /** Returns the latest of {@code termEnds}, followed by {@code termEnd}. */
  public static List<EntryId> appendTermEnd(List<EntryId> termEnds, EntryId termEnd) {
    List<EntryId> extended = new ArrayList<>(termEnds);
    extended.add(termEnd);
    if (extended.size() > MAX_TERM_COUNT) {
      extended.removeFirst();
    }
    return List.copyOf(extended);
  }

  /** Returns whether {@code entry} is of an earlier generation, and its survivor lacked it. */
  public boolean hasGivenUp(EntryId entry) {
    return Recovery.getGeneration(lastEntry.index()) > Recovery.getGeneration(entry.index())
        && excludesEntry(entry);
  }

  /** Returns whether neither this log nor any continuation of it can contain {@code entry}. */
  public boolean excludesEntry(EntryId entry) {
    if (entry.reusesTermOf(lastEntry) || termEnds.stream().anyMatch(entry::reusesTermOf)) {
      return true;
    }
    if (entry.term() >= lastEntry.term()) {
      return entry.term() > lastEntry.term() && entry.index() <= lastEntry.index();
    }
    EntryId oldest = termEnds.isEmpty() ? lastEntry : termEnds.getFirst();
    if (entry.term() < oldest.term()) {
      return entry.index() >= oldest.index();
    }
    return termEnds.stream()
        .noneMatch(end -> end.term() == entry.term() && end.index() >= entry.index());
  }
}
