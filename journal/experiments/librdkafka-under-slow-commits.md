# Why librdkafka stalled for 4 s in a growth

**Question.** In [one run of the promises](promises-of-0.4.md), on shared CPUs at a load average of 35 to 190, a growth delayed librdkafka's appends by 4.0 s and Java's by 1.6 s. Its logs are gone. Does the migration have a wait of seconds for this client?

**Method.** That run's shape: five TLS nodes, SCRAM, 48 partitions, resizes between 2 and 4 groups, idempotent librdkafka with default settings, on 6 CPUs. One run per row, and the logs were not verified.

| Conditions | Producers | Longest append, s |
| --- | --- | --- |
| 24 busy loops on those CPUs, three growths and shrinks | Five, each with 100 appends/s to all partitions | 0.84, in a shrink |
| 70 busy loops, one growth | Two with 300/s to all partitions | 0.88 to 0.91 |
| | Four with 30/s to one partition each | 0.12 to 0.32 |
| Each WAL sync delayed by 150 ms, **no operation** | The two | **14.2** |
| | The four | 0.87 |
| The same, during a growth and a shrink | The two | 13.3 |
| | The four | 2.1 |

The client's debug log of the first row's stall had no backoff and no refresh that accounts for it. So a wait in the migration, the first guess, was not found.

**Cause, as far as these runs show it.** librdkafka sends one partition per request, and an idempotent producer has at most five requests in flight per node. With P active partitions on a leader, a partition's turn
comes every P/5 request latencies on average, and the longest waits were several times that. The Java client sends all partitions in one request. So a commit latency that a starved machine raises to some hundred milliseconds
becomes seconds for such a producer, with or without an operation. A growth adds load, and a hop for forwarded appends.

The 4.0 s itself was not reproduced, so this is its likely cause and no proof. No server can raise that limit of the client. What it can do is to keep commits fast, for which a [starved leader](../decisions/starved-leaders.md) now hands over.
