# Leadership transfers restarted the controller's timers

Found by a model-made rerun of the case for a [hung spare](hung-disks-in-operations.md) on real processes.

**Symptom.** A dead voter of the catalog was never replaced if the chosen spare's disk hung. The catalog changed its leader every 5.5 s.

**Cause.** `LeaderBalancer` took the unresponsive learner for a [failed link](operations-across-a-failed-link.md), and transferred the catalog's leadership after 5 s.
Each leader has a new controller, so there was no backoff, and neither the learner's 20 s nor any node's `dead_node_delay` expired.

**Fix.** For the catalog, the transfer waits for twice the blocking timeout, 40 s. That time starts only when no repair waits for `dead_node_delay`.

**Cost.** A catalog learner that is not abandoned, because the operator has named it or no other node is eligible, waits that long behind a failed link.
While such a learner answers no voter, the catalog still changes its leader every 40 s.

**First version.** A model-made test showed that it also waited for a stopped node in maintenance, which no repair replaces
(`CatalogLinkTest.stoppedNodeInMaintenanceDoesNotDelayTransferForUnreachableLearner`).

**Rejected.** The longer timeout alone: with such a learner, the default `dead_node_delay` of 15 minutes would never expire for other nodes.

**Tests.** `HungDiskOperationTest.repairOfCatalogVoterSkipsHungSpare`, `hungLearnerOfCatalogDoesNotBlockRepairOfOtherGroup` and the case `operations.spare_with_hung_disk`
failed before the fix. `CatalogLinkTest.catalogLeaderTransfersLeadershipForUnreachableLearner` checks that the transfer still happens.
