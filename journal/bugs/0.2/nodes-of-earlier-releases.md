# Requests to nodes of an earlier release

Found by a model-made reading of [outdated disks](../../decisions/outdated-disks.md) and [formats](../../decisions/formats.md), and reproduced in the simulator.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node that `upgrade finish --without-nodes` had left behind got new replicas, and the operation waited for its upgrade | It still reports, so it counted as up | No plan or repair chooses a node whose release cannot read the cluster's format version. That includes 0.2 in a cluster of version 3, which `status` now names too |
| A node of 0.1 obeys a replayed deletion of a voter that has caught up since | Its request has no term | The controller no longer sends that request for a voter, only for removed members |

**Cost.** A regressed voter on a node of 0.1 is repaired only after that node's upgrade. A controller that itself runs 0.1 still sends
the old request, which a node of a later release refuses.

**Tests.** `RecoveryAtFirstFormatVersionTest#placesNoReplicaOnNodeWithPreviousRelease` and
`InPlaceRepairTest#replayedDeletionKeepsVoterThatHasCaughtUp`.
