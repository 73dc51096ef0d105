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

## Evidence

`MaintenanceScenarioTest`, in simulated time: a slow leader is degraded and replaced within 7 s; a disk that alternates
between 8 s fast and 3 s slow causes no further change of state; three equally slow members and a slow phase of 1.5 s
degrade nothing. The constants (25 ms, a ratio of 4, 3 s, 30 s) are not tuned on failing hardware.
