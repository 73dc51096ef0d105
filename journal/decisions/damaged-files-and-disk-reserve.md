# Single damaged files, an allocated reserve, and unusual file systems

**Problem.** Almost any damage that a start found voided all memberships of the node. Two nodes that each lost one file,
of different groups, left no group with a leader. And the reserve was a threshold, so another program could take it.

| Fault | Test | Before the fix |
| --- | --- | --- |
| Open segment missing on two nodes | `FileDamageTest#repairsOpenSegmentsAndKeepsAllMemberships` | No leader after 60 s |
| Manifests of two groups lost on two nodes | `#replacesOnlyReplicasWhoseManifestsAreLost` | The same |
| `identity`, `wal/head` or the registry lost on two nodes | `#restoresMetadataFileAndKeepsAllMemberships` | The same |
| Damage to a file whose bytes are buffered | `#scrubberRepairsFileWhoseBytesAreStillBuffered` | Never repaired |
| WAL file removed from a running node | `WalTest#losesNothingIfFilesAreRemovedBeforeTheirRelease` | The node stopped |
| No free byte, running or restarting | `DiskSpaceTest#keepsRunningAndAppliesRetentionOnDisksWithoutAnyFreeByte` | 0 of 3 nodes ran |
| A full voter needs a snapshot | `#voterWithoutAnyFreeByteInstallsSnapshot` | Still behind after 60 s |
| `noexec` temporary directory | `system-tests/fault-tests/environments` | `UnsatisfiedLinkError` |
| `-XX:+UseG1GC` | The same | "Multiple garbage collectors selected" |
| XFS with 16 KiB blocks | The same | "not a multiple of the block size (16384)" |
| No `O_DIRECT` | The same | "Invalid argument" |
| File modes | `FileDiskTest#createsFilesAndDirectoriesForOwnerOnly` | 0755 and 0644 |
| `syncfs` on old kernels | `#syncsEachFileOnKernelWhoseSyncfsIgnoresErrors` | No error |

## A missing open segment

1. Replace that one replica. Two nodes that lose segments of the same group would still lose its majority.
2. Apply nothing until the segment is downloaded. All partitions of the group would wait for one of them, for good if no
   copy is reachable.
3. Chosen: give the segment its length back. The missing range is corruption, which reads already detect, serve from a peer
   and repair in place. A segment holds no vote and no unapplied entry, so the replica is as good a voter as before.

Only the third was built. An append gives the file its full size again, so the pending repairs are listed in a file. They
count as missing for promotion and adoption. On three real processes both files had their old bytes again, and the last
warning was logged as the first peer started.

The repair would hide a manifest that is published before its segments, so the simulator has `ManifestFollowsSegments`.
Its check of the repaired bytes found an older fault, in 9 of 5,600 seeds: the scrubber read the tail buffer, not the file.
The index cache hid a damaged footer in the same way (`FooterScrubTest`).

`status` said healthy while a repair was pending, so an operator could replace the disk with the last intact copy. A voter now
includes missing, unverified and corrupt segments in the bytes that its report says it has yet to copy, which needs no new format.
It lists its segments only while the node has such work or is full (`FileDamageTest#statusReportsSegmentUntilItsRepair`). A temporary
check found no voter that stayed incomplete in 400 seeds. Damage shows only once a start, a read or the scrubber has found it,
and `node maintenance start` does not wait for a repair.

## Other files

A lost manifest becomes a deleted replica in the registry, and the controller replaces it like any missing one. The small
files whose loss voids a node are written twice, as the inventory already was. Format version 1 does not maintain the
copies. An outdated copy of the identity or the head fails to match the WAL, which is safe. An outdated registry could lack a
deletion. Ignoring its copy until version 2 was tried first, and failed the seeds that start at version 1. Now a one-byte
`registry.tmp` vouches for the copy: the earlier release consumes that file whenever it writes the registry.

A WAL file holds votes and entries of all replicas, so its loss still voids the node. On an idle node the manifests can
cover all its records. Proving that needs an exact marker, which a reboot destroys, so that case is not distinguished.

## The reserve

1. Deleting the whole file when the disk is full gives it to a program that is still writing.
2. Releasing by measurement is too late for the write that fails in between.
3. Chosen: a failed operation shrinks the file and is repeated, first by 1/4096 of the reserve and then by doubling
   steps. The file counts as free space, so the thresholds are unchanged.

A wrong guess: that measuring once a second would do. A disk that fills at once is not known to be low, so the node
accepted entries and copies for up to a second, and used up its reserve in 8 of 5,600 seeds. Each release now is a
measurement, and a download checks it before each request.

Three real nodes on 1.2 GB of ext4 each, with 200 partitions, were filled under load and again every 100 ms. They used
2, 55 and 17 MiB of their 224 MiB (before that correction), survived `kill -9` and a restart, and took an append 9 s after
the retention was shortened. One stayed full, because it needed a snapshot to apply the expiration. A voter now catches up
as long as it would store entries.

## Writes beyond the reserve

Another wrong guess: that half the reserve covers what a node has accepted. Two seeds of about 200,000 stopped a node. In one,
entries that were already stored became 150 segments of one block each. In the other, a manifest of 350 KB and an inventory of
170 KB had to be replaced. Neither size has a bound.

1. A reserve that grows with the files, and counts buffered segments. It must predict every writer, so it only makes the stop rarer. Not built.
2. Sleep inside the failed write. That needs no idempotent tasks, but two incomplete files can each hold the space that the
   other needs, and the simulator cannot suspend a task. Not built.
3. Chosen: `RetryingExecutor` repeats the whole task, and holds back the later ones. A full disk is then a stalled disk, which
   the node already tolerates. Only the WAL's commit and the append to a segment file were not idempotent.

A start cannot wait, so it has the last 1/32 of the reserve to itself, and no longer rewrites an unchanged inventory, its
only write of unbounded size.

`DiskSpaceTest#waitsForSpaceWithoutReserveAndLosesNothing` lost nodes in 6 of 6 seeds before, and
`#restartsRepeatedlyWhileCheckpointExceedsReserve` stopped at an inventory of 56 KB. 400 ordinary seeds repeat only 31 tasks, so 600
were run once with a more frequent fault that leaves at most 64 KiB: 3,428 repetitions, no failure. `system-tests/fault-tests/environments`
checks a real process.

**Not covered.** A program that takes released space before the retry can drain the reserve. A deletion needs a checkpoint, so a
node whose checkpoint exceeds its space frees nothing by itself. A voter that is below half its reserve and behind its leader frees
only closed segments. The reserve holds no inodes. A file system that reports a full disk only in an fsync stops the node.

## Real files

The JDK aligns direct I/O to the file system's block size, and the kernel only to the sector size. Padding the WAL to
16 KiB would change its format and quadruple small writes, so direct files use the C library. A 4 KiB write and sync on
tmpfs took 1.28, 1.34 and 1.27 µs (p50), against 1.46, 1.62 and 1.51 µs with the JDK, in alternating runs at load 30 on 32 cores.

`syncfs` reports writeback errors since Linux 5.8, but discarded the result of the file system's own sync until 5.17. Older
kernels get an `fdatasync` of each file after it. For 1,000 files on ext4, at the same load, `syncfs` alone took 163, 11 and
23 ms, with the `fdatasync`s 320, 326 and 245 ms, and those alone 224, 716 and 587 ms. No old kernel was run.
