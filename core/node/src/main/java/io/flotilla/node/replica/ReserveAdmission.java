package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.partition.GroupCommand;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftMessage.AppendRequest;

/**
 * Selects the requests that one follower accepts below half of its node's reserve. Elections and
 * deletions need commits, so it takes entries other than appends, and whatever precedes them if its
 * group commits nothing without it. Such a group refuses new appends. Below an eighth of the
 * reserve, it takes entries only from such a group.
 */
final class ReserveAdmission {
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final DiskSpaceMonitor diskMonitor;
  private final QuorumWaitMonitor quorumWait;

  /** The leader's commit index when it last had later entries and a request was refused. */
  private long refusedCommitIndex = -1;

  private long firstRefusalNanos;

  ReserveAdmission(
      Scheduler scheduler, DiskSpaceMonitor diskMonitor, QuorumWaitMonitor quorumWait) {
    this.quorumWait = quorumWait;
    this.scheduler = scheduler;
    this.diskMonitor = diskMonitor;
  }

  /** {@code lastIndex} is the end of the follower's log. */
  boolean admitRequest(AppendRequest request, long lastIndex) {
    // The rejection of a request beyond lastIndex would make the leader send the appends again.
    long previousIndex = request.previousEntry().index();
    if (diskMonitor.hasSpaceForControlEntries()
        && previousIndex <= lastIndex
        && request.entries().stream().noneMatch(ReserveAdmission::isAppend)) {
      return true;
    }
    if (request.commitIndex() != refusedCommitIndex) {
      long commitIndex = request.commitIndex();
      if (previousIndex + request.entries().size() <= commitIndex) {
        // The leader's window can end before its uncommitted entries.
        quorumWait.queryLeader(
            status -> {
              if (status.lastIndex() > commitIndex && commitIndex > refusedCommitIndex) {
                startCommitTimeout(commitIndex);
              }
            });
        return false;
      }
      startCommitTimeout(commitIndex);
    }
    return scheduler.getNanoTime() - firstRefusalNanos >= COMMIT_TIMEOUT_NANOS;
  }

  private void startCommitTimeout(long commitIndex) {
    refusedCommitIndex = commitIndex;
    firstRefusalNanos = scheduler.getNanoTime();
  }

  private static boolean isAppend(Entry entry) {
    return entry.payload() instanceof Payload.Command command
        && GroupCommand.hasRecords(command.data());
  }
}
