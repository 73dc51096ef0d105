# A new age limit deletes late after a move or a restart (open)

**Found by** a model, as the remainder of [an earlier fix](../0.2/new-age-limit.md). After a move, records of 120 s outlive a new limit of 90 s.

**Cause.** Without a limit, the replicated ages advance every 10 minutes. The finer ones are only in the memory of the group's replicas.

**Attempt.** Commit "Try passing the leader's local ages with a seal" adds them to `Seal`, merges them into the handoff, and starts a replica's local ages from the replicated ones.
In a simulated scenario on 10 seeds, records of 60 s got a limit of 70 s, and had to remain for 8 s and be deleted after 23 s:

| 30 s after the append | Passed |
| --- | --- |
| A move | 10 of 10 |
| A power loss of all nodes | 0 of 10 |

It was removed. It leaves the restart open, changes a format, and does not bound the marks in a seal. An error in it would delete records early, and it has not run against `ExpiryKeepsLimits`.

**The restart.** No wall clock may decide a deletion, and a monotonic clock does not outlast a reboot. So after a restart of all replicas, an age is at most what was last written, and a shorter delay needs more frequent writes by idle groups.

**Test.** `age_limits.new_limit_after_move` is expected to fail.
