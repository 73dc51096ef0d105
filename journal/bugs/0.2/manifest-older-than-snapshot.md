# A node did not start from a backup during which it had installed a snapshot

**Found by** seed 9403513 on 7847dc4.

**Symptom.** Every start ended with `Replayed entry does not connect to the log`. The directed test also showed `Commit beyond the log`.

**Cause.** The backup had a manifest from before the snapshot, and the WAL from after it. Only the later manifest has the entries in between.

**Fix.** The replay reports such a gap as lost writes. The node sets its replicas aside, and a recovery can use each log up to its gap.

**Cost.** All replicas of that node are rebuilt, as after any other loss of WAL records.

**Test.** `LiveBackupScenarioTest.startsIfManifestPrecedesSnapshotThatWalFollows` failed in all eight variants. The case is
`reconciliations.recovery_with_manifest_before_snapshot`.
