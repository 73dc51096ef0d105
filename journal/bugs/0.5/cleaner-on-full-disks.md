# Superseded and replaced records kept disks full

**Found** by a model-made test of release 0.4; the third fault by its reading of the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Updates of 10 keys filled all disks before a pass was due: 200 MB with 1 MB live. No pass and no append followed | Every step of a pass needed space beyond the reserve | With low space a pass ignores the dirty ratio, measures what each segment would keep, and replaces those that at least halve, with outputs of an eighth of the reserve in all. It does not finish, so an ordinary pass follows |
| A node that had lost its WAL was never rebuilt, if the cleaner had run meanwhile and its disk had no room for two copies | It kept every former segment of a partition that the leader still had | Once the leaders have shown that they continue its former logs, a full node releases each retained segment that none of them names |
| A full voter deleted segments that the cleaner had replaced, before it had their successors | They were treated like expired ones, although their records are live | It keeps them until half of its reserve is used |

**Options.** Writing an output first and discarding it if it is too large would spend the reserve on its copy in the WAL, at every attempt, so the pass measures first.
A pass that follows one which ran out of space is of the same kind, or a disk with less than one output above its reserve would alternate between full and free.

A voter that never deleted replaced segments would stay behind until an operator added space, and its group at two current copies. So below half of its reserve it still deletes them.
Their successors are then committed on a majority without it, and only the loss of that majority during the copy loses them.

**Wrong guess.** The first version of the case passed without any pass, because a checkpoint had freed enough WAL for one append. It now requires 100 MB of free space, and the latest values.

**A loss in the first version,** found by a model-made test of the fix. If the start offset passed a selected segment after its measurement, the empty output continued into the next selected one, and replaced the unselected segments between them:
110 live keys vanished. Every pass now ends instead of replacing a segment that it has not read. The leader checks that, so it holds before `upgrade finish` too. `low_space_deletions.deletion_during_pass` shows it.

**Cost.** A pass with low space reads the partition once more, and is repeated every 30 s while it frees nothing. With a heap below 1 GiB, an eighth of the reserve is less than a segment of 64 MiB, so a segment that keeps more than that stays; `status` then reports `compaction_stalled`.

**Tests.** The cases of `cleaner_full_disks`, and in `CompactionScenarioTest`: `fullDisksAreCleanedWhateverTheDirtyRatio`, `passThatFreesNoSpaceOnFullDisksIsReportedUntilItFinishes`, `rebuiltNodeDeletesReplacedSegmentsToMakeRoom`
and `fullVoterKeepsReplacedSegmentsWhileItsReserveHasRoom`.

**Segments without a live record.** In a model-made test, three of them preceded one that kept 30 MB, and the pass freed nothing. They shared that segment's output, and `LowSpaceSelection` dropped them all when it exceeded an eighth of the reserve.
The last of them now keeps its first batch as it is, which gives the run an output of its own. That cleans less than an ordinary pass, which follows, so it needs no new rule for tombstones. An empty output would have needed a new step in the log.
`low_space_live_tails` shows it, and checks the latest values.

**Space that came two minutes late.** The first replacement ended the full state, and with it the frequent checkpoints, so the other replaced segments stayed until the next regular one. The case of full disks had been given 180 s more for that.
Checkpoints now stay frequent for one interval after a disk was full, and the case has its single bound again.
