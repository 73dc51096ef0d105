# What a planned operation costs stock producers

**Method.** Three nodes and a spare, TLS and SCRAM, one group, 12 partitions, data in memory, on 16 CPUs of a busy machine. Four open-loop loads ran together, with
default settings except `linger.ms=0`: twice 40 Java 4.4 producers at 2,000 records/s, and twice 20 librdkafka 2.13 producers at 1,000 records/s. The leader was replaced and killed when `--wait`
returned, the cluster grew to two groups, and a leader got SIGTERM. One run each of release 0.3 and of [the gradual migration](../decisions/gradual-migration.md), which also had the
handshake threads. The log was not verified; the cases in `migrations.py` do that.

p99 / maximum in ms, over at least 10 s from the start of each operation:

| Producers | Release | Steady | Replacement | Growth | Stop |
| --- | --- | --- | --- | --- | --- |
| Java | 0.3 | 4.5 / 8 | 224 / 437 | 8.5 / 129 | 52 / 300 |
| | Migration | 5.0 / 24 | 12.8 / 81 | 7.9 / 75 | 11.5 / 69 |
| Java, refresh every second | 0.3 | 5.2 / 10 | 234 / 411 | 8.7 / 157 | 33 / 297 |
| | Migration | 5.4 / 24 | 13.0 / 76 | 8.5 / 69 | 10.0 / 58 |
| Idempotent librdkafka | 0.3 | 4.2 / 8 | 120 / 381 | 92 / 136 | 110 / 275 |
| | Migration | 4.6 / 24 | 10.2 / 42 | 6.2 / 49 | 8.2 / 37 |
| librdkafka without idempotence | 0.3 | 4.2 / 8 | 123 / 381 | 93 / 126 | 106 / 279 |
| | Migration | 4.5 / 24 | 105 / 140 | 108 / 144 | 109 / 168 |

Frequent refreshes no longer cost anything. Without idempotence, librdkafka still waits for its backoff. A hint in an acknowledgment would avoid that, but such a producer
does not wait for its requests in flight. Every migration would then reorder its records whenever the previous leader pauses for 20 ms, so it gets the error instead.

## The handoff itself

In the simulator, where a forwarded append takes 1.2 ms, the slowest one in a leadership transfer took 4.6 and 4.9 ms (two seeds). A wrong guess was that the previous leader
learns of its successor only with a heartbeat, after up to 50 ms: the route arrives through a catalog member first. So the protocol has no gap worth removing.

On real processes, a seal took 8 to 156 ms until its activation, in one run of the secure season on the busy machine. Stack samples of the node threads showed three causes:

- Each doubling of the descriptor table blocks a process with several threads for 28 to 31 ms in the call that opens the descriptor. A new leader crosses four of them with 3,000 clients.
- The first copy of history links its classes and lambdas on the node thread, for 15 to 25 ms, just when the next batch of partitions is sealed.
- An activation unpacks and indexes the producer state, for up to 18 ms. The batches had up to 16 partitions and 256 KiB of it.

## A hint cancels the refresh of librdkafka

`scripts/stock-season` showed a p99 of 100 ms and stalls of 500 ms when a node left. The server assumed that a redirected client refreshes all its routes. By librdkafka's source, an error sets a flag of the topic that
starts a refresh, and applying the hint clears that flag. So each partition needed its own error and backoff, and the node, which counted the client as told, left earlier. If it lost power, the
remaining partitions stalled (`migrations.librdkafka_leaves_with_all_partitions`). An idempotent producer's redirect in a migration now has no hint. One without idempotence keeps it, because a refresh can reorder its records.

`--rate 2000 --clients 20 --phase-seconds 6`, with the C1 compiler only and data in memory, on 8 CPUs of a busy machine. One verified run each, p99 / maximum in ms:

| librdkafka | Replacement | Stop | Worst 10 s |
| --- | --- | --- | --- |
| With the hint | 101 / 544 | 95 / 133 | 89 / 623 |
| Without | 8.2 / 124 | 15 / 122 | 15 / 124 |

The one backoff remains. Closing an idle connection would cause a refresh without it, and was not built.
