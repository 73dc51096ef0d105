# A leader that was killed at a commit was overwritten without an export

**Found by** a model-made review of release 0.4. A case on real processes then showed it: after a wrong `node confirm-disk`, 100 acknowledged appends were overwritten, and nothing was reported.

**Cause.** A replica that the group contradicts is exported only if it knows that its entries were committed. The WAL gets the commit index with the next write, or after 200 ms.

**Fix.** Before it applies an entry, a replica stores its last committed entry in `/dev/shm` (`VolatileCommit`). A start raises the commit index as far as its log has that term and leadership.

| Option | Result |
| --- | --- |
| Fsync the commit index before the acknowledgment | Not built. It is a second fsync in series for every append |
| Export every truncated append of a term that the replica led | Not built. Each ordinary failover under load would report unacknowledged appends as lost |
| The mapped file | Built. The scenario failed in 4 of 4 seeds without it, and in none with it |

**Cost.** A write of 32 bytes to mapped memory per applied entry, without a system call, and 4 KiB of `/dev/shm` per replica until the reboot. Not timed.

**What remained.** All of these need a rollback outside the failure model. Later entries take up the [first](appends-overwritten-after-a-reboot.md), the [second](second-owner-recovered-early.md) and the [third](catalog-resumed-in-its-term.md).

- A holder that loses power within those 200 ms, or a follower that has not heard the commit, has the same state as one with an append that never committed. The second option would cover the first of them.
- A second owner's appends are given up without an export if its group is recovered before a reconciliation has closed it. No fix was tried.
- A catalog leader that resumes a memory snapshot in its term hides a change. A hash chain through the changes was not tried.
- [The former machine of a moved node](../../decisions/one-rule-after-a-reboot.md#what-remains). Making a graceful stop beside a dead voter count as a reboot was not built: it misses a kill, and a
  voter that fails after the stop, and each restart beside a dead voter would need a confirmation.

**Tests.** `UnnoticedRollbackTest.leaderThatIsKilledDirectlyAfterCommitExportsAppendThatGroupHasLost` and `block_snapshots.wrong_confirmation_after_kill_at_commit`.

**A regression.** At first, a replica that could not create its file stopped the node. A model-made test so stopped all three nodes with a full `/dev/shm`. The replica now logs a warning, and runs without the file (`full_shared_memory`).
