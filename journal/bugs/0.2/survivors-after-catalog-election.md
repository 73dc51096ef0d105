# An election of the catalog made a recovery forget its survivor

Found by a model-made test of the operator's tools, on real processes.

**Symptom.** A dry run named the survivor. That node was then stopped, and the catalog's leader restarted. `group recover` restarted the group
empty, and the survivor exported all 500 records to `diverged/` when it returned.

**Cause.** [The survivors of earlier plans](silent-survivor.md) were only in the memory of the catalog's leader.

**Fix.** A dry run for a data group commits its survivors to the catalog before it answers. Every recovery begins with one. The controller removes them
when the group has a leader again.

**Cost and limits.** One entry per dry run that finds other survivors, from format version 3 on. A new leader begins the wait of 5 minutes again.
The catalog's own survivors are still known only to the node that got the request.

**Tests.** `SilentSurvivorScenarioTest.newCatalogLeaderWaitsForSurvivorOfEarlierPlan` failed before the fix. The case is `recoveries.dry_run_before_catalog_election`.
