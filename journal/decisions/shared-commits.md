# Appends, reads and groups share a commit

**Problem.** [Pacing](paced-event-loops.md) left about 200 µs of server CPU per append, and over half of it is a cost per commit: about 30 wake-ups on three nodes.
[The profile](../experiments/cost-per-commit.md) and the code showed three kinds of work that could share a commit and did not.

**Read rounds.** A follower answered a frame with entries and a new ReadIndex round twice: at once for the round, and after its fsync. Now the acknowledgment answers both,
if a write that began in the last 5 ms is durable. A lone read, a read beside a lone append and a read on a slow disk are still answered at once. The first prototype always waited for the disk.
A confirmed read also waits until the entries that were committed with it are applied, so a tail reader gets them in this response instead of the next. Its poll runs after the responses to those appends have been passed on.

**Appends during an fsync.** Without pacing, or beside it for forwarded appends, each burst became an entry with its own frames, and then waited in every WAL for the running fsync.
Now a burst below 64 KiB waits in `AppendQueue` while the previous entry is neither durable on the leader nor committed, and later appends join it.

- Waiting only for the commit would add a round trip to every append between distant nodes.
- Waiting only for the leader's fsync would let one slow disk delay appends.

`GroupCommitScenarioTest` has a case for each. The rule uses no clock, so the simulator runs it.

**Groups of one node.** Each replica flushed the WAL when it registered for its write's completion. So the first group of a burst could start an fsync alone, and the others waited for two. Now the burst flushes once.

**Rejected: one follower gets its entries late.** It saves a third of the fsyncs and frames. But a commit then needs two particular disks instead of any two of three, until the leader notices the delay, and the follower that lags cannot win an election.
The code of this measurement was not kept. The commit "Add switches for the alternatives of pacing" has an earlier version of the switch.

**Cost in availability.** If the disks of a follower majority stall in the middle of steady writes, the reads of that moment wait up to 15 ms: 5 ms and one Raft tick.
With a slow disk of the leader, an append can wait for the commit of the previous entry, so for two round trips instead of one.
