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
| It answers only after its catch-up | Not built. After a power failure the other voters would wait for that answer, and the catch-up needs their leader. So it answers once it is verified, and passes on the highest committed entry that it has heard of, which covers a restore of the holder during the catch-up |
| A manual step after every power failure | Not built. Only that would cover a reboot of all voters from block-level snapshots |

## Suspicion and proof

New change times or a missing state directory also follow from `chown -R` or a move, so an operator can confirm such a disk. A marker that is ahead, a lost
acknowledgment or a peer's higher start counter proves a rollback. The proof is stored, and the confirmation is refused.

## Cost

A group or catalog with a majority of restored disks serves nothing until `group recover`. That includes a restore test of a whole cluster, which
used to start by itself, and its partitions then resume above a gap. `restores.test_appends_after_restore` and
`foreign_clusters.test_restore_test_on_same_machines` failed for that reason, and now run the recovery. A cluster whose current directories were all copied needs one
confirmation. Copies of 0.3 need `upgrade finish` before their recovery, which works without a quorum (`pending_upgrades.test_copies_of_previous_release_before_finish`).

## Result

`restores.test_offsets_after_restore_on_new_machines`, an expected failure in 0.3, holds without a change. So do `rollbacks.test_two_owners_in_isolation`,
`pending_upgrades.test_restore_at_upgrade` and `recovery_outages.test_restored_group_after_catalog_election`.

The new rules were expected to save 1,500 lines, and saved none. The product's files for rollbacks, merges and upgrades had 2,559 lines in 0.3, and now have about 3,000.
Stored merges must replay, release 0.3 must still read the run history, and the confirmation, its diagnosis, the start counter and the full stop are new.
