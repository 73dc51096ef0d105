# Consumer groups: an internal topic, fenced by offset

**Problem.** Committed offsets must be replicated, spread over the data groups, and survive moves and the deletion of
their data group. A lost or stale offset makes a consumer skip or repeat records without any error.

## Where the state lives

| Option | Outcome |
| --- | --- |
| In the catalog | Rejected: commits would stop with the catalog, and load it in proportion to the consumers |
| A second table in `GroupState` | Not built. It needs its own share of every step of a move, of snapshots and of the planner |
| An internal topic | Chosen. Moves, failover, repair and catch-up apply unchanged, and `coordinator` depends only on `common` |

The price is a replay on every change of coordinator, and a coordinator that cannot load while the holder of its
uncopied history is unreachable.

## Fencing

A prototype that was not kept fenced by leader epoch. That has a gap here: `PartitionRouter` can hold an append across
an election and store it in the next epoch, and the append's result does not name the epoch. A loader would void the
entry after the writer had acknowledged it. Closing the gap costs a ReadIndex round after each append.

Instead each entry names the offset at which its writer expects it, and is void anywhere else. The writer acknowledges
only if the assigned offset is that one, and a read only if the confirmed end offset is the one that it knows. This is
a compare-and-set on the log, and needs no assumption about leadership. `CommittedOffsetsTest` runs two coordinators on
one node against it. Pipelining is unsafe with it: if entry 1 is refused and a foreign entry takes its offset, entry 2
lands where it was expected. So one append is in flight, and carries all changes since the previous one.

## Bounding the log

Snapshot records were the plan. A snapshot can exceed a batch, so it needs begin and end markers, and a loader that
handles a torn one. It is simpler to make every record an absolute assignment or removal: a compaction then writes the
live groups as ordinary records, a few per flush, and any start offset up to its beginning gives the same state. The
cost is that the loader replays the whole retained log, up to two compaction intervals, instead of one.

A rebalance can exceed a batch too, so members are separate records, ordered so that every prefix is a valid state. One
prefix was not: between the removal and the addition that replace a static member, a stable group had unassigned
partitions. The addition now implies the removal.

## kafkajs

In a prototype that was not kept, kafkajs consumers stalled for 8 s after a move. Its source shows three causes.

1. After `NOT_LEADER_OR_FOLLOWER` it joins its group again. If it is the leader, Kafka's rule starts a rebalance, which
   waits for the others' heartbeats (3 s). We now return the current generation, and compare the assignment that the
   leader then sends with the stored one. The rejoin takes about 10 ms. The rule exists so that a leader can react to
   new partitions, which the comparison preserves.
2. It runs one fetcher per node, and one without partitions sleeps for `maxWaitTimeInMs` (5 s) without sending anything.
   A partition that moves to that node, and any restart of the fetchers, waits for the rest of the sleep. I looked for
   an error or a Metadata response that ends the sleep, and there is none: every path awaits all fetchers.
3. It never looks up its coordinator again after a refused connection. It exhausts its retries, restarts, and then
   waits for the session of its former member ID. That took 51 s at its defaults and 29 s with only the shorter fetch
   wait. Fetch carries no group ID, so the other nodes cannot prompt it.

Causes 2 and 3 need client settings, which docs/clients.md lists with the measured stalls.

On two overloaded cores the suite then found a lost record: key 1023 of the kafkajs producer was not in the log, though
its `send()` had succeeded. I suspected the move. The producer's output had no acknowledgment for that partition, only
a `NOT_LEADER_OR_FOLLOWER`. `sendMessages.js` keeps the responses of a send per broker across retries, and skips the
brokers that have one, so records whose new leader has already answered for another partition are never sent again.
Only forwarding appends between nodes would hide this. The driver now sends one partition per call, and the manual
says so.

## A gap in the log

Every prefix of the log is a valid state, but a recovery can also leave a gap. In one seed a group kept its members and lost its
header. It loaded as empty, so the members never expired, and every join got `INCONSISTENT_GROUP_PROTOCOL`. A group whose phase
contradicts its members is now emptied when it is loaded (`IncompleteGroupTest`).
