# A returning node deleted history that a recovery had given up

Found by a model-made test: simulator seed 9240556, on a development build.

## Symptom

A partition moved from group 1 to group 2 and back. Group 2 lost nodes 1 and 5, and was recovered from an outdated survivor. Node 1 was a
voter of both groups, and had the only copy of two records. It returned, but reached no member of the catalog until the recovery had ended.
The records became a gap, and the checker reported that a surviving append was lost.

## Cause

The gap was correct: the plan had listed node 1 as lost, so the recovery did not wait for it. The checker exempts such nodes, but built their
list from `listNodes`, which omits them. In that seed the records were in `diverged/`, because node 1 also had later entries of group 2.

Directed tests then found three ways in which such a copy was deleted:

| Path | Fix |
| --- | --- |
| The owner's voter returns, and learns of the gap from the log or a snapshot. Its next checkpoint deletes the segment | The deletion renames the file to `segments/*.surplus`, and logs it |
| The voter was replaced meanwhile, and is deleted with its segments | It asks the owners for their gaps (`GapSearch`), and is exported to `diverged/` if it has records in one. An export now includes copies of remote history |
| An export deletes a segment that another replica of the node names only in an unapplied activation | Unapplied entries count, as they do when a recovery surveys that replica |

## Wrong guess

The third path was suspected for the seed. Both other replicas of node 1 had applied their whole logs.

## Limits and cost

The records do not return to the log: the operator appends them again. The mark that turns a deletion into a renaming is in memory, so a crash
between the next checkpoint and its deletions loses it. A voter that installs a snapshot from after the partition's next move sees no gap.
The deletion of a voter that has missed its removal takes one more call, of up to 1 s.

## Tests

`returningVoterSetsAsideHistoryThatRecoveryHasOmitted`, `replacedVoterExportsHistoryThatRecoveryHasOmitted` and `exportKeepsSegmentsOfUnappliedActivation`
in `AbsentReplicaScenarioTest` failed before the fixes.
