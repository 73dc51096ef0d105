# A slow backup lost committed offsets

**Found by** a model-made test of the operator's tools, on real processes.

**Symptom.** The manual's `tar` ran for a minute on all nodes while a consumer group committed. After the restore, all records were there, but no group of that
partition of `__consumer_offsets` had an offset, not even one that had been idle.

**Cause.** The coordinator compacts its log after each MiB, and deletes the old segment. `tar` lists `segments` once. The segment that the archived manifest
named was deleted before `tar` read it, and its successor was not on the list. All nodes compact together, so no backup had either.

**Fix.** The documented procedure first hard-links the segments into a directory, before and after it copies the manifests. A node only unlinks a file
that has [another link](backup-of-hard-links.md), so the time and the order of the archiving no longer matter.

**Not built.** A node cannot know that `tar` is running, so a direct backup can still lack offsets. Keeping compacted segments for the hours that a
backup can take needs unbounded space under frequent commits. A copy of the groups in each manifest would duplicate the coordinator's storage.

**Cost.** During a backup, the space of the WAL and of the segments that are deleted meanwhile.

**Tests.** `live_backups.committed_offsets_in_slow_backup` runs the commands of the manual. `committed_offsets_in_direct_backup` runs the former
ones, and is an expected failure.
