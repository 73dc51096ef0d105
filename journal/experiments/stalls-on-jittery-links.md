# The stalls of the fleet, reproduced on jittery links

**Question.** [The season on 182 machines](secure-season-on-a-fleet.md) had stalls of seconds and tail readers 8 s behind, and left no logs. Which causes show with two or three groups?

**Method.** Nine TLS nodes in network namespaces, with the C1 compiler only, 200 partitions, 3,000 or 5,000 clients and three tail readers, all on 8 CPUs of a busy machine. A small C program, which is not
in the repository, delayed the packets between nodes and from clients through a TUN device. Every figure is from one run, and the histories of these runs were not verified.
`bench --stall-log`, which `scripts/fleet` now reports, attributed the slow appends. These are causes that exist. Whether they were the fleet's is not shown here.

With delays of 2 to 6 ms and a stall of 30 to 130 ms every 3 s, a growth and a shrink at 8,000 appends/s had no append above 214 ms. So the first guess, a bound per round trip on the forwarding path, was wrong.

## The append window followed the lowest latency

One partition had 18,000 of 22,000 appends/s. Each link had a delay of 1 ms, and stalls of 20 to 100 ms with 15 ms between them. The [window](../decisions/append-window.md) is the rate times
25 ms plus three times the *lowest* latency, or 2 ms plus that while clients compete. Where the mean latency is higher, it admits less than the offered load, measures that lower rate, and shrinks.

| p99 / maximum, ms | Steady | Move of the hot partition | After it |
| --- | --- | --- | --- |
| Before | 1,004 / 1,465 | 1,020 / 1,842 | 750 / 1,553 |
| The base is at least the mean round trip | 270 / 321 | 1,368 / 1,751 | 309 / 405 |
| **Twice that round trip,** first run | 1,999 / 2,623 | 3,850 / 6,838 | 3,178 / 4,695 |
| The same build, second run | 307 / 400 | 1,360 / 2,059 | 324 / 507 |

A forwarded append needs two round trips, so I expected the factor of two to shorten the move. It did not. The move's stall is unexplained: the rate was about half for two seconds, and TCP's slow start on the forwarding
connection is a guess. The third row was already slow at 8,500 appends/s (a median of 189 ms, against 105 to 114), which suggests a slow machine, but its CPU time was not recorded.
`AppendWindowTest.loadBelowTheCapacityOfAJitteryLinkDoesNotWait` shows the effect without that noise.

| Source of the round trip | Assessment |
| --- | --- |
| The latency of commits or heartbeats | Not built. It includes the queue of the node thread, which the window itself causes |
| **The kernel's estimate on the replication connections** | The nearest peer counts, so one distant follower does not widen the window. A saturated link's queue counts too, so it is capped at 100 ms |

`surges.saturated_cpu[new]` and `surges.saturated_link` passed once each. The link stored 2,412, 2,775 and 3,045 records per second, against 2,395, 2,784 and 2,989 before.

## A Fetch response had at most 896 KiB

The same load, with delays of 14 to 24 ms and a stall every second. A reader has one Fetch in flight, and each costs a round trip and a ReadIndex round.

| | p99 of tail reads: steady, and 15 to 30 s later, ms |
| --- | --- |
| Before | 3,424, 13,828 |
| The client asks for 4 MiB per partition instead of 1 MiB | 983, 6,324 |
| The server's limit also grows with the delay, up to 3.5 MiB | 270, 264 |

The client's limit was blamed first. The server's was lower, so the difference between the first two rows is noise. A stock consumer of such a partition must raise `max.partition.fetch.bytes`.

## The light client closed connections that were being forwarded

After 300 ms without a response, it left a node that no longer led the request's partition. That rule is for a frozen leader, but matches every forwarded append. With stalls of 350 to 600 ms between the groups, about 3,200
appends of a season were delayed by such disconnections. The client now stays while the node answers other connections, as stock clients do. This changes the load generator, and is no gain of the server.

**It is no gain in this setup either.** With one destination, the handshakes cost less than the stall. In a growth at 14,000 appends/s, the old client and server had a maximum of 682 ms, the old client with the new server 1,109 ms, and both new 1,463 ms,
when a link was silent for 700 ms and the source redirected all clients. With 20 destinations, each disconnection costs up to 21 handshakes, which one machine cannot reproduce.

## Found by reading

- **A handoff of over 250 ms** refused the held appends without a route, and all those clients connected at once. They now wait for up to 1 s (`MigrationScenarioTest.slowActivationRedirectsNoClient`).
  The held request delays the later responses of its connection for as long, also if the destination has failed.
- **One WAL write of 25 ms per half second** made a node `degraded`, however many were fast. It now reports the [time-weighted mean](../decisions/slow-disk-detection.md).

## Not fixed

- With 0.2% packet loss, growths had a maximum of 1.1 to 1.2 s before and after these changes, against 0.3 to 0.5 s in steady state. That fits a lost SYN, which Linux repeats after 1 s.
- 5,000 clients open 100,000 connections to 20 new leaders within 20 s, which is 1.25% of the appends. So the p99 of that growth cannot be below the cost of a connection.
