package io.flotilla.raft;

import java.util.ArrayList;
import java.util.List;

/** Every entry that any replica has applied, with the term in which that first happened. */
final class CommittedHistory {
  private static final int FIRST_INDEX = 2;

  private final List<Entry> entries = new ArrayList<>();
  private final List<Long> commitTerms = new ArrayList<>();

  void addEntry(Entry entry, long currentTerm) {
    if (entry.index() > getLastIndex()) {
      entries.add(entry);
      commitTerms.add(currentTerm);
    }
  }

  long getLastIndex() {
    return FIRST_INDEX - 1L + entries.size();
  }

  Entry getEntry(long index) {
    return entries.get((int) index - FIRST_INDEX);
  }

  long getCommitTerm(long index) {
    return commitTerms.get((int) index - FIRST_INDEX);
  }
}
