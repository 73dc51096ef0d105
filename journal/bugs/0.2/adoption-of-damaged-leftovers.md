# A move adopted damaged leftover files

Found by a model-made test of the core on real processes.

**Symptom.** A partition moved to another group and back. The first group still had its released files, which stay until a
checkpoint, and the test had damaged the same block in all three. The move back downloaded nothing and succeeded, the other group
deleted the intact copies, and a read returned 0 of 500 records while `status` showed no problem.

**Cause.** A download verifies only the bytes that it adds, and a voter reported history as copied by its length. Only the segments
of discarded replicas were scanned. The same held for a learner, for a copy that another local replica holds, and for a segment
under repair. A repair also never asked the holder of remote history, and did nothing if the longest extent of the segment was
still being downloaded.

**Fix.** The store numbers the creation and each verification of a copy. A move notes that number before its first download, and a
replica at its start. `CopyVerifier` scans every older copy before the voter or learner reports it, one segment at a time for the
node. A segment under repair counts as not copied. Repairs ask the holder too, and the scrubber includes incoming history.

**Rejected.** Adding these segments to `ReuseVerifier` would report the source's replica on the same node as incomplete during
every move between overlapping groups. Deleting the leftover files would give up copies that can be the last intact ones.

**Cost.** A node that already has the history reads it once, with the disk busy for half of the time, so such a move is no longer
complete at once. Appends move as fast as before. A node that restarts during a move or as a learner reads again what it has copied.
No format changes.

**Tests.** `DamagedCopyTest`: `moveBackRepairsReleasedFilesBeforeAdoption`, `moveRepairsLeftoverFilesFromHolderBeforeAdoption` and
`learnerIsNotPromotedWithDamagedLeftoverFile`.
