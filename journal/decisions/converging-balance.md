# Balance that converges, and planning off the node thread

## Problem

- A growth from 2 to 3 groups left one topic at 0/12/12, because the balancer did not know topics.
- Five rebalances of an idle cluster moved 18, 14, 10, 8 and 8 partitions. A past rate decayed but never reached 0, a moved partition started at 0, and the
  balancer compares relative loads.
- The balancer stopped exactly at the ratio that also triggers it, 1.1, so any noise started another plan.
- A retirement gave the catalog and a data group to the same nodes. Nothing reported lasting skew.
- The planner blocked the node thread for 16 to 77 ms at 4,000 partitions.

## Balancer

A group is relieved down to 1.03 times the larger of the mean and its busiest partition, but a plan begins only at 1.1. Rounds repeat inside one plan until one
gains less than a tenth, so the plan for the result is empty. The count pass evicts by topic, and knows how few partitions fit beside a hot one.

The table is from the balancer alone, with 10 seeds of Zipf 0.8 and 4,000 partitions in 20 topics, sizes proportional to loads. The load is that of the busiest group
against the possible minimum, in the worst seed. Moves are means. The minimum is what even counts alone require. The last column is the worst second plan, after
adding the Poisson noise of one second at 400,000 appends/s.

| Step | Load before | After: old, new | Moves: old, new | Minimum: old, new | Second plan: old, new |
| --- | --- | --- | --- | --- | --- |
| First rebalance, 40 groups | 2.01 | 1.10, 1.03 | 392, 301 | | 192, 0 |
| 40 to 60 | 1.10, 1.03 | 1.09, 1.03 | 1,450, 1,406 | 1,320 | 194, 0 |
| 60 to 40 | 1.09, 1.03 | 1.10, 1.03 | 1,415, 1,410 | 1,394, 1,401 | 173, 0 |
| 333 to 366, 100,000 partitions, one seed | 1.09, 1.03 | 1.06, 1.03 | 10,885, 9,446 | 9,009 | 1,270, 0 |

After the growth, a topic of 200 has at most 5 partitions in a group, against 11. The cost: with sizes that are independent of loads, the growth takes 1,893 moves
instead of 1,750, and the shrink 1,494 instead of 1,394.

What failed on the way:

- The target 1.03 for sizes too. A group with a hot partition cannot take its share of the size, so with independent sizes the growth took 2,155 moves, and a second plan 807.
  Sizes now have 1.1 and 1.2.
- Exchanges alone left two hot partitions in one group after a shrink, at 1.20 (1.27 before), because no group had a gap for either. One now goes to the group with the smallest partitions.
- Exact counts as a cost under load. The capacity beside a hot partition varies with noise, and second plans had up to 111 moves. A stricter rule for the first round alone did not
  end that. Under load, counts and topics now have tolerances.

`LoadMeter` reports 0 after 10 s without an append. For 5 s after a handoff, the planner uses the loads from before the move. Carrying the rate in the activation would
also survive a change of the catalog's leader, but needs a format change of every move.

A voter of the catalog counts as half a replica. The additions of a recovery ignore that: in the simulator, the rule sent the second voter to a lost node that had just returned,
whose next failure stopped the group.

## Skew

Every 10 s the controller asks only the groups above 1.25 times the mean for their partitions. After 12 such samples the planner must confirm a relief of a tenth, because four
equally hot partitions in three groups are skewed for good. `auto_rebalance` is off by default, since a rebalance copies history and undoes manual moves.

## Planning in the background

The node thread copies the state and the measurements, and an `IoExecutor` plans, which the simulator runs deterministically. A plan is stale if nodes, groups, maintenance, started
operations, open moves or the recovery's fence have changed. The topology's version would be simpler, but a cluster that creates topics all the time would then never start an operation.

Thread CPU time at 100,000 partitions, 10,000 topics and 1,098 nodes, in three rounds on a shared machine:

| Work | ms |
| --- | --- |
| Copy of the state, on the node thread, without the measurements | 0.35 to 0.6, and up to 1.5 in the first calls |
| 333 to 366 groups; to 300 | 173 to 214; 137 to 139 |
| Rebalance | 309 to 373 |
| Replication factor 5 | 200 to 285 |

## The dry run's estimate

It now includes the waves, the promotions of each group in sequence and `max_transfer_rate`. Without that cap it assumes 400 MB/s, although the pacer takes only the spare capacity.
Six nodes at 3,000 appends/s with under 200 MB to copy, one run on 16 prioritized cores and one on a machine with a load average near 100, where copies reached about 10 MB/s:

| Operation | Prioritized: estimate, duration (s) | Saturated: estimate, duration (s) |
| --- | --- | --- |
| 2 to 3 groups | 6.7, 7.0 | 6.7, 10.5 |
| 2 to 3 groups, with a cap of 5 MiB/s | 8.6, 7.9 | 16.3, 14.8 |
| Replication factor 3 to 5 | 4.1, 4.7 | 4.3, 40.7 |
| Retirement of a node | 2.1, 3.1 | 2.2, 19.7 |
| 3 to 2 groups | 6.3, 2.0 | 6.3, 10.1 |
| Replication factor 5 to 3 | 0.8, 0.1 | 0.8, 0.3 |

The shrink's waves ended early, when its source fell below 1,000 appends/s. The estimate now models that, and takes 0.1 s for a removal; neither change was measured again.
On a saturated machine only the capped estimate is within 30%. A better one needs each node's last copy rate in its report, and the time in which a retired node's clients leave.
