# The controller and the planner

## Problem

An operation spans hours, several groups and any number of catalog failovers. It must finish
unattended when any one node dies, and `succeeded` lets the operator destroy the retired nodes.

## Operations: a fixed plan, derived progress

Two designs were considered on paper; only the second was built.

1. A persistent list of steps with a cursor. Each failure needs its own way back into the list, and
   a repair that interleaves with a resize has to edit the other's steps.
2. A plan that is committed once, and reconcilers that compare it with the state on every pass.
   "Draining", "retiring", "moved" and "replaced" are computed, not stored, so cancelling is one
   command that removes the plan, and a new leader has nothing to recover.

Events request a pass at once (at most one per 5 ms); a 100 ms timer repeats refused steps.

## Rules that keep deletion safe

- The controller acts only on a configuration that the catalog has recorded, and creates a learner
  only after recording it. So the catalog knows every replica that can exist. A replica whose ID it
  has issued and no longer lists is removed for good. IDs that it has not issued prove nothing, which
  makes the rule safe on a deposed leader. One exception to "delete after removal": a regressed
  voter is deleted before its successor on the same node is created, while the others are current.
- "Settled" and "drained" count only in a description requested after the last handoff was recorded.
  An earlier "drained" can predate a partition that was created in the group and then moved out.
- A new group that loses its majority before its first election is created again with a new ID. With
  the same ID, the first replicas could return, elect a leader and accept a handoff.

## Dead nodes

A group can have several replacements at once. The alternative, a repair that preempts a planned
replacement, throws away a copy of up to 750 GB. Planned replacements still go one at a time.

Adoption and promotion wait for every voter, so a dead voter that blocks one of them is replaced
after 20 s instead of 15 minutes. The cost is a needless copy if the node was only rebooting.

Wrong guess: an accepted operation that cannot be planned when its turn comes may simply fail. One of
60 seeds of the failure test killed the named successor of a queued node replacement, which failed,
although the same death a moment after the start is survived. Now both cases use another node.

## Balancing partitions

The first pass makes only the moves that even counts need, and picks them so that their weight is
about the donor's excess. Exchanges follow while a group is over 1.1 times the larger of the mean and
its own largest partition. Measured in the unit tests on the shared 32-core machine, three seeds each,
Zipf 1.0, sizes proportional to load; the ratio is that of the worst group's load to that bound's base:

| Partitions | Groups | Moves | Moves for even counts alone | Worst ratio | Time |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 4 to 6 | 1,332 | 1,332 | 1.004 | 2 to 8 ms |
| 4,000 | 4 to 4 | 2 to 8 | 0 | 1.095 | 2 to 3 ms |
| 4,000 | 40 to 60 | 1,413 to 1,436 | 1,320 | 1.100 | 4 to 7 ms |
| 100,000 | 333 to 366 | 11,122 to 11,380 | 9,009 | 1.100 | 87 to 131 ms |

Two things failed first:

- Size and then load, once each. With sizes independent of load (40 to 60 groups), the worst size
  ratio was 1.32. The order is now load, size, load, and groups with a hot partition receive nothing in
  the size pass. The two changes were measured only together: 1.13.
- Accepting any improvement. A hot partition forces uneven counts, and a second `rebalance` directly
  after the first moved up to 133 of 4,000 partitions for almost no gain. Unless a group is overloaded,
  a plan must now halve the imbalance. The second plan is empty in 29 of 30 runs, and has 15 moves in one.

Planning runs on the node thread of the catalog's leader. At 100,000 partitions that is a pause of
about 0.1 s for the data replicas of that node, twice per operation (at submission and at the start).

## Placing replicas

New groups take the emptiest nodes, and different zones among equally empty ones, so that added nodes
get the load. A successor keeps the group's zones first, and is the emptiest node second. New groups have
since got [the same order](../bugs/0.2/zone-placement.md).

## A retirement outlasts the disk

In bc162b8 a new directory ID ended a retirement, so that node IDs could be reused. But a wiped machine that merely restarts
then takes replicas, while its operator believes that it can be switched off. Forbidding the reuse would break a fleet that
grows onto the same IDs each season, so `flotilla node reinstate` states the intent. Both need format version 2.
`MaintenanceScenarioTest.retiredNodeWithEmptyDiskStaysRetiredUntilItIsReinstated` showed the node as `up` before.

## A refusal covers the duplicates of a request

Each duplicate of a submission waited for the groups' sizes and was planned separately. In one seed, the first was refused because
a group had no quorum. That group then elected a leader, and the others started the resize (`RefusedOperationTest`). The leader
now remembers the planner's refusal for 10 s. A duplicate that is later, or reaches another leader, can still start the operation.
Preventing that needs refusals in the catalog's log, which was not built.

## A pending move follows a recreated group

`RecreateGroup` updated only the plans of started operations. In seed 1525041 on a12380d, a move was accepted 1 ms before its
destination got a new ID, and failed. `Fleet` now remembers each substitute, and the move is planned for that one
(`pendingMoveFollowsSubstituteOfRecreatedGroup`). Rewriting the pending specs would miss a submission that commits just after the
recreation. At first the map was not in the snapshot, so the move still failed on a leader that had loaded one from after the
recreation. From format version 3 it is (`OperationConflictTest.queuedMoveFollowsRecreatedGroupAfterCatalogLoadsSnapshot`).
