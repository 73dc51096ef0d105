# `group recover catalog` never exited

Found by a model-made test of the operator's tools.

## Symptom

Two nodes were restored with empty state directories, and the third had no backup. No group elected a leader, and
`group recover catalog` waited without end for "the groups" instead of naming the one to recover next.

## Cause

The command returns when the recovery ends or awaits a group. A group counted as awaited only if most of its voters were down or had
another directory. These voters were up, and waited for the third without a limit.

## Fix

A group that the recovery has not restarted is also awaited once it has had no leader for 10 s. The timeout only changes what is
reported, so it needs no evidence of the cause, and it also covers voters that are up without a replica.

The two backups still do not elect a leader by themselves. The missing one can have had later appends, which only a recovery may give up.

## Cost

None.

## Test

`RecoveryScenarioTest.namesGroupWhoseRestoredVotersWaitForLostOne` named no group before the fix.
The case `restores.missing_backup_on_new_machines` shows it on real processes.
