# Delays of the load generator

The secure season's figure had not improved in two releases, and prototypes that reached 5 to 10 ms on one machine gave 222 to 301 ms on another.
A part of that was the instrument. The *send delay* is the time from an append's schedule until the generator passes it to a client. All runs here are from an
idle 32-core AMD EPYC virtual machine, with 20,000 appends/s from 3,000 TLS clients.

## Handshakes on the producer loops

`scripts/generator-floor` loads the no-op server, one of whose two listeners restarts every 5 s. Both generators had four loops, and ran alternately.

| Handshakes run on | Send delay p99, ms | Longest, ms | Append p99, ms |
| --- | --- | --- | --- |
| The producer loops | 229, 198, 194 | 344, 238, 239 | 385, 362, 369 |
| Their own threads | 2.5, 3.1, 3.2 | 43, 44, 34 | 239, 255, 242 |

So 3,000 reconnections delayed the appends of all clients by 0.2 s, also those to the other listener.

## Saturated loops

With that change the season still had a send delay p99 of 170 ms in its operations, and 91 ms during a rotation of certificates, which opens no connection.
On a busy machine the same command had 3 to 7 ms. The first guess was ZGC: its cycles take 0.1 to 0.3 s, about as long as the delays, and a heap of 768 MB has one every 3 s.
That was wrong. One run each, with phases of 6 s, on servers that already migrated clients gradually:

| Generator | Busiest loop: median, peak | Send delay p99 of the worst phase, ms | p99 of the worst 10 s, ms | Longest stall, ms |
| --- | --- | --- | --- | --- |
| 4 loops, C1, ZGC with 768 MB | 53%, 80% | 9.1 | 34.8 | 136 |
| With 12 GB | 51%, 81% | 81 | 135 | 234 |
| With C2 | 40%, 49% | 1.3 | 9.2 | 63 |
| 10 loops | 28%, 35% | 0.8 | 8.8 | 33 |
| 10 loops, 12 GB | 29%, 32% | 1.0 | 10.0 | 28 |
| 10 loops, Shenandoah with 12 GB | 28%, 30% | 1.1 | 8.9 | 39 |

A loop needs about 100 µs per append on this machine, and more while clients have connections to four leaders. At 80% plus 12 to 20% in the run queue it has no
reserve. The likely reason for the cost is that a send to a sleeping server thread wakes an idle virtual CPU, which would also explain why a busy machine did better. That was not isolated.

`demo --secure` now has one loop per 2,000 appends/s. C2 lowers the mean too, but doubled the longest stall. This is a change of the benchmark: the figures of 0.3 beside those of 0.4
are measured with the same generator.

## Long tasks on the node thread

A sampler recorded the stack of each task that took over 1 ms of CPU, before copies had left the node thread. The sampler is not in the repository.

| Task | Longest with 200 partitions, ms | With 6,000 per group, ms |
| --- | --- | --- |
| The planner, at submission and at start | 16 | 77 and 39 |
| A learner's installation of a snapshot | 25 | 40 |
| The capture of a checkpoint; the search for unreferenced segments | below 2; 2 | 22; 18 |
| The download scheduler; the history copier | 9; 2 | 10; 14 |
| The descriptions of partitions for the controller | below 2 | 15 |
| The ages of appends; the load meter; the node's report | below 2 | 9; 6; 8 |
| A log line | 5 | |

The log line waited for the output, for up to 50 ms, and no longer does. The others visit every partition or segment of a group in one task. The goal of 1 ms is missed:
they need slices, and the planner needs a copy of its input so that it can run on another thread. `flotilla_node_task_duration_seconds` shows them.
