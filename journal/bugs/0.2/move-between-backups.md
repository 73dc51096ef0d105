# A recovery dropped the history of a partition that had moved between two backups

Found by a model-made test of the procedures in the operations manual.

## Symptom

The nodes of group 2 were backed up, half of a topic's partitions moved there from group 1, and then the nodes of group 1 were backed up.
After a restore and recovery of all nodes, 1,000 of 2,000 records were missing, although they predated every backup. The start offsets of the moved
partitions equalled their end offsets. The recovery listed all partitions alike, and `status` then reported no problem.

## Cause

The first guess was that no backup had the records, because no segment file did. But the WAL of the source's backups had them. The survivor replayed
the appends, the seal and then the release, which dropped the copy. That release rested on an adoption that the destination's backups predate.

## Fix

- A survivor skips the releases in the rest of its log. The reconciliation drops the copies that prove redundant.
- A dry run and the end of a recovery name the lost offsets (`OffsetSurvey`). Each node lists the bounds of the ownerships and seals that it knows,
  and the offsets that it has in segments or unapplied entries. What the latest bounds include and nobody has is lost.

## What stays open

Once the source has made a checkpoint after the release, no file of either backup has the records, and no recovery can return them. Only a source
that kept released history until all nodes had been backed up again could prevent that. It does not know of backups, and a move would free no space.
[The manual](../../../docs/recovery.md#copies-of-data-directories) therefore takes all backups between two operations.

By reading, and not attempted: if another node of the source has a backup from before the move, the recovery still continues from the later one. It names the
offsets as lost, and the restored copy of the earlier backup is deleted once its node is rebuilt. The backup itself keeps the records.

A dry run reads no segment, so it misses damaged blocks, and counts a partly copied segment as lost. The result after the recovery has neither
error. Neither names appends after the end of all surviving logs.

## Cost

One call to each running node per dry run, and per `GET /v1/recovery` while partitions are read-only. A node that does not answer delays either by 3 s,
and the offsets are then reported as unknown. The fields need format version 3.

## Tests

`LostOffsetsScenarioTest.keepsHistoryWhoseReleaseIsOnlyInLogOfBackup` and the case `restores.destination_backup_before_move` failed before the fix.
`namesHistoryThatNoBackupHas`, `namesMovedHistoryOfLostHolder` and the case `restores.names_of_lost_offsets` check the names.
`restores.history_in_no_directory_copy` and `damaged_survivors.dry_run_with_damaged_block` are expected failures.
