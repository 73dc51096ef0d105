# Back up partitions, not directories

**Problem.** Copies of data directories are no consistent cut. `restores.history_in_no_backup` lost the history of partitions that moved between
two copies, and `live_backups.committed_offsets_in_direct_backup` lost commits that a compaction rewrote during one. A prefix of a partition is valid
whichever group owns it, so a backup is now a client, and a restore imports batches at an expected end offset.

## Choices

Only the chosen options were built. The others were rejected from reading the code.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Protocol | One private API on the Kafka port, by partition ID | Fetch and ListOffsets: an operator's certificate has no read grant, and a name can reach a re-created topic. The admin port: one event loop, and JSON |
| Committed offsets | Ask the coordinator of each partition of the offsets topic | ListGroups, which can miss groups that change their coordinator |
| Half-restored topics | The catalog hides them until records and commits are complete | Refusing only reads: a member would find no commit, wait, and then reset to the end. OffsetCommit also refuses a group with members |
| Progress of a restore | The partitions' end offsets | A progress file, which can disagree with the cluster |
| Producer IDs | Removed from imported batches | Keeping them: searches for duplicates and recoveries read batch headers, and the new cluster can issue the same ID |
| Leader epochs | Written anew in batches, and removed from commits | Keeping them: consumers would compare them with unrelated epochs |
| Layout | Packs of many partitions, one sequence per worker | A file per partition and run. Workers that exchange partitions: a kill would leave holes, and then second copies |
| A rolled-back source | Read each partition's last saved batch again, and compare it | Trusting the offsets, which would join two histories |
| Deleted topics | Every run stays restorable | Only the latest: a scheduled run would remove what an operator has just deleted by mistake |

## Offsets after a restore

A restored partition first continued at the backup's end. With 100 saved records and 100 later ones, a consumer that keeps its position outside its group would continue at
offset 200, and skip the first 100 new records without notice. The last import of a restore now leaves a gap of 5 * 10^11 offsets, plus 1,000 for each millisecond of the backup's age.

| Option | Why not |
| --- | --- |
| No gap, and advice to reset consumers | The loss is silent, and deduplication by offset would drop new records too |
| A flag for the gap | Nobody can tell from a backup whether the source took appends after it |
| A fixed gap | A second restore of the same backup would reuse the offsets of the first |
| The gap at `partition resume` | A consumer beyond the backup's end would be out of range until then, and would reset |

The price is that of a recovery: Kafka's tools count the gap as lag until a consumer commits beyond it. If the source was recovered after the backup, its consumers can be above the
gap. They then get `OFFSET_OUT_OF_RANGE`.

We suspected that a recovery raises a start offset, and so hides saved records from later backups. It does not: a rebuilt partition starts at the start offset of its last seal,
or at 0. `backups.empty_restarts_before_and_after_restore` checks that.

## Cost in availability

A backup takes no lock in the cluster, but is not paced, and its effect on append latency was not measured. It needs the catalog and a leader of every
group. Restored topics serve nothing until all of them are complete. A recovery of a group during a restore ends it, and the topic must be restored again.

## Rates

The goal is 500 MB/s each for 10 GB. These runs miss it, and 10 GB was not measured. They are single runs of `scripts/backup-speed --node-heap-mb 256`,
with 6 nodes, 2 groups and 4,000 unevenly used partitions on one disk and 32 cores that other work shared (load average 13 to 18). Times include the start of
the JVM, and each restored log passed `flotilla verify`.

| Flags | Size | Backup | Without changes | Verify | Restore |
| --- | --- | --- | --- | --- | --- |
| `--megabytes 1000 --rate 5000` | 998 MB | 3.3 s, 301 MB/s | 1.8 s | 946 MB/s | 8.5 s, 117 MB/s |
| `--megabytes 300 --rate 40000 --record-bytes 500 --clients 200` | 342 MB | 2.9 s, 119 MB/s | 1.6 s | 382 MB/s | 5.3 s, 64 MB/s |

A run without changes takes over half as long as these backups. On one machine a restore writes each byte six times, to three WALs and three segments, so 500 MB/s
needs a disk of 3 GB/s.

A later run with 2.5 GB on a memory file system and 16 shared cores gave 275 and 108 MB/s, so the disk was not the limit there. Samples of the threads' CPU time showed no node thread above 30%,
the compilers of the newly started nodes on most cores, and in the last seconds work on only one group. The busiest of 4,000 partitions has a tenth of the bytes, and its worker also had an eighth of
its leader's other partitions. Partitions are now divided by size, the largest first: by the indexes in a restore, and by the new offsets in a backup. The gain is not measured.

An attempt at 10 GB (`scripts/backup-speed --rate 20000`, three runs before and three after that change, 32 cores) gave no figure: each was stopped after 170 s, and none printed its table.
The machine had 23 GB of free disk, and the source's replicas alone take 30 GB. Its disk wrote 1.2 to 1.5 GB/s, which limits a restore on one machine to about 250 MB/s.

## Checks

`ImportWorkload` imports a log with gaps under faults and moves. Seeds 0 to 199 pass, and the defects `import-at-any-end-offset`, `move-ends-import` and
`append-while-importing` are detected within 3, 5 and 3 seeds. While recoveries still reused offsets, `backups.recovery_between_backups` was refused with
"differs at offset 100", as intended. It passes now that they leave a gap.
