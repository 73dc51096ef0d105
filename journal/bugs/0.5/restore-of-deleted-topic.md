# A restore overlooked the backups of a deleted topic

**Found by** a model, on real processes. Two earlier fixes looked only at the latest backup, which lacks a topic that the source has deleted.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The repetition of an [interrupted restore](restore-before-later-backup.md) took the latest backup and exited with 0, and the topic stayed unpublished | Only unpublished topics with a name of the latest backup counted | Without `--topic`, every unpublished topic counts |
| `restore --number 1` continued at 1.6 * 10^12, although a [later backup](restore-below-a-promotion.md) recorded 3.2 * 10^12 | The search ended at the first readable manifest | It continues until it has found each selected name |

No other option was built.

**Cost.** A restore of a deleted topic reads each manifest since the deletion, several at once. A restore without `--topic` and `--number` is refused beside an incomplete `restore --topic` of an earlier backup,
also if they share no topic, and reads all earlier manifests beside an incomplete restore from another target.

**Tests.** `BackupTest.interruptedRestoreKeepsItsBackupIfLatestOneLacksTopic` and `.restoreOfEarlierBackupResumesAboveLatestOneWithTopic`,
`repeated_restores.interrupted_restore_of_topic_that_later_backup_lacks` and `copy_sequences.earlier_backup_of_deleted_topic`.

**A further cost,** which a model that tested the fix saw once: if an interrupted `restore --topic` has named all topics of its backup, a plain `restore` continues that backup, with a warning, and exits with 0.
The two commands leave the same state. By the code, a second `restore` takes the latest backup.
