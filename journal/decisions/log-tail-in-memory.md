# The Raft log is read from memory only

**Problem.** A follower that falls behind needs old entries. With one WAL for all groups, reading them back needs an
index per group, random reads on the disk that carries the fsyncs, and a rule for how long a slow follower may pin files.

**Options.**

1. Index the WAL and serve old entries from it.
2. Keep a bounded tail in memory. Beyond it, copy the missing segment ranges and install a snapshot.

**Choice: 2,** by reasoning, not by measurement. The second path has to exist anyway for learners, and it is
incremental: a voter that missed a minute copies a minute of data, in large sequential chunks, from the other
*follower*, under the pacer. The WAL is then write-only until recovery, and no follower can pin it.

**What it costs.** The snapshot carries the producer state, 64 bytes per producer and partition, so a follower that is
just past the tail pays for all of it. The tail is an eighth of the heap, at most 256 MiB: about 45 s of a group that
takes 10,000 appends/s. A learner's final round has to fit in it, which is why `CatchUp` takes the snapshot only when
a round has less than a quarter of that left to copy.

A replica is frozen between accepting a snapshot and making its manifest durable. The alternative, letting it run,
leaves WAL records from before and after the snapshot that recovery has to reconcile with either manifest. The replica
is lagging anyway, so the freeze costs the group nothing.

**A snapshot that outlasts the tail.** In seeds 597764, 540102 and 556373 on 027108c, a learner installed one snapshot after
another, and each was already behind the leader's log. The rule above had two mistakes. It ignored the time for the snapshot
itself, and a replica has only its share of the tail. In 597764 the snapshot had 1.6 MB and took about 0.7 s, the group appended
185 KB/s, and the node's replicas shared 128 KiB.

`LogTailBudget` now extends the tail of a leader from the capture until the receiver has caught up: by the snapshot's size, and
by half of the node's limit, which the extended groups share. A receiver that copies faster than the group appends misses less than
that. The three seeds passed when only this extension was switched on, after their recovery. `CatchUpScenarioTest` needed two
snapshots before it, and needs one. Rejected, by reasoning: no bound, because a stalled learner would exhaust the heap;
delaying appends, because a learner's disk would then stall writes; and incremental snapshots, which need a second format.

The first guess was the pacer, but it allowed 2.3 MB/s. The trace did show that a download which had waited for a sync stayed idle
until the next probe, about 15 of every 20 ms. It now continues at once. That gain was not measured by itself.

**Deletions during a round.** In seed 1290878 on be4af24, a recovered group did not regain its third voter in time. Three consecutive
rounds of its learner ended with the progress timeout of 10 s and at most 2 KB remaining, while the workload deleted topics and
moved partitions. The appends during a timeout made the next round long enough for another deletion, so the backlog stayed above
3.5 MB. After 64 s the workload retired the learner's node, and another learner started with 30 MB.

The timeout is now 1 s if only segments remain that a source lacks and no source has delivered. With only this rule enabled, from
that learner on, it installed its snapshot after 37 s and the group regained its voters. `CatchUpScenarioTest` measured 10.2 and
10.4 s before the change, and requires less than 4 s. Rejected, by reasoning: no timeout, because a segment that all sources have
lost would cause a busy loop of captures; and 1 s for every stall, because a slow link would then discard snapshots.
