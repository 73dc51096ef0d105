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
