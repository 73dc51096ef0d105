# One failed link blocks moves, replacements and repairs

Found by a model-made test of the core on real processes.

**Symptom.** One link fails between two nodes, neither of which leads the catalog. Every group serves, but this work waits until the
link returns:

| Failed link | What waits | Cause | Case in `failed_links` |
| --- | --- | --- | --- |
| Between the leaders of source and destination | The move, without a blocked reason | `HandoffDriver` sends Prepare only from leader to leader | `move_between_unconnected_leaders` |
| The destination's leader to a follower | The adoption | `AdoptionDriver` needs every voter's report | `move_with_unconnected_follower` |
| A leader to the node of `--with` | `node replace` | `ReplacementScheduler` abandons a learner only if the catalog cannot reach it | `replacement_with_unconnected_learner` |
| A leader to one of several spare nodes | The replacement of a dead voter | The same | `repair_with_unconnected_spare` |

A failed link to the catalog's leader also blocked topics and retention, and `status` suggested a recovery of a serving group.

**Fix.** From format version 3 on, `GroupClient` forwards a call through the member that names a leader from which nothing arrives. Calls
could already be duplicated and delayed. After 5 s, `LeaderBalancer` moves a leader that cannot reach a running member while a
replacement or an adoption is open. That delay doubles with each attempt. The catalog's leader [waits longer](transfers-restart-controller-timers.md).

**Cost.** A forwarded call takes at least 100 ms longer.

**Tests.** `GroupClientTest`, and the cases `failed_links` and `stalled_leaders.link_between_two_leaders`.
