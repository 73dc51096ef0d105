# A follower relays the log to a learner

## The problem

A learner's copy of the log raises the leader's traffic by half. [The previous fix](../bugs/0.2/replacement-on-full-link.md) gave the learner the bandwidth of the
outgoing voter for 30 s. It left four expected failures: a link at 92%, whose spare 8% cannot clear a backlog; a link at 75% beside a voter with fsyncs of 100 or 250 ms,
which could not carry the quorum alone; and the death of a voter, after which two learners shared what one needed. It had also
[caused a bug](../bugs/0.2/slow-disk-beside-outgoing-voter.md). Meanwhile the followers' outgoing links were idle.

## Options

| Option | Verdict |
| --- | --- |
| Tune the suspension | No bandwidth is gained, so 92% stays impossible. Not built |
| The learner pulls committed entries from a follower | A second replication protocol, with its own window, retries and rules for terms. Not built |
| The leader keeps the stream, and a follower sends its requests | Chosen |
| The same, only after the quorum has lagged | The first 4 MiB of a backlog would still delay the appends, and the path would rarely run. Not built |

The leader sends a follower a `RelayRequest` that names a range by its two entry IDs, behind those entries on the same lane. If the follower has the last one, log matching
makes the range equal to the leader's. It sends the learner an ordinary `AppendRequest` in the leader's name, and the learner answers the leader. To Raft this is a delayed
message, and a learner's acknowledgment commits nothing. Probes take the same path, since they would otherwise overtake the entries and rewind the stream.

A follower that lacks the range refuses, and is skipped for 1 s. One that delivers nothing for 1 s is skipped for 10 s. Without a follower the leader sends the entries,
and stops while the quorum lags. The suspension of voters is deleted.

**A wrong first version** relayed to every learner, also to a voter whose demotion was not committed. `JointConsensusTest` failed: that member can be the only one
that must get the final configuration.

On real processes, all four cases passed in their first run: `outgoing_voters` in 28 to 41 s each, including the start of the cluster, and `voter_dies_during_replacement` in 64 s.

## Slow disks

A replacement of a healthy voter waited until all other voters lagged by at most 300 ms, which a voter with fsyncs of 250 ms never does. The limit for them is now 1 s.
Conversely, a learner with fsyncs of 100 ms passed the same limit of 300 ms, and beside one slow voter it made every append wait. A limit on its lag would also refuse a learner in
a distant zone. So the controller compares WAL latencies, with the threshold and the ratio of [slow-disk detection](slow-disk-detection.md). It does not use the state `degraded`,
which lasts for 30 s after the disk has recovered. An idle group has no samples, and promotes.

## Cost

Relays need format version 4. Until `upgrade finish`, a replacement waits while appends take over two thirds of the leader's link, where 0.3 finished up to about 82%.
A learner that reaches only the leader loses 1 s per follower every 10 s. The relay's link carries the stream, which can delay the groups that its node leads.
An operation whose successor has a slow disk stays blocked, with that reason.
