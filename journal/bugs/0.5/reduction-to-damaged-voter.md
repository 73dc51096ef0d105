# A reduction of the replication factor deleted the last intact copy

**Found by** a model-made test of release 0.4. One bit had flipped in a segment of one of three voters, and nothing had read it. `resize --replication-factor 1` kept that voter,
and ended in 0.1 s. None of the 100 acknowledged records was readable afterwards.

**Cause.** The controller took a voter without *known* damage for intact. A learner verifies its copy before a promotion deletes another one, but a removal had no such step.

**Fix.** If fewer than three voters remain, the leader removes one only after each of the others has scanned its segments, and repaired them from the voters that are still there
(`RemainingCopyCheck`). The scan is bound to the configuration index, and starts anew after a minute without a request, so an earlier one proves nothing. The operation shows the remaining bytes as its `blocked_reason`.

**Options.** The learners' check counts all that the running process has written as verified, so it would have missed this bit. A node of release 0.4 would have answered with that weaker
check, so the scan has its own endpoint. Three remaining voters need no scan, because a minority of the former ones cannot have all their copies.

**Cost.** Each remaining voter reads its data once per removal, at half of its disk's time, so twice from 3 to 1.
`resize --replication-factor 1 --wait` took 2.1 s with 1 MB, 9.7 s with 300 MB, and 33 s with 400 further partitions under 3,000 appends/s, in one run each, with all processes on 4 shared CPUs.

**What the first fix missed.** A model-made test of it found two more losses. A corrupt manifest of the remaining voter stayed until its next checkpoint, up to 2 minutes later, so the scan now includes a checkpoint.
And a leader that runs release 0.4 removed the voter without any scan, so the controller now waits for `upgrade finish`.

**The WAL.** The checkpoint made only the group's own records needless. A damaged record that another group still needed voided all replicas of the node at its next start, among them an only voter. A model-made case so lost the catalog.
The scan now waits for a round of checkpoints of all the node's replicas, after which no restart reads an earlier record. Scanning the WAL would have found the damage without repairing it. Concurrent scans share a round.
The first three versions of the case passed without the fix, because with few groups each one scans that node in its first removal.

**Tests.** `replication_factors.reduction_to_corrupt_*`.
