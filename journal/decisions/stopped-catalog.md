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
  `MergeReplay` keeps all three.
- A lost shrink was expected to end with the merge. The recovery keeps the deleted group, because its nodes can be restored later, so it still needs `group recover` for that group.

## Version vectors stay, for detection

At first no command added to the vector any more. A catalog that served after an unnoticed rollback, from memory snapshots or after a wrong `node confirm-disk`, could then
exceed the lost version and silently hide a longer retention limit or the deletion of a user, which 0.3 had caught. The code for the vector had to stay anyway,
so commands name their leadership again, and a change that the catalog lacks stops it.

The stop alone is not enough, because the recovery adopts one topology, and each has changes that the other lacks.

| Option | Outcome |
| --- | --- |
| Adopt the one with the most IDs and the highest version | Kept the shorter limit and the deleted user in the simulator. On real processes it served the records of one topic under the name of another, whose partition ID had been reissued (`diverged_voters.test_catalog`) |
| Adopt the one that the survivor lacks | Not built. It undoes the deletions of the other history |
| Replay the changes of users, as 0.3 did | Not built. That is the merge, with its listed faults |
| **Combine them restrictively** (`TopologyDivergence`) | The longer limits, all revocations, and only the users on which both agree. A reissued name or ID stays with the history that most voters have |

A user whom only one history has created or changed must be created again. A memory snapshot that resumes the leader's process in its term keeps its leadership ID, so the
vector misses it, as in 0.3.

## Cost

- A detected loss stops all changes until an operator acts. Groups keep serving.
- After an election, a new topic waits until each node has reported or has timed out, which takes at most 2 s.

## Tests

`CatalogRollbackScenarioTest` expects the stop, and compares each dry run with the recovered catalog. The cases `topic_beside_lost_group`,
`move_beside_stopped_group` and `partition_without_topic` were expected failures, and hold.
