# A silent survivor made its group restart empty

Found by a model-made test of recoveries, on real processes.

**How it showed.** A dry run named the survivor, which was then paused. `group recover` restarted the group empty, and the survivor
exported all its records to `diverged/` when it resumed.

**Cause.** The command makes a plan of its own, and the survey required only the nodes that were up. After 2 s of silence a node is down,
and it then counted as one without a replica. The survey of the catalog required no node.

**Fix.** Silence alone cannot tell a paused node from a lost one, so each source of evidence refuses the execution:

| Evidence | Refused until |
| --- | --- |
| An earlier survey of this outage found a replica on the node, also for the catalog (`KnownSurvivors`) | It answers, or for 5 minutes |
| The plan's survivors differ from the present ones, which `plan_id` now covers | A new plan |
| The node's admin port accepts a connection of the command but does not answer | It is resumed or killed |
| The group would restart empty, and a voter has reported within 10 s | It answers, or has been silent for 10 s |

**Failed attempt.** Refusing the dry run too replaced the answer that names the `generation` of a second recovery.

**Cost and limits.** A survivor that is lost after a dry run delays the recovery by 5 minutes, and an empty restart waits up to 10 s.
Surveys are remembered by [the catalog](survivors-after-catalog-election.md) or, for the catalog, by the node that got the request. A node that no survey
has seen and that neither the cluster nor the command reaches still counts as lost, and the plan lists it.

**Tests.** `SilentSurvivorScenarioTest`, `LostNodeCheckTest` and the case `recoveries.paused_survivor`.
