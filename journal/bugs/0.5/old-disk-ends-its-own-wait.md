# A disk that can be old ended its own wait

**Found by** model-made tests of release 0.4 on real processes. Each lost acknowledged appends after the rollback of a minority.

| Trigger | Result in 0.4 | Evidence that ended the wait |
| --- | --- | --- |
| Two of five voters reboot from snapshots, and the third holder of the appends starts last | 100 of 100 lost, without a report | Three answers of four, one of them from the other snapshot |
| One of three voters reboots from a snapshot from factor 1, or from when it was the survivor of a recovery | It led alone, and up to 1,231 appends were lost | Its own configuration had no other voter |
| One of three reboots from a snapshot, beside a replaced voter with its old disk and a retired one that was erased | The former membership served | The erased node was excused, by a topology as old as the snapshot |

**Cause.** The manual said that a rebooted replica waits for all other voters. `StartupGuard` did so only with three, and each shortcut relied on the disk in doubt.

**Fix.** A voter whose disk is not current votes only after every other voter of the latest configuration that it has stored or heard has answered, and at least one.
Each commit, also the one that ended a configuration, is on a majority of that configuration. Unless all of it was rolled back, one member either answers and names the next
configuration, or has lost its replica and stays silent. `LostVoterDetector`, the excused voters and the fence of a silent leader are deleted.

The rule alone would have blocked two repairs:

- A replica that is created on a node after its reboot is unverified too. As a learner it would have waited for the dead voter that it replaces. A learner now follows once a quorum of
  *verified* voters shows no promotion of it. That needs the flag `StateResponse.unverified` of format version 5. Until then every answer counts for a learner, as in 0.4.
- Two restored copies among five voters would have waited for each other, since each was silent until it was verified. One now answers once a quorum of others has answered it.

**Options.**

| Option | Result |
| --- | --- |
| Count the answers of verified replicas towards a majority, for voters too | Not built. It would serve beside a dead fifth voter, but a silent candidate can hold a lost vote, and the fence for a silent leader would have stayed |
| An only voter asks the nodes of its stored topology, or waits one timeout | Not built. Both fail open in a network partition, and the snapshot can predate all other nodes |
| Ask the learners before excusing an empty voter | Not built. A stale learner knows nothing of its successor, which reopens the third row |
| A learner accepts the answers of all voters, as a voter does | Built first. The exhaustive test failed in 2 of 35 histories: a restored only voter verified its restored learner, which had been promoted since |

**The stored setting.** `auto_confirm_reboots` was read from the disk in doubt, so a snapshot from before it was turned off counted as current. The node now applies its stored value
only if a quorum of the replica's voters answers, and none has it off (`RebootSettingCheck`), or when the catalog sends it. Beside a dead voter that takes up to 0.6 s. An only voter has
nobody to ask: its snapshot has the same bytes as its disk after a reboot with the setting still on. So such snapshots must be deleted when the setting is turned off.

**Two regressions.** A model-made test of the fix found that `init` at factor 1 waited if the empty node had rebooted before. A process that has voted for that init now counts as current
(`reboots.init_of_only_voter_after_reboot`). And the setting failed beside voters of release 0.4, which cannot tell their value. They now count as having it on (`.automatic_confirmation_beside_previous_release`).

**Cost.** One `node confirm-disk`, which `status --problems` names with its reason, after a reboot

- of an only voter: at factor 1, or after a recovery until the group has grown. `flotilla local` confirms reboots itself, because its nodes share one disk.
- beside a voter that has started empty. In 0.4 that ended the wait, except during a replacement, where the report then named no cause. Now it never does.
- beside a dead voter of five. The group serves meanwhile if three others do.

A dead voter and a reboot of another one of three still stop the group: that state equals one in which the dead voter has the only copy. The append path is unchanged, and a start
sends the same messages. Neither was timed.

**What remains.** Restored and stale disks that make up a whole earlier configuration look like its power failure. The failure model now says "a minority of each membership since the snapshot".

**Tests.** `OldDiskCombinationTest` takes 1 to 5 voters through two changes of membership, and starts about 92,000 permitted combinations of restored, stale and absent disks, in 47 s on 4 CPUs.
`earlier_memberships.*`, `block_snapshots.two_snapshots_among_five_voters`, `reboots.reboot_of_only_voter`, `.reboot_beside_dead_fifth_voter` and `.lost_disk_during_replacement` run on real processes.
`block_snapshots.snapshot_from_before_setting_was_turned_off`, `StartupTest.copyOfFormerOnlyVoterIsNotVerifiedByRemovedVoter`, `DiskEvidenceTest.snapshotFromBeforeSettingWasTurnedOffDoesNotVote` and `LocalRebootIT` cover the rest.
The simulator now uses the factors 1 to 5, rolls back two of five voters, and starts retired machines, erased or stale.
