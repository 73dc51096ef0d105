# Saturated links make leaders look stalled (open)

Found by a model-made test of the [handover of stalled leaders](stalled-leaders.md) on real processes.

**Symptom.** Clients offered 20 MB/s to three nodes with links of 5 MB/s. All four runs had elections, and nodes then reported a stall of replication, which
`status` shows for 10 minutes. Without the handover, one of two runs had elections. In one pair of runs, 39,994 appends were acknowledged with it and 36,331 without.

**Cause.** Replication stops for over 5 s while heartbeats pass on their own connection, exactly as when a leader's large packets are lost.

**Failed attempt.** The timeout was extended by ten times the longest wait for a commit in the last 30 s. Two of two runs still had the stalls; they are among the four.

**Test.** `stalled_leaders.saturated_links` is an expected failure. `overload.recovery_after_surge` checks that a smaller surge causes no election.
