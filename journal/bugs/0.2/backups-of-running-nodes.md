# Backups of running nodes were discarded

Found by a model-made test of the operator's tools, and the last four rows by reading.

## Symptom

With `tar` in the order `segments replicas wal`, `group recover` restarted a group empty, although three backups had its 24,000
records. With `rsync`, up to 6,260 of 32,000 records were missing. The case `restores.segments_older_than_manifest` shows it.

## Causes and fixes

Each file of such a backup has its own age, and a start assumed that they agree. The tests are in `LiveBackupScenarioTest`, and each failed before its fix.

| Files | Before | Now | Test |
| --- | --- | --- | --- |
| An open segment is behind its manifest | The whole replica was discarded | The segment ends at its intact prefix | `recoversSegmentsThatAreBehindTheirManifests` |
| Segments are ahead of the manifest, whose WAL files are gone | The log ended at the manifest | The survivor continues each partition with the stored batches. Only committed batches reach a segment | `recoversSegmentsThatAreAheadOfTheirManifests` |
| Segments are behind, and the state directory is empty | The group served, and reads stalled at the missing bytes | The node sets its replicas aside, because only a recovery can store a gap | `recoversSegmentsThatAreBehindTheirManifests` |
| Another backup has the missing bytes | A set-aside replica was no source | It is one | `takesBytesThatSurvivorLacksFromAnotherBackup` |
| The inventory is behind the files | The start deleted the files that it lacked, and ignored the later bytes of the others | A start after lost writes or without a marker scans the files | `keepsSegmentFilesThatAreAheadOfInventory` |
| The WAL's head names a recycled file | Nothing of the WAL was replayed | The replay begins at the file that the manifest needs | `replaysLogWhoseFirstFilesAreMissing` |

A file's size cannot show missing bytes, because direct writes pad its last block with zeros. So the scan checks the batches.

## What no restore can do

If `segments` is copied before a checkpoint and `wal` after it, the appends that were in buffers are in no file of the backup, and become a
gap. We first took the rows above for the whole fix, but the script still missed 240 of 24,000 records that were 12 s old: an idle partition's buffer
waited for the next checkpoint, up to 2 minutes. Buffers are now written within 10 s (`SegmentStoreTest.writesIdleBufferWithinTenSeconds`). The order `wal`, `replicas`, `segments` misses nothing, and the manual gives it.

GNU tar has a fault of its own. With several arguments it takes any two files with one inode number for hard links, and ext4 reuses the
inode of a replaced file. In 4 of 8 runs, some node's manifest was thus archived as a link to an earlier file. We first suspected a race in the
release of set-aside replicas. The manual and the case now use `--hard-dereference`, and [such segments are kept](unusable-backups.md).

## Cost

A partition with few appends costs one write without an fsync about every 9 s; the effect on latency was not measured.
Such a start reads the open segments once, and the end of each closed one. The producer state does not learn the batches
that continue a manifest, so producers must be restarted, as after any recovery.
