# A source that had lost its seal stayed a second owner

A known limit of release 0.2, reproduced by a model-made test on real processes.

**Symptom.** The nodes of the catalog and of group 1 were restored with empty state directories, from before a move to group 2. The catalog noticed its loss and
reconciled ownership. Afterwards both groups acknowledged an append at offset 1.

**Cause.** The reconciliation saw both claims, and recorded the later one. It ends an outdated ownership only in a group that is being recovered.

**Fix.** Once moves are closed, a group whose partition another one owns at a higher epoch has lost a committed seal. The controller closes its voters, as for a
[group behind its last term](appends-to-rolled-back-group.md), and the reconciliation waits for `group recover`. An epoch above the fence does not count: a deposed
controller can take its two inventories on both sides of a later move.

**Rejected.** Ending the ownership at once would delete what the source has acknowledged since its restore, without an accepted loss.

**Cost and limits.** All partitions of the source wait for the operator, and no partition is created or moved meanwhile. The recovery gives up the appends that the source
took for the moved partition, which [its voters export](restart-of-second-owner.md). The check is active from format version 3. It runs only in a reconciliation that
reaches all groups. So a source that is cut off still serves, and so does one that is rolled back alone and regains its last term.

**Tests.** `AbsentReplicaScenarioTest.sourceThatHasLostItsSealServesOnlyAfterRecovery` and the case `rollbacks.two_owners` failed before the fix. `OwnershipPlannerTest`
has the double claims that are no rollback. `rollbacks.two_owners_in_isolation` is an expected failure.
