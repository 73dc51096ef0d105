# A new age limit deletes up to 10 minutes late (open)

Found by a model-made test of retention on a974465: records of 120 s were deleted 109 s after they got a limit of 90 s.

A record's age starts at the first step after its append, and steps were timed by the limit of that moment: every 10 minutes without one.

## A fix that was undone

A group also took a step whenever the clock had advanced and a partition had records without an age. The case `reports.new_age_limit`
held. But the group then writes an entry up to 5 s after its last append, and
`DiskEvidenceTest.groupServesAfterRebootThatFollowsSimultaneousCrashesOfIdleNodes` ended without a leader in all four seeds. An outage is
worse than a late deletion.

Not tried: each replica remembers when it applied a partition's last append, and the next regular step carries that age. It needs a new
component in `AdvanceAges`.
