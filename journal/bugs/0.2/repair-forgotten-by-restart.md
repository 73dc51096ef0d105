# A restart forgot a running repair

Found by a model-made test of the core on real processes.

**Symptom.** `node scrub` found a damaged segment, and the node restarted during the repair. `status --check` then passed, which is
the manual's condition for replacing another node's disk, and the byte stayed damaged until a read or the next scrub.

**Cause.** Running repairs were in memory only. `segments/pending-repairs` had only the damage that a start had found.

**Fix.** Every repair adds its segment to that file and to `ReuseVerifier`, which removes it after a scan has passed. A start scans
the listed segments, and so begins the repair again.

The simulator's invariant `ManifestFollowsSegments` took any pending repair on an intact disk for a missing fsync. A lost member can
report an intact segment as corrupt, so the invariant now reads the segments that the start has found incomplete.

**Cost.** One write of the file for each burst of damage, and one scan after each repair. The write is in the background, so a
crash in the milliseconds after the detection still forgets it. The file's format is unchanged.

**Test.** `DamagedCopyTest.repairContinuesAfterRestart`.
