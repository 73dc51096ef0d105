# A replay that did not fit into the heap

**Found by** a model-made test of the storage core. After `kill -9` under records of 1 MiB, two or three of three nodes ended
every start with `OutOfMemoryError`, at heaps of 128 to 512 MiB.

**Cause.** The WAL can reach half the heap, and a start loaded all of it before it applied an entry. An array of just over
1 MiB has one of the collector's regions of 2 MiB to itself. Reading the code showed two more faults of the kind:

- The limit of the WAL counted from the start of the process, so each crash could add half a heap to the next replay.
- A checkpoint copies unapplied entries into the manifest, and encoding it takes several times its size. At format version 1,
  a replica without a leader applies nothing of its recovered log.

**Fix.** A replay keeps a quarter of the heap in commands, and the rest in direct memory (`OffHeapEntries`), from which each is
copied when it is applied or sent. The replayed entries count toward the limit of the WAL. No round of checkpoints starts while
more than an eighth of the heap is recovered and unapplied.

A node can now be at the limit when it starts, and would drop the new leader's first entry, without which it cannot apply its
log and finish a checkpoint. So a replica for which the checkpoint waits still accepts entries. Without that exception,
`LongReplayTest` elects no leader.

| Not built | Reason |
| --- | --- |
| Only a lower limit of the WAL | It costs checkpoints, and does not start a node that has already crashed |
| Applying entries during the replay | Version 1 records no commit index, and applying needs the running segment store |
| Reading entries from the WAL on demand | It blocks the node thread |

**Cost.** A long replay takes up to a quarter of the heap's size in direct memory, which the collector frees later. A node that
crashed at the limit takes no appends until its first checkpoint. At version 1, a group with a long recovered log and no leader
holds back the node's checkpoints, and in the end its other groups' appends.

**Tests.** `ManifestReplayTest.retainsOnlyItsBudgetInTheHeap` and both tests of `LongReplayTest` fail without their part of the fix.
On real processes: `restarts.replay_of_large_records`.
In `failed_starts.replay_of_large_records`, release 0.2 could not start two of three nodes. This release started them on the same heap, and every acknowledged record was read.
The case also held at [ten times its load](tenfold-loads.md).
