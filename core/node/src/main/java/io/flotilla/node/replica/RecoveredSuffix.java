package io.flotilla.node.replica;

import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.node.persistence.OverwrittenAppends;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.RaftMessage;
import io.flotilla.raft.RaftReplica;
import java.util.List;

/**
 * The entries that a replica has recovered after a reboot, and does not know to be committed. The
 * reboot can have erased that knowledge, so they are the last copy of acknowledged appends if the
 * group has been rolled back. Their batches are durable in {@link OverwrittenAppends} before the
 * log drops them.
 */
public final class RecoveredSuffix {
  private final OverwrittenAppends files;
  private final int groupId;
  private final RaftReplica raft;

  /** Not above the commit index once the suffix is committed or saved. */
  private long lastIndex;

  private boolean saving;

  /** {@code lastIndex} is 0 for a replica that needs no protection. */
  RecoveredSuffix(OverwrittenAppends files, int groupId, RaftReplica raft, long lastIndex) {
    this.files = files;
    this.groupId = groupId;
    this.raft = raft;
    this.lastIndex = lastIndex;
  }

  /** Returns whether {@code request} would truncate entries that are not saved yet. */
  public boolean isReplacedBy(RaftMessage.AppendRequest request) {
    if (lastIndex <= raft.getCommitIndex()) {
      return false;
    }
    EntryId id = request.previousEntry();
    for (Entry entry : request.entries()) {
      id = id.getSuccessorId(entry);
      if (id.index() > raft.getCommitIndex()
          && id.index() <= lastIndex
          && !raft.hasUncommittedEntry(id)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code history} lacks appends that are not saved yet. */
  public boolean isExcludedBy(TermHistory history) {
    List<Entry> appends = listAppends();
    return !appends.isEmpty()
        && history.excludesEntry(new EntryId(appends.getLast().term(), appends.getLast().index()));
  }

  public boolean isSaving() {
    return saving;
  }

  /** {@code callback} does not run if an earlier call is still writing. */
  public void saveAppends(Runnable callback) {
    if (saving) {
      return;
    }
    Runnable completion =
        () -> {
          saving = false;
          lastIndex = 0;
          callback.run();
        };
    List<Entry> appends = listAppends();
    if (appends.isEmpty()) {
      completion.run();
    } else {
      saving = true;
      files.writeEntries(groupId, appends, completion);
    }
  }

  private List<Entry> listAppends() {
    return lastIndex <= raft.getCommitIndex()
        ? List.of()
        : raft.listUnappliedEntries().stream()
            .filter(entry -> entry.index() > raft.getCommitIndex() && entry.index() <= lastIndex)
            .filter(OverwrittenAppends::isAppend)
            .toList();
  }
}
