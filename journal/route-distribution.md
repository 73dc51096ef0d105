# Distributing routes and the topology

## Problem
A new leader's routes should reach every node in about 20 ms, without a catalog quorum, without
all-to-all traffic, and with an idle cost that does not depend on the partition count.

## Options
Only the second was built; the figures for the first are calculated.

- **Watch one relay and fail over.** A silent relay is noticed after about a second. Its subscribers
  then reload the table from another one (1.6 MB each at 100,000 partitions), and they do so when a
  machine has just died and new routes matter most.
- **Watch all relays.** Each change arrives three or five times, but there is no failover at all.

## Choice
Each node holds a long poll on every catalog member. The subscriber's cursor is the whole state of a
subscription, so loss, duplication and relay restarts need no further protocol. Changes go ahead of
the paged copy of the table. A relay spaces its rounds of answers by 50 µs per subscriber, because
it shares its thread with replicas; that constant is an estimate, not a measurement. Watches carry
only the topology's version, and the topology itself is fetched on the bulk lane.

## Measurements
Simulated time, one seed, default tuning, one-way latency of 0.05 to 0.5 ms, tasks take no time. Each
time is until the last node has the change (100 routes, or a topology with one topic).

| Nodes | Routes | Routes directly after other routes | Topology | Routes, all relays silent | Idle frames/s per node |
| --- | --- | --- | --- | --- | --- |
| 6 | 0.5 ms | 0.9 ms | 2.1 ms | 1.2 s | 12 |
| 120 | 0.6 ms | 6.0 ms | 4.2 ms | 1.4 s | 14 |
| 180 | 0.7 ms | 8.9 ms | 7.6 ms | 1.6 s | 14 |
| 1,000 | 0.7 ms | 50 ms | 4.8 ms | 4.1 s | 14 |

So back-to-back changes miss 20 ms above about 400 nodes. Merging one route into a table of 100,000,
new immutable view included, took 1.4 to 2.1 µs of real time (four loops of 300,000 on a busy
32-core machine).

## Limits
- A change to any topic sends the whole topic list to every node.
- A leader that reaches no relay, while the other nodes do, cannot spread its routes.

## Calls to a group's leader
A fixed timeout per attempt cannot be both short for a silent leader and long enough for a request
that takes 400 ms. `GroupClient` therefore leaves attempts open and asks the next member after
100 ms. The first version always followed the latest hint; a test showed that two members naming
each other hid the third for good. The rotation now resumes after two redirects.
