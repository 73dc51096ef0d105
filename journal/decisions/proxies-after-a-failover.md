# Producers use their open connections after a failover

**Problem.** With 5,000 TLS clients and 4 vCPUs per node, a silent leader stalled appends for 4.0 to 7.6 s, and a lost zone for 7.0 to 12.7 s. The election took under 1 s. Then all clients shook hands with
the successor. Even at the 0.44 ms of a warm TLS engine, that is 2.2 CPU-seconds, so no faster handshake reaches a stall of 1 s. But the clients have open connections to the other leaders, and [any node can forward](forwarding.md).

## Decision

- After a change of a group's leader, every other node forwards idempotent appends for its partitions. So does a deposed leader, whose clients are often still connected after a pause.
  Order rests on the sequences alone, because outcomes are unknown in a failover. Without sequences, `failover.pml` finds a duplicate or a reordering.
- Each producer has a turn, at which it is redirected. The period is 4 ms per client connection of the node, and at most 20 s. The producer ID selects a point in its last three quarters.
  With ten clients the period is 40 ms, so a small cluster behaves as before.
- The first quarter is for the readers, which connect at once, and for the compiler. Producers are then served through peer connections, whatever the successor's handshake queue holds.
- The client library selects a proxy by itself. Java and librdkafka producers are told by Metadata, which names the answering node with the real epoch minus 1. Both accept an equal epoch and ignore a lower one.
  So a client that knows the successor keeps it, one that loses its proxy takes the next, and the later hint supersedes both.
- A forwarded append waits for up to 1 s for a further election. It leaves a silent successor 100 ms after the next one is known. After a failed forwarding, the connection is redirected, and its Metadata is true again.

## Options

| Option | Result |
| --- | --- |
| The permits of [planned migrations](gradual-migration.md), as in a first prototype | Not kept. A permit is state of one connection, but the redirected Java client refreshes at another node, which sends it back to a proxy. In a lost zone, one permit also reveals 20 successors. Both by reasoning |
| **A turn that each node computes** | Needs no message. Leaders have about the same connection counts. A node with few connections releases its clients early, but at the same rate of about 330 per second |
| A cause in each route, so that a planned transfer names no proxy | Not built. It needs a field in every route, or a call to the previous leader. Without it, a Java producer gets a second redirect in a transfer, which costs a round trip and a refresh. A slow leader that hands over after its clients have left is covered in return |
| Connections to the followers in advance | Not built: three times the connections, and stock clients do not do it |
| A Metadata encoding per set of proxied partitions | The sets differ by producer. A copy of the cached bytes is patched instead |

## What stock clients still wait for

From the sources of both libraries:

| | Java | librdkafka |
| --- | --- | --- |
| First refresh | At the disconnection, which precedes the election | The same |
| Next refresh | After `retry.backoff.ms`, doubling: 100, 300, 700 ms by default | At its scan of the topics, once per second, which no setting changes |
| A silent leader | `request.timeout.ms`. The default of 30 s ends after the forwarding | `socket.timeout.ms`, 60 s by default |

So librdkafka stalls for the election plus up to 1 s. These ways to remove that second were considered, and none was built:

- **Hold the first Metadata response until the election.** The node does not know of the failure yet, so it would hold every refresh, and the appends behind it. A burst of refreshes is no evidence either: planned redirects and a stopped node cause one.
- **Answer it out of order.** librdkafka matches correlation IDs, but the protocol promises the order, and proxies can rely on it.
- **An empty response,** which librdkafka repeats after 100 ms. It would also fail an application's own query.
- **Refuse an append of a healthy partition, to cause a refresh.** No node knows whether another one has done so, and a quiet client sends none in time.

## The client library

- **Wrong guess: that only failures need this.** In a growth on real machines, one leader was slow for 300 ms. The clients refreshed, learned all new leaders, and left the gradual migration: 1,843 connections per second at one node.
  A producer now stays at the previous leader after any change, until that node gives it a hint. It keeps the connection to a silent node for 1.2 s if that node still leads a partition.
- It gets the hint in an acknowledgment, as librdkafka does, and appends through the sender until its new connection is established. So no append waits for a handshake.
  The library of 0.4 ignores these hints, and leaves at the error, 12 s or more after a planned change.
- In a lost zone, clients noticed the successor after 1.2 to 2 s. Each dead node that was asked for Metadata cost the hedge delay of 200 ms, which is the likely cause. The client now omits the zone with the most suspected nodes.
- Surviving leaders of the fleet were at 60 to 70% of their capacity, and a few were far slower. So each append takes a random proxy among those within twice the median latency.

## Measurements

One machine, 6 nodes, 2 groups, TLS, data in memory, `kill -9` of a leader. The successor and the other leader had 2 CPUs each. 3,000 producers of the client library sent 4,000 appends/s, and 40 librdkafka producers at their defaults 2,000.
The builds alternated, and all runs verified. Other work kept the load average at 37 to 135, and the later build also has the compiler's new settings.

| Longest stall, ms | Before | After |
| --- | --- | --- |
| Client library | 4,242, 2,057, 1,832 | 698, 450, 259 |
| librdkafka | 4,599, 2,618, 2,825 | 959, 1,368, 1,150 |

- librdkafka's client is unchanged, but most of its gain here comes from the other clients, which no longer fill the handshake queue. It misses the goal of 1 s by its timer.
- The first version alone, with a frozen leader, 3,000 producers and one run each: 2,072 ms before, and 457 ms after.
- [Separate machines](../experiments/where-the-time-goes.md#after-the-changes) have the figures for 5,000 clients of the library, and for as many Java producers.
- A run with 1,000 Java producers on 4 CPUs measured only the generator. Thousands of readers beside the producers were not measured, so the first quarter of the period rests on the handshake's cost alone.
- Of two secure seasons with 1,500 clients on this machine, one had a longest stall of 92 ms. The other, while a build ran on the same CPUs at a load average of about 90, had 22 s. Its logs were not kept, and the cause is not known.

## Cost and limits

- Up to 20 s of a second hop. In a lost zone, the surviving leaders get half again as many requests. A forwarded append delays the responses behind it on its connection.
- `partitionsFor` of a Java producer shows a false leader during that time.
- A cluster with one leader has no proxy, and neither has a restart of all nodes. Producers without idempotence, other libraries and consumers connect at once.

**Tests.** `FailoverScenarioTest`, `ProxyMetadataTest`, `ProxyTest`, `cases/failovers.py`, `failover.pml`, and the simulator's producers, which switch between proxies with batches in flight.
