# An interrupted restore was refused after a later backup

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** The repeated command failed once `--follow` had added a backup, and its error did not name the number that would continue it.

**Cause.** The command selected the latest backup again, whose ID is not that of the unpublished topics.

**Fix.** Without `--number`, it looks for the backup of those topics, and continues it with a warning. It does so only if all selected topics of that backup exist.
Otherwise an abandoned `restore --topic` would make a later full restore take old records for every topic, so the error names the number instead.

**Cost.** One more read of the catalog, and after an interruption one of each later manifest.

**Tests.** `BackupTest.interruptedRestoreKeepsItsBackup` and `s3_backups.interrupted_restore_before_later_backup`.
