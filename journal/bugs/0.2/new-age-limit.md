# A new age limit deleted up to 10 minutes late

Found by a model-made test of retention on a974465: records of 120 s were deleted 109 s after they got a limit of 90 s.

**Cause.** A record's age starts at the first replicated step after its append, and steps are timed by the limit of that moment: every 10
minutes without one.

**Fix.** Every replica also counts ages in memory, at each step of its clock, as format version 1 already did. Both are lower bounds, and
the leader uses the one that expires more.

**Failed attempts.**

- A replicated step after each new append. The group then writes up to 5 s after its last append, and
  `DiskEvidenceTest.groupServesAfterRebootThatFollowsSimultaneousCrashesOfIdleNodes` ended without a leader.
- Restarting the local interval at each step. That loses the time between the clock's round and its poll, and the new test failed.

**Not covered.** A move or a restart of the leader loses the ages in memory, so the replicated ones apply.

**Cost.** Every 5 s a replica visits its partitions with records. It keeps up to two marks per new segment.

**Tests.** `RetentionScenarioTest.newAgeLimitCountsTimeWithoutLimit`, and the case `reports.new_age_limit`.
