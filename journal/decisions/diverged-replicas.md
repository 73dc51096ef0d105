# A replica whose committed entries are contradicted

## The problem

When a majority loses synced writes, it commits other entries at the same indexes. That is outside the failure model, but
the remaining replica still has the acknowledged appends. In bc162b8 it crashed its node with "Truncation of committed
entries" if it had kept running. After a restart it no longer knew its commit index, and followed the new leader silently.

## Detection

| How the replica meets the other history | Evidence |
| --- | --- |
| Entries | A committed entry of the leader that cannot share a log with the local commit index. One comparison per request |
| A snapshot, or the segment list that a full node asks for | The last entry of each of the leader's latest 1,024 terms |
| Its deletion, because it was replaced while it was down | The same list, from the members that answer within 500 ms |

The commit index is a WAL record in the replica's next write, so it adds no fsync under load. A replica that becomes idle
writes it within about 200 ms. Manifests alone would lag by a checkpoint interval. The record and the term list need format
version 2. Their effect on throughput was not measured.

A recovered group begins at a higher index and term, with an empty term list. So it contradicts nothing, and its lost
members are deleted as before.

## What happens to the data

These were compared on paper. Only the last was built.

| Option | Outcome |
| --- | --- |
| Stop the node | Its other groups lose a voter |
| Stop the replica and leave it in the store | The store serves any range that it has, so a learner or a move could copy bytes of the other history. The group has two voters until an operator acts |
| Rename the segment files | Fast, but takes segments from other local replicas, and no tool reads our header and footer |
| **Copy the batches to Kafka log files, and delete each segment after its copy** | Needs one segment of free space. The controller then rebuilds the replica like any missing one |

## Wrong guesses

- Any conflict with the commit index seemed to be proof. A snapshot can come from a later term than that of a deposed
  leader, so the leader's entry must be committed too.
- A snapshot's last entry seemed enough. Once the new history is longer, it has a higher index and term, like any
  legitimate snapshot.
- The first design missed the deletion, although an outage that costs two disks easily outlasts `dead_node_delay`.

The tests for a disk without a free byte, before and during an export, found no fault.

## The catalog

A catalog that has lost entries issues their IDs again, while the data groups still use them. At first only the node with
the diverged replica reported that. The controller then skipped its partition IDs, and committed about one entry per lost
one, because nodes take only a topology of a higher version. That came too late for a node that stayed away, and ignored all other IDs.

| Lost entries | Test in `CatalogRollbackScenarioTest` | Before |
| --- | --- | --- |
| A topic | `newTopicGetsNoLostPartitionId`, `newTopicWaitsForSilentGroups`, `extensionWaitsForSilentGroups` | ID 3 is issued twice. A new partition has the end offset 9 |
| Three replacements | `membersOfLostReplacementsAreKept` | A resize reissues their replica IDs, and the controller deletes all three replicas of the group |
| A move | `lostMoveIsReconciled` | `status` counts the partition in its former group |
| A resize | `groupOfLostResizeKeepsItsIdAndRecords`, `groupThatLostResizeHasDeletedIsRemoved` | `status` omits a group with records, or lists a deleted one |
| A group's first election | `silentGroupWhoseFirstElectionIsLostIsNotRecreated` | The group, which has records, is replaced by an empty one |
| A longer retention | `longerRetentionStays` | The shorter one applies again |

These options were compared on paper. Only the last was built.

| Option | Outcome |
| --- | --- |
| Random IDs | Partition IDs index arrays, and tombstones need ordered replica IDs |
| A group refuses to create a partition that it has | Another group creates it, and routes name only the ID |
| A new leader waits for all nodes, with a timeout | Fails if the catalog's majority starts first |
| **A new leader issues no partition or group ID until a majority of each data group has reported** | Costs one report interval after an election. While a group has had no majority since then, no topic is created or extended and no group added |

Every report now summarizes the node's topology. If one is ahead of the catalog, the leader fetches that topology, commits
`MergeTopology`, and reconciles ownership as after a recovery. The version jumps above the lost one. A catalog can exceed the lost
version before any node reports, so nodes refuse a topology with fewer issued IDs, and each leader asks each group once for its
ownership epochs. Repairs must not wait, so replica IDs can still be reissued. Instead, a replica is deleted only if the group's leader has the recorded
configuration, or a recovery has superseded it.

The merge deletes no topic, because the topology cannot tell a lost deletion from a later creation.

The first version compared epochs without a ReadIndex round. In 1 of 300 seeds a deposed leader then logged a loss.

These limits remain:

- A lost partition whose topic no reachable node knows keeps its ID and records, but gets no topic.
- [Some changes of retention and users](../bugs/0.2/isolated-change-hid-lost-one.md) stay hidden.
- If a data group's majority also loses a move's seal, two groups own the partition [until the reconciliation](../bugs/0.2/source-without-its-seal.md).

## Not detected

Entries are compared by term and index. A majority that has also forgotten a term can use it again for other entries.

## Tests

| Fault | Test in `DivergenceScenarioTest` | Before |
| --- | --- | --- |
| Entries contradict a running replica | `runningReplicaKeepsAppendsThatEntriesContradict` | The node crashes: index=8 commitIndex=18 |
| The same after a restart | `restartedReplicaKeepsAppendsOfItsWal`, `restartedReplicaKeepsAppendsOfItsManifest` | 0 of 10 batches exported |
| A snapshot | `restartedReplicaKeepsAppendsThatSnapshotContradicts` | 0 of 10, also with all other checks in place |
| A deletion | `replicaThatWasReplacedMeanwhileKeepsAppends` | Not run |

With six real processes, two members were restored to 100 of 200 records and took 10 others. The third exported its log,
in which Kafka's `FileRecords` found all 200 records with valid checksums.
