# A majority of restored disks stops

## Problem

In 0.3, replicas of unknown age answered each other's state requests, so a restored majority elected a leader. It then assigned offsets a
second time, and a restored catalog reissued IDs and ownership epochs. A merge with version vectors repaired some of that afterwards, and each repair left a
remainder.

## Options

| Option | Result |
| --- | --- |
| Repair after the fact, as 0.3 did | Six listed ways to lose data or revive a user remained |
| A replica of unknown age verifies no other one, as in Viewstamped Replication | Chosen. One old disk still catches up by itself |
| A manual step after every power failure | Not built. Only that would cover a reboot of all voters from block-level snapshots |

## Cost

A group or catalog with a majority of restored disks serves nothing until `group recover`. That includes a restore test of a whole cluster, which
used to start by itself, and its partitions then resume above a gap. `restores.test_appends_after_restore` and
`foreign_clusters.test_restore_test_on_same_machines` failed for that reason, and now run the recovery.

## Result

`restores.test_offsets_after_restore_on_new_machines`, an expected failure in 0.3, holds without a change.
