# A recovery before `upgrade finish` deleted restored records

Partly open. **Found by** a model-made test on real processes.

**Symptom.** All nodes of a cluster that 0.2 had created ran 0.3, at format version 2. A restore beside a later node lost 500 of 500 records, and so did a
recovery whose survivor had stopped after the dry run.

**Cause.** The fixes of those bugs need values of format version 3, and the recovery ran without them.

**Fix.** A recovery and its dry run are refused before version 3, as they were at version 1, and the error names `upgrade finish`, which needs no quorum. The
catalog's leader checks too, because a node of 0.2 forwards the request. A recovery is also refused while a replica runs below version 3. One that 0.2 has
begun continues at version 2.

**A consequence.** Lost members that returned with 0.2 could not read their deletion at version 3, elected a leader, and acknowledged appends at used offsets.
Such a leader now gets its deletion in version 1. Followers do not: 0.2 cannot read the group's term history either, and would delete their entries instead of
exporting them. They are compared after their upgrade.

**Still open.** If the returning nodes include the catalog's former majority, they report to their own leader, and the recovered catalog does not learn of their
replicas. They serve until they are restarted with 0.3. Release 0.2 has no request that stops a replica and keeps its data, and the catalog would have to search for
those replicas. That was not built.

**Cost.** A recovery during an upgrade needs the new release on all running nodes, and ends rollbacks. The open fault above did not follow a recovery at version 2.

**Tests.** `RecoveryAtSecondFormatVersionTest`, `FormatFixtureIT`, and the cases of `pending_upgrades`. `restore_beside_later_node`, `shrink_known_to_later_node`,
`dry_run_before_catalog_election` and `return_of_group_majority` failed before, and `return_of_catalog_majority` is an expected failure.
