# The long tail of simulated faults

## Problem

The simulator gained rebuilt batches, old backups, damaged files, clock jumps, consumer groups, recoveries and upgrades.
Each change passed about 100 seeds before it was merged, and we took that as a sign that few faults were left. That was
wrong: most of the later faults occur in one seed of 10,000 or fewer.

| Commit | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| d4ec08e | | 9,600 | 57 |
| bf088e5 | | 16,000 | 93 |
| 44f8ec8 | 300,000 | 102,400 | 49 |
| 2f8f0e7 | 500,000 | 102,400 | 14 |
| 78a7179 | 1,000,000 | 102,400 | 1 |
| be4af24 | 1,200,000 | 102,400 | 6 |
| a12380d | 1,500,000 | 102,400 | 2 |
| d5531ce | 1,500,000 | 102,400 | 0 |

The last row repeats the range before it, after two narrow fixes, so it is no independent sample. Both seeds still reach the state
in which they had failed.

A sweep of 102,400 seeds costs about 45 core-hours. With 30 threads, half of the time went to garbage collection, because
each simulated backup copied a whole disk. Shared sectors cut the pauses of 100 seeds from 12 s to 3.5 s, with identical counters.

## Causes

All 23 failures from 2f8f0e7 on were faults of the product. Each cause has a directed test, and the entry of its area has the options.

| Seeds | After a recovery | Cause |
| --- | --- | --- |
| 518867, 591355 | Yes | **Loss.** A suspended group applied retention to a partition that it no longer owned |
| 540229, 562712, 581544 | Yes | **Loss.** A replacement removed the only voter with a salvaged segment |
| 540102, 556373, 597764 | Yes | A snapshot's transfer outlasted the leader's log tail, again and again |
| 527388 | No | A learner's uncommitted entry blocked every election |
| 566708, 586604 | One | A replayed deletion of format version 1 hit a voter that had caught up |
| 601097 | No | The repair of a voter that had never been created blocked its creation |
| 595178 | No | A delayed report registered an erased directory again |
| 584155 | No | Manifests exceeded the disk reserve |
| 1036953 | Yes | An empty group was restarted on a node that had just been lost |
| 1209836 | No | **Loss inside the failure model.** After a second restore of one node, a detected rollback was ignored |
| 1224321, 1285586 | | Ages stood still after a long pause, so deletion was late |
| 1273220 | | A duplicate of a refused request started the operation |
| 1258625 | Yes | **Wrong records.** A diverged replay continued a whole committed segment |
| 1290878 | Yes | Each round of a catch-up waited 10 s for a deleted segment |
| 1582632 | Yes | A gap in the offsets topic left a consumer group with members but no header |
| 1525041 | | A queued move named a group that was then recreated under another ID |

## Wrong guesses

- We expected some of the first 14 failures to be mistakes of the checkers. None was.
- One failure in 102,400 seeds looked like the end. The next range had six, among them the most serious one, whose cause was
  already in the code of the previous range. A new range should still be expected to find a few faults.
- Since most failures followed a recovery, a variant with a recovery in every run seemed a cheap way to find the rest. Its 7,500
  seeds found none.
- Reading the code next to each cause found about as many faults as the seeds, several of them losses: see
  [diverged-replicas](../decisions/diverged-replicas.md), [group-recovery](../decisions/group-recovery.md) and [formats](../decisions/formats.md). Only 1.4% of the
  seeds recover the catalog, and none rolls back a majority.

## Release 0.4

27,738 seeds between 401,000 and 432,099 ran once each, in batches on the latest commit, and 5 failed. Those from 411,500 on ran after the last feature, and those from 422,000 on ran on the final code.
The batches from 426,500 and 428,000 were interrupted after 485 and 1,753 seeds.
A batch from 400,000 was interrupted without a failure, and is not counted.

| Seeds | State | Cause |
| --- | --- | --- |
| 100464, 202430 | Simulator corrected | [The operator never confirmed a node after a flipped bit](../bugs/0.4/released-history-on-an-outdated-replica.md#two-seeds-that-made-no-progress) |
| 402571 | Fixed | [A negative append rate stopped a node](../bugs/0.4/negative-append-rate.md) |
| 404143 | Check corrected | Two batches without a producer ID had different records and the same CRC, which the checkers took for a duplicate. `BatchId` now has their last 8 bytes too |
| 405909, 411277 | Open | An append took over 2 s without faults. The workload had dropped all expired producers, so the first batch of a producer with a lower ID needed a search of the whole log. A move ended that search after 0.9 s, and the next leader began it again |
| 429223 | Open | Compaction had not caught up when the time without faults ended. The cleaner was still advancing, by about 25 offsets in each pass of 0.65 s. The likely cause is the small key map of the simulated tuning, which was not confirmed |

## Release 0.3

| Commit | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| 7847dc4 | 9,400,000 | 16,000 | 8 |
| 0ffae82 | 9,420,000 | 4,000 | 1 |
| 0d8f14b | 9,500,000 | 30,000 | 5 |
| 6e7a54a | 9,600,000 | 30,000 | 2 |

| Seeds | State | Cause |
| --- | --- | --- |
| 9401694 | Fixed | [A heartbeat succeeded before a pending removal](../bugs/0.2/heartbeat-before-pending-removal.md) |
| 9401702 | Fixed | [An export deleted an open segment of another manifest](../bugs/0.2/export-of-shared-segment.md) |
| 9403513, 9414740 | Fixed | [A backup's manifest preceded a snapshot](../bugs/0.2/manifest-older-than-snapshot.md) |
| 9415111 | Fixed | [A recovered group gained a fourth voter](../bugs/0.2/fourth-voter.md) |
| 9404912 | Open | [A retirement ended at format version 1](../bugs/0.2/retirement-at-first-format-version.md) |
| 9415270, 9513563, 9517162, 9520316, 9627157 | Open | [A new leader of the catalog forgot an accepted loss](../bugs/0.2/accepted-loss-after-election.md) |
| 9412105, 9504648, 9511711 | Open | A resize was refused below format version 3, where requests between nodes have no fence. Its duplicate started it under a new leader |
| 9626387 | Open | [A backup mixed both sides of a rollback](../bugs/0.2/backup-across-a-rollback.md) |
| 9423656 | Check corrected | A queued move failed as documented, because its destination had lost its majority. `OperationRun` accepts that reason only if it names two nodes of the injected loss |

Only the first seed of each row was traced. The others have the same failure after the same events.
