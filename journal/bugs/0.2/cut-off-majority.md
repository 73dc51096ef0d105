# A cut-off majority acknowledged appends that were then deleted

A known limit of release 0.2, reproduced by a model-made test.

## Symptom

Two voters lost their peer links but not their clients. After `group recover`, both generations acknowledged the same offsets. When the links
returned, the 100 appends of the old majority were deleted, and `status` reported no problem.

## Cause

Nothing told a lost node from one that is cut off. A returning replica with a leader was deleted without a comparison, and the recovered
replica did not know where the survivor's log had ended.

## Fix

- `group recover` asks the lost nodes that count as down for their status, and is refused if one answers as a node of this cluster.
- The recovered replica keeps the ends of the survivor's terms. A removed voter stops at once, and is deleted only after a replica with a later log has
  answered. If it has entries that the survivor lacked, it is exported to `diverged/`, and `status` reports `replica_diverged`.

## What stays open

If neither the cluster nor the operator's command reaches the old majority, it still acknowledges appends, and they have to be appended again from
the export. No server can prevent that while data groups serve without the catalog: to that majority, this state equals an outage of the catalog and the
third voter, in which it must keep serving. The admin API makes no such check either, because nodes reach each other only on their peer ports.

## Cost

Up to 5 s per lost node whose address does not answer. A lost member that returns with even one more entry copies its segments to `diverged/`
before its node takes a new replica of the group, and the operator has to remove that directory.

## Tests

`AbsentReplicaScenarioTest.exportsLostMembersOnlyIfTheyHaveLaterEntries` found no export before the fix. The case `recoveries.cut_off_majority`
shows the refusal, and `recoveries.unreachable_majority`, which is expected to fail, what stays open.
