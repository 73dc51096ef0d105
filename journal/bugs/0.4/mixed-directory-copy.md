# A node did not start from files of both sides of a rollback

[The WAL had an entry that a manifest's snapshot covers](../0.2/backup-across-a-rollback.md). `ManifestReplay` now reports that as lost writes,
as it does for a gap. `ManifestReplayTest.reportsEntryThatSnapshotCoversAsLostWrites` tests it. The original seed was not replayed.
