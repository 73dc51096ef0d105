# Recovering a group that has lost its majority

## Problem

Forcing a configuration onto a survivor is not enough here. The survivor can be behind by whole moves, so it can own a
partition that another group serves, or lack one that the catalog assigns to it. A segment's ID names one byte string,
which stops being true when lost offsets are assigned again. And the lost members can return as a majority.

## Decisions

All options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Fencing | A new replica ID, and a jump of the log index by 2^40 and of the term by 2^20. The existing comparisons of configurations, leaders, routes and topologies then prefer the new generation | Keeping the replica ID: the survivor's stale-term notice would hand its term to the old majority, which could outvote it |
| First configuration | One voter, and promotion without demotion | Three voters, two of them empty: nothing is readable until a full copy ends, and a cluster with one node left cannot recover |
| Uncommitted entries | Applied, because the lost leader can have acknowledged them | |
| The survivor's undelivered seals | Dropped; the partition is rebuilt from the held copy | Delivering them: an overwritten seal can meet a later Prepare, which stops the destination |
| Other groups' moves | Two fences: first no seals, then, when none is undelivered, no activations | One fence: unrelated partitions between seal and activation would lose their producer state |
| Serving | Nothing until ownership is reconciled | Read-only at once: a stale owner's route would win by its new term |
| The catalog's lost entries | The topology supplies topics, nodes, groups and the next partition ID; leaders supply members; inventories supply owners. No replica is deleted until its group's leader confirms the members | Trusting the survivor: it would delete replicas that it never heard of |

Every step of the reconciliation is derived from the groups' current inventories, so a new controller just starts again.

In release 0.1, lost bytes are removed in two places. The survivor drops what an unfinished catch-up had copied beyond its log, and a
returning member drops retained segments that are longer than the group's, or that the group lacks. Shorter ones go through
the existing verification and repair. That was at first believed to suffice, but verification trusted the bytes that were
still in memory ([review](../experiments/review-of-features.md)), so a discarded replica's buffers are now evicted first.

## What the topology does not show

We had assumed that the topology supplies all that matters of the catalog's lost entries. Two omissions were found by reading, and
`OutdatedCatalogRecoveryTest` reproduced each in 2 of 2 seeds.

| The survivor has missed | Effect | Now |
| --- | --- | --- |
| The first election of a group | While its nodes were down, the group was created again, and its acknowledged appends were deleted | Every group counts as created. One that never elects a leader needs `group recover` |
| Recoveries of data groups | The fence epoch 20,001 was used twice. A group ignores the steps of an epoch that it has resumed or exceeded | The epoch rises by the margin of 100 recoveries |

## An empty restart on a lost node

In 1 of 102,400 seeds, a group without a survivor was recovered 1.5 s after the loss of its nodes. One of them still counted as
up and was chosen for the empty replica, although the same plan listed it as lost. The recovery then waited for a second
`group recover`. The node must now have answered the survey. `RecoveryScenarioTest.restartsEmptyGroupOnlyOnNodeThatAnsweredSurvey`
chose the silent node in 2 of 2 seeds before. A learner can still be placed on such a node, but the controller abandons that by itself.

## Delayed and repeated requests

A request that arrives in a later outage must not recover a group that has had a quorum since. The tests are in
`RecoveryRequestScenarioTest`; before the fixes, each recovered the group.

| Case | Fix | Rejected |
| --- | --- | --- |
| A forwarded request without `plan_id` is delayed | The receiving node makes a dry run, and forwards its ID | Requiring the field: breaks programs that were written for 0.1 |
| No replica answers in either outage, so the index is 0 twice | `plan_id` replaces the log index. It adds the terms of the group's last known leader and of the controller | Remembering the term at each dry run. We built that first, and a dry run in the second outage made the delayed request valid again |
| The plan for the catalog is outdated | It has `generation` and `plan_id` too | |
| The restart of the catalog's survivor is delayed | It names the last entry of the surveyed log | |
| A request without `generation` is repeated while the survivor restarts, and the group restarts empty | Refused until the group has regained its voters | Answering with success: hides that the survivor is lost too |

An HTTP request without a plan that is delayed before it reaches a node looks like a new one. A quorum that neither the
survivor, the controller nor the topology has seen does not change `plan_id`.

## Evidence and limits

This describes format version 1. [surviving-history.md](surviving-history.md) removes the first two limits.

`RecoveryScenarioTest` has fifteen scenarios, with moves in flight and power losses during the recovery, and passed 30 seeds. `MaintenanceIT` recovers the
catalog and a group from one real process. Recovery is not among the random simulator's operations.

- The store cannot truncate, so the survivor rewrites an open segment that a catch-up had extended. A power loss during that
  rewrite makes the node discard its replicas.
- A partition that moved twice within the lost entries keeps only the history that leads up to its end without a gap.
- Old members are fenced by contact, not by leases.
