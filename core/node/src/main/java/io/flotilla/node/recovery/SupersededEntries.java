package io.flotilla.node.recovery;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the entries of a survivor that a later leader has replaced. They were never committed, and
 * their offsets belong to other appends. The evidence is that leader's last report to the catalog.
 */
public final class SupersededEntries {
  private static final int REPORTED_TERM_COUNT = 8;

  private SupersededEntries() {}

  /** Returns the last committed entry of each of the latest terms of {@code leader}. */
  public static List<EntryId> listCommittedEntries(Replica leader) {
    List<EntryId> termEnds = leader.getCommits().listTermEnds();
    return Stream.concat(
            termEnds.stream().skip(Math.max(0, termEnds.size() + 1 - REPORTED_TERM_COUNT)),
            Stream.of(leader.getAppliedEntry()))
        .toList();
  }

  /**
   * Returns the last index of {@code survivor} that it or {@code committedEntries} shows to be
   * committed.
   */
  static long findCommitIndex(Replica survivor, List<EntryId> committedEntries) {
    long commitIndex =
        Math.max(survivor.getRaft().getCommitIndex(), survivor.getCommits().getRecordedIndex());

    boolean reportApplies = continuesLog(survivor, committedEntries);
    for (Entry entry : survivor.getRaft().listUnappliedEntries()) {

      if (reportApplies
          && committedEntries.stream()
              .anyMatch(end -> end.term() == entry.term() && end.index() >= entry.index())) {
        commitIndex = Math.max(commitIndex, entry.index());
      }
    }
    return commitIndex;
  }

  /** A recovered or rolled-back majority has replaced entries that can have been acknowledged. */
  private static boolean continuesLog(Replica survivor, List<EntryId> committedEntries) {
    EntryId localEntry = survivor.getRaft().getCommittedEntry();
    return !committedEntries.isEmpty()
        && Recovery.getGeneration(committedEntries.getLast().index())
            == Recovery.getGeneration(localEntry.index())
        && !TermHistory.createFromReport(committedEntries).excludesEntry(localEntry);
  }

  /** Returns the unapplied entries of {@code survivor} that precede the first superseded one. */
  static List<Entry> listRemainingEntries(Replica survivor, List<EntryId> committedEntries) {
    List<Entry> entries = survivor.getRaft().listUnappliedEntries();
    if (!continuesLog(survivor, committedEntries)) {
      return entries;
    }
    EntryId lastEntry = committedEntries.getLast();
    TermHistory history = TermHistory.createFromReport(committedEntries);
    return entries.stream()
        .takeWhile(
            entry ->
                entry.term() >= lastEntry.term()
                    || !history.excludesEntry(new EntryId(entry.term(), entry.index())))
        .toList();
  }
}
