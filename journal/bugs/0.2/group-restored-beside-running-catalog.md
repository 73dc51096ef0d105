# A restored group was unreachable, or served as its own successor

Found by a model-made test of the operator's tools. In both cases, one group's nodes were restored with empty state directories.

| Backups | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| From before an election | The group elected a leader that no client reached, and `group recover` answered that there was no need | The running nodes kept the route of the higher term | A quorum whose log is behind a term that the controller has seen may be recovered. The new generation raises the epochs |
| From before a replacement | The former members acknowledged appends at used offsets, which were deleted when the present members returned | Removed replicas were fenced only once the recorded members had a leader | The controller closes the removed voters of a leader whose configuration precedes the recorded one. A recovery can still continue from them |

## Limits and cost

Both need a running catalog. Former members can acknowledge appends until their leader's first report has reached it, and a catalog that has elected a new
leader has forgotten the higher term. The fixes cost nothing.

## Tests

`AbsentReplicaScenarioTest.recoversGroupThatIsRestoredBehindItsLastTerm` and `.restoredFormerMembersServeOnlyAfterRecovery` failed before the fixes.
