# A shrink that could not finish, and an overtaken move

Found by a model-made test of membership changes on a974465.

| Symptom | Cause | Fix | Case in `operations` |
| --- | --- | --- | --- |
| A shrink was accepted and hung if the dropped group had no quorum and no partition | Only the groups of moves were checked, but a deletion needs the group's confirmation that it holds nothing | Dropped groups are checked, and the refusal names the recovery | `shrink_without_quorum` |
| `node retire` ran before an earlier, paused `move` | A move was ordered only against operations that move partitions | It is ordered against all but a later `node replace`, and overlaps only with the copying of a running one | `order_behind_paused_move` |

The cost is that a `move` now waits behind a paused or queued retirement. `OperationConflictTest` has a test for each row.

The simulator excused every failure of an operation that had overlapped with another or followed a destroyed node. `OperationRun` now
accepts only reasons that these can cause: a destination that a resize has removed, too few nodes, or a successor that is taken or retired.
