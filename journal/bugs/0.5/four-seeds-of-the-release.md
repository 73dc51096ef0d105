# Four of 20,000 seeds fail on the release (open)

**Found by** the seeds 9,000,000 to 9,019,999 on f8764905, at their first run. No fix was tried, because no time was left to test one. Only the first was traced in the code; the others were read from their logs.

| Seed | Failure | What happens |
| --- | --- | --- |
| 9012597 | An append is acknowledged at offset 1,685, after one above 10^12 | Two of three voters are lost, and their group is recovered. All other nodes then lose power, and the two return. The simulated operator confirms their disks before they learn of the recovery, and they elect a leader. That is the [lost majority that still runs](lost-node-without-proof.md), which loses the append. Seed 7000710 had shown it on 7544ecaf |
| 9016698 | A recovery does not end | Three nodes are rolled back together. One group is recovered. A second one has a voter that waits for node 11, whose restored disk predates its replica, and the simulated operator neither confirms nor recovers it. Whether `status` names that group was not checked |
| 9011215 | Two operations do not end | The catalog has been reduced to one voter, which loses power while the operation runs. It waits for `node confirm-disk`, as documented. Why the simulated operator does not confirm it is not known: it may distrust that disk, or not see the wait |
| 9000723 | An append takes over 2 s without a fault | A dropped producer needs a search of 2,167 segments, which two moves and a new leader restart |

None of the 20,000 showed slow compaction, which had failed 6 of the previous 10,000, or a recovery that omits a surviving append.

**Tests.** Only the seeds, which replay on those sources.
