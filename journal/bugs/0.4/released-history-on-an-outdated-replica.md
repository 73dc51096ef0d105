# A recovery deleted the last copy of released history

**Found by** seed 202135 of the simulator, on "Publish the figures of the secure season": "Recovery loses a surviving append".

**Course.** A partition moved from group 1 to group 5, which adopted its history, and group 1 released it. Three nodes were then restored from backups that
predated the move: all voters of group 5, and two of group 1. The recovery of group 1 continued from its third voter, whose log was the latest and had the release.
The two outdated replicas had the only copies, and were deleted 0.3 s later. Their check for gaps passed, because no group owned the partition yet.
The recovery of group 5 then restored the partition without history.

**Wrong guess.** That a move which overtook a stopped operation had caused it. That move was only planned nearby.

| Option | Result |
| --- | --- |
| Keep a replaced replica until an owner of each of its partitions has answered, and export it then | Not built. The records would be in `diverged/`, and not in the log |
| Continue from the outdated replica | It would lose the later appends of the group's other partitions |
| The survivor copies what the other replicas have and it has released, and holds it again | Chosen. The reconciliation already assembles a history from held copies, and drops the redundant ones |

`ReplicaComparison` takes only applied state, from replicas whose last entry is in the survivor's history. It skips a partition that another group serves,
so a replica that has been away during a large move does not delay an ordinary recovery. The seed passes with it, and so does
`LostOffsetsScenarioTest.keepsReleasedHistoryThatOnlyOlderBackupOfSourceHas`.

**Cost.** One more call to all nodes in each round of a recovery, which waits 2 s for a node that is down. The dry run named those offsets as lost, until it [ran the same search](wrong-reports-around-recoveries.md).

## Two seeds that made no progress

Seeds 100464 and 202430 of the same commit were no faults of the product. In both, a rebooted voter waited for another one that had lost its replica, and its log named
`flotilla node confirm-disk`, as the manual says. The simulated operator never confirms a node that may have lost writes earlier in the run, and that mark had not been cleared.
Both had had a flipped bit, after which `LossGate` forbade further losses and also stopped observing repairs.

A temporary change that confirmed those nodes after 120 s let both seeds pass, but it could have confirmed a disk that lacks writes. Now the mark ends when the node has
started since the flip, all disks are verified and all groups are fully replicated, and a recovery phase begins only then (`DiskOperatorTest`).
On that commit with this change, 100464 passes through the same restored majority. 202430 passes too, but takes another course before its recovery.
