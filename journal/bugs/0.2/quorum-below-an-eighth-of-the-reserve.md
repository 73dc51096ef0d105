# A quorum with less than an eighth of its reserve elected no leader

**Found by** a model-made review of [the fix for full quorums](full-quorum.md), and reproduced in the simulator and on real processes.

**Symptom.** The group served no reads and could not apply a shorter retention, although its voters could still write.

**Cause.** Below an eighth of the reserve a follower dropped every entry, to keep that space for the catalog, checkpoints and a start.

**Fix.** It now takes entries there too, but only after its group has committed nothing for a second. The leader of such a group refuses
appends, and a write without space waits. A start has its own part of the reserve.

**Cost.** Each commit of such a group can take a second, and its entries use space that a checkpoint can need.

**Still open.**

| Case | Why it stays |
| --- | --- |
| A voter can write nothing | It must store its vote and the new leader's first entry |
| A voter below half its reserve must copy segments | With the snapshot alone, it would count as a holder of records that it lacks. Nothing bounds the size of the copy |
| A start without the file `reserve` and without a free block | It must record the start before it votes, and only files with data are left to delete |

**Tests.** `DiskSpaceTest.quorumBelowAnEighthOfTheReserveElectsLeaderAndAppliesRetention`, whose six variants failed before, and the case
`full_disks.quorum_below_an_eighth_of_the_reserve`. `full_disks.start_without_reserve` is an expected failure.
