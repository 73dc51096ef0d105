# Two voters in one zone or on one host

Found by model-made tests of membership changes on a974465.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With zones of unequal size, `init` and `resize` created a group in the zones a, a and b | New groups ranked nodes by replica count first | Zones come first, as for successors |
| After one node joined zone a, `rebalance` turned `abc` into `aac` | It took the best other node, even if that was worse than the present one | It skips a target whose zone has more voters |
| A node that restarted on another voter's host stayed there, with "No problems" | Hosts were checked only for new members | `zone_dependency` reports it, and `rebalance` separates voters that share a host or a zone, also in the catalog |
| `node replace 3 --with 4` succeeded on node 5 while node 4 was in maintenance | The planner and the scheduler had different checks, and the scheduler substituted any ineligible target | Both ask `ReplicaPlacer`. The request is refused, and a running operation waits |

While the only nodes of a zone are down, full or in maintenance, a plan that would therefore put a majority into another zone is refused.
A repair is not, because a third voter in any zone is better than a dead one.

The first version still substituted a `--with` node whose maintenance ended just before its first report. A node now keeps the
protection of its maintenance for 20 s more, also against a repair.

## Cost

A zone with few nodes gets a replica of every group, so its nodes are fuller, and nodes added to one zone take only that zone's share.
Voters on one host are separated only by a `rebalance`.

## Tests

`PlannerTest`, `PlacementTest`, and the cases of `placement`.
