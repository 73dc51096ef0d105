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

## 1,000 real nodes
The simulator ran 1,098 nodes with 100,000 partitions through a growth in 6 simulated seconds, and the controller was 2% of
its profile. I concluded that the catalog had room. It had, in CPU (0.5 cores), but the simulator's default links
have no packet cost. On real machines (ten nodes on each, one run per column) the relays were the bottleneck.

**Bytes.** After the topic was created, a relay's machine sent 145 MB/s, and the catalog had no leader. Each relay owed
every node 1.6 MB of routes and, at each of 100 registrations, the whole list of nodes and groups. Three changes
followed, which were measured only together:

- Routes are packed in runs of one leader, at about 2 bytes instead of 16. A relay caches its pages, and its log holds
  131,072 changes, so that subscribers do not fall back to copying the table.
- A node fetches a delta from the topology that it has. The relay keeps the last 256, named by version and
  content hash. A version per entry would be smaller, but misses a change from A to B and back that the relay skipped.
- Whole topologies and the topic list are compressed.

| | Before | After |
| --- | --- | --- |
| `init` until healthy, from the first node's join | 30 s | 24 s |
| Creating 100,000 partitions | 20 s, 9 more catalog terms | 3 s, no election |
| 100 nodes join under load | 45 s | about 80 s |
| Catalog terms from then to the end of the resize | at least 19 | 16 |
| Handoff of the resize | 46 s, under load | 30 s, without load |
| Slowest `status` | 18 s | 12 s |

The second run also had the clients' default request timeout of 1 s instead of 10 s.

**Packets: open.** Wrong guess: that fewer bytes would also fix the growth. During the resize a relay's machine sent only
9 MB/s, but 45,000 packets/s each way, and its tunnel had dropped 53,000 packets since it booted. That matches the relay's spacing of
50 µs per subscriber: 20,000 answers per second for as long as anything changes. A lost heartbeat causes an election in the
catalog and in the data group on the same nodes, which is another change. The next steps are a spacing of 200 µs or
more, relays that pass updates on through a tree, and catalog members without data replicas. None was tried.

## Limits
- A change to any topic sends the whole topic list to every node.
- A group that reaches no relay [through any member](../bugs/0.2/leader-without-relay.md), while the other nodes do, cannot spread its routes.

## Calls to a group's leader
A fixed timeout per attempt cannot be both short for a silent leader and long enough for a request
that takes 400 ms. `GroupClient` therefore leaves attempts open and asks the next member after
100 ms. The first version always followed the latest hint; a test showed that two members naming
each other hid the third for good. The rotation now resumes after two redirects.
