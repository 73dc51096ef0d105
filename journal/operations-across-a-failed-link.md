# One failed link blocks moves, replacements and repairs

Found by a model-made test of the core on real processes. It is open, and no fix has been attempted.

**Symptom.** One link fails between two nodes, neither of which leads the catalog. Every group serves, but this work waits until the
link returns:

| Failed link | What waits | Cause | Case in `failed_links` |
| --- | --- | --- | --- |
| Between the leaders of source and destination | The move, without a blocked reason | `HandoffDriver` sends Prepare only from leader to leader | `move_between_unconnected_leaders` |
| The destination's leader to a follower | The adoption | `AdoptionDriver` needs every voter's report | `move_with_unconnected_follower` |
| A leader to the node of `--with` | `node replace` | `ReplacementScheduler` abandons a learner only if the catalog cannot reach it | `replacement_with_unconnected_learner` |
| A leader to one of several spare nodes | The replacement of a dead voter | The same | `repair_with_unconnected_spare` |

**Suggested fix.** When a leader cannot reach a node that is up, transfer the leadership. If that fails, choose another successor.
