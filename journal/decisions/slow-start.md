# A new group gets its partitions in waves

**Problem.** The first full season (40,000 appends/s, 12 to 18 nodes) verified, but appends stalled in the second in
which 1,332 partitions reached the two new groups: 1.8 s in one run and 5.1 s in another, both on a busy machine. The
handoff itself was not slow, since moving 300 or 1,220 partitions to *running* groups stalled far less. The new
leaders were JVMs that had never served a client. They had to interpret the append path at 6,700 appends/s while
accepting 500 connections. The load generator's own start showed the same thing: a backlog of 10 s when it began at the
full rate, and none once its warm-up rose gradually.

**Options.**

1. Warm each idle node with synthetic traffic. It needs a scratch group, WAL and client inside the server, and the
   profile it trains is not the real one. Not built.
2. An ahead-of-time cache. It removes class loading, not interpretation. The launcher has one, and both sides below
   use it.
3. Hand over in eight waves, 0.8 s apart, smallest partitions first, with a share of the bytes that grows
   quadratically. It also spreads the new connections.

**Numbers.** `scripts/season --phase-duration 12s`, alternately on 035ef31 (without waves) and 3008ce9 (with), on an
otherwise idle 32-core AMD EPYC virtual machine. The `grow` phase of three runs each:

| | p99, ms | Longest stall, ms | Handoff, s |
| --- | --- | --- | --- |
| All at once | 586, 212, 200 | 1,820, 1,014, 1,118 | 2.4, 1.6, 1.5 |
| Waves | 30, 54, 37 | 232, 294, 249 | 6.3, 6.3, 6.4 |

**Choice: 3.** The goal for the handoff is 10 s, and the stall matters more. The wave count and interval are first
guesses that were not tuned. The waves also run on an idle cluster. [Moves from a busy group](../bugs/0.2/move-under-tls-clients.md) have them too.
