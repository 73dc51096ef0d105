# The append path

## A limit on the pipeline's depth

At 20,000 appends/s the servers use 275 µs of CPU per append, and at 200,000/s only 50. The difference is the fixed cost
of a burst: a WAL handoff and an fsync on three nodes, two frames and two acknowledgments, each with a wake-up. A leader
that proposes only while fewer than N entries are uncommitted forms larger bursts without a timer.

`scripts/compare reference:RATE --groups 2` on an idle 32-core virtual machine, three alternating unverified runs:

| Depth | p50 at 20,000/s, ms | CPU at 20,000/s, µs | p99 at 200,000/s, ms | CPU at 200,000/s, µs |
| --- | --- | --- | --- | --- |
| Unlimited | 1.30, 1.24, 1.39 | 276, 273, 275 | 251, 28, 25 | 48, 49, 49 |
| 3 | 4.96, 1.30, 1.34 | 204, 251, 259 | | |
| 2 | 1.42, 1.46, 1.40 | 244, 244, 249 | 30, 23, 25 | 45, 46, 47 |
| 1 | 1.45, 1.74, 1.63 | 199, 209, 204 | | |

It saves a quarter of the CPU only where the CPU is idle anyway, and 6% under load. Between machines it would add up to a
round trip divided by the depth. Not kept.

## Not tried

Profiles of the node thread show 12 to 15% in the reflective codec of Raft messages, and 3 to 5% in the lookup of a
producer's row. Every Fetch starts a ReadIndex round, which could wait for the next append instead.
