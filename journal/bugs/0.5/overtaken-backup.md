# The latest backup had an older catalog than the one before it

**Found** by a model-made test of release 0.4.

**Symptom.** S3 answered a backup's listing late, while a topic was created and a second backup completed. The slow one became number 2, and the default restore lacked the topic. If a partition was added and a group committed for it instead,
the backup had the commit without the partition, and after a restore and an extension the group skipped 50 records.

**Cause.** A run read the settings and the catalog before it took its number. Commits were filtered only by topic, and only in the restore.

**Fix.** A run takes its number first, so a backup that overtakes it afterwards makes its manifest fail. It saves only the commits of saved partitions, and a restore applies the same filter to the backups of 0.4.

**Cost.** One more read of the catalog per command, for the cluster's ID.

**Tests.** `s3_responses.overtaken_backup` and `.commit_for_added_partition`, and `BackupTest.omitsCommitForPartitionThatWasAddedAfterTheCatalogWasRead`.
