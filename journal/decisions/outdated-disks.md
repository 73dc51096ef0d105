# Outdated disks

## The problem

A starting replica asks the other voters for their positions. In bc162b8 it waited for them without a limit if its
marker was missing, and for 300 ms otherwise. That choice was one boolean per node, mostly in memory, and a model-made
review lost acknowledged appends in three ways. The values are the expected and the actual end offset of the first failing seed.

| Fault | Test | Before the fix |
| --- | --- | --- |
| A backup predates the group. Without replicas the node confirms its marker, the voter is created again, and votes after a restart | `RestoredDiskTest#recreatedInitialVoterDoesNotVoteAfterSecondRestart` | 26, 8. Real processes: 200, 100; now 200 |
| A regressed replica restarts and votes | `#detectedRegressionSurvivesRestart` | 14, 8 |
| A power loss rolls back one disk and its marker, and the other holder starts 3 s late | `#diskThatLosesSyncedWritesInPowerLossLosesNoAppendIfLeaderStartsLate` | 14, 8 |
| Found while fixing these: WAL sequence numbers repeat after a restore, so a second backup with a longer WAL passes the marker | `#newerBackupDoesNotMatchMarkerOfOlderBackup` | 1,889, 1,883 |
| All data directories are restored behind their markers | `RestoredClusterTest#recoversBackupsThatAreBehindTheirMarkers` | "No running node has a copy of the catalog" |
| The other nodes delete their old segments while the recovered group has one voter | `#keepsOtherCopiesWhileRecoveredGroupHasOneVoter` | No segment file left, with only that condition removed |

## What is stored

`replicas/verification` lists the replicas that **have** caught up. A flag in each manifest was rejected, because the
dangerous replica is the one that the backup lacks. That includes a learner, whose delayed `CreateReplica` can arrive
after its promotion. To keep a restore from affecting all future groups, the node asks the catalog once for the next group
ID. One regressed replica puts all replicas of its node in doubt, since they share the disk.

bc162b8 reads only the marker's flag. So at format version 1 that flag stays unset until all local replicas have caught
up, and a restart before then verifies them all again.

## A synced marker, or a wait after a reboot

Both were built, and both pass the first four tests above. The rejected one is the commit "Sync the marker before each
acknowledgment". `WalBenchmark`, 4 s per run, alternating, both directories on one virtual ext4 disk, load average 20 to 23 on 32 cores:

| Records/s | Design | p50, µs | p99, µs | Commits/s |
| --- | --- | --- | --- | --- |
| 1,000 | Mapped marker, reboot timeout | 537, 721, 648 | 1,167, 5,579, 3,128 | 998, 915, 946 |
| 1,000 | Synced marker | 952, 1,053, 903 | 7,655, 6,606, 2,870 | 911, 751, 977 |
| 20,000 | Mapped marker, reboot timeout | 468, 470, 471 | 1,458, 1,960, 3,025 | 3,892, 3,930, 3,847 |
| 20,000 | Synced marker | 912, 863, 675 | 3,942, 2,794, 7,152 | 1,844, 1,953, 2,291 |

The second fsync makes the median commit 1.4 to 1.9 times as slow; the p99 is noisy at this load. It also protects
nothing if both directories are on one disk, which is the default, or in one snapshot. Running the two fsyncs in parallel
was not built: it has the same gap, and every commit would wait for the slower disk.

The wait costs appends nothing. Its cost is availability:

| Event | Outage after the start |
| --- | --- |
| Process crashes, and the third voter is down | Under 2 s, as before: the page cache keeps the marker exact |
| Reboots, and all voters return | Until the last one starts. Before: until the second one starts |
| Reboots, and the third voter returns with an empty disk | Under 2 s: its node reports the loss |
| A reboot, and the third voter stays silent | 5 minutes instead of 300 ms |

Five minutes is a choice, not a measurement: servers differ by minutes in their boot times. An unlimited wait would turn
a power failure with one dead machine into a manual recovery. A clean shutdown does not skip the wait, although that was
the first plan: snapshots are commonly taken of a stopped machine, and would then be trusted.

## A way back from set-aside replicas

Reviving the old directory ID would let replicas vote that are known to have lost writes. Instead `group recover` treats
a `.lost` manifest with its renamed WAL as one more survivor, so the new generation and the reconciliation of ownership
apply. The node replays that WAL at its start, because the survey would take an answer after 600 ms for "no copy" and
recover the group empty. With three real processes whose manifests bc162b8 had renamed, all 100 records of the backups
came back. A set-aside replica with a truncated open segment is not offered.

## The simulator

A loss now needs only the repair of the previous one; in 120 seeds, 47 began while a voter was down or lagging. The fault
that had been narrowed to a synced or erased marker is restored. The simulated reboot timeout is 50 s, above the fault phase.

| Defect | Failing seeds of 100, rollback tied to other faults | With its own timer in a third of the runs |
| --- | --- | --- |
| `forget-missing-marker` | 4 | 8 |
| `forget-regression` | 4 | 4 |
| `trust-marker-after-reboot` | 5 | 7 |

Other faults and workloads were added between the two columns.

## Wrong guesses, found by random seeds

- **"Waiting for a lost voter cannot help."** A snapshot named two voters that had both been rebuilt since. Their nodes
  reported them lost, so it voted, although a successor had the entries (14, 8 in
  `#snapshotWhoseOtherVotersWereRebuiltSinceDoesNotVote`). The report now counts only for a minority, and only from a node
  that the topology still lists in the group.
- **"A regressed replica that restarts can simply catch up."** It did, and the controller still deleted it for the repair
  that it had begun, just as another disk was lost. The group stayed without a majority
  (`#regressedVoterThatHasCaughtUpSinceIsNotDeleted`). The controller now abandons that repair.
  The deletion also names the leader's term, so a delayed one is refused.
- **"The voters of the latest known configuration are enough to ask."** One voter had missed a replacement, a second was
  restored to before it, and the third had been removed. After the reboot timeout the two elected a leader, although the
  new voter was running (`StartupTest#rebootedMajorityOfOutdatedConfigurationHearsFromPromotedVoter`). A starting replica
  now also asks every member that requests its vote or position.
- **A checker error.** `CommitNeedsMajorities` read the log of a follower that had acknowledged index 938, was rolled back to
  906, and ran again 8 ms later, when the leader committed. For a damaged disk it now also counts the acknowledgment that was sent.
- **"A repair proves that its voter has failed."** A delayed report of an erased directory registered that directory again,
  which began the repair of an intact voter. The next report made the controller delete it, in 8 failed seeds.
  The leader must now report the voter as regressed.
- **"Then a delayed report is harmless."** That fix had left the wrong registration. A group that was created during it got a
  voter in the erased directory, and lost its majority with one further disk. Process IDs and directory IDs are random, so reports
  have no order. The controller now calls the node before a report brings it up or replaces its process, at an endpoint that
  bc162b8 has too. A list of former directories was rejected: a backup can bring one back, and a dead node would still count as up.
  Three tests of `DelayedReportTest` failed in 8 of 8 seeds before. The fourth does if a late answer can displace a later process.
- **"An initial voter with a replacement need not be created."** A restored voter waited for its answer, and the
  replacement for a leader. It is now created while the group has no leader.
- **"Each replica has its own reboot timeout."** A replica that the catalog created after its own timeout waited for the same
  dead node again. Counting from the start of the process was rejected, since a voter that has only just become silent would
  get no wait. The replicas of a node now share the time for which another node has answered no query.
- **"The regression of a replica of unknown age reveals nothing new."** Both directories were restored from a backup that was
  taken during the repair of an earlier restore. The node ignored the regression of its unverified replica, and a verified one
  helped to overwrite committed entries (`RepeatedRestoreTest`). Every regression now suspends all replicas of the node.
- **A harness error.** The next loss could begin while a restored node had no group ID limit yet. That node must treat even a
  new group as of unknown age, so the group had two losses at once, and correctly elected no leader. The repair of a loss now
  includes that limit.
- **"Format version 1 must keep the deletion without a term."** Replayed, it deleted a voter that had caught up, also after
  `upgrade finish`. With the next lost disk the group had no majority, in three of about 200,000 seeds
  (`InPlaceRepairTest#replayedDeletionKeepsVoterThatHasCaughtUp`). A new endpoint needs no format version, so the controller now always
  calls the one with a term, and at version 1 the old one too. A node refuses the old request if the topology lists it as a
  voter, unless its replica is of unknown age. Calling the old endpoint only after a timeout was rejected, since lost messages
  cause timeouts too. A node of bc162b8 still obeys a replayed request.
- **"A voter that its running node does not report is lost."** The creation of an initial voter was only delayed. Its successor
  took the node's one slot for the group, so the group had two voters until the promotion, and then lost one
  (`InPlaceRepairTest#initialVoterWhoseCreationWasDelayedVotesAfterLossOfLeader`). The successor is now created only after
  the node has refused the initial voter.
