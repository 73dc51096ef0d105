# Segments that a recovery could not use were deleted

Found by reading, after a backup with a damaged manifest had led to an empty restart.

## Symptom

A group restarted empty because its nodes had no intact manifest, or were started only afterwards. Once it had three voters, those
nodes deleted the retained segments, which were the only copies.

## Cause

A complete group was taken as proof that it has all records. That is false for a recovered one.

## Fix

Before a node releases a set-aside replica, or drops its segments for a new learner, it compares the replica with the group's term history. If the
recovery gave up some of its entries, or restarted empty, the segments that no replica names are renamed to `segments/*.surplus` and logged.

Refusing the empty restart was rejected by reasoning: the group's partitions would stay down until the operator has moved the files.

## Cost

The files take disk space until the operator deletes them. Only the node's log names them, not the dry run or `status`.

## Test

`LiveBackupScenarioTest.setsAsideSegmentsOfBackupsThatEmptyRestartCannotUse` found no such file before the fix.
