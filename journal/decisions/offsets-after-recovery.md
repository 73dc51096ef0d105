# A recovery never reuses an offset

## Problem

`group recover` fenced replicas, but neither offsets nor producers. Model-made tests on real processes showed four effects.

- Consumer groups of librdkafka and kafka-python had committed offset 200. A recovery kept 100 records, 150 new ones took offsets 100 to 249, and the groups skipped 100 of them.
- The survivor's uncommitted append was served at the offset of another, acknowledged one.
- A lost majority that still ran acknowledged the same offsets as the recovered group.
- A partition that was rebuilt from held copies had no producer state, so a retry was stored twice.

## The resume offset

A partition continues at `max(n * 10^12, known end + 5 * 10^11)`, where n is the fence epoch divided by 10,000. Only this rule was built.

| Option | Why not |
| --- | --- |
| The known end plus a margin | A survivor that missed an earlier recovery chooses the same offset again, and an empty restart knows no end |
| The group's generation times a stride | Partitions move between groups of different generations |
| The fence epoch times 2^22 | Never exceeds 2^53, but leaves only 4.2 * 10^10 offsets per recovery |
| A new counter in the catalog | A recovered catalog can have lost it. The fence epoch already has margins for that |

The skip happens before the group serves reads, and not at `partition resume`. Otherwise a consumer beyond the surviving end would be out of range while the partition is
read-only, and would reset. For the same reason a rebuilt partition keeps its last known start offset.

Offsets stay below 2^53 until n is 9,007. A recovery of a group adds 1 to n, and one of the catalog about 1,000. Beyond that they stay unique, but JavaScript numbers round them.

That rule alone failed for a partition that is ahead of n * 10^12: an empty restart knows no end, and went back below it. One partition gets there after 58 days at 100,000 records/s,
and at once if it is restored from a recovered cluster. Leaders therefore report their highest end offset, and the catalog raises the fence epoch of its next recovery when
that is less than 5 * 10^11 below the resume offset. A restore does so in the entry that publishes its topics. A stored end offset per partition was rejected, because the catalog would have
to record each one repeatedly. The raised epoch is lost only if no replica of the catalog survives either; that recovery resumes above 10^15.

## The survivor's last entries

The survivor's disk is the same whether the lost voters committed an entry or replaced it. An append keeps its offset only if the survivor's commit index, the last
leader's report to the catalog, or a stored segment shows that it committed. The others follow the gap, so an acknowledged append can get a second offset, and a consumer can see it twice.

If the partition has meanwhile moved on, those appends have no position in the log. Their segment files are set aside. Appending them at the later owner was rejected, because it
would break the order of their producers.

## Reads

A gap stores nothing. It was answered with empty batches, of at most 2^31 offsets each: 466 responses per 10^12 offsets, and librdkafka doubles its fetch size after each.
A fetch in a gap now returns the next real batches. A gap at the end of the log gets one empty batch at its last offset, after the fetch's wait, so that readers reach the end offset.

We had assumed that every client accepts that one batch. Six of seven consumers did. kafka-python 2.0.2 exited with an `IndexError` and missed 150 of 150 records, so
Fetch version 4 gets no batch, and that client waits in the gap.

OffsetForLeaderEpoch first returned the end of the gap. That would have removed the Java consumer's `LogTruncationException`, its only notice that it has read lost records, so it returns the start.

The end offset minus the committed offset includes the gap until a consumer has passed it. Clients compute that lag themselves.

## Producer state

The leader reads a rebuilt partition once, and commits the last five batches of each producer. `partition resume` waits for that. The alternative was the search for dropped
producers, with all producers marked as dropped. It needs no new command, but each new producer would wait for a read of the whole history until retention has deleted it.

A producer's row has 40 bits of each offset, which two recoveries exceed. The partition now chooses the highest offset with those bits that is in a segment, instead of widening every row.

## A lost majority that still runs

It acknowledges other offsets than the recovered group, and its records end in `diverged/`. [No server can tell it from a majority whose peers are down](../bugs/0.2/limits-of-recoveries.md), so a request must
name the lost nodes, or the ID of a plan that lists them. Kafka's unclean election differs: a leader must ask the controller before it drops a follower from the in-sync set, so a cut-off leader
soon stops acknowledging, and so does a healthy one with a failed follower while the controller is down. This was not run. `recoveries.unreachable_majority` stays an expected failure, and checks that no offset is acknowledged twice.

The lost nodes are now in the catalog's log, and a report of such a node revokes that by a second command. A revocation that an election interrupts is repeated only if the node still runs.

## Cost in availability

- A recovery needs format version 4. One that release 0.3 has begun waits for `upgrade finish`.
- `partition resume` waits for one read of each partition that has remote history in a recovered group, or that was rebuilt.
- `group recover` waits until a quorum has the history that was salvaged from one voter. It does not wait if a voter is silent and no other one has everything, because the only copy can be lost.

## Salvaged history

"Name and replicate the lost nodes of a recovery, and resume after salvaged history is copied" made `partition resume` wait for the copies. In
`RecoveredHistoryScenarioTest.prefersLongerReplayToCopiedPrefixOnlyIfTheyAgree` the resume then did not finish, and the wait was removed. That scenario drops all segment
chunks until after the resume, so the wait was correct, but in the wrong step: appends do not depend on old history, and a partition that lost nothing is not resumed at all.
The command that reports the end of the recovery now waits instead, and the copies have the priority of a repair.

## The order of refusals

A request that omits a lost node is told to name it. That check came first, so it advised naming the only survivor after 3 s of silence. It now follows the checks for silent nodes.
