# Plans and repairs ignored disk space

Found by model-made tests of membership changes and storage on a974465.

| Symptom | Cause | Case |
| --- | --- | --- |
| Two overlapping moves filled all disks of a group | The check counted only the new plan, and took the reserve for free space | `full_disks.overlapping_moves` |
| A repair filled healthy nodes, or alternated between two small nodes and never tried the large one | It excluded only nodes that had been full for 20 s | `full_disks.repair_without_room`, `successor_with_room` |
| A new group got a full node | Its placement did not look at disks | `full_disks.new_group` |
| A full node was replaced while it was stopped in maintenance | The evacuation had no check of maintenance, and used the last report of a node that was down | `maintenance.full_node_is_not_replaced` |

## Fix

Five callers each had their own filter of nodes. Now `ReplicaPlacer` has the only one, and `DiskBudget` gives it and the check of a
plan each node's space above the reserve, less what unfinished copies will take. `PlacementTest` covers the four symptoms.

Three placements are exempt from the size check:

- A voter that is rebuilt on its own node reuses its segments.
- So does a former member of a recovered group. Such a group takes a node that is not full if none has room.
- A move to a group with a full voter is accepted if another node has room for that voter. Refusing it, the first attempt, broke
  `DiskSpaceTest.moveFinishesAlthoughVoterOfDestinationIsExhausted`.

## Cost

A group keeps a dead voter while no node has room. The estimate is high for a node that has the segments already, so a move between
groups on the same nodes can be refused although it would fit.

## Two cases were wrong

The disks of `overlapping_moves` had 163 MB above the reserve, so not even the first move of 170 MB fitted. Those of
`repair_without_room` were full before the kill, and its control failed too. They have grown from 330 to 400 MB and from 350 to 450 MB.
