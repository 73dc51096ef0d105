# New appends were dropped in favour of restored bytes

Found by a model-made test of the operator's tools.

## Symptom

Three running nodes were backed up with `tar` and restored with empty state directories. Of 2,000 new acknowledged appends, 1,500 were
unreadable on all replicas, and `status` reported no problem.

## Cause

The segments were copied later than the WAL, so they had appends that no restored log had. The store skips a write below a
segment's length, because a segment ID names one byte string. That is false once a restore has shortened the log.

## Fix

A start that cannot tell the age of its directory moves every byte that no manifest, handoff in the log or retained list names to
a file `segments/*.surplus`, before any replica runs (`RestoredSegments`). Entries of the log write their bytes again.

| Rejected, by reasoning | Why |
| --- | --- |
| Comparing overlapping bytes in each write | The node thread would have to read the disk |
| Shortening the segments at every start | It discards the copies of an interrupted catch-up, and deletes records that a backup has |
| Requiring `group recover` whenever a segment is longer | That is the normal state between two checkpoints |

## Cost

Such a start reads all open segments once. The surplus files take disk space until the operator deletes them: after the loss of only a
state directory, up to the appends since the last checkpoint, or what a running catch-up had copied.

## Test

`LiveBackupScenarioTest.storesNewAppendsIfSegmentsAreAheadOfLogs` could not read the new appends before the fix.
The case `restores.appends_after_restore` shows it on real processes.
