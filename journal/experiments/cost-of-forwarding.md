# The cost of the extra hop

**Method.** One group on three nodes, and a fourth node without replicas, on one 32-core machine, without TLS. An uncommitted change made Metadata name
the fourth node as every client's [single leader](../decisions/forwarding.md) in alternate runs of
`flotilla bench --partitions 50 --clients 300 --rate 20000 --tail-readers 0 --warmup 2s --duration 5s`. Other work kept the load average at 47 to 90,
so the latencies are mostly waits for a core. Every run held the rate without an error. CPU time covers the whole command, with its reads.

| Run | Path | p50, ms | p99, ms | Leader's CPU, s | Fourth node's | All nodes' |
| --- | --- | --- | --- | --- | --- | --- |
| 0, cold | Forwarded | 9.1 | 111.1 | 6.4 | 8.3 | 23.4 |
| 1 | Direct | 6.1 | 28.3 | 9.4 | 0.3 | 16.6 |
| 2 | Forwarded | 7.6 | 25.1 | 4.9 | 6.8 | 18.1 |
| 3 | Direct | 3.5 | 17.5 | 9.7 | 0.3 | 17.3 |
| 4 | Forwarded | 7.7 | 28.8 | 4.6 | 6.4 | 16.7 |
| 5 | Direct | 2.5 | 15.9 | 10.1 | 0.2 | 18.4 |
| 6 | Forwarded | 7.9 | 26.0 | 4.9 | 6.7 | 17.9 |

**Result.** The hop added 1.5 to 5.4 ms to the median on this busy machine. The total CPU time was about equal, and the leader's was halved, probably because it reads one
socket with batched frames instead of 300. The first run shows the cost of code that is not compiled yet. An idle machine, TLS and tail readers were not measured.
