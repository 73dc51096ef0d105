package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.AppendRequest;
import org.jspecify.annotations.Nullable;

/** Compares a leader's log with the committed part of the local one. */
final class CommitConflicts {
  private CommitConflicts() {}

  /**
   * Returns an entry of {@code request} that no log can have together with the committed entries of
   * {@code log}, or null. By log matching, the entry nearest to the commit index decides.
   */
  static @Nullable EntryId findConflict(RaftLog log, AppendRequest request) {
    EntryId nearest = request.previousEntry();
    int entryCount =
        Math.clamp(log.getCommitIndex() - nearest.index(), 0, request.entries().size());
    for (Entry entry : request.entries().subList(0, entryCount)) {
      nearest = nearest.getSuccessorId(entry);
    }
    long localIndex = Math.clamp(nearest.index(), log.getBaseIndex(), log.getCommitIndex());
    long localTerm = log.getTerm(localIndex);
    // Terms never decrease along a log.
    boolean conflicting =
        (nearest.index() <= localIndex && nearest.term() > localTerm)
            || (nearest.index() >= localIndex && nearest.term() < localTerm)
            || nearest.reusesTermOf(log.getEntryId(localIndex));
    return conflicting ? nearest : null;
  }
}
