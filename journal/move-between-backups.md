# A move between two nodes' backups leaves its history in no backup

Open. Found by a model-made test of the procedures in the operations manual.

## Symptom

The nodes of group 2 were backed up, half of a topic's partitions moved there from group 1, and then the nodes of group 1 were backed up.
After a restore and recovery of all nodes, 1,000 of 2,000 records were missing, although they predated every backup. The start offsets of the moved
partitions equalled their end offsets. The recovery listed all partitions alike, and `status` then reported no problem.

## Cause

Inferred, not traced: the source's backups were taken after it had released the history, and the destination's before it had copied it.
No segment file of any backup had the records. The manual allowed backups of different ages, and compared only end offsets afterwards.

## Fix

None was attempted in the server. A recovery cannot return bytes that no backup has, but it should name the lost offsets.
[The manual](../docs/operations.md#restore-from-backups) now takes all backups between two operations, and compares start offsets too.

## Test

`restores.destination_backup_before_move` is an expected failure. Its control takes all backups after the move.
