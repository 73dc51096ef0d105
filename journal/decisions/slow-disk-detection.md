# Slow-disk detection

## Problem

Raft hands over a leadership when one write stalls for a second. A disk that takes 100 ms for every write never trips
that. Its node keeps leading, although it applies backpressure to appends when its segment writes fall behind, and no
operator learns that the group depends on its other two members.

## Options

| Option | Verdict |
| --- | --- |
| An absolute threshold on the node | Rejected by reasoning: on uniformly slow disks every node would resign in turn |
| The WAL's moving average of fsync latency | Rejected by reasoning: at two writes a second, one stall of 1 s keeps it above 25 ms for 7 s. It is also taken on the node thread, so a busy leader would look like a slow disk |
| A probe write twice a second | Not built. It would judge idle nodes too, but adds fsyncs to every healthy disk |
| The slowest write of each report interval, timed on the WAL thread, compared with the peers' by the controller | Chosen |

The maximum per interval ignores a single stall, because six intervals in a row must be slow, and it still sees a throttled
disk, whose writes are mostly fast. The comparison uses the lower median of the nodes that share a group, which write the
same entries. The verdict is in the catalog: a degraded node also gives up the catalog's leadership, and a verdict in the
controller's memory would be lost by that very transfer.

## Wrong guess

The first version took an interval without WAL writes for a healthy one. In simulation, with 60 to 120 ms per I/O, a slow
follower reported 101 ms once and then 0 for 12 s: it had fallen behind, dropped entries and wrote no WAL at all. It was
never detected, and a degraded node was declared healthy. Now the last sample stands while a leader reports the node as
responsive but behind.

The maximum was too sensitive for a busy node: one write of 25 ms among the hundreds of an interval counted as a slow disk, and a fleet had about five such episodes in a season.
The report now has the mean in which each write is weighted by its duration. A throttled disk spends most of its time in its slow writes, so it still counts.

## Which transfers help

Each change of a leader migrates all its clients, for up to 20 s. The five marks per season above came from the maximum. With the mean, the fleet's last season had a mark on a leader whose machine was slow.
One season on 29 servers had one in the loss of a zone, where the degraded node won the election and handed over 24 ms later. Another had none, although hosts took up to 2.3 of 4 cores for a whole phase.

**A wrong guess** was that a busy new leader gets the mark, and passes it on with its clients. An instrumented build, one run with TLS, 2,600 connections, 6,000 appends/s and three tail readers, each node on one CPU:

| Per half second | WAL latency as reported, ms | Longest delay of the node thread's tick, ms |
| --- | --- | --- |
| Follower | 2 to 11 | 1 to 11 |
| New leader, during the migration | 2 to 6 | 6 to 54 |
| Leader under SIGSTOP for 120 of each 400 ms | 4 to 82, and above 25 in four of nine | 106 to 189 |

The WAL thread mostly sleeps, so the kernel prefers it. Neither case has six slow intervals in a row. The run failed its verification, because the generator exceeded the connection limit of its address.

| Option | Verdict |
| --- | --- |
| Excuse a slow write that a late tick explains | Not built. A host takes single vCPUs, so the two threads stall at different times, and a busy leader's ticks would excuse a disk of 40 ms |
| A longer detection, or none for a new leader | Not built: a slow disk would keep its leadership longer |
| **Hand over only while the leader is slower than the successor** | A mark lasts 30 s beyond its cause, and a successor can be slow without one. Both caused a needless transfer |
| **No balancing to the node for 5 minutes** | A node with several groups got them back when its mark ended. A delay that grows was not built. A new catalog leader forgets the delay |
| **A degraded voter campaigns last** | Its timeout begins where that of the others ends. If it has the longer log, the first refused candidate ends the deferral, so that election is no later than the other's timeout. If both survivors defer, it takes 200 ms more |

A host that slows a leader for over 3 s still moves its leadership once, because nothing tells then how long that will last. `DegradedLeaderScenarioTest` and `ElectionTest` have the three rules.

## Evidence

`MaintenanceScenarioTest`, in simulated time: a slow leader is degraded and replaced within 7 s; a disk that alternates
between 8 s fast and 3 s slow causes no further change of state; three equally slow members and a slow phase of 1.5 s
degrade nothing. The constants (25 ms, a ratio of 4, 3 s, 30 s) are not tuned on failing hardware.
