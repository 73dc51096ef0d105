# A catalog that has lost entries stops instead of merging

## The problem

Release 0.3 repaired a rolled-back catalog with a [merge](diverged-replicas.md). Model-made cases showed that it
[revived users and undid limits](../bugs/0.2/outdated-users-after-merge.md). Its guards let one stopped group block all new
topics after an election, and [all moves after a reboot](../bugs/0.2/reissued-ownership-epoch.md). Once restored disks never
verify each other, a rolled-back catalog serves only after snapshots that no node can notice, which are outside the failure model.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Commit a "halted" flag, and check it in each command | Needs format version 4, and a second way into the recovery, because the catalog keeps its quorum |
| Keep that flag in the leader's memory | The same second way, and retention needs its own check |
| **Close the catalog's replicas** | Changes and retention already need a leader, and the recovery is the ordinary one. After a restart, the same evidence closes them again |

The recovery takes the topology with the most issued IDs, because a rolled-back catalog can exceed the lost version with changes that
touch no topic. The dry run applies the first command to a copy of the survivor's state, and shows the users and limits of the result. The topology
alone would be wrong, since the longer of two limits stays. Partitions whose topic no node has kept get the topic `unknown.lost-N`.

## Wrong guesses

- The merge could not be deleted. Stored entries must replay identically, and a merge reads the version vector and the log of user changes, so
  `MergeReplay` keeps all three. No new command adds to them.
- A lost shrink was expected to end with the merge. The recovery keeps the deleted group, because its nodes can be restored later, so it still needs `group recover` for that group.

## Cost

- A detected loss stops all changes until an operator acts. Groups keep serving.
- After an election, a new topic waits until each node has reported or has timed out, which takes at most 2 s.
- Without version vectors, a catalog that resumes from memory snapshots **and** changes topics or users before it reaches another node can hide a lost change again
  (`changesInIsolatedMemorySnapshotHideLostRetention`). It can also reissue IDs.

## Tests

`CatalogRollbackScenarioTest` expects the stop, and compares each dry run with the recovered catalog. The cases `topic_beside_lost_group`,
`move_beside_stopped_group` and `partition_without_topic` were expected failures, and hold.
