# Deleting a segment destroyed its hard links

Found by a model-made test of backups, on real processes.

**How it showed.** A backup was a hard link to a closed segment. After the topic's deletion, less than 2 MiB of it remained.

**Cause.** `GradualRemoval` truncates a file in steps before it unlinks it, so that discards do not delay the WAL's fsyncs. The WAL
also overwrote its released files, whatever their links.

**Fix.** A file with a further link is only unlinked, which frees no blocks, and is not reused for the WAL.

**Cost and limits.** One `stat` per step. Links to files that the node still writes, repairs included, change with them.

**Tests.** `FileDiskTest.gradualRemovalKeepsContentsOfOtherHardLink`, `WalTest.keepsContentsOfReleasedFilesThatHaveHardLinks` and
the case `restores.backup_of_hard_links`.

A later model-made test linked `replicas` too. That changed the times by which a node [recognizes a copy](rolled-back-voters.md), so after a reboot it waited
for a dead voter. A node cannot tell such a link from a restore, so the manual's commands link only `segments`.
