# A node does not start from files of both sides of a rollback (open)

**Found by** seed 9626387 on 6e7a54a. It has not been shown on real processes.

**Symptom.** A node that had been rolled back twice was restored with `replicas` from one backup and all other files from another. Its start ended with
`Replayed entry does not connect to the log: index=29 snapshotIndex=35`.

**Likely cause.** A rollback reuses the WAL's sequence numbers, so the WAL had an entry after the manifest's position that the manifest's snapshot covers.

**Not tried.** `ManifestReplay` could report lost writes, [as it does for a gap](manifest-older-than-snapshot.md).

**Test.** `ManifestReplayTest.failsOnEntryThatSnapshotCovers`, an expected failure.
